# CPU time per GB on the data path

Target: 0.5 CPU s per GB in `performance/unshaped.toml`. The node used 0.86. These changes brought it to 0.58 on an
idle VM of the same type, before the wide BLAKE3 was removed. "What is left" has the remaining costs.

| Idle 32-core VM, 100,000 blocks, seed 101, alternating | CPU s per GB | GB/s |
| --- | --- | --- |
| `1c1dc1b` | 0.91, 0.85, 0.86 | 3.31, 3.41, 3.16 |
| `6f2391a` | 0.54, 0.62, 0.58 | 4.34, 3.71, 3.77 |

All other figures are from 12 cores of a loaded VM (Zen 5) and 30,000 blocks. They are CPU s per GB
from 35% to 97% of a run, with context switches per GB in parentheses. One binary varies by 20% with
the load, so single runs show only large effects.

## The cause

A microbenchmark hashed at 0.15 from the CPU cache and 0.19 from memory, and executed at 0.05. The
node paid 0.26 to 0.31 and 0.09 to 0.11. Run beside the node, the microbenchmark stayed about twice
as fast as the node's same code. So bytes that another core wrote are much dearer to read than merely
uncached ones; the host's topology is hidden, and I could not confirm why. Each body was read that
way twice, and caused five wakeups of about 30 µs.

## Each change

| Change | Threads | Before | After | Kept |
| --- | --- | --- | --- | --- |
| One `pwritev` for up to 8 MiB of queued runs | Writers | 0.129 (1,476) | 0.048 (367) | Yes |
| At most one worker wakeup per 2 ms | Verifiers | 1,175 switches | 498 switches | Yes |
| The same | Network, which wakes them | 0.39 | 0.31 | |
| BLAKE3 on 32 lanes with prefetch | Microbenchmark, from memory | 0.19 | 0.13 | No: see below |
| The same | Verifiers | 0.26 | 0.24 | |
| AVX-512 body digest | Microbenchmark, cached | 0.029 | 0.010 | Yes |
| The same | Executor | 0.10 | 0.11 | |
| Digest right after verification (`BodyDecoder`) | Verifiers and executor | 0.35 | 0.25 | Yes |
| Verify on the network thread | Process | 0.47 | 0.40, 0.43, 0.50 | Yes |
| One runtime per network thread | Process | 0.54, 0.49, 0.52 | 0.48, 0.44, 0.47 | Yes |
| No inline quota while the disk is the limit | Process | 0.46, 0.43, 0.44 | 0.44, 0.40, 0.73 (the read-back fault below; 0.39 and 0.45 when repeated) | Yes |
| Low-water mark of 2 MB instead of 512 KiB | Process | 0.49, 0.49 | 0.48, 0.50 | No |
| Sleep 0.5 ms before a network thread parks | Process | 0.48, 0.50 | 0.48, 0.48 | No |
| Coordinator batches of 4 ms | Coordinator | 0.030 | 0.030 | No |
| Write queue of 30 ms instead of 100 | Process | 0.44, 0.40 | 0.41, 0.36, 0.42 | No: within the noise |
| 24 MiB in flight during a commit | GB/s | 3.24, 3.34 | 3.35, 3.45 | No: within the noise |

The wide BLAKE3 is latency-bound code made throughput-bound. In the machine's slow phases, probably a
busy SMT sibling, both it and the library cost about 0.21. Unrolling its rounds was slower (0.16),
and a version whose inner functions were not all inlined cost 0.53. Once bodies were hashed in the CPU cache it
gained nothing: in alternating runs of 60,000 blocks on an idle machine, the process used 0.61, 0.60
and 0.55 with it, and 0.57, 0.50 and 0.52 with the `blake3` crate. It is in commit `b097842`.

Inline verification needs `Chain::is_body_verification_cheap`, so Bitcoin's SHA-256d stays on the
verifiers. It is limited to 8 MiB per payload and to a third of the thread's time, because one or
two connections carry nearly all of an unshaped sync.

A decoded body is not read again by the built-in executor, so its digest no longer shows a buffer
that changes in the cache. Builds with debug assertions, which the tests use, decode it again.

