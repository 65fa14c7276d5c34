# 121: A disk fault loses the payments that a rollback evicts

**Found by** the model tester of the operator's tools.

**Symptom.** The disk was full during a rollback. After the operator had freed it and restarted the sidecar, the evicted payment was gone. One failed read at a start had the same effect.

**Cause.** `transactions.json` was treated as a cache: a failed write was not repeated, and a failed read counted as an empty file.

**Fix.** Both are repeated every second, also while the store is closed, and once more at a stop. A file that was not read is not replaced.
A retry alone would not help an operator who stops the node before freeing the disk. So a sidecar with signers keeps `transactions.reserve`, and deletes it when a write fails.

**Not built.** Delaying the rollback until the file is durable. The full node would meanwhile confirm payments in withdrawn blocks.
So a kill while the disk refuses every write still loses what is in memory, and the wallet must send it again.

**Cost.** 12 MiB of disk. The fix caused bug [123](123-unreadable-file-disables-saving.md).

**Tests.** `evicted_payment_outlives_a_failed_write_and_a_failed_read_of_its_file` and `evicted_payment_outlives_a_kill_while_the_disk_is_full`.
