# 2110: a client confirms blocks that it got while the offer had no cap

**Open in part.**

**Found by** a model tester on real processes.

**Symptom.** A node committed blocks beyond the limit of the chainsync peer that had supplied them, and a reorg orphaned those commits. Two triggers:

| Trigger | Cause |
| --- | --- |
| A sidecar lists only its mining full node, and either restarts | The cap on the offer existed only while the dialed connection did |
| A reload empties `peers` | The client had got the tip under the old config, which needed no cap |

**Fix.** The cap is now the default with at most one listed source, and only a connected source that is no client lifts it.
A client's offer counts only above `exposed_height`, the highest tip at the start or while the cap was lifted. See [the design](../peer-commit-limits.md#echoes-of-peers-without-a-limit).

**Tests.** `listed_full_node_gets_no_unconfirmed_branch_while_it_is_disconnected` and `echo_confirms_nothing_after_the_removal_of_the_listed_peer`.

**What remains.** After a wipe with a change of `peers`, the node equals a new one whose only source has the chain. Their configs, disks and received bytes are equal, so a rule commits in both cases or in neither.
In a prototype, no client confirmed, so that only the config named who does. 13 directed tests failed, because a lone miner and a node that lists nothing then never commit.
`wipe_with_a_change_of_peers_lets_no_client_confirm_a_held_block` is expected to fail.
