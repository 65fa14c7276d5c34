# 259: a rewind below a checkpoint forgot the heavier chain

**Found by** the model fixer of bug 617, by reading the same rule.

**Symptom.** A node with a checkpoint at 15 had verified 45 blocks. After `rewind --height 0`, which the fix of bug 458 advises, it committed a
lighter fork of height 20 from its only peer.

**Cause.** The fix of bug 245 records the removed work at the height of the rewind, and any checkpoint above a fork height ends such a record.
Both chains had this one.

**Fix.** The recorded height is that of the highest configured checkpoint among the removed headers, if there is one. A corrupt header counts as a match.

**Limit.** A checkpoint that is added after the rewind, above the recorded height, is taken as the operator's choice of a chain even if both
have it, as after any deep fork.

**Test.** `checkpoint_of_both_chains_keeps_the_work_that_a_rewind_removed`.
