# 475: saving the mempool exceeded the memory limit

**Found by** the model tester of the clients. The fix of bug [457](457-rollback-waits-for-the-mempool.md) caused it, and no release has it.

**Symptom.** With 400 payments of 265 outputs, a rollback raised the RSS from 28 to 107 MB, above the budget plus 64 MiB.

**Cause.** The sidecar asked for verbose transactions only to learn their inputs, and parsed replies of up to 9 MiB into trees of JSON values.

**Fix.** It asks for the hex form and reads the inputs itself. A request or reply with several transactions has at most 1 MiB.

**Cost.** The feature `full-node` depends on the `bitcoin` crate.

**Test.** `rollback_saves_payments_with_many_outputs_in_little_memory`.
