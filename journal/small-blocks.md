# Small blocks

**Problem.** The main job filled its link only with large bodies. Native blocks of 200 B came at 0.5 million a second, and Bitcoin blocks of 2 kB at 21,000.
In both profiles the coordinator's thread was busy all the time.

**Roofline.** On one EPYC core, a native block costs about 0.3 µs (200 B) or 2.1 µs (2 kB) to hash, 0.3 µs to read and check its header, and 0.35 µs in the built-in executor,
which is serial. All but the last run on any core, so the limit is the link, or near 2.8 million blocks a second. A Bitcoin peer cannot cancel, and is
asked for a bounded number of blocks. That bound over its round trip is its rate: 944 blocks at 85 ms were 11,000 a second.

## Headers for the window

The coordinator read each header to group it into a run, read it again for the request, and inserted its index entry into a tree.

| Option | Result |
| --- | --- |
| A column of lengths in the store | Not built: a new file to repair and migrate, and Bitcoin requests need every hash anyway |
| Verifiers read the headers of each reply | Not built: a second read, and a corrupt header would surface on a thread that cannot start its repair |
| Pool threads read pages of 1,024 headers ahead, and requests copy from them | Chosen. After any error the coordinator reads the page itself, and so takes its usual path to a repair |

The simulator never asks for such reads, so it stays deterministic. Writers now build a run's index entries, and the index keeps one entry for each run until the commit.
The window counted its limit of 524,288 blocks from the lowest missing one, so a block that was half a second late stopped all requests. It now counts only missing blocks.
The cache's limit of 262,144 blocks covered memory that no reservation did; that memory is now reserved.

Two million blocks of 200 B on five shared cores, one run each, with development builds: the coordinator's CPU time fell from 3.3 to 2.3 s, and the rate rose from 523,000 to 697,000 a second.
With 2 kB those cores were the limit, and only the coordinator's time changed, from 4.3 to 3.2 s. The three changes were not timed apart. Afterward, bodies took a sixth of the coordinator's
time, and copying and linking headers most of the rest.

## Runs from Bitcoin peers

A third of the coordinator's time went to scans of each link's queue of up to 944 requests. The rest was spread over every stage, at 70 µs of CPU time for a block in all.

| Option | Result |
| --- | --- |
| Keep one request for each block, and make each stage cheaper | Not built: 150,000 a second leave the coordinator 7 µs for a block, where it took 35, and the padding would remain |
| A reply in several parts, each of which splits its slot | Not built: it discards nothing, but copies from two peers would end at different blocks |
| The connection gathers a run into one payload, which may end early | Chosen: 13 µs for a block. The coordinator sees the short reply that native peers send already |

A run fails as a whole if one block is withheld, so its length is an eighth of the peer's unbroken deliveries. A peer that withholds one block in fifty then gets runs of about four.
The ramp costs 13 MB of padding at a start: the segments of an archive of 200 B blocks took 1.33 times its bodies with 200,000 blocks, and 1.07 with two million. They took 20.5 times before.
After a step in the lengths, queued runs are split again from the lowest up; `tiny_then_full_bitcoin.toml` reached 0.95 in one run.

### The hold at the end

`long_chain_bitcoin_2kb.toml` stays at 0.857, and its target of 0.9 is **missed**. The bound is 16.6 s, so the target leaves 1.8 s. Samples of `/status` show that the link is full until the last body arrives, at 17.4 to 17.9 s.
At about 16 s the commit limit falls back to the released block, for the 3 s that a silent challenger gets. The first guess was the `fake-tip` peers. It is the `flood` peer: it is
listed, so the node dials it again, and each new connection may hold blocks. One run for each seed, on four cores of a loaded machine:

| Peers | Efficiency | Longest commit gap, s |
| --- | --- | --- |
| All | 0.844, 0.881, 0.688 | 3.2, 2.2, 3.7 |
| Without `fake-tip` | 0.826, 0.835 | 3.8, 3.1 |
| Without `flood` | 0.847, 0.916, 0.945 | 0.6, 0.2, 1.9 |

The download goes on during a hold, so only one at the end costs time. It protects against a forged chain, and was left as it is.

## Shared reads

