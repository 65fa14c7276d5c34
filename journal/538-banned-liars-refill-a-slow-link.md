# 538: banned liars refilled a slow link

**Found by** the model tester of the fix for [605](605-corruption-in-transit.md), which caused it. No release has it.

**Symptom.** One honest peer needed over 6 s for a body, beside listed native liars that corrupt the end of each reply. Release 0.3.0 banned each liar once, and then had
the honest peer's pace. With the fix for 605, the liars came back in every gap.

TABLE

**Cause.** A banned listed address was dialed whenever commits had waited 6 s. On a slow link every commit waits that long, although its block is arriving.

**Fix.** No such dial starts while a copy of the next block can keep the promise, or for 3 s afterward, which covers a TCP loss. That needs a sender whose last request did not fail,
and a block that takes over a second at the highest rate that the node has seen. A hold still dials at once.

**Cost.** On such a link, a liar that sends at an adequate pace and stops before the end delays the dial of an honest peer that was banned for a faulty path.
It delays an unbanned honest peer there too ([508](508-slow-link.md)).

**What remains.** The first gaps, in which each liar is heard once, are 508. While no copy is in time, banned liars still return every 5 s, as liars that break off always could.

**Tests.** `banned_liars_are_not_dialed_while_the_next_block_arrives_on_a_slow_link` (14 bans before, 4 after). `banned_peer_is_dialed_unless_a_timely_copy_needs_the_link` bounds the cost.
