# 8702: on a fast chain, a node redials a long list of healthy peers every 10 s

**Found by** the model tester of the fixes, on real processes. The fix of [8205](8205-wait-for-a-majority-dials-nobody.md) caused it, and release 0.5.0 does not have it.

**Symptom.** With a block every second, `confirmation_depth = 12`, 120 honest peers and the default `max_peers` of 50, `peer_count` alternated between 50 and 120 every 5 s: 490 new connections in 70 s. With 40 peers and 8 slots there were 256, and with 12 peers none. Commits did not suffer.

**Cause.** With at least twice `max_peers` listed, the slots are no majority. `find_demand` in `coordinator/connections.rs` starts a search after 4 s without one, and the search gains it. 5 s later, `update_slot_count` in `peers/slots.rs` returns to `max_peers`, and the eviction loses the majority again.

**Fix.** If a search for votes recurs within an hour and gains a majority ([9702](9702-fleet-fills-its-own-inbound-slots.md)), every listed address keeps its slot for the next hour. Keeping only a majority is not enough, because chainsync peers release a new block only if all of them confirm it. The first search keeps nothing, so a cold start returns to `max_peers`.

**Cost.** Such a node has a connection to each listed peer, within the memory that a search may use.

**Test.** `majority::node_with_a_long_healthy_list_keeps_its_connections_on_a_growing_chain`.
