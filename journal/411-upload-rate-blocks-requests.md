# 411: a low `upload_rate` blocked the node's own requests, and starved empty replies

**Found by:** the model tester of the wire protocols.

**Symptom:** A node with `upload_rate = "1Mbit/s"` committed nothing for 60 s while its peer backfilled from it. A new node stayed below an empty
block for as long as others downloaded from its capped archive. By reading, the first also ends the hold of an honest peer, which looks silent.

**Cause:** A frame cannot be interrupted, so a request waited for the whole paced payload before it, while its timeout ran. And a turn of 0 bytes
was taken for no turn, so an empty payload took a new, later one in each loop.

**Fix:** On a connection that the node dialed, a reply takes all its turns before its first byte, and is then written unpaced. The connection is
free meanwhile. The turns outlast a cancel, so a peer that times out still gets its share. An empty payload takes no turn.

**Rejected, without a trial:**

- Starting a request's clock when it is written. The request would still wait 64 s behind 8 MB at 1 Mbit/s.
- Answering Busy while the node downloads. A node at the tip may need the connection at any moment, and a peer that does not list the node would never be served.
- Finishing the payload on credit. A reconnect would erase the debt.

**Cost:** On a dialed connection the limit holds as a total, and single replies leave at the link's rate. Requests to an inbound peer still wait behind
a paced payload; neither the progress promise nor the hold depends on such a peer.

**Tests:** `upload_limit_does_not_delay_requests_to_a_peer_that_downloads_from_the_node`, `empty_payload_needs_no_turn`.
`upload_limit_holds_on_a_connection_that_the_server_dialed` guards the limit.
