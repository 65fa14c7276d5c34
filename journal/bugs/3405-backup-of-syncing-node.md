# 3405: the backup of a syncing node did not restore

**Found by** the model tester of the operator's tools. The signatures or the last checkpoint were above the 262,144 headers of the tail.

**Cause.** Nothing compared the manifest with the anchor, and a node with signers printed no checkpoint.

**Fix.** Every node prints the checkpoint of the mirror's tip. Headers that end below the anchor give `INCOMPLETE`. See [the export's verdict](../export-verdict.md).

**Tests.** `every_ok_restores_and_no_later_export_voids_it`, `min_chain_work_in_the_tail_counts_only_if_the_restore_fetches_it`.
