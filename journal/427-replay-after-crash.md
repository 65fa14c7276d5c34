# 427: A sidecar commits nothing while its full node replays after a crash

**Found by** the project's own [audit](audit-runs.md).

**Symptom.** Sidecars had commit gaps of 49 to 83 s. With the default settings, a crash could cost an hour.

**Cause.** A full node restarts from its last flush, and `flush_interval` was an hour by default, for speed.

**Fix.** The default is 5 s of connecting blocks. A gap may hold an interrupted flush, the restart, the replay and another
flush, so 15 s leaves little room, and it was [hardly faster](sidecar.md#replay-after-a-crash).

One run each on a heavily loaded machine, with the chain of `tools/flush_benchmark.py` on a loop filesystem, and the fault at height 700:

| | Time to height 700, s | Gap after `kill -9`, s |
| --- | --- | --- |
| 0.3.0 | 59 | 63.1 |
| 5 s | 92, at twice the load | 2.5 |

**Cost.** A first sync takes about a third longer: 153 to 194 s against 127 to 140 s in the earlier benchmark.

**Test.** `default_leaves_a_killed_full_node_a_third_of_the_commit_gap_to_replay`.
