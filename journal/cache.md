# The executor's cache

Bodies go to disk on arrival. Reading one back costs a direct read and a second verification: 0.27 to
0.47 CPU s per GB on a loaded 32-core VM, and disk bandwidth that writes need. Keeping it in memory
costs budget that requests need.

## Policy

- Requests come first. Before each scheduling pass, the highest runs are evicted until two maximum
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
