# Subflows: more than one TCP window for each peer

## Problem

With default buffers one connection carries about 3 MB per round trip, and with CUBIC at 0.1% loss about
60 kB. `0248ade` got 115 MB/s from three archives at 70 ms on a 4 Gbit/s link, 18 MB/s from one at 150 ms,
and 32 MB/s in the main job with loss. Neither the testbed nor the simulator had a window, so nothing showed it.
Both now have `[tcp]`.

## Options

**A. Several whole connections for each peer.** Not built. Each needs its own handshake, request queue and serve
queue, and the scheduler, the upload scheduler and the waste ledger would all have to sum over them. Its merit is
that a stalled connection delays only its own blocks.

**B. Subflows below the connection (chosen).** The first connection keeps every frame. Payload bytes go to whichever
subflow is writable, and an 8-byte mapping follows on the first connection. Because the mapping is written after
the bytes, a partial write needs no buffer. The receiver reads the subflows in mapping order straight into the
body's buffer, so the kernel does the reordering. There is one peer, one reply order and one serve queue, so slots,
blame and the upload limit needed no change. The cost is head-of-line blocking across subflows.

**C. BBR and a 64 MiB send buffer on the serving socket.** Commit `65c2597`, reverted by the next one. Ten lines.
It needs `CAP_NET_ADMIN`, or sysctls that allow BBR and raise `wmem_max`, and the receiver's `tcp_rmem` (32 MiB
here) remains a limit. It was measured as root.

| Path | B, MB/s | B, CPU s/GB | C, MB/s | C, CPU s/GB |
| --- | --- | --- | --- | --- |
| Three archives, 70 ms | 330 | 0.75 | 230 | 0.85 |
| The same, other machines | 387 (78 s) | 0.92 | 295 (25 s) | 0.87 |
| One archive, 150 ms | 78 | 1.31 | 68 | 1.09 |
| The same, other machines | 66 (85 s) | 1.53 | 27 (25 s) | 2.07 |
| Main job, 0.1% loss, CUBIC as the default | 74, 2% redundant | 3.52 | 89, 10% redundant | 3.46 |

One run of 45 s each unless noted. CPU time is the downloading node's; the server's was not measured. The rows for
other machines are development builds of `ec2e94a`. C is as good under random loss, where BBR is the remedy, and B
is faster on long paths and needs no privilege. QUIC was not built.

## First results

`3f33332` against `0248ade`, release builds, in the order old, new, iperf3, three times. AMD EPYC VMs with 4 or 8
cores, Linux 7.3, scripted peers. Runs last 60 to 105 s; one that had not reached the tip by then was stopped, and its
rate is the stored bytes over the time since process start. No run broke a promise. The VMs are joined by tunnels that
use their cores, and speeds vary between runs. The MTU is 60,000, except that host routes set 1,500 on the lossy path.

| Path | Old, MB/s | New, MB/s | Plain TCP (streams for each peer) | CPU s/GB, old and new |
| --- | --- | --- | --- | --- |
| Three archives, 70 ms | 115, 112, 114 | 286, 208, 371 | 450 (32), 362 (8), 436 (32) | 0.9-1.2, 0.9-1.1 |
| One archive, 150 ms | 18, 18, 18 | 70, 108, 91 | 153 (32), 136 (16), 167 (32) | 1.6-2.5, 0.7-1.2 |
| Main job, 80 ms, 0.1% loss, CUBIC | 33, 32, 31 | 90, 89, 71 | 85 (8), 32 (1), 98 (4) | 4.7-5.1, 2.8-3.2 |

The main job at 80 ms without loss, after the first commit. Its link is full without subflows.

| Senders | Old, MB/s | New, MB/s | Plain TCP | Redundant, old | Redundant, new |
| --- | --- | --- | --- | --- | --- |
| CUBIC | 124.0, 123.6, 123.6 | 124.3, 124.3, 124.2 | 124.4, 124.3, 124.2 | 0.26-0.49% | 0.16-0.21% |
| BBR | 119.8, 120.2, 119.7 | 120.7, 120.6, 120.5 | 123.7, 123.8, 123.6 | 2.8-3.0% | 2.4-2.7% |

With `max_subflows = 0` the BBR senders cause as many duplicates, so subflows are not their cause.

