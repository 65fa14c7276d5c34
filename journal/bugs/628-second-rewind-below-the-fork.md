# 628: a checkpoint did not end the wait after a second rewind below the fork

**Found by** the model tester of the fix of bug [622](622-wrong-checkpoint-outlives-a-rewind.md). It is the limit of the fix of
[617](617-second-rewind-keeps-the-first-fork-height.md). Release 0.3.0 has no such wait.

**Symptom.** After rewinds to 890 and to 600, with the fork at 700, a checkpoint of the lighter chain at 880 left the node in `header_unavailable`.

**Cause.** The record keeps the first rewind's height, and the first block that the second one removed, which both chains have.

**Fix.** A rewind stores up to 128 evenly spaced blocks of the removed headers, and more near both ends, in the record of each chain that has them
([297](297-invalid-chain-ends-a-rewinds-wait.md)). A checkpoint or a signed block that contradicts one ends the record.

**Limit.** A checkpoint that is closer to the fork than the next stored block contradicts none. The reason then names a height above which one works.

**Test.** `checkpoint_selects_a_lighter_chain_after_a_second_rewind_below_the_fork`, on real processes.
