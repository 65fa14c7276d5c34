# 2290: both nodes prune the block of a replaced parent

**Open in part.**

**Found by** reading the code, and reproduced on real processes.

**Symptom.** The endpoint acknowledges P, its child C and a fee bump of P. The network mines P, and the sidecar and its full node prune that block before the sidecar has searched it. C is valid, but is never replayed.

**Cause.** A block that neither node had settled nothing, so P and C stayed replaced.

**Fix.** At such a block the sidecar [asks the full node](../payment-log.md#what-a-poll-cannot-see) which replaced payments have an unspent output, and settles those and their ancestors. The search passes the block only afterwards, so a restart repeats the question.

**Test.** `child_returns_if_both_nodes_have_pruned_the_block_of_its_replaced_parent`, on `litecoind`. It removes the full node's block file in place of pruning.

## A mined payment whose outputs are all spent

That question misses it, so the other payments that its replacement had replaced stayed replaced.

**Fix.** If the log has a replaced payment, the scan first asks the peers for the block, as the sidecar does for a full node after `loadtxoutset`. The question follows only if none supplies it within 15 s.

**Not built.** Keeping blocks until their search: a failing poll would then fill the disk, and a sidecar that was stopped skips the blocks that its full node has.

**No fix exists** without the block. The full node answers -25 for that payment both if it is mined and spent, and if an unknown spend has its input. The others must return in the first case, and would pay twice in the second.

**Tests.** `payment_returns_if_both_nodes_have_pruned_the_spent_payment_that_voids_its_replacement`, and the expected failure `payment_returns_if_no_peer_supplies_the_pruned_block_that_voids_its_replacement`.

**Cost.** The download of those blocks, or a delay of 15 s.