**Fairness.** A daemon with a 600 Mbit/s uplink served one client at 72 MB/s over 70 ms. When a `0248ade` client
joined, they settled at about 38 and 35 MB/s. Two new clients got about 42 and 29 MB/s in one run, and 31 and 39 in another.

**Simulator.** Two sites of six nodes, 80 ms apart with 0.1% loss: the last node finishes in 72 s, against 334 s without
subflows. `search --workload distant`, seeds 100 to 199: no violation, median efficiency 0.982, worst 0.901.
On seven scenarios without `[tcp]`, three seeds each, subflows change efficiency by -0.013 to +0.017.

## Pauses

The first two rows reached 0.42 to 0.82 of plain TCP, against an aim of 0.90. On those paths a fifth of the packets are
retransmitted. `ss` on the sender showed one packet lost three or four times, with timeouts of 0.4, 0.8, 1.5 and 3 s. An iperf3 stream
waits only for itself, whereas here every byte waits for the slowest subflow. That costs nothing while the others have requests, since
the kernel holds their bytes. The loss came from four reactions to the pause:

- The rate estimate collapsed, and with it the credit, so the sender ran out of requests.
- `bodies/trim.rs` took the queue for deep at that rate, and cancelled replies that had already arrived.
- The controller closed subflows. The link then expected no reordering at once, and its timeout withdrew hundreds of requests.
- Each doubling of the count was a trial that needed a 10% gain within 2 s, which is below the noise. The count swung between 8 and 32.

Development builds on separate machines, one run of 25 to 60 s each, MB/s after the first commit. The paths themselves drifted:
plain TCP got 129 to 135 at 150 ms, and 232 to 339 from three archives. Differences below 10% mean nothing.

| Change, alone unless noted | Subflows | 150 ms | Redundant | Three archives | Redundant |
| --- | --- | --- | --- | --- | --- |
| None | Trials | 90, 82, 76 | 0-4.7% | 235, 257, 318, 209 | 0.1-1% |
| Fixed count | 8 | | | 319 | 1.2% |
| Fixed count | 16 | 86 | 3.1% | 272 | 4.9% |
| Fixed count | 32 | 50 | 48% | | |
| And 1.3 s more credit and silence | 16 | 121 | 0.1% | 276 | 2.1% |
| The same | 32 | 57 | 19% | 185 | 26% |
| And 2.8 s more, and no trimming | 32 | 116 | 0.1% | | |
| Fixed count; credit, averages, trimmer and timeout follow the measured pause | 16 | 111 | 0.1% | 321 | 0.1% |
| The same | 32 | 99 | 0 | 241 | 5.9% |
| That, and the count is 2.6 times the speedup | About 16; 8 | 107, 105 | 0 | 338, 299 | 0 |
| That, 3 times the speedup, and a sender's timeout of at most 1 s | 13-20 | 109 | 0 | | |
| That, and 4 times the speedup (kept) | 22-32; 12 | 108, 102 | 0 | 291, 196, 231 | 0 |

The limit on the retransmission timeout (`TCP_RTO_MAX_MS`) shows no gain in rate. It stays because it shortens the rare pause of 5.7 s
to about 3 s, by calculation. Four times the speedup gains nothing over 2.6 on these two paths either. It is for the lossy one:
slow start inflates the single connection's rate almost threefold there, so a lower factor stops growing while windows are still the limit.
With 2.6 that path gave 85, 91 and 84; with 4 it gave 91, 95, 95 and 87. A count that follows the rate also needs no knowledge of partial grants.

The same inflation made half of the first trials on the lossy path fail. The baseline now falls with the received rate. Through a delay line
between network namespaces, six alternating runs of 25 s: 85 to 105 MB/s (mean 93) before, 97 to 107 (mean 103) after.

The measured pause counts only above 2 MB per round trip. With it for slow peers on a full link too, one run doubled its bytes in flight and had 7.6%
redundant bytes. A connection that ends within a minute of getting subflows delays the next ones to that address. Before, a middlebox that
silenced only subflows stalled the node for 15 s after each reconnect.

## Results

