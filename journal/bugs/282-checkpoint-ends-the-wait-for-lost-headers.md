# 282: a checkpoint of the lost chain ended the wait for its work

**Found by** the model fixer of bug [269](269-cut-after-corruption-forgets-the-work.md), as a limit of that fix, and reproduced later.

**Symptom.** A node with a checkpoint at 100 had stored 3,000 headers and no body. The last 11 were zeroed while it was stopped. It then committed a lighter fork up to 2,895.

**Cause.** Recovery recorded the lost work at the stored commit limit, which was still 0. Any checkpoint above a fork height ends such a record, and both chains had this one.

**Fix.** The store is opened with the heights of the checkpoints, and records the work at the highest one below the lost tip. It compares no hashes, because the
kept records may be stale.

**Cost.** A checkpoint that is added for the same start to exclude the stored chain does not count, and the stall asks for a higher one. `Options` has a new field.

**Test.** `checkpoint_below_a_corrupt_end_keeps_the_work_of_the_removed_headers`.
