# 502: an invalid branch made a wiped node exit at every start

**Open in part.**

**Found by** the model tester of the clients.

**Symptom.** With an emptied directory, an engine at height 900 and one peer with a heavier invalid branch, 9 of 9 starts ended with exit code 1, and blamed the engine.

**Cause.** The mark of the invalid block was lost with the directory, and the engine was past the fork, so it could not reject the
branch again. The node exited on any mismatch between the engine and the chain that work had selected.

**Fix.** It exits only if the chain's block is committed, checkpointed or signed. Otherwise it stalls with `executor`, names the
checkpoint to add, and attaches the engine as soon as the selected chain has its block. A reload is enough.
[2101](2101-rewind-exits-a-node-with-an-engine.md) later replaced the remaining exit with a stall.

**What remains.** The node does not leave the heavier branch by itself. It cannot tell this case from an engine on a lighter fork without
executing the other branch, which the engine cannot do, so safety wins over progress.
`wiped_node_learns_whether_a_heavier_branch_is_valid_only_after_a_rollback` runs both cases: the inputs are the same up to the stall, and
the right commits above the fork differ.

**Tests.** `engine_on_another_branch_waits_for_a_checkpoint`. `engine_on_another_branch_is_refused` now has a checkpoint, and the
simulator no longer accepts any exit. `wiped_node_follows_its_executor_past_a_heavier_invalid_branch` is the expected failure for what remains.
