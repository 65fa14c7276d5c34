# 2266: the status named another snapshot than the imported one

**Found by** a model tester on real processes.

**Symptom.** A quorum's stolen keys were replaced while the engine was saving the last chunk of their snapshot. The node reported the right snapshot of that block as imported, with the false state and no alert.

**Cause.** The executor's position was matched to the current target by its height alone. An imported snapshot was also never compared with the signers'.

**Fix.** The status names what the executor has read, and `snapshot_conflict_height` compares it with the signatures.

**What no fix changes.** An executor that has its last chunk may have saved the state, which is then as final as a commit that those keys had signed. A reload a second later has the same result.

**Test.** `status_and_conflict_follow_the_snapshot_that_the_executor_has_imported`.
