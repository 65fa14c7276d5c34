# 5205: a sidecar that had run once ignored the bodies of a later import

**Found by** the model tester of the operator's tools. The import printed `OK`, and `run` stayed at height 0 or downloaded each body again. A repeated import stored them a second time.

**Cause.** The first run skips to the full node's height, and records the lower blocks as a backfill. The store hides a body there until the record's backfill includes it, and the import did not change the record.

**Fix.** The import continues the backfill, and records it after each window. It stops at a body that the files lack, and names it. It writes no skipped body below the backfill, which the node does not retain.

**Test.** `import_supplies_the_bodies_that_a_sidecar_has_skipped`.
