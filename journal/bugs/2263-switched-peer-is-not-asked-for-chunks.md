# 2263: a peer that had switched protocols was never asked for chunks

**Found by** a model tester on real processes.

**Symptom.** On a Bitcoin chain, chainsync peers that were listed without `native://` and had no fleet key delivered the signatures. The node fetched no chunk, and replayed after two minutes.

**Cause.** The transfer took only members and `native://` addresses for native peers.

**Fix.** The status of a peer says whether its connection is native. A peer that has only dialed in has no address to dial, which the reference now says.

**Test.** `peer_that_has_switched_from_the_bitcoin_protocol_supplies_the_snapshot`.
