# 2104: an acknowledged payment is lost with its unlogged parent (open)

**Found by** a model tester on real processes, in four of four runs.

**Symptom.** A parent goes to the full node directly, and the endpoint acknowledges its child. After a kill of the full node the child does not return, and `log_failure` is null.
Beside ordinary peers the parent is never logged, so its age does not matter.

**Cause.** The endpoint logs a payment without its ancestors in the mempool.

**Tests.** None yet.
