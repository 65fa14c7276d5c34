# 298: a relay of release 0.3.0 hid a hold

**Found by** the model tester of the fix for [480](480-small-staging-quota-confirms-nothing.md), which caused it.

**Symptom.** A holder's headers reached a current node through a relay of release 0.3.0, without their notice. A client of both that node and the holder committed the held fork.

**Cause.** That node said that it held nothing, so its headers counted as confirmations.

**Fix.** While any peer has a notice, one that has never sent a notice confirms only its bodies.

**Cost.** Bug [532](532-hold-of-a-liar-and-a-downloading-peer.md) is open again for current peers.

**What remains** is part of [248](248-held-blocks-are-relayed.md): the same path confirms the fork once the holder is down, or if that node has had a hold of its own on this connection.

**Test.** `peer_that_has_never_held_confirms_only_its_bodies_against_a_connected_holder`.
