# 382: a future-dated branch of a deep fork made the stall advise a rewind to 0

**Found by** the model tester of the fixes for clocks and checkpoints, on real processes. No release has it.

**Symptom.** A deep fork left the chain at 700, and a future-dated branch left that fork at 800. After a restart, the stall named height 0, and a checkpoint at 701 did not end it.

**Cause.** The rival's record began at its fork from the best chain, which was the deep fork. None of its samples was in the main log.

**Fix.** The record begins at its fork from the main log, if that is lower, and has the block above each fork.

**Cost.** Up to two header reads for each future-dated rival in a pass.

**Test.** `future_branch_of_a_deep_fork_is_stored_with_its_fork_from_the_main_log`.
