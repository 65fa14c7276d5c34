# 622: a wrong checkpoint outlived its removal after a rewind

**Found by** the model tester of the operator's tools. The fix of bug [259](259-rewind-below-a-checkpoint.md) caused it, and no release has it.

**Symptom.** A node with a checkpoint of a heavier, wrong chain at 995 was rewound to 600, and then got the right anchor, which ends at 880. It stalled, and asked for
a checkpoint above 995, which the right chain did not reach.

**Cause.** The rewind recorded the removed work at that checkpoint, and forgot its own height.

**Fix.** Both heights are kept ([478](478-no-checkpoint-ends-a-signers-wait.md)). Once the anchor ends below that checkpoint, any checkpoint above the rewind ends the wait.

**Limit.** Such an anchor is taken as the operator's choice of a chain, like a newer one in 259, even if the removed chain has its checkpoints.

**Test.** `lower_checkpoint_that_replaces_a_wrong_one_after_a_rewind_selects_a_lighter_chain`.
