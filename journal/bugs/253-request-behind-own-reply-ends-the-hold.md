# 253: a request that waited behind the node's own reply ended the hold

**Found by** a model reader of the fix for [450](450-slow-uplink-blocks-requests.md), and reproduced by the model that fixed it.

**Symptom.** The node had an uplink of 256 kbit/s, and its honest peer backfilled from it. The node committed a lighter fork after 4 to 6 s, while that peer
waited for its next header request. Bodies of 50 kB were enough. Without the backfill it committed the honest chain after 13.7 s.

**Cause.** The peer's silence counted from the time at which the coordinator issued a request. That request waited behind a reply, in the outbox or in the
kernel's send queue. The fix of 450 saw only the outbox, waited 4 s, and waited for good while a liar supplied bodies.

**Fix.** A dialed connection reports each 250 ms for which a header request waits behind an unacknowledged payload (`request_delay.rs`). That time is no silence.
Once one challenge has lost 1 s, the node reconnects, and refuses bodies and headers on its connections to that address for 60 s.

| Bodies of the backfill | Honest proof | Before | After |
| --- | --- | --- | --- |
| 1 MB, 100 kB | 12 s | Fork | Honest chain after 14.6 s |
| 50 kB | 19 s | Fork | Honest chain after 22.3 s |
| 15 kB, 6 kB | 19 s | Not run | Honest chain after 22.3 and 23.6 s |

**Considered and not built.** Only excusing the silence: each request then still waits for one reply, and the proof misses its time.
Closing in the connection, for any header request: it cannot tell a challenge from a poll, so slow clients would lose their transfers.

**Cost.** A slow client that the node dials, and that claims a heavier chain, is not served on that connection for a minute.

**Not covered.** A queue in the network that delays the new handshake by over 2.5 s is an outage, which no hold survives.

**Tests.** `header_request_behind_a_reply_in_transfer_does_not_end_the_hold`, `header_request_behind_a_reply_in_the_kernel_does_not_end_the_hold`.
