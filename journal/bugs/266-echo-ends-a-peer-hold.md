# 266: an honest third node ended a peer's hold

**Found by** the model tester of the fix for [257](257-holding-node-hides-its-chain.md), which caused it.

**Symptom.** An archive had relayed 5 bodies of a fork, and then held it. Its validator committed the fork in two cases:

| Trigger | Cause |
| --- | --- |
| A neighbor that the validator dials | The neighbor ignored the Hold of an inbound peer, committed the fork and claimed it |
| A node of release 0.3.0 that dials the validator | It skipped the Hold, and its claim of the same headers counted as a confirmation |

**Fix.** An inbound peer's Hold counts, since it delays only blocks that the node would lack without that peer. A peer that has sent no Hold confirms only the blocks
whose bodies it offers.

**Considered and not built.** Hiding the held headers once a body of their branch has been relayed. That needs no message, but a node that was synced has always relayed such
bodies, so [257](257-holding-node-hides-its-chain.md) and [524](524-holds-add-up-across-nodes.md) would return for it.

**What remains** is part of [248](248-held-blocks-are-relayed.md): a client of release 0.3.0 skips the Hold, and commits the bodies that it got before the challenge.

**Cost.** While a liar sends Hold, commits stay `confirmation_depth` below the bodies that honest peers offer.

**Test.** `peer_hold_lasts_beyond_the_deadline_and_an_echo_of_its_headers`.