Twelve nodes synced 1,100 blocks of 1 MB from one archive, on five shared cores. It read 12.2 GB before, and 3.6 GB with shared reads, one run each. That misses one read for each run: the clients
lacked CPU time and drifted further apart than the 500 MB that are kept. With 128 MB kept, three quarters of the reads remained. My guess that requests for pieces bypassed it was wrong: there were none.

### Fifty clients

That figure is for twelve clients. Fifty clients without the fleet key, each with a budget of 256 MB, made the archive read each run 28 to 39 times, so the target of about once is **missed**.
After 11 s they had received between 157 and 1,258 MB, and the kept reads were evicted before the next client came. The cause is `UploadScheduler`. Under load it answers `Busy` to a run that was requested in the last 0.6 s, because
its first receiver should relay it, and it serves a few clients fast instead of all slowly. Both suit a fleet, and both spread clients that have no other source.

On 32 idle cores, with 1,000 blocks and eight cores for the archive, it read each run 9.7, 15.2 and 13.5 times. The table is from four cores of a loaded machine, with
`tools/serving_benchmark.py --blocks 1500 --clients 50 --client-budget 256MB --cores 1`. The first two rows alternated.

| Admission | Reads of each run | GB/s |
| --- | --- | --- |
| As it is | 38, 37, 28 | 1.90, 2.25, 2.20 |
| Repeats are not refused | 4.9, 7.2, 1.3 | 1.66, 2.47, 2.42 |
| Nor is any request at a full backlog, one run | 1.4 | 1.91 |

The disk was not the limit there, so the rate did not change. The second row costs a simulated fleet without the key little. With `nodes_30.toml` cut to 20 nodes and 1,500 blocks, seeds 9101 to 9103 took 42.0, 38.3 and 39.2 s instead of
40.8, 37.7 and 39.2 s, and the archives sent 4.69 copies instead of 4.62. At the tip, the time until all 20 nodes had a block of 100 kB or 1 MB did not change.

Neither change was made then. A later round ran these variants with the same command, at a load of 100 to 500 on 32 cores:

| Admission of whole bodies for clients without the key | Reads of each run | `Busy` replies |
| --- | --- | --- |
| Release 0.5.0's | 36.7, 34.2 | |
| Repeats are not refused | 8.6 | |
| Each may queue an equal part of the backlog | 2.9, 3.6, 7.1 | 15,000 |
| The same, with reads kept for 60 s | 7.3, 3.8 | 30,000 to 40,000 |
| Nothing is refused at a full backlog, with reads kept for 10 s | 1.3, 1.3, 7.7 | 70 to 1,900 |
| **That on a fast uplink, with reads kept for 60 s** | 1.7, 1.7, 4.3 | 100 to 200 |
| The same, but a full backlog refuses content that is not recent, so that the first client waits | 2.2 | |

I expected the equal part to be enough. But each `Busy` pauses its client for 0.2 s, so any steady rate of them spreads the clients. The 10 s were a second limit: at 20 MB/s for each client,
they covered 200 MB of the 500 MB that may be kept. Reads now stay for 60 s, and all go once none has repeated for 10 s.

The exemption needs a backlog limit of one reply for each connection, so a slow uplink still serves a few clients fast. It ends while a member is served, and pieces never have it.
Without the first condition, the simulated fleet without a key took 41.9 and 38.7 s against 41.9 and 39.3 s, and the archives sent 4.71 copies against 4.74.

In those runs the clients lacked CPU time, and nothing keeps clients of unequal speed together: 30 of them on 3,000 blocks caused 5.6 reads, against 24.3 before, and 3.0 with the last row.
With the archive as the limit, at `upload_rate = "5Gbit/s"` and 2,000 blocks, the last two rows both had 1.5 reads, against 20.0. One client at the same rate has 1.7, so that
excess is the periodic scan's. The last row was left out, because it favors a group over a client at another height.

## The least budget

`memory_budget = "13MiB"` reached 0.2 to 0.3 of 1 Gbit/s with blocks of 200 B and round trips of 20 to 150 ms. The bodies were never more than 10,000 blocks behind the headers, so the headers were the limit.
Their share was a quarter of the budget, and two thirds of that held seven segments for about 0.1 s each. Simulated efficiency for 500,000 blocks, seeds 1 to 3:

