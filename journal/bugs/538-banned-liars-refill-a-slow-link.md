# 538: banned liars refilled a slow link

**Found by** the model tester of the fix for [605](605-corruption-in-transit.md), which caused it. No release has it.

**Symptom.** One honest peer needed over 6 s for a body, beside listed native liars that corrupt the end of each reply. Release 0.3.0 banned each liar once, and then had
the honest peer's pace. With the fix for 605, the liars came back in every gap. One gap after the first commit was 44 s, in one of 21 runs.

The gaps after the first commit, on real processes with bodies of 1.2 MB, in three runs of four gaps each:

| Link, liars, honest time for a body | 0.3.0 | Before | After, without the fix for 479 |
| --- | --- | --- | --- |
| 1 Mbit/s, 4, 12 s | 12 s | 12 to 22 s | 12 s |
| 4 Mbit/s, 8, 12 s | 12 s | 18 to 21 s | 12 to 13 s |
| 4 Mbit/s, 16, 17 s | 17 s | 17 to 24 s | 17 s |
| 1 Mbit/s, 8, 18 s | 18 s | 18 to 22 s | 18 to 24 s |

**Cause.** A banned listed address was dialed whenever commits had waited 6 s. On a slow link every commit waits that long, although its block is arriving.

**Fix.** No such dial starts while a copy of the next block is arriving at an adequate rate, or for 3 s afterward, which covers a TCP loss. Within the first 30 s that copy must also be in time ([479](479-slow-peers-keep-out-a-banned-one.md)).
That applies only if the block takes over a second
at the highest rate that the node has seen, and only for 24 s from the last commit or the last ban of a listed address. A hold still dials at once.

**Failed attempt.** Counting only a copy that can still keep the promise, from a peer that has not failed. Later gaps were right, but a first gap of over 30 s has no such copy.
The liars then returned without end, and one first commit took 196 s.

**Cost.** On such a link, liars that send at an adequate rate and complete nothing delay the dial of an honest peer that was banned for a faulty path: by 24 s instead of 5 s, and
as long again for each of them that is listed and gets banned.

**What remains.** The first gap, in which each liar is heard once, is [508](508-slow-link.md). It was 22 to 132 s after the fix, and 23 to 135 s with 0.3.0.
Of the `slow` seeds 41000000 to 41000399, 41 fail before and after.

**Tests.** `banned_liars_are_not_dialed_while_the_next_block_arrives_on_a_slow_link` (14 bans before, 4 after). `banned_peer_is_dialed_beside_a_peer_that_completes_no_body` and
`needed_link_delays_the_dial_of_a_banned_address_by_the_time_for_one_body` bound the cost.
