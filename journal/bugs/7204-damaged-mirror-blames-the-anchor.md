# 7204: a follower blamed its anchor for a damaged mirror

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** A restore from a mirror without one pack said that the mirror's headers ended below the anchor, although they claimed to reach it.

**Cause.** That message was used for every node without an anchored chain whose mirror had no expired proof, and a follower starts no such proof.

**Fix.** It is used only if the mirror's claim is below the anchor.

**Test.** `restore_of_a_follower_from_a_damaged_mirror_does_not_blame_the_anchor`.
