# 350: `verify` accepted a fork against a checkpoint

**Found by** the model tester of the operator's tools.

**Symptom.** A store had committed 880 blocks of a fork from height 700. With a trusted checkpoint at 900, `verify` printed `OK`.

**Cause.** It ignored the mismatch at 900, which was uncommitted. The fork's next header then had the anchor's height and work.

**Fix.** If the anchor has a checkpoint above the committed block, only a matching one anchors the store.

**Tests.** `headers_above_a_contradicted_checkpoint_do_not_anchor_a_store`.
Without the condition on the last checkpoint, `verify` exits with 0 and the test fails.
