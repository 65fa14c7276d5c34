# 2290: both nodes prune the block of a replaced parent

**Found by** reading the code, and reproduced on real processes.

**Symptom.** The endpoint acknowledges P, its child C and a fee bump of P. The network mines P, and the sidecar and its full node prune that block before the sidecar has searched it. C is valid, but is never replayed.

**Cause.** A block that neither node had settled nothing, so P and C stayed replaced.

**Fix.** At such a block the sidecar [asks the full node](../payment-log.md#what-a-poll-cannot-see) which replaced payments have an unspent output, and settles those and their ancestors. The search passes the block only afterwards, so a restart repeats the question.

**Test.** `child_returns_if_both_nodes_have_pruned_the_block_of_its_replaced_parent`, on `litecoind`. It removes the full node's block file in place of pruning.
