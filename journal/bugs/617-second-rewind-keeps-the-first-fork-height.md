# 617: a second rewind kept the fork height of the first

**Found by** the model tester of the store's fixes. The fix of bug 245 caused it.

**Symptom.** After rewinds to 890 and to 700, a checkpoint of a lighter chain at 750 left the node in `header_unavailable`. The reason
asked for one above 890.

**Cause.** The first rewind records the removed work at its own height, and the second does not lower that.

**Fix.** A rewind below a recorded fork also stores the first block that it removes, which the heavier chain has. The record ends once a
checkpoint or a quorum covers another block at that height.

**Alternative.** With a lowered fork height, a checkpoint that both chains share would end the record, and the lighter chain could be committed (bug 208).

**Limit.** If the rewind went below the last block that the chains share, the stored block is on both. Only a checkpoint above the
recorded height then helps, as the stall's reason says.

**Cost.** 40 bytes of the commit record's padding, which earlier releases ignore.

**Tests.** `checkpoint_above_a_second_rewind_selects_a_lighter_chain`, and the last case of `checkpoint_of_both_chains_keeps_the_work_that_a_rewind_removed`.