`93ace00` against `0248ade`, in the order old, new, iperf3, three times, on VMs with 4 or 8 cores. Their paths were faster than those above, so
the tables do not compare. The new version ran to the tip, in 71 to 123 s. The old one was stopped after 60 or 100 s, and iperf3 ran for 60 s.

| Path | Old, MB/s | New, MB/s | Plain TCP (streams for each peer) | CPU s/GB, old and new |
| --- | --- | --- | --- | --- |
| Three archives, 70 ms | 116, 115, 114 | 420, 388, 398 | 462 (16), 402 (8), 358 (32) | 1.1, 1.0-1.1 |
| One archive, 150 ms | 18, 18, 18 | 249, 243, 285 | 276, 294, 313 (32) | 1.9-2.0, 0.7 |
| Main job, 80 ms, 0.1% loss, CUBIC | 31.7, 31.6, 31.6 | 96.2, 94.6, 94.4 | 101 (4), 105 (8), 101 (4) | 3.9-4.1, 2.6-2.7 |

| Main job at 80 ms, to the tip, after the first commit | Old, MB/s | New, MB/s | Plain TCP | Redundant, old | Redundant, new |
| --- | --- | --- | --- | --- | --- |
| CUBIC | 123.4, 123.6, 123.8 | 124.5, 124.4, 124.1 | 124.2, 124.1, 124.3 | 0.23-0.43% | 0.08-0.09% |
| BBR | 118.3, 116.3, 117.4 | 121.9, 122.1, 121.3 | 119.4, 123.1, 122.8 | 3.0% | 0.29-0.48% |

The first two rows reach 0.83 to 0.91 of the best plain TCP. The 4 to 7 s until the subflows are open cost about 0.05 of that. On the lossy path the
tunnels are the limit: through the delay line, the node gets 110 and 115 MB/s, `0248ade` 31 and plain TCP 120. Reading subflows out of order,
and sending a late segment again on another subflow, were not built.

**The server.** A daemon that served 6.9 GB over 150 ms through the delay line used 0.9 and 1.0 CPU s/GB with up to 32 subflows (230 to 280 MB/s), and
2.0 with none (18 MB/s). Sixteen clients with 511 subflows then requested bodies, and stopped reading the subflows, never read the first connection, or
wrote junk. The server's buffered bytes stayed below 114 MiB and its RSS at most 131 MiB of a 2 GB budget, and samples of the kernel's socket buffers
below 82 MiB. Those are outside the budget. One subflow for each 4 MB of it bounds their send buffers to as much again.

**A trial costs memory.** It deepens each credit by about 0.45 s, which is 1.4 GB at 25 Gbit/s. So it now covers only the peers for which the budget has
room. `congestion.md` has the figures.

## The ramp

On an emulated path (a delay line between network namespaces: 150 ms, 4 Gbit/s, BBR, MTU 60,000), the first request for subflows left after 4.1 s and the second,
for 32, after 6.6 s. The start cost as much as 6.7 s at the final rate. The controller waited for a measured baseline, and then doubled toward the count.

Default buffers give both: one connection carries at most 3 MB per round trip. An *early trial* starts once slow start passes 1.5 MB, with enough windows for
10 Gbit/s: 32 for one archive at 150 ms, 9 or 10 each for three at 70 ms, and none in the main job. The start then cost 3.1 to 4.2 s, of which the handshake and the
headers take 2.3 s. With CUBIC, MTU 1,500 and 1 Gbit/s, the first 16 s carried 89 MB/s instead of 48. For three archives, the gain was within the noise.

On separate machines that alone was worse: 87 and 47 MB/s where plain TCP got 111, and 260 and 385 where it got 343 and 445. The ramp was not the main loss.

| Cause, from `ss` and the node's log | Remedy |
| --- | --- |
| Under heavy loss a full send buffer takes three round trips to drain, so a subflow carried 6 MB/s instead of 18. Four times the speedup was then 7 to 19 subflows, all with full buffers, and the count stayed there | The computed count is also the least, while there is any gain |
| One of three archives granted no subflow in 40 s. The likely cause is its own bursts, which raise the round trip as a full link does | A server grants them despite a queue if the connection waits for its send buffer for a tenth of its busy time. On emulated paths that was 19 to 61% where buffers were the limit, and at most 1% on a link of half their rate |

