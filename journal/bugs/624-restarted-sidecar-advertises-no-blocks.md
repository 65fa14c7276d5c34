# 624: a restarted pruned sidecar advertised no blocks

**Found by** the model tester of the clients and connectors. Release 0.3.0 does not have it.

**Symptom.** A pruned sidecar's full node mined 20 blocks while the sidecar was stopped. After the restart, its `litecoind` peer never fetched them.

**Cause.** A sidecar claims only what its full node has connected, and dials before that node's first answer. The service bits counted the bodies up to that claim, which were none, and last for the connection.

**Fix.** `NODE_NETWORK_LIMITED` counts the bodies that the node holds.

**Not built.** Closing outbound connections when the bits grow, as [476](476-client-keeps-old-service-bits.md) does for clients. Every start would then interrupt the peers for which a hold waits.

**Cost.** While its full node is far behind, a sidecar may lack some of the 288 blocks below the tip that it announces.

**Test.** `bodies_above_the_claimed_height_count_for_limited_service`.
