# 9804: the documented restore missed a deeply nested or hidden data directory

**Found by** the model tester of the fix of [9213](9213-restore-copies-stale-payments.md), on real processes.

**Symptom.** With the old data directory at `aside/chainsync/data` or `aside/.chainsync`, the restore copied no payment, printed `OK`, and the guide said to delete the only copy.

**Cause.** The guard's glob covered one level, and no hidden name.

**Fix.** The guard searches all of `ASIDE` with `find` for the files that the restore copies.

**Test.** `documented_restore_refuses_a_deeply_nested_or_hidden_data_directory`.
