# Staging on disk against a reorder buffer in memory

Bodies arrive out of order. The default writes each verified body at once and lets the window run up to `staging_quota`
(4 GB) ahead of the executor; a body that has left the cache is read back. `policy.memory_window` limits the window to
what fits in the budget, so nothing is read back.

`tools/benchmark.py --policy memory_window --seeds 21 22 23` at `02e76f2` and `b20da9f`, on an idle 32-core EPYC VM. The
variants of a 1 Gbit/s workload ran at the same time.

| Workload | Window | Efficiency | Longest gap, s | CPU s/GB |
| --- | --- | --- | --- | --- |
| `policy_hold_head`: 256 MB budget, 16 `hold-head` peers | Disk | 0.940, 0.934, 0.947 | 1.60, 1.52, 2.09 | 2.11, 2.00, 2.07 |
| | Memory | 0.875, 0.909, 0.917 | 1.60, 1.92, 1.32 | 1.78, 1.74, 1.72 |
| `policy_main`: 2 GB budget | Disk | 0.978, 0.981, 0.980 | 1.04, 0.92, 0.84 | 1.84, 1.87, 1.85 |
| | Memory | 0.978, 0.980, 0.976 | 0.80, 0.76, 1.08 | 1.85, 1.89, 1.88 |
| `policy_small_blocks`: 10 kB bodies | Disk | 0.974, 0.975, 0.970 | 0.32, 0.20, 0.20 | 3.26, 3.28, 3.28 |
| | Memory | 0.971, 0.974, 0.976 | 0.36, 0.20, 0.24 | 3.27, 3.28, 3.28 |

Disk staging stays the default. It gains 3 to 7 points when the budget holds about two seconds of the link, for 18% more
CPU time, and costs nothing when the budget is large.

I expected the memory window to win behind a slow executor, where most bodies are read back. That comparison is
inconclusive: three runs of `execution_bound` shared one disk, and both variants fell far below the 0.99 of a run with
less contention (disk 0.848, 0.846, 0.956; memory 0.748, 0.836, 0.865).

## Bodies in pieces

`mixed` seed 15013662 staged two bodies of 7.2 MB beyond a quota of 4 GB. The window's offsets were those of pieces, while bodies are
written whole. So the quota began at the first missing piece of the head block, and admitted a body once its first piece fitted. A
rebuild of the queue also forgot the pieces that had arrived. Each slot now keeps the offset of its whole run.
