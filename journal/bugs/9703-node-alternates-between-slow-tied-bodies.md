# 9703: a node on a slow link alternated between two honest tied blocks

**Fixed in part. Found by** the model tester of the core, by reading the fix of [9004](9004-tie-without-a-body-stops-a-ledger-node.md). A model developer reproduced it on real processes.

**Symptom.** Two honest peers had blocks of equal work, and the link needed 13.5 s for a body. A node with the ledger discarded three partial bodies, and committed after 38.7 s. Sidecars used the same rule.

**Cause.** `switch_tied_branch` gave up a branch after 5 s, even while its body was arriving.

**Fix.** A body that is expected to be complete within an extension of up to 15 s keeps its branch. All branches of the tie share the extension, so every first attempt starts within 20 s if there are at most 32 rivals. A peer that sends too slowly gets none of it.

| Peer of the first block | Time for the honest body | Commit before | Commit now |
| --- | --- | --- | --- |
| Honest | 13.5 s | 38.7 s | 13.6 to 22.1 s in 4 runs |
| Sends at a rate for 200 s | 13.5 s | 38.7 s | 20.0 s |
| Sends at a rate for 19 s, and stops after 18 s | 7 s | 12.8 s | 27.1 s |
| The same | 13.5 s | 38.7 s | 33.5 s |

**Cost.** The third row: a liar that mines a tied block and stops just before the end of its body gains up to 15 s.

**Still open.** The last row. If the honest body needs over 10 s, that liar delays the commit beyond 30 s. Until it stops, it looks like an honest peer, so a fix must keep partial bodies or fetch both branches at once. Neither was tried.

**Tests.** `validation::tied_body_that_is_arriving_is_not_discarded`, `validation::liars_that_send_part_of_a_tied_body_keep_the_progress_promise`, and the expected failure `validation::slow_tied_body_arrives_in_time_behind_one_that_stops_near_its_end`.
