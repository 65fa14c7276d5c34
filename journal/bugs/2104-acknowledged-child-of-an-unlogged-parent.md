# 2104: an acknowledged payment is lost with its unlogged parent

**Found by** a model tester on real processes, in four of four runs.

**Symptom.** A parent goes to the full node directly, and the endpoint acknowledges its child. After a kill of the full node the child does not return, and `log_failure` is null.
Beside ordinary peers the parent is never logged, so its age does not matter.

**Cause.** The endpoint logs a payment without its ancestors in the mempool.

**Fix.** The endpoint logs every uncommitted ancestor, in the mempool or mined, before it answers. See [the invariant](../payment-log.md#the-invariant-of-an-acknowledgment).

**Tests.** `ancestors_in_the_mempool_and_in_uncommitted_blocks_outlive_a_kill_and_a_reorg`, `payment_that_leaves_the_mempool_before_its_ancestors_are_known_is_not_acknowledged`
and `ancestor_expires_only_with_its_last_descendant`.
