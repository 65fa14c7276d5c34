# 3109, 3413, 3415, R10: damage to a received snapshot

**Found by** the model testers of the store (3109) and of backups (3413, 3415), and a model review (R10).

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 3109 | A corrupt stored chunk that no peer had stalled a bootstrap for good | A complete download stopped every timeout, and never became incomplete again | It is incomplete while the import cannot read a stored chunk |
| 3413 | `verify` printed `OK` for such a chunk | It listed only the node's own files | It verifies each received store |
| 3415 | A node deleted the snapshot that it had just imported | The supervisor's copy of the progress was up to 50 ms old, so the download looked partial | It reads the nested node's status when it decides |
| R10 | Any error in opening the store deleted the download | Every error counted as a defect | Only damage that a read-only open proves does. Any other error is the stall `disk_error` |

**Tests.** `stored_snapshot_that_needs_a_repair_times_out`, `corrupt_received_chunk_fails_verification_and_reopens_the_download`, `chunks_outlast_another_target_and_a_store_that_is_unavailable_but_not_proven_damage`,
`imported_snapshot_stays_if_the_import_ends_with_the_download`.
