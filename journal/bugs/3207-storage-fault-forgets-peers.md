# 3207: a full disk lifted every ban and forgot every resolved address

**Found by** the model tester of commits, on real processes.

**Symptom.** After `disk_full`, the node dialed a liar that it had just banned. If the name server was down too, it lost its honest peer.

**Cause.** A storage fault replaces the coordinator, and the new one started with an empty address book.

**Fix.** The driver hands the resolved addresses and the bans of both directions to the next coordinator (`PeerHistory`). Their times are converted, because a coordinator's clock stops during pauses.
Backoffs and accounts of waste still start again.

**Test.** `next_connector_keeps_the_bans_and_the_resolved_addresses`.
