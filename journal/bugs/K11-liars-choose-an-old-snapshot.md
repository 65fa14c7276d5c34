# K11: without an honest peer, liars choose an empty node's snapshot

**Open.** Found by a model review of the known issues; it is the rest of [2262](2262-older-snapshot-without-its-blocks.md).

**Symptom.** Peers that withhold the newest snapshot or its signatures make the node import an older one, or replay. The state is true, but if every peer has pruned the next block, the node stalls until its executor is emptied.

**Fixed part.** An outage of all holders no longer selects the older snapshot ([3905](3902-snapshot-download-starts-over.md)).

**Why the rest is open.** The node cannot tell withheld signatures from signers that have written no newer snapshot. Two attempts to fail closed were built in the core, and removed:

| Attempt | Result in the adversary harness, with signed commits at height 190 |
| --- | --- |
| Never fall back from the newest trusted snapshot | A liar that withholds its signatures still gets height 10 imported. The fallbacks of 2262 and 3904 to an older snapshot fail their tests |
| Import only within two intervals of the signed commits, where the greatest common divisor of the signed heights bounds the interval | The test of this bug passes, but the bug stays: a liar gets 70 imported, or 120 beside 60, or 10 if it relays only the commit signatures of height 20. Signers whose exports have failed since 10 and 20 then keep every new node waiting, also beside honest peers |

No rule can do better with today's statements. Let one fleet's signers stop exporting after snapshot S, and another's continue while a liar relays everything but the later snapshot signatures.
The node gets the same bytes from both. Promise 4 requires the import of S in the first, so it happens in the second. These were not built:

| Option | Why it does not close this |
| --- | --- |
| The newest height in a signed, fresh statement | Liars withhold that too. The node then has the inputs of a bootstrap while the signers are down, which must import, as in [K28](K28-emptied-follower-commits-abandoned-chain.md) |
| Import only once the next body has arrived | A liar supplies that body, and no later one |
| A second bootstrap | It would end the stall, and not the older import. It needs a way to empty an executor, which the executor protocol lacks |

**Test.** `only_peer_cannot_make_a_node_import_an_old_snapshot`, which is expected to fail.
