# 3401: a restore exited with 0 while bodies were missing

- **Found by** the model tester of the operator's tools.
- **Symptom.** After the replacement of a segment disk, `run --exit-at-tip` from the backup exited with 0 after 0.3 s, and `verify` found 490 of 1,000 bodies missing.
- **Cause.** The driver withheld `synced` from a store that was unchecked or damaged, but passed `mirror_end` on.
- **Fix.** `claims_all_blocks` in `driver/control.rs` covers both, under the one predicate `is_store_complete`. A repair that no mirror can supply ends in `mirror_failed`.
- **Test.** `restore_into_a_store_that_has_lost_its_bodies_ends_after_their_repair`.
- **Cost.** A restore waits for the inventory of the store, as readiness does.
