# 7107: unread replies of `/peers` were reserved nowhere

**Found by** the model tester of the clients, on real processes.

**Symptom.** 380 clients that did not read `/peers` took a node with 1,000 listed addresses to 161 MiB of RSS, against a bound of 128. It now reaches 39 MiB.

**Cause.** A handler built the whole document, and the connection kept it until the client had read it. Bug 3708 was the same for `/anchor`.

**Fix.** The server passes every reply of a known length over 16 KiB to one table (`api/unread_replies.rs`), so no route can omit it. The table has 2 MiB outside the budget, and reserves the rest.
Without room, a new reply cuts older ones short, by the rule that evicts connections. A refusal or a wait would have let slow clients keep `/peers` and `/metrics` from everybody.
A connection gets copies of 8 KiB, so a cut frees the memory at once and not when that connection's task runs. A TLS session now takes a write only after it has sent the last one; it collected up to 64 KiB before.

**Tests.** `unread_replies_of_every_route_take_bounded_memory_and_block_no_other_client`, `crowd_cuts_neither_another_address_nor_a_client_that_reads`, `one_reply_of_any_length_is_sent_beside_a_full_budget`.

**Cost.** Two more copies of a long document. If more of them are in transfer than the table holds, a client gets fewer bytes than `content-length` and must repeat its request.
A block stream over TLS ran at 320 to 720 MB/s, and before at 90 to 840, in alternating runs on a busy machine. The change to TLS saved nothing for 380 clients with unread `/status` replies, which take about 21 MiB outside the budget; its gain for long replies was not measured.
