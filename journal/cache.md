# The executor's cache

Bodies go to disk on arrival. Reading one back costs a direct read and a second verification: 0.27 to
0.47 CPU s per GB on a loaded 32-core VM, and disk bandwidth that writes need. Keeping it in memory
costs budget that requests need.

## Policy

- Requests come first, unless writes are queued. Before each scheduling pass, the highest runs are evicted until two maximum
  bodies and a sixteenth of the budget are free. The highest run is the one needed last.
- Nothing is admitted while the executor has more than a second of granted blocks ahead of it. Such a
  body would hold memory for seconds to save a read that is not on the critical path.
- Misses are read ahead by four threads, up to an eighth of the budget or 128 MiB.

Bytes read from disk per committed byte, from the process's I/O accounting. The scenarios are in
`scenarios/performance/`, shortened; one run each.

| Scenario | Budget | Read back | Peak RSS | Result |
| --- | --- | --- | --- | --- |
| `unshaped`, 60,000 blocks | 2 GB | 0.01 | 1,696 MiB | 2.3 GB/s |
| `two_cores`, 8,000 blocks | 2 GB | 0.02 | 880 MiB | 1.1 GB/s |
| `execution_bound`, 12,000 blocks | 2 GB | 0.89 | 916 MiB | The cache does not fill the budget |
| `small_budget`, 4,000 blocks | 64 MiB | 1.06 | 70 MiB | Efficiency 0.98 |
| `empty_blocks` | 2 GB | 0.46 | 328 MiB | 2,000,000 blocks in 3.1 s |

With near-empty blocks, the cache's limit of 262,144 blocks is what evicts.

## Wrong guess

The first runs of `small_budget` reached an efficiency of only 0.65 to 0.76 while reading back every
body, and I suspected the cache. It was not the cause: with the same policy and the same read-back,
a later commit reached 0.97 to 0.98. At 64 MiB, the memory is better spent on requests in
flight, so no share is set aside for the cache. A fixed share was not built or measured.

## A limit that does not ratchet

The limit grew with every eviction, up to two seconds of arrivals, so RSS rose through half of a long sync. It
is now 250 ms of arrivals and at least 128 MiB. Idle pool memory is kept for 60 s instead of 10, because
touching it again took up to 14% of the CPU time at 1 Gbit/s.

In one run of 320,000 blocks at 10 Gbit/s on a loaded VM (`e108bb6`, efficiency 0.995), the peak RSS of each
tenth was 609, 609, 609, 609, 635, 674, 675, 675, 675 and 675 MB. That is one step of 11%, probably the pool's
high-water mark after a burst. The run of 2,000,000 blocks was not repeated with this change.

## Reading back at the disk's limit

`link_25gbit` had fallen to 0.60 to 0.94, where `0248ade` reached 0.97. The guess was that pauses of the disk and subflow
trials filled the budget. Sampling `/metrics` and `/peers` each second showed a cycle that needs neither:

1. The write queue reached its limit of 500 MB, and all requests stopped. Within a second, nothing was in flight.
2. The queue fell below the limit, and 40 peers got their whole credits at once: 1.2 to 1.6 GB.
3. Those requests evicted the cache, to 0 in many samples.
4. The executor read 57% of the bodies back. Reads and writes together used about 2.6 GB/s, so the queue filled again.

`0248ade` has the same cycle with bursts of 0.9 GB, and read back 6 to 30% on a loaded VM. Subflows made the bursts deeper.

The simulator had not shown it, because its reads were free. Once they took disk time, 40 peers, a disk of 500 MB/s and a budget
of 400 MB took 49.8 s for 40 s of writes, and read back 23%. With the changes below they took 40.6 s, and read nothing.

### The changes

| Change | Reason |
| --- | --- |
| Bytes in flight and the write queue share one window: the queue's limit plus one round trip of writes | Each write admits one request, so there is no burst. The nearest peers take the window, which also shortens the reordering |
| Nothing is evicted while over a 32nd of the budget, or 64 MiB, waits for the disk | A further request could only wait, and the read would delay it |
| A read ahead evicts nothing | In a full budget, each miss would cause another. Found in the code; its effect was within the noise |
| The cache holds 500 ms of arrivals instead of 250 | With round trips of 20 to 150 ms, credits differ by 300 ms, and a commit adds up to 100 |
| Subflows deepen a credit only up to the time in which the node receives 0.4 of its budget | Their credit of 0.75 s is 2.2 GB at 3 GB/s |

`full_scale` cut to 100,000 blocks, on a VM with a load of 28 to 46 on 32 cores, one run each. The rates vary by a fifth with that load.
These runs had a cache of 1 s, two round trips in the window, and kept the cache only from requests, not from its own limit.

