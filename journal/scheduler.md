# Scheduling of body requests

## Measurements

`tools/benchmark.py --filter 'policy_(main|hold|small)' --policy timeouts_only low_water_refill --seeds 21 22 23` at
`02e76f2`, on an idle 32-core EPYC VM. The variants of a workload ran at the same time, each on its own 1 Gbit/s link.

### Duplicate requests against timeouts alone: duplicates

| Workload | Policy | Efficiency | Longest gap, s | Redundant ratio |
| --- | --- | --- | --- | --- |
| `policy_main` | Duplicates | 0.895, 0.896, 0.894 | 2.6, 3.3, 3.6 | 0.006, 0.001, 0.004 |
| | Timeouts | Unfinished after 120 s: 8, 10, 49 MB/s | 44, 48, 68 | 0.39, 0.22, 0 |
| `policy_small_blocks` | Duplicates | 0.974, 0.975, 0.970 | 0.3, 0.2, 0.2 | 0, 0, 0 |
| | Timeouts | 0.766, 0.764, 0.765 | 6.7, 6.9, 5.6 | 0, 0, 0 |
| `policy_hold_head` | Duplicates | 0.940, 0.934, 0.947 | 1.6, 1.5, 2.1 | 0.003, 0.001, 0.005 |
| | Timeouts | 0.936, 0.943, 0.955 | 2.8, 2.1, 2.7 | 0, 0, 0 |

A timeout detects silence only. A peer that drips 20 kB/s is never silent, and needs 50 s for a 1 MB body. Against
`hold-head` alone I expected a large gain too, but there duplicates only shorten the gaps: staging keeps the link busy
behind the held block.

All nine finished `policy_main` runs of that batch had a gap of 2.2 to 3.9 s, whatever their seed and policy, which
suggests a stall of the shared disk. The rows below are a repeat at `b20da9f` without `timeouts_only`.

### Sliding window against the 4,000/2,000 refill: sliding

| Workload | Policy | Efficiency | Peak RSS, MB |
| --- | --- | --- | --- |
| `policy_small_blocks` | Sliding | 0.974, 0.975, 0.970 | 109, 105, 96 |
| | Refill | 0.818, 0.831, 0.805 | 66, 65, 65 |
| `policy_main` | Sliding | 0.978, 0.981, 0.980 | 298, 277, 275 |
| | Refill | 0.979, 0.982, 0.979 | 279, 313, 263 |
| `policy_hold_head` | Sliding | 0.940, 0.934, 0.947 | 258, 256, 256 |
| | Refill | 0.928, 0.935, 0.953 | 260, 255, 256 |

A count of blocks is the wrong unit. 2,000 bodies of 1 MB last 16 s on this link, and the refill costs nothing. 2,000
bodies of 10 kB last 0.16 s, about one round trip, and it costs 16 points.