## Wrong guesses

- **Prefetch and SIMD would make the later passes cheap.** Both worked in the microbenchmark and did
  almost nothing in the node. Only running on the receiving core did.
- **Inline verification gains 5%** (`threading.md`). That was measured under a load of 100 to 600.
- **Long writes are slower on this disk** (`store-writes.md`). From huge pages they are faster, and
  the node then exceeded the measured disk bound by 11 to 17%. The measurement now adds long writes.
  It gives 4.8 to 4.9 GB/s, against 3.2 to 4.0 before. With one cached source buffer it gave 4.5 to
  6.3, which distinct data cannot reach, so the long passes cycle through 240 MiB.
- **Batched writes cost nothing.** After a 2 s pause of the executor, its 1 MB reads lost the disk
  to 8 MiB writes, and it never caught up: 68% of the bytes were read back, at 1.8 GB/s, against 18%
  and 2.7 GB/s before. Runs are now written singly while reads are queued: 10% and 3.0 GB/s.

## Other workloads

| Workload, one run per figure | Before | After |
| --- | --- | --- |
| One unshaped peer, GB/s | 2.48, 2.26 | 2.54, 2.48 |
| `two_cores`, efficiency and CPU s per GB | 0.962, 0.76 | 0.989, 0.61 |
| `empty_blocks`, blocks/s | 203,000, 171,000 | 238,000, 198,000 |
| Bitcoin protocol, 3 GB unshaped, GB/s | 1.79, 1.71 | 1.93, 2.18 |
| `link_1gbit`, 5,200 blocks on tmpfs, efficiency and peak RSS | 0.979, 1,100 MB | 0.986, 469 MB |

The RSS was the cache, full of runs that slow peers deliver long before they are due. It now holds at
most two seconds of arrivals, or 128 MiB.

## What is left

A steady state of 0.39 to 0.50 is: network threads 0.31 to 0.39, writers 0.03, coordinator 0.03, and
0.02 for the rest. In the network threads, the hash is about 0.17, the socket copy 0.08, TCP 0.05 and
the digest 0.025. Start-up adds up to 7 CPU s, nearly all first touches of 1.0 to 1.9 GB of the buffer
pool, which this VM serves at up to 5 s per GB. That is up to 0.07 per GB at 100 GB and nothing at 2 TB.
A smaller pool needs a shorter out-of-order window, which is the scheduler's choice. The idle VM was
not profiled.

## The pool's size was the cache's choice

`two_cores` had fallen to an efficiency of 0.90. I suspected inline verification on the only network
thread, which was wrong. In the first 10 s of a slow run that thread spent 7.3 s in the kernel, RSS
grew by 150 to 200 MB/s to 1.7 GB, and the node wrote 0.4 to 0.7 GB/s. It was touching new pages for a
cache that could take two seconds of arrivals at once. Runs without an early burst were fine.

The cache now starts at 128 MiB and grows by an eighth of the bytes that it evicts, so it pays for a
first touch only after read-backs have cost about as much. No other divisor was measured. In the same
step, the write queue was sorted by height, so that a late run no longer waits behind it, and the store
got more spare segments ([store-writes.md](store-writes.md)). The three were not measured one by one.

Alternating on seeds 311 to 313, on 16 cores, with simulations on the other 16:

| Workload | Figure | Before | After |
| --- | --- | --- | --- |
| `two_cores` | Efficiency | 0.964, 0.914, 0.910 | 0.974, 0.975, 0.977 |
| | Peak RSS, MB | 722, 1,898, 1,912 | 540, 574, 646 |
| `unshaped` | GB/s | 1.84, 2.63, 2.54 | 3.55, 3.64, 3.47 |
| | Share of the measured disk rate | 0.31, 0.48, 0.50 | 0.76, 0.67, 0.75 |
| | CPU s per GB | 0.89, 0.64, 0.69 | 0.55, 0.56, 0.57 |
| | Peak RSS, MB | 1,987, 1,957, 1,978 | 1,112, 1,055, 1,051 |

