# 320: `reconsiderblock` reconnects a withdrawn branch

**Open in part.**

**Found by** a model tester of the clients and connectors.

**Symptom.** A follower had rolled back a fork. The quorum tip then dipped below the fork point and returned, and `litecoind`
showed the fork again for 3.4 s while the sidecar was ready.

**Cause.** The sidecar reconsidered the lowest marked block, which clears the marks of all its descendants.

**First fix.** It reconsidered the highest offered block that its own rollback had disconnected. A restart forgot that block, a fork that was
rolled back together with its parent was missed, and the full node could lack the block ([451](451-reconsidered-block-is-lost.md)).

**Fix.** It finds the highest offered header that the full node has, with `submitheader`, and reconsiders that. This clears the ancestors, but not their
other children. Each such child is first marked itself, because the full node's index check allows no inherited mark below a valid parent. A signer stops at
the signed block, since it takes any higher mark for a verdict. A fork that the call reconnects all the same is rolled back at the next poll.

**Cost.** An `rpcwhitelist` needs `getchaintips` and `getblockheader`. Without them the children are not marked first.

**Third fix.** Withdrawn descendants of that header were connected until the next poll had saved the mempool, and the sidecar stayed ready meanwhile.
It now saves the mempool and publishes that it is unready before the call, and marks them again with the next one.

**No fix exists** for the moment between those two calls, as when the quorum returns only to the fork point. The full
node takes no new header above a marked block, only `reconsiderblock` clears a mark, and it clears those of all descendants and connects them before it
returns. `full_node_connects_a_marked_block_only_together_with_its_withdrawn_child` tries each call that adds or selects a block.
Reconsidering a child without a body would clear only its ancestors, but the full node must have got that header before the mark, and it takes real work.

**Attempt.** Both calls in one batch, the shortest gap that RPC allows. `litecoind` connected the withdrawn child in 20 of 20 runs, and a concurrent client of `getbestblockhash` saw it in 6.

**Tests.** `withdrawn_fork_stays_marked_when_a_lower_rollback_is_undone`, `withdrawn_fork_stays_marked_after_a_restart_of_the_sidecar` and
`fork_that_was_withdrawn_together_with_its_parent_stays_marked`, and `sidecar_is_unready_while_a_withdrawn_fork_is_connected_again`. `withdrawn_fork_stays_marked_when_the_quorum_returns_to_its_fork_point` is expected to fail.
