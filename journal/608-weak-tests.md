# 608: tests that were weaker than their promises

**Found by** the model reader who listed the promises.

| Check | Weakness | Now |
| --- | --- | --- |
| The simulator's commit gap | It restarted with the node, after a pause and at a new checkpoint | It sums the uptime: `gap_sums_the_uptime_of_several_processes` |
| Its honest peer | It needed at most 15.2 s | The `slowest` profile and `peer_that_needs_the_promised_20_seconds_gives_a_commit_within_30` need 19.8 s. Changing the constant instead would have changed the workload of every pinned seed |
| The `hostile` workload | No test ran it | `random_hostile_peers_break_no_promise` |
| `idle_link` | It skipped every window with a restart | It sums the bytes across a restart of up to 2 s: `restart_does_not_hide_an_idle_link` |
| The audit's `stall_reports` | It allowed a hold 30 s, and the docs say 25 s | 26 s. The original 15 s contradicted the hold |
| The follower's `synced` | It had changed from "a quorum is not ahead" to "no quorum is ahead" | Unchanged: the promise names the quorum's commits, which are those that a quorum has |