In single runs of 60 GB, read-back fell from 18.7 to 1.5 GB. A second network thread on two cores gave
0.950 against 0.952 at 25,000 blocks and 14% more CPU time, and was not kept.

The target of 0.5 is still missed. The steady state's samples are: BLAKE3 37%, the socket copy 24%, the
digest 7%, writers about 7% and the coordinator about 6%. Hashing each part as it arrives would keep it
in the L2 cache, but needs an incremental interface in `Chain`, and was not built.

## Ten times the headers

One earlier run took 13 times as long as `empty_blocks`, with its first commit after 28 s. That did not
recur. On seed 301:

| Blocks | Time, s | First commit, s | CPU s per GB |
| --- | --- | --- | --- |
| 2,000,000 | 5.5, 5.6, with one gap of 2.5 and 2.9 s | 1.25, 1.25 | 18.2, 19.1 |
| 20,000,000 | 33.1, 30.8 | 11.7, 11.8 | 17.0, 16.4 |

The first figure of each pair is from before the changes above. Both phases ran at a flat rate:
1,700,000 headers/s, then 1,050,000 blocks/s. The coordinator's thread was busy 85% of the time, half of
it in the kernel. The 28 s probably came from first touches of 6 GB of page cache, as in
[store-headers.md](store-headers.md); I could not confirm that. Nothing was changed.

## At 1 Gbit/s the cost is wakeups

Targets: 1.0 CPU s per GB at 1 Gbit/s, and 0.5 at 10 Gbit/s. **Both are missed.** At 1 Gbit/s the node
made about 15,000 context switches per GB, each of which also starts with cold caches. During a bulk download
all threads now share a 30 ms tick (`coalescing.rs`):

- A payload in progress is polled on the tick, unless 512 KiB arrive first.
- Connections move to as few network threads as the rate needs.
- Writes wait for 6 MiB or two ticks, and commits for 48 MB or 200 ms.

It is off in a fleet, for a sidecar, during header sync, near the tip, and near any limit of memory, quota
or pipelining. One run each of `link_1gbit` with 3,600 blocks on a loaded VM, from 8 to 26 s. The parts
were not measured one by one, but each shows in its own thread:

| CPU s per GB (switches per GB) | Off | On |
| --- | --- | --- |
| Network | 1.23 (6,690) | 0.77 (1,410) |
| Coordinator | 0.52 (3,783) | 0.17 (389) |
| Writers | 0.24 (2,330) | 0.06 (563) |
| Committer | 0.11 (1,788) | 0.03 (396) |
| Process | 2.21 | 1.12 |

Efficiency was 0.975 off, and 0.966 and 0.981 on. Whole runs on an idle VM, one each:

| Workload | Off | On |
| --- | --- | --- |
| 1 Gbit/s, 3.5 GB | Not run | 1.60; 1.33 after the first 8 s |
| 10 Gbit/s, 24 GB | 0.94, efficiency 0.961 | 0.87, efficiency 0.959 |

What is left at 10 Gbit/s is mostly per byte: BLAKE3 0.28, the socket read 0.20 and the digest 0.06, which
together exceed the target. At 1 Gbit/s there are also first touches of memory, which a short run does not
amortize; a copy and a second hash of bodies that arrive in pieces; an archive's checksums (0.05); and
the testbed's status requests (0.06).

Two of my conditions let liars switch coalescing off: "serves anything", by a flooding peer's requests, and
"a claim is being verified", by fake tips. Both now count bytes. I did not build a sleep before each park of
a network thread, because it limits a connection to one socket buffer per tick.

## The disk: four more settings, no gain

`unshaped` with 45,000 blocks on an idle VM, one run each. The target of 0.85 of the disk is **missed**.

| Setting | Share of the disk | GB/s |
| --- | --- | --- |
| Defaults; the same without coalescing | 0.63; 0.65 | 3.47; 3.70 |
| 120 ms between commits, a cache of 400 ms | 0.51 | 2.76 |
| The same with 8 writers | 0.34 | 1.83 |
| 60 ms, 8 writers, 256 MiB segments, 24 MiB in flight during a commit | 0.39 | 2.09 |
| Writes of 32 MiB, 256 MiB segments | 0.57 | 2.98 |

