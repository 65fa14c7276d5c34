# 476: a full node that connected during a backfill never synced

**Found by** the model tester of the clients and connectors. Release 0.3.0 has it too.

**Symptom.** A pruned node became an archive. A new `litecoind` that had dialed it during the backfill stayed at height 0 after the node was ready.

**Cause.** Service bits are sent once, and a full node in initial sync downloads only from `NODE_NETWORK`. The fix for [413](413-stale-body-range.md) renewed only the node's own dials.

**Fix.** When a claim for an inbound Bitcoin client has a service bit that its handshake lacked, the connection is closed within a second. The sidecar listener always advertises `NODE_NETWORK`, and is exempt.

**First version.** A node that kept 287 or 288 bodies in turn closed its clients at nearly every block, as the model tester of the fix showed. `NODE_NETWORK_LIMITED` now counts for this from 296 bodies, or after a larger growth ([482](482-backfill-to-288-bodies.md)).

**Cost.** Each such client reconnects once. One that is at the tip is closed at the next block, which its reconnect delays.

**Tests.** `client_that_connects_during_a_backfill_syncs_after_it`, `body_count_that_varies_around_288_brings_no_new_services`.
