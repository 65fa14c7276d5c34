# 203: a reload reported success for a dropped checkpoint

**Found by** the model tester of the operator's tools.

**Symptom.** A checkpoint 500 blocks above the committed height was logged as reloaded, with the gauge at 1. The node committed
against it, and refused its next start.

**Cause.** The daemon compared checkpoints with committed blocks, and the coordinator with released ones. The coordinator's refusal
was only logged, and the new peers applied all the same.

**Fix.** The coordinator refuses only a checkpoint against a block that is committed or in the record being written. A higher one
cuts the main log, through released blocks too, and the executor must then report its position again. A refused reload changes
nothing, and the daemon waits for the verdict (`NodeHandle::reload_and_wait`) before it applies any other setting.

**Wrong guess.** `NodeHandle::reload` itself cannot wait: it is documented not to block, and a test calls it while the coordinator is blocked.

**Cost.** If the executor has persisted a block that the checkpoint excludes, the operator must roll it back.

**Tests.** `checkpoint_above_the_committed_height_replaces_staged_and_released_blocks`, `checkpoint_against_a_released_block_applies_at_the_start`
and `reload_applies_a_checkpoint_against_a_released_block_and_refuses_one_against_a_commit`.
