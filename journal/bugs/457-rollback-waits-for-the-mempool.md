# 457: A rollback waits for the mempool

**Found by** the model tester of the sidecar's fixes. The fix of bug 116 caused it.

**Symptom.** With 3,000 payments, a rollback took 53 s at 15 ms for each call, and did not happen in 70 s if one reply in 200 was lost.

**Cause.** Saving and restoring took one call for each transaction, and started again after any transient error.

**Fix.** Both use batches of 100 and keep their progress. After 5 s the rollback goes ahead with what is saved.

**Test.** `rollback_does_not_wait_for_transactions_that_cannot_be_read`.
