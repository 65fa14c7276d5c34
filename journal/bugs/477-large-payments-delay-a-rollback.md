# 477: large payments delayed a rollback

**Found by** the model tester of the clients. The fix of bug [457](457-rollback-waits-for-the-mempool.md) caused it, and no release has it.

**Symptom.** With 100 payments of 93 kB, a rollback took 25 s, although the save is limited to 5 s.

**Cause.** A batch whose verbose reply was too long was halved recursively. The full node built the whole reply at each level, and the deadline was checked only between batches.

**Fix.** The replies are no longer verbose ([475](475-saving-the-mempool-exceeds-the-memory-limit.md)). The loop that checks the deadline and the saved length halves the batch, and keeps the smaller size.

**Test.** `batch_of_long_transactions_is_refused_after_one_request`.
