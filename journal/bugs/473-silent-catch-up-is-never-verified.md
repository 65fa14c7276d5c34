# 473: a Bitcoin peer that caught up silently was never verified

**Found by** the model tester of clients. Release 0.3.0 has it too.

**Symptom.** The only peer, a `litecoind`, crashed and downloaded its blocks again from the node. The node stalled with `header_unavailable` until the next block.

**Cause.** Once a pin was above the height of the handshake, each poll started at the node's own tip. The empty reply moved no pin.

**Fix.** The poll of a peer whose pin is below that tip starts one header lower.

**Test.** `poll_verifies_a_bitcoin_peer_that_has_caught_up_without_an_announcement`.
