# 608: tests that were weaker than their promises

**Found by** the model reader who listed the promises.

| Check | Weakness | Now |
| --- | --- | --- |
| The simulator's commit gap | It restarted with the node, after a pause and at a new checkpoint | It sums the uptime: `gap_sums_the_uptime_of_several_processes` |
| The same, and its timer for an unreported stall | Both still skipped time at a new checkpoint and while an executor diverged, although the node ran | Only downtime and pauses are skipped |
| Its honest peer | It needed at most 15.2 s | The `slowest` profile and `peer_that_needs_the_promised_20_seconds_gives_a_commit_within_30` need 19.8 s. Changing the constant instead would have changed the workload of every pinned seed |
| The `hostile` workload | No test ran it | `random_hostile_peers_break_no_promise` |
| `idle_link` | It skipped every window with a restart | It sums the bytes across a restart of up to 2 s: `restart_does_not_hide_an_idle_link` |
| The audit's `stall_reports` | It allowed a hold 30 s, and the docs say 25 s | 26 s. The original 15 s contradicted the hold |
| The follower's `synced` | It had changed from "a quorum is not ahead" to "no quorum is ahead" | Unchanged: the promise names the quorum's commits, which are those that a quorum has |

## Pinned seeds

Eleven old fixes were disabled in turn, and the 15 seeds pinned for them were run. Only five failed: 19001366, 8005539, 8071037, 8053258 and 15023406.
Every seed is kept, and each test now requires a coverage mark at its fault, or a deep fork as the best chain where the faulty code is gone (the pace estimate).

| Seeds that no longer reach their fault | What reaches it now |
| --- | --- |
| 14052352, 19045203 | A directed case in the same test, which fails without the fix |
| 3011587 | `reorg_that_drops_corrupt_headers_of_a_proof_sets_a_new_deadline`, which fails without the fix |
| 2007050 | `invalid_block_that_drops_the_discarded_headers_of_a_proof_sets_a_new_deadline`, which commits a fork without the fix |
| 8075098 | `corrupt_spool_that_no_challenger_needs_sets_no_new_deadline`, which exceeds 30 s without the fix |
| 1002761, 1004266, 1031747, 5000649, 8085761 | Another original seed of the same test |
| 8012545 | `peer_that_has_sent_nothing_is_not_closed_for_congestion`, which fails without the fix. None of 3,100 fresh seeds hit the mark |

Fresh seeds were tried first for these three. Those that hit the mark passed with the fix disabled.

## Workloads

Every race had one honest peer with the whole chain, and a downlink of at least twice its rate for each host. That hid bugs 212 and 215. The new
profiles `many-honest` and `full-link` leave the seeds of the others unchanged. The second found [237](237-overtaken-proof.md) in its first 150 seeds.
It also found [238](238-dropped-proof-has-no-contest-time.md). Before those fixes, 18 more of 1,700 `full-link` seeds and 1 of 350 `many-honest` seeds committed a fork, all on
the Bitcoin protocol and by the open part of bug 216. In that one, 1178, the node's own body requests fill the link and delay the honest reply; 0.3.0 fails it too.
