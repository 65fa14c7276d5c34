# 628: a checkpoint does not end the wait after a second rewind below the fork (open)

**Found by** the model tester of the fix of bug [622](622-wrong-checkpoint-outlives-a-rewind.md). It is the limit of the fix of
[617](617-second-rewind-keeps-the-first-fork-height.md). Release 0.3.0 has no such wait.

**Symptom.** After rewinds to 890 and to 600, with the fork at 700, a checkpoint of the lighter chain at 880 left the node in `header_unavailable`.

**Cause.** The record keeps the first rewind's height, and the first block that the second one removed, which both chains have.

**Not fixed, and not attempted in code.** With the second rewind's height, a checkpoint that both chains have would end the wait too, which the last case of
`checkpoint_of_both_chains_keeps_the_work_that_a_rewind_removed` forbids. Telling the two apart takes more hashes of the removed chain. A checkpoint above the height in
the reason ends the stall.

**Test.** The expected failure `checkpoint_selects_a_lighter_chain_after_a_second_rewind_below_the_fork`.
