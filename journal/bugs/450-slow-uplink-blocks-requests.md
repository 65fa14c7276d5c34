# 450: on a slow uplink, the node's own requests waited behind its replies

**Found by** a model tester's reading of the fix for [411](411-upload-rate-blocks-requests.md), and reproduced by the model that fixed it.

**Symptom.** A node with an uplink of 256 kbit/s committed nothing in 50 s while its only peer backfilled 2 MB bodies from it. Without the backfill, its longest gap was 2.6 s.

**Cause.** A frame cannot be interrupted, and no loan makes the link itself faster.

**Fix.** The dialer's requests come first. Once they have waited 4 s behind one reply, while the node got no further block and no payload is arriving, it closes the
connection. For 60 s, it refuses bodies on the connections that it dials to that address.

**Considered and not built.** Closing whatever the node's progress. A slow client would then lose transfers although the node has other suppliers.

**Cost.** A peer that the node depends on, and that does not dial the node, gets no body that takes over 4 s. The node loses about 5 s in each minute to such a peer.

**Not changed at first.** The wait before the close is longer than the silence that ends a hold. That is bug [253](253-request-behind-own-reply-ends-the-hold.md).

**Tests.** `slow_uplink_does_not_block_requests_to_a_peer_that_downloads_from_the_node`, `refusal_applies_to_one_address_and_expires`.