As in [store-writes.md](store-writes.md), whatever delays a commit overflows the cache, and the reads then
take the disk from the writes.

## 13% more CPU time at 10 Gbit/s

Profiles of 30 s without a subflow trial had 25,700 samples, against 26,000 at `0248ade`, with the same distribution. So the
difference was in the trials: three in 64 s on a full link, with 176 to 296 subflows. Each raised the bytes in flight from 370 to about 900 MB,
and read-back from 110 to between 400 and 1,300 MB/s. Trials are now smaller ([subflows.md](subflows.md)), and the cache holds
what a steady sync needs ([cache.md](cache.md#reading-back-at-the-disks-limit)). Both versions at the same time, on a loaded VM:

| Seed | Version | CPU s/GB | Read back | Efficiency | Peak RSS, MB |
| --- | --- | --- | --- | --- | --- |
| 8002 | `0248ade`; before | 0.746; 0.864 | 0.16; 0.22 | 0.985; 0.979 | 908; 1,074 |
| 8012 | `0248ade`; `432d2e5` | 0.620; 0.624 | 0.06; 0.002 | 0.986; 0.990 | 596; 900 |

## The last half second at 1 Gbit/s

An efficiency of 0.994 allows `link_1gbit` 0.48 s. In three process runs of a shortened chain, the link was full between the start and the end.
The start cost 0.13 to 0.24 s, for handshakes, headers and slow start. The other 0.35 to 0.45 s were the last transfers, the last two commits and the
bodies of liars. A fourth seed lost about 3 s at the start in most runs: some 30 honest peers were charged for header replies, and then only 12 had requests.
The simulator loses 0.39 s in all, of which 0.12 are bodies, on 60 seeds. Stricter rules for the last runs gained next to nothing there:

| Rule for the last runs | Loss, s |
| --- | --- |
| A peer may finish 0.3 s after the others (kept) | 0.389 |
| It may not finish later | 0.392 |
| Also: a peer yields to one that is 0.05 s faster, instead of 0.3 s | 0.393 |
| Also: it must be in time at twice its estimate | 0.377 |

## 13% more CPU time than release 0.4.0

Traced, and **not fixed**. `d979c56a` and `ce2bafeb` alternated on 32 EPYC cores under one testbed, with the [short form of the main job](cost-of-fixes.md#method) and seeds 81212 to 81215.
The figures are median CPU seconds from `/proc`. The host took 11 to 86 s of the cores in each pair of runs, and the ranges of the totals overlap.

| Threads | Disk: 0.4.0 | Now | tmpfs: 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| Network | 15.0 | 15.3 | 15.1 | 15.6 |
| The executor and its readers | 2.3 | 3.3 | 1.8 | 2.3 |
| Threads that ended during the run | 0.5 | 0.9 | 0.4 | 1.6 |
| Writers | 1.0 | 1.2 | 8.6 | 9.1 |
| Coordinator | 1.0 | 1.2 | 1.0 | 1.2 |
| API, which the testbed polls | 0.2 | 0.3 | 0.2 | 0.3 |
| Each run's total | 22.3, 18.0, 19.0, 20.1 | 22.4, 25.8, 20.3, 21.8 | 31.4, 24.8, 26.8, 27.3 | 32.5, 31.4, 27.7, 29.0 |

The cost of receiving and hashing a byte has hardly changed. The two largest differences are:

- **Reading back after the hold.** Both builds hold for about 2 s at the liars' fork in the simulator. On the disk, the CPU time stays high for about a second longer after it now, and two of four runs filled the memory budget, against none.
  Why the catch-up is slower was not traced. It is a cost for each hold, which a short chain overstates.
- **A thread for each [concurrent sync](commit-syncs.md).** One profile had over 700 such threads in 15 s. Lasting threads in the store would save at most 2% on the disk and 4% on tmpfs, and were not built.

**A wrong lead.** Under `perf record -p`, the difference was 29%, with about 9 s that no sample covered. It vanished without `perf`, which copies its events into each new thread.
