# Baseline

The baseline is commit `6890e25`, the first that does the whole job. Both nodes ran under the current testbed, on
an idle 32-core EPYC VM, with `tools/benchmark.py --seeds 101 102 103 --filter link_ --baseline-binary FILE`. Apart from
their assertions, `link_1gbit` and `link_10gbit` equal `main_1gbit` and `main_10gbit`. No run had a violation.

| Job | Node | Efficiency | Longest gap, s | CPU s/GB |
| --- | --- | --- | --- | --- |
| 10 Gbit/s, alternating | `6890e25` | 0.984, 0.990, 0.982 | 0.40, 0.28, 0.24 | 1.32, 1.30, 1.32 |
| | `5a26cc5` | 0.987, 0.988, 0.986 | 0.20, 0.44, 0.48 | 0.99, 0.99, 0.96 |
| 1 Gbit/s, alternating, three at once | `6890e25` | 0.986, 0.980, 0.990 | 0.88, 1.24, 1.56 | 3.64, 3.70, 3.77 |
| | `97f83f9` | 0.993, 0.996, 0.997 | 1.24, 0.84, 0.64 | 1.94, 1.96, 1.80 |
| 1 Gbit/s, all six runs at once | `6890e25` | 0.851, 0.839, 0.841 | 1.97, 1.52, 1.97 | 3.51, 3.52, 3.65 |
| | `5a26cc5` | 0.867, 0.860, 0.860 | 1.76, 1.76, 1.40 | 1.87, 1.84, 1.85 |

## Wrong guess: light runs can share a disk freely

Six runs write 0.75 GB/s, a fifth of the disk's rate, so I ran them together. Both nodes lost 11 to 15 s. The disk is the
likely cause, but I did not trace it: with three runs at once, `9c01ed8` reaches 0.994. Earlier, a run that overlapped
five others' verification and deletion reached 0.735 and reported `bottleneck=disk`; without them that workload reaches
0.98. So `benchmark.py` runs batches, and syncs between them. `execution_rate_changes` repeated the mistake: 0.916, 0.857
and 0.860 with two runs at once (`5a26cc5`), 0.992, 0.993 and 0.993 alone (`97f83f9`).

## Against the releases

`link_1gbit.toml` under the testbed of `d2b01b4`, alternately on an idle 32-core VM, seeds 7001 to 7003. `6890e25` was not timed again.

| Node | Efficiency | Longest gap, s | CPU s/GB |
| --- | --- | --- | --- |
| `168a85a` | 0.994, 0.989, 0.995 | 1.0, 1.2, 1.0 | 1.76, 1.67, 1.78 |
| `d2b01b4` | 0.993, 0.994, 0.993 | 1.5, 1.6, 2.5 | 1.30, 1.21, 1.16 |
| `0248ade`, on another VM | 0.992, 0.993, 0.993 | 1.0, 0.5, 0.6 | 1.26, 1.35, 1.23 |
| `d2b01b4`, on that VM | 0.993, 0.993, 0.992 | 1.2, 0.4, 2.2 | 1.32, 1.24, 1.37 |
