# 3101: a briefly full disk deleted the ledger

**Found by** the model tester of the store, on real processes.

**Symptom.** After 5 s of `ENOSPC` during a save, the node logged damage and removed its intact accounts. A pruned node then stalled for good.

**Cause.** Every error without an errno counted as damage, and `tempfile` wraps its errors with a path.

**Fix.** An error of the library only causes a check of the files against their checksums, and only that check gives up a state. See [deletions](../deletions.md).

**Test.** `passing_error_at_any_read_write_or_sync_costs_no_state`.

**Cost.** After an error that damage could explain, the ledger reads all its tables once.