| Version | GB/s | Read back | CPU s/GB |
| --- | --- | --- | --- |
| `0248ade` | 2.91 | 0.08 | 0.74 |
| Before | 2.54 | 0.14 | 0.81 |
| No allowance for pauses | 2.33 | 0.14 | 0.77 |
| No subflows | 2.19 | 0.29 | 0.85 |
| Only the larger cache | 2.68 | 0.11 | 0.71 |
| Only no eviction | 2.87 | 0.10 | 0.70 |
| Only the window | 3.74 | 0.07 | 0.59 |
| The window and the larger cache | 3.23 | 0.20 | 0.62 |
| All three (two seeds) | 4.26, 3.60 | 0.02, 0.04 | 0.53, 0.61 |

Two later runs that kept about 70 subflows still read back 57%, which led to the bound on credits. With `tcp.window = "6MB"`, so
that subflows are needed, and a fraction of 0.5, three alternating pairs at a load of 55 to 100 gave:

| Version | GB/s | Read back |
| --- | --- | --- |
| Without the bound | 1.28, 2.56, 2.71 | 0.72, 0.24, 0.04 |
| With it | 1.91, 2.98, 3.01 | 0.25, 0.03, 0.02 |

Simulated with a window of 3 MB, fractions of 1, 0.75, 0.5, 0.4 and 0.3 gave 0.72, 0.73, 0.81, 0.84 and 0.85, and no bound 0.73. At 0.5,
`distant_archives`, `one_distant_archive` and `main_lossy` with a budget of 256 MB changed by less than 0.001.

### Options that lost

Simulated seconds for 40 s of writes, with a budget of only 0.4 s of them. The simulator's writes were still in arrival order.

| When the cache is kept | Seconds |
| --- | --- |
| Never, with the old limit; with the window | 54.6; 51.6 |
| While the bottleneck is the disk, which needs half of the used memory in the queue | 51.7 |
| The same with an 8th, a 16th or a 32nd | 50.4, 44.3, 43.1 |
| While the queue exceeds a 16th, a 32nd (kept) or a 64th of the budget | 42.1, 40.7, 40.7 |
| A 32nd, with the old limit instead of the window | 40.7 |

- **No window**, as the last row suggests. On processes it gave 2.84 and 2.79 GB/s, read back 0.11 and 0.09, and often filled the budget.
- **A window that integrates the queue's distance from a target**, with no round trip in it. It took 42 to 46 s in the table's workload. On
  processes it gave 3.2 and 3.8 GB/s with a target of an eighth of the budget, where the queue ran empty, and 4.3 with a quarter,
  against 4.2. I built it for the bursts of subflows, and it still read back 0.49 there. The credits were the cause.

A slow head block still overflows the budget, and what the node receives meanwhile is read back once. After a pause of the
executor for 2 s, the simulated node reads 1.6 to 2.7 GB and then stops.

### Results

Whole scenarios at `bf7d0d2`, on a VM with a load of 20 to 57. `small_budget` ran at the same time as seed 8022, and again beside `full_scale`.

| Workload | Efficiency | Read back | `0248ade`: efficiency | Read back |
| --- | --- | --- | --- | --- |
| `link_25gbit`, seeds 8021 and 8022, alternating | 0.986, 0.953 | 0.000, 0.007 | 0.968, 0.618 | 0.020, 0.112 |
| `small_budget`, seeds 8031 and 8032 | 0.968, 0.992 | 1.0 | 0.986, 0.990 | 1.0 |

On seed 8032, `small_budget` also reached 0.992 when it evicted regardless of the write queue.

`full_scale` with 5,000 retained blocks took 538 s instead of 771, at 0.49 CPU s/GB, and read back 2.1%. That is 0.60 of the disk's
fastest pass, so the target of 0.8 is **missed**. It held about 4.2 GB/s for 390 s, and then mostly 2.1 to 3.4 with a full write queue and
few reads, while builds and other runs used the disk. What remains is the write path ([store-writes.md](store-writes.md#the-disks-sustained-rate)).

At `5d97a8d`, the unchanged `full_scale` took 851 s on a day when the disk's measured bound was 721 s.

### What the simulator now shows

Two of 1,000 `operator` seeds, 24051152 and 24051108, have a few very fast peers on a link at 75 to 86% of the simulated disk's rate. They
reached 0.974 and 0.982 while reads cost nothing there. With reads charged, they fill the budget: the old limit gives 0.584 and 0.919, and the
window 0.724 and 0.888. A budget of 6 GB gives 0.983 and 0.987, and `max_subflows = 0` gives 0.984 and 0.987. So subflows
still lead a node into reading back. An early trial compares the rate with default socket buffers, which peers without that limit exceed
anyway; that is a guess at why they are kept. This is **open**.

On an idle VM, `link_25gbit` alternated with `0248ade` twice, on seeds 7001 to 7003. The first comparison looked like parity, and was not.

| Commit | Efficiency | `0248ade` |
| --- | --- | --- |
| `9ba06c3` | 0.983, 0.961, 0.898 | 0.970, 0.935, 0.954 |
| `5d97a8d`, on another VM | 0.930, 0.935, 0.724 | 0.974, 0.983, 0.979 |

The slow runs have the highest RSS and CPU time, as reading back would cause. Whether the VM or the commits in between made the difference is not known.
