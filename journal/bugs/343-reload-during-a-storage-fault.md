# 343: `reload_and_wait` accepted a conflict during a storage fault

**Found by** a model tester, as a lead from the code.

**Symptom.** It returned `Ok` for a checkpoint against a committed block. The next session then dropped the whole reload. It also
returned `Ok` after the node had stopped.

**Cause.** Nobody answered its query while the store was closed, and no reply counted as success. Only the daemon had a check of its
own for that case.

**Fix.** The driver compares the new checkpoints with the failed store, up to the executed height, since a record whose sync failed may
be durable. It drops a reload that it refuses. No reply is an error.

**Tests.** `reload_is_refused_for_a_conflict_during_a_fault_and_after_the_shutdown`.
