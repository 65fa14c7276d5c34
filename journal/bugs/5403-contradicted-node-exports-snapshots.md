# 5403: a node with `snapshot_contradicted` published its snapshots

**Found by** the model tester of the fixes to the store.

**Symptom.** `anchor export` and `export` named snapshots that descend from the wrong state, and `export` and `verify` printed `OK`.

**Cause.** Only the running core read the verdict.

**Fix.** The three commands apply the same function, `ImportedSnapshot::apply_verdict`, to the stored record. They then name none of the executor's snapshots, print `INCOMPLETE`, and fail, respectively.

**Test.** `snapshots_of_a_contradicted_state_are_neither_named_nor_exported`.

**What remains.** Ids that were printed before the verdict cannot be recalled; the message says so.
