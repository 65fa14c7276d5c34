# 5201: `fleet rewind` could not end the conflict that followed local rewinds

**Open in part.**

**Found by** the model tester of the operator's tools.

**Symptom.** The signers were cut with `chainsync rewind`, so the order revoked nothing. A returning follower replayed the old signatures, every node had `signer_conflict`, and a repeated order changed nothing.

**Cause.** `revoked_height` came only from commits that a node still had.

**Fix.** A node on the checkpoint's chain also reports the height of the conflict's block that its chain lacks, and the order revokes it if one signer of every quorum does ([5304](5304-old-order-revokes-right-signatures.md)). So the repeated order ends the stall. The stall itself remains: it is safe, its reason names the order, and avoiding it needs further durable state.

**Test.** `repeated_rewind_ends_a_conflict_with_signatures_that_no_node_had_any_more`, and the expected failure `order_after_a_local_rewind_revokes_the_undone_signatures`.
