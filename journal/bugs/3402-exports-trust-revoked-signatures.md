# 3402: `export` and `anchor export` vouched for an abandoned chain

**Found by** the model tester of the operator's tools. A follower that was down during `fleet rewind` got the new anchor. Both commands named its abandoned commits, and a new node committed them. This is also the exporting side of K28.

**Cause.** `revoked_height` was ignored, and checkpoints were compared only by `anchor export`, and only up to the committed height.

**Fix.** `export`, `anchor export` and `import` open the store through `open_anchored_store`. The first two end at `find_trusted_commit`, which drops revoked signatures, and trusts no commit above the last checkpoint that the stored headers reach. An unfinished ordered rewind refuses all three. `rewind` and `chain-records` are the remedies, so they must open a contradicted store; `verify` reports each contradiction itself.

**Cost.** A stopped node whose anchor has a checkpoint above its headers exports only up to the previous one, until it has run.

**Tests.** `commands_name_no_block_of_a_chain_that_the_anchor_has_abandoned`.
