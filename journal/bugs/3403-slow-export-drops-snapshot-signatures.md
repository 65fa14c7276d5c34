# 3403: a slow export replaced signed snapshots by unsigned ones

**Found by** the model tester of the operator's tools. It printed `OK`, and the pruned backup restored nothing.

**Cause.** The node's signatures were read again after the upload, when newer ones had replaced them.

**Fix.** They are read once, and each snapshot is published in one revision with them. See [the export's verdict](../export-verdict.md).

**Tests.** `export_that_is_killed_after_any_revision_leaves_the_previous_backup` checks that each revision's newest snapshot is signed.
