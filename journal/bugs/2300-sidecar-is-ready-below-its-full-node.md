# 2300: a sidecar was ready far below its full node

**Found by** a model tester on real processes.

**Symptom.** A sidecar was down while its full node mined 150 blocks. After its start it was `synced` and ready at height 203, while its own status showed the full node at 353. That lasted 56 s, until `litecoind` dialed its `addnode` again.

**Cause.** The status compared the two tips in one direction only. The coordinator learns of higher blocks only from a peer connection, and the height from RPC was merely displayed.

**Fix.** A sidecar is not `synced` while its full node is more than the usual 16 blocks above the offered tip. It is `syncing` for 8 s, so that a burst of mined blocks raises no stall, and then stalls with both heights and the remedy.

**Options.**

| Option | Why not |
| --- | --- |
| Compare with `header_height` | One signer's key can raise a follower's headers, while it still serves only the quorum tip |
| Decide in the coordinator | That changes a signer's heartbeat, so the ordinary peers of its full node could make every follower unready |
| Exempt signers and followers | Their full node has validated those blocks, so either the sources are stale or the full node shows a long unsigned chain. Neither is ready |
| Also limit a smaller lead to 5 s | A quorum tip may lag by 30 s. So a lead of up to 16 blocks stays ready, for any time |

**Tests.** `sidecar_far_below_its_disconnected_full_node_is_not_ready` and `follower_far_below_its_full_node_with_ordinary_peers_is_not_ready`. Each checks a lead of 16 and of 17 blocks.

**A small lead.** A lead of up to 16 blocks stayed ready for any time. A sidecar now also has 35 s to reach each height of its full node, which exceeds the lag of a quorum tip and a hold.
The test is `small_lead_of_the_full_node_is_overdue_unless_the_sidecar_follows`. Cost: a full node that is stuck on a longer chain makes its sidecar unready.
