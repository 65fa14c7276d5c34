# 116: A rollback evicts a waiting payment

**Found by** the model tester of the clients and connectors. Release 0.3.0 has it too.

**Symptom.** A payment whose lock time was the tip's height waited for a route. The signers disagreed for 5 s, the follower rolled one block back, and the payment never left.

**Cause.** `invalidateblock` lowers the height, so the full node drops what is no longer final. Its mempool was the only copy.

**Fix.** Before a rollback the sidecar saves the mempool in `transactions.json`. It submits each transaction again at every new tip, until that is accepted or the chain is 12 blocks
above its old height.

**Cost.** An `rpcwhitelist` needs `sendrawtransaction`. A rollback first reads the mempool ([457](457-rollback-waits-for-the-mempool.md)).

**Limits.** A payment that exceeds the memory budget, or arrives between the last listing and the rollback, is not saved ([125](125-payments-arrive-during-the-save.md)).

**Test.** `payment_that_a_rollback_evicts_returns_to_the_mempool_also_after_a_restart`.
