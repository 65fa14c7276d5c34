# 7105: an outside peer's headers count as mined blocks

**Found by** the model tester of clients, on real processes. Two sidecars list an outside `litecoind` and each other. If they were behind when they dialed it, both stayed ready after its loss.

**Cause.** A dialed Bitcoin peer is downstream until `getpeerinfo` has identified it, and its first headers arrive in that time. The core took the new blocks of any downstream peer for mined ones, so the sidecar announced itself as an outside source, and relayed those blocks.
"Downstream" only means that the peer *may* be the own full node, which is the safe assumption for confirmations, and the unsafe one here.

**Fix.** Only a peer that has been identified as the own full node can deliver a mined block. It costs nothing: a block that arrives before the identification counts after it.

**Test.** `sidecars_that_synced_from_an_outside_peer_are_unready_after_its_loss`.
