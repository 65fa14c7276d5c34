# 265: a reload during a storage fault revoked nothing at the engine

**Found by** the model tester of the clients. The fixes of bugs 241 and 343 were incomplete.

**Symptom.** An engine was paused with blocks of a fork in its socket's buffer. During a storage fault, a reload added a checkpoint against
them. The engine resumed 3 s later and persisted 34 of them, and the node then stalled with `deep_fork`.

**Cause.** A revocation closes the connection, but that happened only in the next `start`, which waits for the store to reopen.

**Fix.** The executor's thread closes the connection whenever an attachment ends, so at the start of the fault.

**Cost.** None: the next session replaced that connection anyway.

**Test.** `storage_fault_closes_the_connection_of_the_engine`.
