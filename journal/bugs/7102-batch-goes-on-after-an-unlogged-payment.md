# 7102: a batch went on after a transaction that was not logged

**Found by** the model tester of the clients and connectors, on real processes.

**Symptom.** A batch had A(x), B(x, y), C(y) and other methods, and the lookup of ancestors failed. All three ran, and B left no record. The repeat acknowledged A and C, so the sender paid twice.

**Cause.** For a part with other methods, that failure is status 200 with error -32603, which counted as success.

**Fix.** No later part runs. Its calls get -32603.

**Test.** `batch_with_other_methods_ends_at_a_transaction_that_is_not_logged`.
