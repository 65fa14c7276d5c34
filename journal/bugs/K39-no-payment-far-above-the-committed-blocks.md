# K39: no payment is acknowledged while the full node is far above the committed blocks

**Open. Found by** the model that reviewed the records of release 0.5.0.

**Symptom.** While the full node has over 2,000 uncommitted blocks, the endpoint answers each payment with 503.

**Cause.** An acknowledgment must cover the payment's ancestors in uncommitted blocks. `MAX_UNCOMMITTED_COUNT` in `payments/uncommitted_blocks.rs` bounds the blocks that the sidecar reads for that, since a new one may be a whole chain behind.

**Test.** The expected failure `payment_is_acknowledged_while_the_full_node_is_far_above_the_committed_blocks`.
