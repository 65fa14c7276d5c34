# 5303: a node that had imported a snapshot of the abandoned chain refused `fleet rewind`

**Found by** the model tester of the fixes to backups and orders. It was in no release.

**Symptom.** The order failed with "contradicts a committed block" on a node with committed height 0.

**Cause.** The same early step as in [5301](5301-unstored-order-reports-unchanged.md). A reload also compares the checkpoint with the blocks that an executor has skipped.

**Fix.** That step is gone.

**Test.** `rewind_that_cannot_be_stored_changes_nothing` shows that the running node gets no anchor. Only the tester's script ran the case with a snapshot.
