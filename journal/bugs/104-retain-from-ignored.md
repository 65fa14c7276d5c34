# 104: `retain_from` was ignored when the executor was ahead

**Found by** the model tester of the clients.

**Symptom.** A pruned node with `retain_from(1)` had 300 readable bodies. After a start with an executor far ahead it had none, and was `synced`.

**Cause.** The decision to skip to the executor's position looked only at `retain_blocks`.

**Fix.** The node skips no height at or above the consumer's. If that lies between the store and the retention, it skips to just
below it, and downloads the rest in order.

**Cost.** Such a node downloads every block from the consumer's height before its executor gets a new one.

**Test.** `retain_from_keeps_the_bodies_below_an_executor_with_state`.
