# 8401: a removed checkpoint leaves its future ancestors in fork choice

**Found by** the model tester of the core's fixes, on real processes. The second attempt at [621](621-slow-clock-stops-checkpointed-commits.md) caused it, and no release has it.

**Symptom.** A liar's fork has 20 present headers and 200 that are ten minutes ahead, and the anchor has a wrong checkpoint at its tip. After the operator removed that checkpoint, 4 of 4 nodes committed 8 blocks of the fork beside an honest peer with over 70.

**Cause.** The checkpoint had moved its ancestors into the main log, and no change of the anchor moved them back.

**Fix.** That attempt is undone, since a wrong commit is worse than the stall.

**Test.** `future_headers_below_a_removed_checkpoint_do_not_outweigh_the_present`.
