# 2150: nodes that reached only each other were ready until their tip was stale

**Open in part. Found by** a model tester on real processes. Two sidecars without `signers` listed only each other's `listen_address`. The network mined on, and both stayed ready at the old tip until `max_tip_age`, by default 24 block intervals.
A fleet without signers that lost its uplink did the same.

**Cause.** Without signers, readiness needed a peer, the peers' best tip, and a recent timestamp. Each node was such a peer for the other.

**Fix.** CommitLimit has a `hop_count`: the distance to the nearest source that is no chainsync node. A peer at 32 or more makes no node ready, which then stalls with `no_peers`.
A group that loses its last source counts up to that, in short steps, so it needs no timer and no withdrawal. Commits do not depend on it.

The first review rejected this, because a chain can also have its origin inside the group. So a node that lists nothing and a sidecar whose full node has mined announce 0. A follower did too, until [7006](7006-loop-stays-ready-without-a-source.md).

| Other mechanism | Why it does not close this |
| --- | --- |
| A statement that only grows | The only one that the outside makes is its chain of headers, which the age of the tip already uses |
| The [lease](../readiness-lease.md) | It needs a key that is known to be outside, which is a signer |
| The rule that the own full node never counts ([2133](2133-ready-without-a-miner.md)) | It needs the identity of one process |
| Send each change of the count at once | Up to 32 rounds of frames to every peer in a burst, and one more at each start |

**Cost.** A client of a node whose listed peers are all down is unready, and `--exit-at-tip` waits. So is a private network of sidecars until one has mined, and a node over 32 hops from a source.

**What remains.** A source that announces 0 may itself be cut off. It then sends the bytes of a pause between blocks, so only `max_tip_age` ends that.
No rule can fix this. Take one run in which the network mines nothing for a time, and one in which it mines on but the source hears nothing. The node has the same inputs in both, so it is ready in both or in neither, and a healthy node must be ready in the first.
The same holds for a miner's sidecar whose listed peers are down: they may have stopped, or be mining behind a partition.

**Tests.** `nodes_that_reach_only_each_other_are_not_synced` and `sidecars_that_list_only_each_others_listeners_are_unready`. The expected failure `node_is_not_synced_behind_a_source_that_is_cut_off` makes both runs.

A lower default for `max_tip_age` was rejected on paper. It only shortens the wrong answer, and an ordinary pause then makes every node unready at once: with Poisson mining, one block in 400 takes over 6 intervals.
