# 124: an invalid branch evicted a waiting payment

**Found by** the model tester of the clients. It is the rest of bug [116](116-rollback-evicts-a-payment.md).

**Symptom.** A payment whose lock time was the tip's height waited for a route. A peer sent two blocks on the tip's parent, the first of them invalid.
The payment was then in no mempool, and the status showed no problem.

**Cause.** The full node disconnects its tip, fails, checks its mempool at the lower height, and only then connects its tip again. The sidecar saved the
mempool only before its own rollbacks.

**Fix.** Once the main log lacks the full node's tip, the offer stands still until the next poll has saved the mempool. The saved transactions are
submitted when the full node's tip is in the main log again.

**Alternative.** A permanent copy of the mempool cannot tell an eviction from a replacement or an expiry, and costs calls at every poll.

**Cost.** A reorg reaches the full node one poll later, up to 250 ms, plus the save. A first limit of 6 s on that wait was bug [128](128-save-misses-a-slow-reorg.md). Transactions that an earlier rollback
evicted wait while the full node is on another branch.

**Limits.** Those of 116. A payment is not saved either if the full node has connected the replaced block since the last poll.

**Test.** `payment_that_an_invalid_branch_evicts_returns_to_the_mempool`.
