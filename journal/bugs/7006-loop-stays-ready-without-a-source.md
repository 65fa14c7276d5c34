# 7006: nodes without an outside source stayed ready for 32 s, or without a bound

**Found by** the model tester of the core, on real processes. Both are rests of [2150](2150-closed-group-of-sidecars-is-ready.md).

| Symptom | Cause | Fix | Last ready, before | After |
| --- | --- | --- | --- | --- |
| Six members lose their outside peer to dropped packets | After the timeout of 15 s, `hop_count` rose by one every 0.5 s | A rising count is sent every 0.125 s | 32.2 s | 20.9 s |
| The signers' source lists a follower, and loses its outside peer | A follower with a quorum tip announced 0, so the loop proved its own route | It announces one more than its peers | Over 80 s | 19.0 s |

The last column has one run each.

**Cost.** Followers count toward the 32 hops of their clients. The number of frames is unchanged.

**Tests.** `node_counts_up_to_no_route_within_seven_seconds` and `follower_passes_on_the_hop_count_of_its_peers`.
