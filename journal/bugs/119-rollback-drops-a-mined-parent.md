# 119: A rollback drops the mined parent of a waiting payment

**Found by** the model tester of the sidecar's fixes. The fix of bug 116 missed it.

**Symptom.** A payment with lock time 121 was mined in block 122, and its child waited. After a rollback to 120, neither returned to the mempool.

**Cause.** Only the mempool was saved, and the full node drops a disconnected transaction that is not final.

**Fix.** The ancestors of the mempool in the disconnected blocks are saved too. Their other transactions have already reached the network, and would not fit.

**Cost.** An `rpcwhitelist` needs `getblock`.

**Test.** `mined_parent_of_a_waiting_payment_returns_to_the_mempool_after_a_rollback`.
