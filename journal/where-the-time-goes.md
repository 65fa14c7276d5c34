# Where the time goes

The last row measures `71e4f0de`, with [the header relay](header-relay.md). The others measure release 0.5.0 (`e8efa084`).

| Job | Elapsed | Least for the hardware | Ratio | What limits it |
| --- | --- | --- | --- | --- |
| [One node, 2 TB](#one-node-at-full-size) at 10 Gbit/s | 1,621 s | 1,600 s | 1.013 | The link. Four fifths of the rest is a shared disk |
| [300 machines](#a-fleet-of-300-machines), 2 GB in blocks of 1 MB | 216 s | 170 s | 1.27 | The members' links |
| The same with faults, 3 GB | 352 s | 254 s | 1.39 | The same, and the outages |
| The same with 2 million blocks of 500 B | About 760 s, extrapolated | 80 s | **9.5** | Every member fetches the headers from outside the fleet |
| [The same with the relay](#the-fleet-with-the-header-relay) | 99 s | 80 s | 1.24 | The members' links, and the cores of the last nodes |

In release 0.5.0, only the small blocks were beyond twice their limit, and their machines mostly waited. So the gain was in how a fleet shares headers, and not in a node's own speed.

## One node at full size

2,000,000 blocks of 1 MB on average come from 50 peers, of which 16 are hostile, over a link of 10 Gbit/s. The honest ones have 16 Gbit/s in all, at 20 to 150 ms.
The node has a budget of 2 GB, keeps 5,000 blocks, and has no checkpoint. The chain has no signed payments, so execution costs almost nothing. It shared 8 cores of an AMD EPYC VM with its peers and the testbed, and wrote to ext4 on a virtio disk.

```sh
cargo build --release
tools/time_profile.py record /dev/shm/trace.jsonl \
  target/release/chainsync-testbed run scenarios/performance/full_scale_10gbit.toml --seed 53001 --work-dir .
tools/time_profile.py summarize /dev/shm/trace.jsonl --link-rate 1.25e9
```

The run passed the testbed's checks of the four promises. Times count from the node's start. With one machine, the three figures of a phase are those of half, 90% and all of its work.

| | Result |
| --- | --- |
| Elapsed until the last commit | **1,621.2 s**, or 1.23 GB/s |
| Least for the hardware: the headers (0.5 GB) and the committed bodies (1,999.2 GB), once, at 1.25 GB/s | **1,599.7 s** (1.013 times), with no allowance for handshakes, round trips or liars |
| Peers connected, s | 0.2, 0.4; 47 of the 50 stayed connected, since 3 were banned |
| Headers, s | 0.6, 1.1, 1.2 |
| First commit, s | 1.2 |
| Bodies stored, s | 806.5, 1,460.9, 1,621.4 |
| Blocks committed, s | 807.0, 1,461.4, 1,621.1 |
| Commit gaps: median; slowest 1%; longest | 0.054 s; 0.13 s; 1.62 s, of 26,224. Ten exceeded 0.8 s. In each the next body was late, while later ones filled 93% of the link or more |
| Syncs of one commit: median; slowest 1% | 2 to 4 ms; over 64 ms. None took over 0.51 s |
| Time of a requested byte in flight, as the bytes in flight over the rate: median second; slowest 1% | 0.28 s; 0.34 s |

The shares are those up to 90% of the commits, or 1,461.4 s. Computing and the disk overlap with receiving; receiving and waiting add up to 100%.

| | Share |
| --- | --- |
| Receiving: headers and bodies, as a share of the link | **98.6%**, or 1,440.6 s. Duplicates and wrong bodies took 0.1 s of it |
| Computing: the node's process | 0.80 cores, or 10% of 8. Network threads, which also verify the bodies, took 0.59, and the coordinator and the writers 0.06 each |
| Computing: the peers and the testbed; all 8 cores, with the kernel, the sampler and 0.22 that the host stole | 1.21 cores; 2.53 cores, or 32% |
| Ready to run but without a core | 0.03 cores for the network threads, and 0.02 for the writers |
| Sending | Only requests: the node serves nobody |
| Disk busy | 52%, at 1,310 MB/s, of which the node wrote 1,236 |
| Waiting: the link carried no header or body | **1.4%**, or 20.8 s |
| For what, by the node's `bottleneck` in each sample | 16.8 s for the disk. 2.9 s with `link`, which includes other traffic, such as floods. 1.3 s for the peers, mostly at the start |
| The waits for the disk | Five episodes of up to 14 s. In their seconds the disk was 98% busy, and other programs wrote about 450 MB/s to it, against 80 on average |
| Why the end was last | It has no tail. The last 10% took 159.7 s, at 1.004 times the rate of the first. The last commit followed its body by one sample |
| Memory and disk | A peak RSS of 1.22 GB with no trend, and 9.7 GB of disk |

Nothing in the node is worth speeding up at this rate. At 25 Gbit/s [the disk is the limit](../docs/performance.md#the-main-job), and with signed payments the cores are.

### What limits these figures

- It is one run, after two rehearsals of 20 and 32 s with efficiencies of 0.973 and 0.976.
- The machine was not idle. Compilers and tests kept its other 24 cores 89% busy, at a load average of 40 to 119, and used the same disk, caches and memory bus. That probably explains most of the waits for the disk.
- The links are shaped in user space over loopback, so there is no NIC, loss or TCP overhead. The testbed's hostile peers also serve valid bodies until they lie, and supplied 18% of the chain.
- The status was sampled every 27 ms or so, and it changes on each commit and every 50 ms. That bounds the resolution of the gaps. `/proc` was sampled once a second. Single requests were not timed.

## A fleet of 300 machines

The question was whether a fleet that is set up as [the guide](../docs/guide/fleet.md) says keeps its promises on 300 machines, during a bootstrap among liars and then at the tip, also through faults at peak load.
One machine cannot answer it, because 300 processes saturate 32 cores. The chains are far shorter than the main job's, which takes 44 hours on one of these links.

The four promises held in all three runs. The goal of about one copy for each site did not: 3.8 copies entered each. With small blocks the fleet runs at a tenth of its links,
and following that up on one machine broke the 30 s promise with honest peers alone.

### Setup

- 300 members of one core at 100 Mbit/s each way, in three sites 30, 50 and 70 ms apart. Each site has one signer, which is also its
  listed member, and two archives. The rest keep 200 blocks. The API has tokens and TLS.
- Every member lists 50 outside peers, 16 of them liars, on six hosts of 300 Mbit/s at 40 ms. The chain grows by a block every 2 s.

Faults of run 2, in seconds: power cuts of 30 nodes at 57 and 282; the signer of site b off from 87 to 307; site b cut off from 119
to 159; 15 nodes paused from 183 to 217; site a restarted at 237; at the tip, site b cut off again from 387 to 427.

### Figures

Times count from the nodes' start. Three figures are those of half, 90% and the last of the machines. Shares are means over the
machines up to the 90%, from `/proc`. Computing, sending and disk overlap with receiving; receiving and waiting add up to 100%.

| | 1. Clean, 2,000 blocks of 1 MB | 2. Faults, 3,000 blocks of 1 MB | 3. 2 million blocks of 500 B, first 136 s |
| --- | --- | --- | --- |
| Elapsed until 90% were ready | **216 s** | **352 s** | Not finished: 17% after 136 s, or **about 760 s** at its rate of 2,640 blocks a second |
| Least for the hardware: headers and bodies up to the tip of that time, once, at 12.5 MB/s | 2,129 MB: **170 s** (1.27 times) | 3,173 MB: **254 s** (1.39 times), with no allowance for outages | 1,000 MB: **80 s** (9.5 times) |
| The same at the 11.7 MB/s of plain TCP between all machines at once | 181 s (1.19) | 270 s (1.30) | 85 s |
| First peer, s | 0.5, 0.5, 0.7 | 0.5, 0.5, 0.8 | 0.5, 0.5, 0.8 |
| Headers, s | 3.0, 3.2, 7.5 | 4.0, 4.8, 5.5 | Not reached |
| First commit, s | 4.2, 5.0, 6.0 | 4.2, 4.8, 6.5 | 3.8, 4.0, 6.0 |
| Bodies up to the tip of the start, s | 201, 201, 204 | 321, 338, 348 | Not reached |
| Ready, s | 215, 216, 219 | 335, 352, 361 | Not reached |
| Computing: the node's process; the whole core, with tunnels, kernel and recorder | 17%; 50% | 16%; 48% | 17%; 47% |
| Receiving: share of the link | 83% (79% is the chain) | 77% (72%) | 16% (10%) |
| Sending: offered to the link, with what its shaper dropped | 103% | 98% | 13% |
| Disk busy | 1.6% | 1.4% | 1.6% |
| Waiting: the downlink idle | 17%, or 36 s | 23%, or 80 s | 84% |
| For what | 4 s for the first blocks to spread. 25 s for members' uplinks, which were full, with 148 retransmissions a second on each. 7 s at the end: the last 100 blocks are requested only once the signers are synced | 4 s at the start. 43 s as in run 1, with restarts and pauses. 15 s during the partition. 18 s at the end, when two sites had finished | Headers from the outside peers, whose uplinks were full: they sent about 120 copies of the chain |
| Why the last were last | No straggler: all were ready within 4 s of the median. The last was 40 blocks behind in that final burst, with a core half idle | Site b, 17 s later after 40 s cut off, and last its five nodes that were also paused. The lost signer is left out: it had 1,752 of 3,130 blocks at the end | All were in step |
| A new block reaches a node: median; slowest 1% | 1.13 s; 2.06 s (29 blocks) | 1.11 s; 1.84 s after the heal (13 blocks). During the cut, in the other sites, 0.81 s; 4.27 s | Not reached |
| Longest commit gap | 8.2 s | 6.5 s | 7.5 s |
| Copies of the bodies into a site | 3.8; 1.7 at the tip | 4.5 to 5.5 | 13 |

The node's own CPU time (37 s in run 1) and the disk (1.2 GB/s) are far from being limits. The project's goal for a new block, 0.5 s and
1 s, is stated for 45 nodes and bodies of exactly 1 MB; these were up to 8 MB. In run 3 the outside links were then cut to 30 Mbit/s
for 100 s, and the rate fell to 400 blocks a second, which confirms the limit.

### What limits these figures

- Each column is one run. Processors differ by up to a factor of 2 between machines, and tunnels use their cores.
- The links carry packets of 60 kB through a shaper with a short queue. At full load they dropped about a fifth of the bytes sent, and
  21 to 29% of UDP echoes. That probably causes much of the 25 s, and it raises the copies. Plain TCP with eight streams lost 6% of the rate.
- Two machines stopped answering near the end of run 1, for an unknown reason, and their records are lost. All figures are of 298 members.
- Every machine sent each other one UDP echo every 15 s. That recorded the network's own loss and delay, and kept idle tunnels from delaying a first packet.
- The checker samples four times a second, and `/peers` every 10 s. Eight corrupted records each triggered the expected rule; the memory rules were not tested in that way.

## The fleet with the header relay

The question was whether [the relay](header-relay.md) and [the changes to imports](fleet-copies.md) bring those 300 machines within their goals. The times of the small blocks meet theirs.
The copies, the time of the large blocks and the latency of a new block miss theirs. No sample of any run broke a promise.

The members, sites and outside peers are those above, without TLS and without the UDP echoes. `tools/multi_host.py run-fleet` ran `71e4f0de` once for each column.
Copies now count all TCP payload, with headers and messages, so they are not comparable with those above. The outside hosts have four cores.

| | 2 million blocks of 500 B | 2,000 blocks of 1 MB |
| --- | --- | --- |
| Elapsed until 90% were ready | **99.1 s** | **199.5 s** |
| Least for the hardware: headers and bodies, once, at 12.5 MB/s | 1,000 MB: 80.0 s (**1.24** times; the goal is 1.25) | 2,090 MB: 167.2 s (1.19 times) |
| The same at the 12.2 MB/s of plain TCP on 262 machines at once | 81.8 s (1.21) | 171.0 s (**1.17**; the goal is 1.10) |
| First peer, s | 0.5, 0.5, 1.5 | 0.5, 0.5, 1.7 |
| Headers, s | 89.6, 90.1, 93.3 | 3.5, 3.6, 4.3 |
| First commit, s | 3.0, 3.5, 4.9 | 2.5, 3.0, 5.0 |
| Bodies up to the tip of the start, s | 97.1, 97.8, 120.2 | 194.2, 195.0, 209.1 |
| Ready, s | 98.3, 99.1, 120.2 | 198.9, 199.5, 218.9 |
| Computing: the node's process; the whole core | 34%; 77% | 20%; 62% |
| Receiving: share of the link | 83% | 85% |
| Sending; with what the shaper dropped | 80%; 91% | 85%; 101% |
| Disk busy | 8.4% | 3.7% |
| Waiting: the downlink idle | 17%, or 17 s | 15%, or 29 s |
| For what, by the nodes' `bottleneck` | `peers` 71%, `link` 17%, `cpu` 9% | `peers` 63%, `link` 34%, `cpu` 2% |
| Seconds beyond the links' time: first tenth of the bytes; middle; last tenth | 13.0; 8.8; -2.7 | 8.8; 21.1; 2.3 |
| Why the last were last | Slower machines: the cores of the last five were 93 to 99% busy, against 81% on the median node | The cores of the last two were 96% busy, against 68% |
| Copies from outside: honest peers; hostile ones | **10.7; 3.0** (the goal is 4) | 2.9; 0.7 |
| Copies into a site | 5.2 to 5.9 | **1.9 to 2.2** (the goal is 1.3) |
| A new block reaches a node: median; slowest 1% | 0.45 s; 0.61 s (5 blocks) | 1.87 s; **6.24 s** (33 blocks of up to 3.6 MB; the goal is 1 s), with 6.6 to 7.6 copies into a site |
| Longest commit gap; highest RSS | 7.0 s; 521 MiB | 6.1 s; 432 MiB |

### What stands in the way

- With large blocks, the members offer 101% of their uplinks and the shaper drops a sixth of that. Two thirds of the lost time is in the middle of the run, at that load.
- The start costs 9 to 13 s in both runs. It was not traced.
- The copies of the small blocks were not traced. At the tip, with no bodies to fetch, the outside peers still sent 23 MB/s, which is about a sixth of their rate during the bootstrap.
  The simulator has that rate too, for each member; [bug 7301](bugs/7301-followers-repeat-requests-to-outside-peers.md) removes three quarters of it. It does not explain the honest peers' copies: 18 simulated members took 1.2.
- The latency of a new block is three times that of 0.5.0's table at p99, and it is unexplained. [On 120 machines](tip-trace.md#the-question-for-a-cluster) the new code was the faster one.

### A run that failed

The first run of the small blocks had outside hosts of one core. It committed 758,784 blocks in 300 s, or **9.9** times the links' time, with 3.65 copies from outside and a longest gap of 9.0 s.
Those hosts were at 100% CPU, with tunnels and 32% of steal, and sent at most 50 Mbit/s. Each member also sends about 1.2 kB/s on each outside connection, which [was](bugs/7301-followers-repeat-requests-to-outside-peers.md) mostly the signers' statements.
What remains in the simulator is three claims and three commit limits a second on each, or 90,000 messages a second from 300 members.
The rules for slow imports and overloaded sources probably kept the fleet below what those hosts could have supplied. That guess was not traced.
