# 2266: the status named another snapshot than the imported one

**Found by** a model tester on real processes.

**Symptom.** A quorum's stolen keys were replaced while the engine was saving the last chunk of their snapshot. The node reported the right snapshot of that block as imported, with the false state and no alert.

**Cause.** The executor's position was matched to the current target by its height alone. An imported snapshot was also never compared with the signers'.

**Fix.** The status names what the executor has read, and `snapshot_conflict_height` compares it with the signatures.

**What no fix changes.** An executor that has its last chunk may have saved the state, which is then as final as a commit that those keys had signed. A reload a second later has the same result.

**Test.** `status_and_conflict_follow_the_snapshot_that_the_executor_has_imported`.

## Later: the node stayed ready, and a restart ended the alert (K33)

A model review found that the node served a state that it knew to be contradicted, and that a signer signed exports of it.

**Fix.** The executor's thread records the snapshot in `imported_snapshot.json` before the first chunk, and removes the record when the executor starts empty. If a quorum or the anchor names another snapshot of that block,
the node stalls with `snapshot_contradicted` and signs no snapshot. The verdict is stored too, since two newer snapshots displace the signatures.
Later exports are not compared for this stall, because their ids also differ by the executor's format during an upgrade.

**Tests.** `contradicted_import_stalls_a_signer_and_voids_its_exports_beyond_the_signatures`, `contradicted_import_stalls_the_node_through_a_restart_until_the_engine_is_emptied`.

**Open.** Once no signer has a snapshot of the imported block, a node that exports none has the same inputs after a wrong import as after a right one. Release 0.5.0 also left no record of an import.

**Why no rule of the node closes this.** Take a right and a wrong import, each signed by a quorum at the time, after which the keys are replaced and the signers have only later snapshots.
Headers, commit signatures and heartbeats name no state, and a later snapshot's id says nothing about an earlier one. So the runs differ only in a hash that no other input names, and a rule reports both or neither.
Reporting both would stall every node that has started from a snapshot, two intervals later or at the next change of keys. The expected failure `wrong_import_is_reported_although_no_signer_has_its_block_any_more` makes both runs.

Only a new input separates them, and two exist: the right snapshot of that block in the anchor, or an export of a later block. With the signers' `snapshot_interval`, the node's next export raises `snapshot_conflict_height`
(`later_export_shows_a_wrong_import_whose_block_no_signer_has`). Forcing that export on every node was not built. It would write the whole state on nodes that are configured to write none, for a case that needs a quorum's wrong signatures.
