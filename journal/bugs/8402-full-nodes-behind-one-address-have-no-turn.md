# 8402: full nodes behind one address have no position in the queue for inbound slots

**Open. Found by** the model tester of the core's fixes, on real processes. It is a gap in the fix of [485](485-followers-beyond-inbound-slots.md), and no regression.

**Symptom.** A server with 4 slots has four chainsync clients with an address each, and four `litecoind` clients behind one address. Those had no block for 63 and 115 s, and for 95 s with 12 clients on 6 slots. With an address each, the longest gap was 26 s.

**Cause.** The node id of a Bitcoin client is its `version` nonce, which is new for each connection. `find_queue_index` in `peers/inbound.rs` never finds its earlier entry, so it gets a slot only if one is idle at the moment of a dial. It dials every 5.5 s, and queued chainsync clients dial more often.

**Plan.** No fix was tried. Nothing in the handshake tells such clients apart. They could share one position for their host, as members do, but that brings back the first cause of 485 among them.

**Test,** expected to fail: `full_nodes_behind_one_address_each_get_a_slot_within_30_seconds`.
