# 120: A second rollback drops the mined parent of an evicted payment

**Found by** the model tester of the operator's tools. The fix of bug [119](119-rollback-drops-a-mined-parent.md) missed it.

**Symptom.** A parent was mined in block 121, and its child waited at 122. After rollbacks to 121 and then to 119, neither returned to the mempool.

**Cause.** The second rollback looked only for the ancestors of the mempool, which the child had already left.

**Fix.** Each saved transaction keeps the ids of its parents, and a rollback saves their ancestors too. After any acceptance the rest are submitted again at the same tip, so their order no longer matters.

**Cost.** `transactions.json` grows by an id for each input.

**Test.** `second_rollback_saves_the_mined_parent_of_an_evicted_payment`.
