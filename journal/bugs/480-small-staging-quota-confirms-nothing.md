# 480: a peer with a small staging quota did not end a lost holder's hold

**Found by** the model tester of the fix for [286](286-restart-ends-a-peer-hold.md). The fix for [278](278-holder-outage-ends-a-peer-hold.md) caused it.

**Symptom.** A relay was killed during its first dials. Its client's other peer was synced, and staged fewer bodies than `confirmation_depth`. The client committed nothing for 81 s.

**Cause.** That peer had sent no Hold on this connection, so only its bodies counted as confirmations ([532](532-hold-of-a-liar-and-a-downloading-peer.md)).

**Fix.** A node without a hold says so to each new native peer. That counts once the peer's pin has followed the claim, because the claim of the handshake may be of a held chain.

**Cost.** 22 bytes for each connection. A peer of release 0.3.0 still confirms only its bodies.

**Test.** `headers_of_a_node_that_has_never_held_confirm_the_blocks_of_a_lost_holder`.
