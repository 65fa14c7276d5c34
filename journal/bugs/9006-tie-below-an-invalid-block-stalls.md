# 9006: a valid block with an invalid child kept a node unready beside peers with a tied chain

**Found by** the model tester of the core, on real processes. Release 0.5.0 has it too.

**Symptom.** One listed peer showed a valid block and an invalid child, and went down. The two others got a rival of the valid one. The node stalled with `invalid_block` until their next block.

**Cause.** `is_blocked_by_invalid_block` ended that stall only for a source whose chain ends at the main tip, and a tie does not move that tip.

**Fix.** A source whose verified chain has the same work ends it too. The node is then `synced` as in any other tie.

**Limit.** The stall remains while every source is below the valid block, because a source that only lags must not hide a wrong verdict.

**Test.** `peer_that_ties_with_the_parent_of_an_invalid_block_ends_the_stall`.
