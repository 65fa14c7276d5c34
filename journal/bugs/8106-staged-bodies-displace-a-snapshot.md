# 8106: staged bodies made a node on a small disk abandon its snapshots (partly fixed)

**Found by** the model tester of the fixes to the store and the commands, on real processes.

**Symptom.** On 350 MiB, a pruned ledger node abandoned 6 of 7 snapshots of 5 MB during a sync. The fix of [3108](3108-pruned-ledger-node-fills-its-disk.md) for snapshots caused it.

**Cause.** Bodies left the executor's reserve and 16 MiB, and an export needed that reserve and 80 MiB.

**Fix.** An export leaves the same as bodies do. Three runs then abandoned 2, 3 and 2 of 7.

**Test.** `snapshot_leaves_exactly_the_space_that_bodies_leave`.

**Open.** Staged bodies still come first. A lower `staging_quota` avoids that. With 1.5 million accounts, one run each:

| Disk | An export may take the reserve | It may not |
| --- | --- | --- |
| 450 MiB | `disk_full` at height 1,972 of 1,990 after 70 s | Reaches the end, and abandons 5 of 7 |
| 560 MiB | Writes all 7 | Abandons 4 of 7 |

A stall of commits is worse than a missing snapshot, so the check stays. Adding a snapshot's size to the reserve was rejected, since bodies would then wait for an optional file.
No test shows the open part, because the result depends on how far the download is ahead.
