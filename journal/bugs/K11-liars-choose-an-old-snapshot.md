# K11: without an honest peer, liars choose an empty node's snapshot

**Open.** Found by a model review of the known issues; it is the rest of [2262](2262-older-snapshot-without-its-blocks.md).

**Symptom.** Peers that withhold the newest snapshot or its signatures make the node import an older one, or replay. The state is true, but if every peer has pruned the next block, the node stalls until its executor is emptied.

**Fixed part.** An outage of all holders no longer selects the older snapshot ([3905](3902-snapshot-download-starts-over.md)).

**Why the rest is open.** The node cannot tell withheld signatures from signers that have written no newer snapshot. None of these was built:

| Option | Why it does not close this |
| --- | --- |
| The newest height in a signed, fresh statement | Liars withhold that too. The node then has the inputs of a bootstrap while the signers are down, which must import, as in [K28](K28-emptied-follower-commits-abandoned-chain.md) |
| Refuse a snapshot far below the signers' commits | No statement has their `snapshot_interval`, and a signer whose exports fail has only old ones |
| Import only once the next body has arrived | A liar supplies that body, and no later one |
| A second bootstrap | It would end the stall, and not the older import. It needs a way to empty an executor, which the executor protocol lacks |

**Test.** `only_peer_cannot_make_a_node_import_an_old_snapshot`, which is expected to fail.
