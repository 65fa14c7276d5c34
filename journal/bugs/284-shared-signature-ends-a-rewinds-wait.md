# 284: a quorum's signature of a shared block ended a rewind's wait

**Found by** a model reviewer of the fix of bug [259](259-rewind-below-a-checkpoint.md), as a lead, and reproduced by its fixer.

**Symptom.** A signer had committed 900 of 1,000 blocks, and the lagging quorum had signed 389. After `rewind --height 300`, its source had only a
lighter fork above 700, which it committed up to 880. After a rewind to 650 it stalled.

**Cause.** A signed block above the fork height ended the record. But the height of a rewind is only a lower bound of the fork, and the removed chain had that block.

**Fix.** Every rewind that records work also stores the first removed block. For such a record, a signed block only raises the fork height, unless the
signed chain has another block than the stored one. A rewind during `signer_conflict` stores none, since the quorum has contradicted the removed chain.

**Alternative.** Raising the height once, at the rewind, as for checkpoints, misses the signatures that arrive later.

**Cost.** If a signer is rewound below the fork of a heavier chain before it has seen the quorum contradict that chain, it commits only signed blocks and
signs nothing until the signed chain has that work, or until a new checkpoint above the rewind ([478](478-no-checkpoint-ends-a-signers-wait.md)).

**Tests.** `signature_of_both_chains_keeps_the_work_that_a_rewind_removed` and `signature_against_the_removed_blocks_ends_the_wait_for_their_work`.
