# 411: a low `upload_rate` blocked the node's own requests, and starved empty replies

**Found by:** the model tester of the wire protocols.

**Symptom:** A node with `upload_rate = "1Mbit/s"` committed nothing for 60 s while its peer backfilled from it. A new node stayed below an empty
block for as long as others downloaded from its capped archive. By reading, the first also ends the hold of an honest peer, which looks silent.

**Cause:** A frame cannot be interrupted, so a request waited for the whole paced payload before it, while its timeout ran. And a turn of 0 bytes
was taken for no turn, so an empty payload took a new, later one in each loop.

**Fix:** When a request is queued on a connection that the node dialed, the rest of the payload leaves at once, as a debt. No later reply starts on a dialed connection
until turns or idle time have repaid it. The debt is shared, so a reconnect does not erase it. An empty payload takes no turn.

**A first fix was wrong.** It took all turns before a reply's first byte, on the guess that a client which timed out would still get its share. A second model
tester showed that the share went to later blocks: a client of 0.3.0 committed nothing in 60 s, where a server of 0.3.0 gave gaps of 12.6 s.

**Rejected, without a trial:**

- Starting a request's clock when it is written. The request would still wait 64 s behind 8 MB at 1 Mbit/s.
- Answering Busy while the node downloads. A node at the tip may need the connection at any moment.

**Cost:** While a capped node downloads from a peer that it also serves, replies come in bursts with silences between them. By the same reasoning, a client of 0.3.0
may then miss its head block, unless it dials the node itself. Requests to an inbound peer still wait behind a paced payload.

**Tests:** `upload_limit_does_not_delay_requests_to_a_peer_that_downloads_from_the_node`, `empty_payload_needs_no_turn`,
`limited_reply_starts_at_once_on_a_connection_that_the_server_dialed`.

Another model tester found that this debt also silenced dialed clients that had never borrowed, with gaps of up to 59 s. Only borrowers now wait.
So that a reconnect gains nothing, a connection's first loan is refused while there is a debt, and that one request waits as in 0.3.0.

That change brought the bug back after a peer's restart, as the model tester of the last fixes found (a gap of 51 s): inbound clients kept the uplink
busy, so nothing repaid the closed connection's debt, and the new one could not borrow. A debt now refuses new borrowers only for the time that it
takes at the limit. It still accumulates, so each reconnect waits longer.

That left the bug where one body takes over 30 s at the limit: the model tester of the final fixes measured gaps of 47 s at 200 kbit/s.

**The last fix** removes those special cases. Each dialed address has its own debt. A loan is never refused, and a reply waits only for the debt of its own address,
so a reconnect gains nothing. With 128 debts, a reply to any other dialed address first repays the oldest, which bounds their sum.
On real processes with 2 MB bodies and 200 kbit/s, a restart of the peer had stopped commits for over 50 s.

Tests: `reconnect_after_a_loan_neither_delays_requests_nor_exceeds_the_upload_limit`, `debt_outlives_its_connection_and_delays_only_replies_to_its_address`,
`new_addresses_cannot_borrow_without_bound`.
