# K11: without an honest peer, liars choose an empty node's snapshot

**Open.** Found by a model review of the known issues; it is the rest of [2262](2262-older-snapshot-without-its-blocks.md).

**Symptom.** Peers that withhold the newest snapshot or its signatures make the node import an older one, or replay. The state is true, but if every peer has pruned the next block, the node stalls until its executor is emptied.

**Fixed part.** An outage of all holders no longer selects the older snapshot ([3905](3902-snapshot-download-starts-over.md)).

**Why the rest is open.** A snapshot's signature has no time, and a heartbeat names no snapshot, so the node cannot tell withheld signatures from signers that have written no newer snapshot. A fix needs the newest height in a
signed, fresh statement, which changes a format that release 0.5.0 verifies. A second bootstrap needs a way to empty an executor, which the executor protocol lacks. Neither was built.

**Test.** `only_peer_cannot_make_a_node_import_an_old_snapshot`, which is expected to fail.
