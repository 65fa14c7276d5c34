# 3108: a pruned ledger node filled its own disk

**Open in part.**

**Found by** the model tester of the store, on real processes.

**Symptom.** Staged bodies left 16 MiB, so no save succeeded, and nothing was pruned.

**Cause.** The reserve ignored the executor.

**Fix.** The executor states its need, and a pruned node fits its staging quota to the disk. See [disk-reserve](../disk-reserve.md).

**Test.** `concurrent_writers_stop_at_the_reserve_and_leave_the_store_usable`, `pruned_node_stages_no_more_than_leaves_space_for_a_late_body`.

**Cost.** A ledger node reports `disk_full` earlier, by the size of `ledger/` and a quarter of `ledger_memory`.

## Snapshots

An export could take the reserve, and nothing removes a finished snapshot. It is now abandoned before a chunk would leave less than the reserve and 16 MiB ([8106](8106-staged-bodies-displace-a-snapshot.md)): `export_is_abandoned_before_it_takes_the_reserve_of_the_executor`.
A download still leaves only the store's own 16 MiB. Its executor is empty, so it has no save to protect, and it cannot import a part.

**Expected failure.** `pruned_store_drops_staged_bodies_if_another_program_takes_the_reserve`.
