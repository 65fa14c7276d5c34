# 3404: `export` printed `OK` for a revoked snapshot

**Found by** the model tester of the operator's tools. After `fleet rewind`, the restore of a pruned mirror stayed at height 0.

**Cause.** Any listed snapshot counted.

**Fix.** Only one that `Anchor::list_trusted_snapshots` returns for the manifest counts. See [the export's verdict](../export-verdict.md).

**Tests.** `pruned_mirror_is_incomplete_without_a_trusted_snapshot_or_the_retained_bodies`.
