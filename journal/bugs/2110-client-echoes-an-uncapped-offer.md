# 2110: a client confirms blocks that it got while the offer had no cap

**Found by** a model tester on real processes.

**Symptom.** A node committed blocks beyond the limit of the chainsync peer that had supplied them, and a reorg orphaned those commits. Two triggers:

| Trigger | Cause |
| --- | --- |
| A sidecar lists only its mining full node, and either restarts | The cap on the offer existed only while the dialed connection did |
| A reload empties `peers` | The client had got the tip under the old config, which needed no cap |

**Fix.** The cap is now the default with at most one listed source, and only a connected source that is no client lifts it.
A client's offer counts only above `exposed_height`, the highest tip at the start or while the cap was lifted. See [the design](../peer-commit-limits.md#echoes-of-peers-without-a-limit).

**Tests.** `listed_full_node_gets_no_unconfirmed_branch_while_it_is_disconnected` and `echo_confirms_nothing_after_the_removal_of_the_listed_peer`.
