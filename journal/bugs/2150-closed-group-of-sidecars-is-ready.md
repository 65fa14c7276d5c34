# 2150: sidecars that reach only each other are ready until their tip is stale (open)

**Symptom.** Two sidecars without `signers` list only each other's `listen_address`. The network mines on, and both stay ready at the old tip until `max_tip_age`, by default 24 block intervals.
They commit nothing wrong.

**Cause.** Without signers, readiness needs a peer, the peers' best tip, and a recent timestamp. Each sidecar is such a peer for the other.

**Why it stays open.** Take a sidecar whose only peer is a node of the network, during a long pause between blocks. It must be ready. Then cut that peer off from the network instead.
The sidecar receives the same bytes in both cases, so only the time without a block can separate them, and `max_tip_age` is that time.

| Mechanism | Why it does not close this |
| --- | --- |
| A statement that only grows | The only one that the outside makes is its chain of headers, which the age of the tip already uses. A counter of a peer also grows inside the closed group |
| The [lease](../readiness-lease.md) | It needs a key that is known to be outside. That is a signer, and a follower already has the lease |
| Each node passes on its distance to a peer that is not chainsync | It must be withdrawn, and so needs a hop limit or a timer. That peer may be a full node of the same group, and a fleet on a native chain has none, so it would never be ready |
| The rule that the own full node never counts ([2133](2133-ready-without-a-miner.md)) | It needs the identity of one process. A dependent sidecar sends the same bytes as a relay that is cut off |
| More tags in user agents | They show [one shape of cycle](../payment-log.md#the-sidecars-own-full-node-as-its-peer), through full nodes, and that is built |

**What to do.** List a peer outside the group, lower `max_tip_age`, or use `signers`.

**Tests.** `sidecars_that_list_only_each_others_listeners_are_unready` is expected to fail.
