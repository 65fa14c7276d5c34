# 9991: a gateway withholds a client's mined block after its start

**Open. Found by** the model tester of the last fixes, with `litecoind`. The fix of 9704 caused it, and release 0.5.0 does not have it.

**Symptom.** A node without signers stands between a mining sidecar and the network. After its restart, it offered a mined block 23.9 s late instead of 0.1 s, and a rival block orphaned it.
A burst of `confirmation_depth` blocks has the same effect. 30 blocks that were mined at once were committed on the sidecar after 30.3 s instead of 24.0 s.

**Cause.** The voters confirm at most `confirmation_depth` below their tip, so `compute_max_voted_offer` ends at that tip. One more block needs an age of 24 s for the block that it confirms, and ages start with the process.

**Why it is open.** 9704 committed a fork, so its fix stays. No fix was tried. Offering one block more would give a fork's first block the same vote. Until then, a sidecar that mines should list full nodes itself.

**Test,** expected to fail: `majority::block_of_one_peer_is_offered_soon_after_a_start`. Its block comes from a listed peer, which has the same limit.
