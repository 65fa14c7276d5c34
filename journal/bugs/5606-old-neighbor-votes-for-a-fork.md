# 5606: an honest neighbor of 0.5.0 gives one liar the majority (open)

**Found by** the tester of the hold. A node listed a liar, an honest peer that started 6 s late, and a neighbor of 0.5.0 that listed those two. The neighbor released the fork, and the node committed it with two votes of three.

**Cause.** A commit limit is a vote, and does not say what it rests on. Release 0.5.0 waits for no majority.

**Not fixed.** A fix needs a new feature bit in the handshake, without which a limit is no vote. Every third-party peer would then lose its vote, and an upgraded neighbor that lists only the liar would still vote for the fork.
[The reference](../../docs/reference/hold.md#the-majority) gives an upgrade order that avoids the case.

**Test.** The expected failure `majority::deceived_neighbor_does_not_give_one_liar_the_majority`.