With both, the second halves of 40 s runs had 212, 202 and 215 MB/s from one archive, where plain TCP averaged 215, and 386, 426 and 481 from three, against 404 and 457.

`adf62f1` against `0248ade`, in the order old, new, iperf3, three times, on VMs with 4 or 8 cores. The old version and iperf3 ran for 60 s. The new one ran to the tip,
in 65 to 101 s, except that it was stopped after 105 s with one archive. Rates are stored bytes over the time since process start.

| Path | Old, MB/s | New, MB/s | Plain TCP (streams for each peer) |
| --- | --- | --- | --- |
| Three archives, 70 ms | 115, 119, 118 | 328, 451, 323 | 404 (16), 468 (8), 446 (16) |
| One archive, 150 ms | 18.6, 17.1, 17.2 | 192, 189, 196 | 201, 213, 217 (32) |
| Main job, 80 ms, 0.1% loss, CUBIC | 32.7, 33.5, 32.5 | 98.5, 99.7, 98.6 | 105 (4), 103 (8), 103 (4) |
| Main job, 80 ms, BBR, after the first commit | 117.3, 117.6, 117.6 | 123.5, 123.4, 122.8 | 124.1, 123.9, 123.9 (1) |

With one archive, the second half of each run had 212 to 215 MB/s. The subflows were open within about 6 s, but the rate then took 10 s or more to rise, with full send buffers in the one
such start that was sampled. **Three archives are no better than before**, and the cause is not isolated. In the third run the rate of all peers swung together between 200 and 480 MB/s, for
5 to 10 s at a time. In the two slow rounds both versions also used a third more CPU time per GB, so the node's machine was slower. The node named the disk as its bottleneck for 10 to 19 s of
every run, the fast one included. A run with the store on tmpfs would separate these.

**A lower threshold lost.** On some connections slow start takes 4 s to reach 1.5 MB. Starting at 375 kB saved 2 s there. But on links of 48 and 104 Mbit/s with CUBIC, 32 subflows
then paused the transfer for seconds: 2.0 to 2.5 MB/s against 2.9 to 4.5 over 30 s, and 5.7 to 9.4 against 8.5 to 10.0. The kept threshold has a cost too: on the 104 Mbit/s link
with BBR, the first 30 s carried 9.0 MB/s against 10.0.

**Trials on a full link.** At 10 Gbit/s, a trial of all peers opened up to 296 subflows, raised the bytes in flight from 370 to 900 MB, and made the executor read back. A measured trial now covers
peers with 250 MB/s in all, largest windows first.

The simulator shows none of this. On seeds 5200 to 5349, the median and the tenth percentile of `distant` were 0.985 and 0.958 before, and 0.985 and 0.959 after. Those of `operator` stayed at 0.994 and 0.985.

## Steps

Three archives, development builds, 17 to 25 s each, MB/s once the subflows were open. Plain TCP got 338 to 455.

| Subflows for each peer | Added credit | Added silence limit | Rate |
| --- | --- | --- | --- |
| 32 | None | None | 160 |
| 32 | 0.15 s | None | 250 |
| 32 | 0.45 s | None | 140-200, over 40% redundant |
| 32 | 0.45 s | 0.45 s, and a slower rate average | 290 |
| 8 | 0.15 s | None | 360 |
| 8 | 0.45 s | None | 390 |
| 8 | 0.45 s | 0.45 s | 440 |
| 4, 5 | 0.45 s | None | 290, 330 |

The first controller went straight to 32, which was perfect in the simulator and the testbed. On real TCP every subflow was
application-limited, so BBR never left start-up, and together they overflowed the queue: 38% of the bytes were
retransmitted. Only the send buffers cap that burst, so the count starts at 8 and follows the speedup.

The second controller took the main job's start-up for a gain, kept subflows on a full link, and made 5.8% of the bytes
redundant. Now a server grants none while its round trip shows a queue, and peers with small windows wait for a level rate.

## Wrong guesses

- Too many subflows would be harmless.
- A trial on a full link would be harmless.
- Polling every 30 ms made the senders bursty. Polling every 3 ms gained nothing, nor did a low-water mark of 16 MB.
- The scheduler could be left alone because the stream is ordered. It needs the longer credit and the longer silence limit.
