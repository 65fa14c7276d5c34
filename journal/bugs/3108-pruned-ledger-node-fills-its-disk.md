# 3108: a pruned ledger node filled its own disk

**Found by** the model tester of the store, on real processes.

**Symptom.** Staged bodies left 16 MiB, so no save succeeded, and nothing was pruned.

**Cause.** The reserve ignored the executor.

**Fix.** The executor states its need, and a pruned node fits its staging quota to the disk. See [disk-reserve](../disk-reserve.md).

**Test.** `concurrent_writers_stop_at_the_reserve_and_leave_the_store_usable`, `pruned_node_stages_no_more_than_leaves_space_for_a_late_body`.

**Cost.** A ledger node reports `disk_full` earlier, by the size of `ledger/` and a quarter of `ledger_memory`.
