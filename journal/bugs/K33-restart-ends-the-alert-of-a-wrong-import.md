# K33: a restart ended the alert about a wrong import

**Found by** the model that reviewed the records of release 0.5.0.

**Cause.** Only the process that had imported a snapshot compared it with the signers' snapshots.

**Fix.** `imported_snapshot.json` keeps the id and the verdict. [2266](2266-status-names-another-import.md) has the details.

**Test.** `contradicted_import_stalls_the_node_through_a_restart_until_the_engine_is_emptied`.
