# 429: A sidecar with a blocked full node stalls the full nodes that it has dialed

**Found by** a model tester of the clients and connectors.

**Symptom.** While the sidecar's full node was paused, a dialed `litecoind` stayed at 120 for the 45 s watched, although its other peer had 122.

**Cause.** The sidecar announced its downloaded tip and sent up to eight unconnected headers, and then let the requests for their bodies wait.

**Fix.** That of [210](210-unconnected-blocks-served.md): only connected headers are announced and served.

**Cost.** Peers hear of a block one poll after the full node has connected it.

**Test.** `bitcoin_peer_gets_a_burst_of_blocks_once_they_are_connected`.