| Change, each by itself | Efficiency |
| --- | --- |
| None | 0.21, 0.20, 0.31 |
| A header share of 0.4 | 0.37, 0.34, 0.47 |
| A header share of 0.5 | 0.37, 0.37, 0.48 |
| A tenth of the share, not a third, kept for linked requests | 0.39, 0.29, 0.39 |
| Segments go first to the peer with the earliest arrival | 0.23, 0.25, 0.31 |
| Body credits of 1.1 round trips | 0.29, 0.20, 0.33 |
| All of those, with smaller pages and headroom | 0.42, 0.38, 0.43 |

So the share is now at least 6 MiB, but at most half of the budget, and nothing else changed. Budgets from 24 MiB are as before. The other changes add nothing to it, because then the whole budget is in use.
On new seeds 11 to 13:

| Simulated workload | Before | After |
| --- | --- | --- |
| 1,000,000 blocks | 0.22, 0.31, 0.30 | 0.55, 0.62, 0.47 |
| The same with round trips of 2 to 15 ms | | 0.93, 0.94, 0.90 |
| The same with the first round trips and 26 MiB | | 0.66, 0.64, 0.48 |
| 300,000 blocks, with eight liars | 0.12, 0.20, 0.14 | 0.36, 0.48, 0.37 |
| Blocks of 250 kB with 14 MiB | 0.69, 0.78, 0.57 | 0.69, 0.78, 0.57 |

On processes, with 2,000,000 blocks and alternating runs, seeds 7101 to 7103 on a shared disk rose from 0.19, 0.25 and 0.40 to 0.29, 0.30 and 0.45. Seeds 7104 to 7106 on tmpfs rose from 0.24, 0.26 and 0.57 to 0.42, 0.50 and 0.64.

**What remains is the budget over the round trip,** as the second row shows. A block of 450 B on the wire holds 282 B during its header's round trip, and 514 B during its body's, since a body
request holds its header records. About 11 MB are free for both, so 0.1 s for each of the two allows 138,000 blocks a second, or 0.5 of the link. Bodies that are verified without those records would raise that.

## Large bodies and 25 Gbit/s

On an idle machine, `large_bodies.toml` and `empty_then_large.toml` met their goals with no change for them, although the executor read back two thirds and more of the bodies. The low figures came from shared disks and cores.

One run of 110,000 blocks at 25 Gbit/s reached only 0.80. It ran at the link's rate until the commit limit stayed at a liar's fork point, and for 10 s after that hold it ran at 0.6 to 0.8 of it, with a full budget
and the disk as its bottleneck. The likely cause is that the staged bodies are read back from a disk that has little rate to spare. This is **open**.

## Rate and memory on a long chain

The quarters of `hundred_million_blocks.toml` took 50, 13, 28 and 15 s, and its RSS rose from 1.0 to 1.3 GB. One run with a fifth of the chain and the same kills, on four loaded cores, was sampled five times a second:

| Part of the run | Thousand blocks a second | The executor's cache, MB |
| --- | --- | --- |
| Heights 2.7 to 6.1 million, while headers arrive | 790 | 116 to 372 |
| Heights 10.5 to 13.9 million, likewise | 1,040 | 248 to 367 |
| Heights 15.8 to 18.8 million, after the last header | 1,740 | Up to 492 |

So the rate does not fall with the height. It is lower while the coordinator also links headers, and each kill cost 1.5 to 2.5 s. The cache holds half a second of arrivals, so the memory follows the rate.
The peak RSS was 1.03 GB. The long run was not repeated, so these causes are inferred for it, and its slow third quarter is not explained.

## The main job

With 8,000 blocks at 4 Gbit/s on five shared cores, four alternating pairs took 16.1, 16.3, 16.4 and 16.0 s with release 0.4.0, and 16.1, 16.4, 16.2 and 16.0 s with all these changes.
The eight network threads and the four segments on tmpfs were not timed on a machine with enough cores. Before them, three of the four network threads were saturated at 5.6 GB/s.

The peak RSS at 1 Gbit/s seemed to have risen from 361 MB in 0.4.0 to 509 MB. With `retain_blocks = 1000` and all four runs at once, seeds 41 and 42 took 489 and 473 MB, and 523 and 567 MB with 0.4.0.
With 3,000 blocks, this version took 401 MB and 0.4.0 352 MB. On seed 41 both versions buffer 200 to 330 MB for most of the run, and reach their peak in one burst at 60 s. That peak varies more than the versions do, so nothing was changed.
Later, on a quieter machine, seeds 7311 to 7313 took 363 to 380 MB.
