# 4001: writers raced for freed space, and failed the store

**Found by** the model tester of regressions, on real processes.

**Symptom.** After 85 MiB were freed, an allocation failed, the peers were closed, and the stored bodies stayed uncommitted.

**Cause.** The check of space reserved nothing, and a reopen needed 80 MiB although a commit needs almost none.

**Fix.** The check is made under the lock of the allocation, and runs that do not fit go back to the queue. A reopen needs 16 MiB.

**Test.** `concurrent_writers_stop_at_the_reserve_and_leave_the_store_usable`.

**Cost.** One more `statvfs` for each batch that starts a segment.
