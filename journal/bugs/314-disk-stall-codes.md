# 314: wrong stall codes for a hanging write and a full disk

**Found by** the model tester of the store. A hanging body write was reported as `body_unavailable`, and a full disk with a full
staging quota as `executor`.

**Cause.** Only a pending commit counted as a hanging disk. `ENOSPC` on `executor.state` was a failure of the executor like any
other.

**Fix.** The writer records when each write starts. A stall for a body becomes `disk_error` if a write has taken 4 s. The built-in
executor passes a full or failing disk on as a storage fault.

**Cost.** A failed save of `executor.state` now reopens the store, which drops the peers.

**Tests.** `hanging_body_write_is_reported_as_disk_error` and `executor_state_on_a_full_disk_is_reported_as_disk_full`.
