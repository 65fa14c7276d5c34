# 5301: a rewind that could not be stored was then reported as unchanged

**Found by** the model tester of the fixes to backups and orders. It was in no release.

**Symptom.** With a full disk the order failed on a lagging follower. Its repeat said `unchanged`, and after a restart the follower committed the abandoned chain.

**Cause.** The first fix of 3502 applied the checkpoint to the running node before it stored the order, and kept it when the write failed.

**Fix.** Nothing is applied before the restart. The start compares the commits with the checkpoint instead.

**Test.** `rewind_that_cannot_be_stored_changes_nothing`.
