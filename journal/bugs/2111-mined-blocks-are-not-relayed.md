# 2111: mined blocks are not relayed, and a lone miner is never ready

**Open in part.**

**Found by** a model tester on real processes. Release 0.4.0 had none of these.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Mined blocks stop at the relay that a sidecar lists | The relay passed on only what a confirming source had left unchallenged | It also passes on what an inbound chainsync peer relays |
| They stop after a restart of the sidecar | Only the connection knew that the full node had delivered them first | The commit record has the last mined block |
| A node that lists only its mining full node is never ready | That peer looked like an echo | It counted once it delivered a new header. That was [wrong](2133-ready-without-a-miner.md), and is deleted |

The first two heights feed only `get_relayable_height`. So a node whose mined blocks get no confirmation stalls, where it used to take them for a larger depth of its source.

**Options not taken.** A veto by any source that has a block and does not relay it never ends: that source may have got the header from this node, and wait for it in turn.
So only a source that supplied the block has a veto. After a restart, relaying all that the full node has would relay held blocks, which a listed Bitcoin node could then confirm.

The veto first ended with its connection, so an inbound peer could then have held blocks served to Bitcoin peers. It now lasts until a source passes those blocks on, or a reorg replaces them
(`held_blocks_are_not_relayed_during_an_outage_of_their_holder`).

A restart then still forgot the veto. The commit record now has it, as `held_height` (`held_blocks_are_not_relayed_after_a_restart`).
Starting every process with a veto was rejected on paper: a mined block that had arrived just before the restart would never reach the source that must lift it.

**Limit.** A wiped node has the inputs of a new one. It relays what an inbound peer supplies first, and a sidecar takes its full node's blocks for mined ones.

**Tests.** `blocks_of_an_inbound_peer_are_relayed_unless_a_peer_holds_them`, `restarted_node_relays_mined_blocks_and_no_held_ones` and `block_of_an_ordinary_peer_is_no_evidence_of_mining`.

**Expected failures.** `wiped_node_relays_no_held_block_that_a_client_supplies_first` and `wiped_sidecar_relays_no_held_block_that_its_full_node_supplies_first`. The node offers all 20 held blocks, also after its source has returned, and commits none of them. If the source is first, it offers none.
