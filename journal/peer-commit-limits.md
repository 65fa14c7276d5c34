# A peer confirms only its own commit limit

## Problem

A node does not see the challengers of its peers. Release 0.4.0 relayed each hold as a revocable notice, which needed hop counts, echo detection,
state for lost holders and a flag in heartbeats. That mechanism had 38 bugs, 23 of them caused by an earlier fix.

## Options

| Option | Result |
| --- | --- |
| Relay nothing | In a prototype, the client of a holder had a forged limit after 0.57 s |
| Confirm committed blocks | Not built: each node would wait for the executor of its source |
| Confirm the commit limit | Chosen. A limit never exceeds what its sender's sources confirm, so an echo adds nothing |

## What the plain rule lacked

| Addition | Without it |
| --- | --- |
| The limit has a hash, and `reorg_count` | The receiver's pin may still be on the branch that the sender has left, and a height alone would confirm that branch. Waiting for the named header would delay every commit until the end of header sync |
| `unchallenged_height` | A client cannot tell a hold from a larger depth. It needs that for readiness, and to hide held blocks from Bitcoin clients |
| An inbound peer without limits counts only while it is ahead | A full node or another Bitcoin client returns the offered blocks as a confirmation |
| A native peer without limits confirms only its bodies, less the depth | A client of a 0.4.0 holder would take held headers as confirmations |
| `irreversible_height`, and held bodies are still withheld | A forger that delays its bodies gets a released fork committed by the clients of a relay that has since been contested |
| An import confirms its blocks | An imported archive without peers committed nothing. Three tests found this |

## Who confirms, and what

Testers found three wrong commits in the first version, and a fourth was derived and then reproduced in the harness. Each had a confirmation that was not a chosen peer's current limit.

| Wrong commit | Change | Options not taken |
| --- | --- | --- |
| InvalidBlocks confirmed any rejected block: one that only a sidecar's full node can detect, or an unconfirmed one with its ancestors | The sender names a block only if it was within the announced limit, and once its parent is irreversible. That excludes sidecars without a case for them. Peers without the feature are ignored. Signed rejections are deleted, since a follower's limit never has the block | No frame at all: a client that misses the limit by a reconnect stalls. Checking the parent at the receiver: it does not fetch the sender's lighter chain, so the parent stayed unconfirmed (`node_executes_the_block_that_its_holder_has_rejected` released height 3, not 6) |
| An inbound liar confirmed the fork that the only listed peer held | Inbound peers confirm only for a node that dials nobody, which depends on the config alone | A veto of the holder: the liar can dial first or during an outage, and two nodes that list each other veto each other forever. A timeout: a contest can outlast it |
| Two nodes that list each other kept a withdrawn limit confirmed. So did a reconnect, because the first limit of a connection lowered nothing | The reversible part of a limit is recomputed in each pass from the connected peers, and is neither stored nor relayed | Announcing only irreversible blocks is simpler, but an engine that is down would stop every client of its node. Propagating the withdrawal is the relayed hold again |

Recomputing `unchallenged_height` too ended the false `synced` of a client whose source had cut an invalid branch.
A limit that changes only its `irreversible_height` is sent twice a second. At every commit, the six-node fleet below exceeded the 1.5 copies of its test; its seeds lie on both sides of that limit.

## Upgrade order

The first guess was to upgrade relays first. Each row is one run of three real processes in a path. The first had an honest source at 5 kB/s and a forger at 40 kB/s.

| Holder, relay, client | Unsigned | Signer, follower, unsigned client |
| --- | --- | --- |
| old, old, new | Honest chain | Honest chain |
| old, new, new | Honest chain | |
| new, old, new | | Honest chain |
| new, new, new | Honest chain | Honest chain |
| new, old, old | Both old nodes committed 40 forged blocks | |
| new, new, old | | The old client committed 40 forged blocks |

So a node that commits by the work rule is upgraded before its sources. Eight nodes that followed four blocks a second, three of them signers, were upgraded in that order.
An upgraded source cannot protect an old client cheaply. That client commits every body that it gets and that has the depth in headers. Serving it only bodies within the limit would keep
the tip from old followers and sidecars, which the order puts behind upgraded nodes. Hiding the headers is bug 257.
All were `synced` 9 s after each restart, and the longest commit gap was 4.0 s.

## Costs

- A node behind chainsync nodes inherits their depth, and their wait for a low work rate. Behind a sidecar, it waits for that sidecar's full node.
- A client of followers cannot tell held blocks from a larger depth, so it stays `synced` for up to 100 unsigned blocks beyond its depth and the usual lag.
- A withdrawn limit stops only a client that has no other confirming source. Two hops from its sources, a node waits for the faster of the two executors before it.
- A node whose listed peers are all down or behind no longer commits the blocks of an inbound peer.
- A heavier invalid branch stalls the clients of a sidecar or a follower, and of an engine that rejects it while unconfirmed, until the valid chain is the heavier (bugs 530 and 492).
- Three simulated fleet bootstraps, with seeds 0 to 5. The new build also had frame checksums and leases.

| Fleet | Efficiency, 0.4.0 | New | Source egress, 0.4.0 | New |
| --- | --- | --- | --- | --- |
| 6 nodes, one late | 0.600 to 0.627 | 0.583 to 0.627 | 1.44 to 1.50 | 1.49 to 1.52 |
| 8 nodes, false importers | 0.554 to 0.674 | 0.502 to 0.726 | 1.39 to 1.84 | 1.35 to 1.75 |
| 12 nodes on a Bitcoin chain | 0.842 to 0.897 | 0.860 to 0.900 | 1.27 to 1.46 | 1.27 to 1.53 |

## Size

The goal was a core that is 1,000 lines smaller than in 0.4.0, without its tests. It is missed. Commit limits and chain records removed about 490 lines, and the changes
above 47 more: deleting the signed rejections saved about 130, and the reversible limits and the rule for inbound peers took the rest back. With leases, upload pacing
and the other features since 0.4.0, the core has 34,506 such lines, against 34,012.

A search found nothing else to delete. No function of the core lacks a caller apart from test helpers, no branch serves only 0.3.0, and no two places share six identical lines.
What remains is the local hold and the work rule, which must stay, and the provenance of a signer's headers (`tree/sources.rs`), which removing a source depends on.
The architecture page explains the commit limit in 358 words, against 1,310; the hold's timers have moved to a reference page.

## Echoes of peers without a limit

An inbound peer, or a sidecar's full node, first counted whenever its tip was above what the node had offered. A reorg of one block lowered that height, so the client's old tip
confirmed the node's own blocks, and a node with a depth of 5 committed 45 blocks beyond its source's limit. The second rule let such a peer confirm only up to a header that it had delivered first.
A wipe, a restore or a rewind erased that order, and the full node confirmed what an earlier process had given it (bug 2103). The rule now has no memory:

| Peer | Confirms if |
| --- | --- |
| Dialed | Always |
| Dialed, and it is the sidecar's own full node without ordinary peers, or may be that of a dependent sidecar | It is the only listed source, without discovery |
| Inbound | The node dials nobody |

In the last two rows the peer may still be a client, while an inbound relay supplies the blocks. So such a node offers only `confirmation_depth` blocks above its permanent confirmations.
An echo of that offer confirms what was confirmed already, whichever side restarts. A true source loses nothing, since its own tip is that far above what it confirms.

The config and the connections can change, so the cap alone is not enough (bug 2110). `exposed_height` only grows: it is the main tip at the start, and follows the tip while there is no cap.
A client's offer counts only above it. It needs no record, because the header log has it. Only a wipe together with a change of `peers` defeats both, and that node equals a new one whose only source has the chain.

| Option not taken | Why |
| --- | --- |
| `exposed_height` without the cap | A wipe loses it, and the full node then confirms an inbound relay's blocks |
| Store the delivery order | A wipe or an old disk loses it too |
| An inbound full node confirms while it has ordinary peers | Those may be cut off or fed by it, and it would then echo a held fork. Listing it in `peers` states that it is a source |
| The full node confirms while it mines | `getmininginfo` shows only that a template was built. A pool's node echoes all other blocks |
| Limit the offer on every node | It would also silence a listed Bitcoin node that only this node feeds (248). But the config does not tell that from a chainsync relay's Bitcoin port, so full nodes behind such a relay would lag the tip by its extra depth and by each wait for a low work rate |

My first version also stopped relaying mined blocks, because Bitcoin peers get only what some source has left unchallenged (`sidecar_with_few_bodies_passes_on_many_mined_blocks`).
No stateless rule tells a mined block from a held one: a member that has it announces the same limit in both cases. Serving all that the full node has connected would feed held forks to a listed echo,
and offering the full node no held block would keep it from rejecting an invalid branch. So a new header from the full node is relayed, also [after a restart and by the next relay](bugs/2111-mined-blocks-are-not-relayed.md), and confirms nothing. After a wipe, that can still show a held block to Bitcoin clients.

Costs: a sidecar with other sources commits a block that its full node mines only once one of them confirms it, and stalls while they are all down unless the full node is listed and has ordinary peers.
A listed peer that only this node feeds still confirms its echo (248).
The inputs of `compute_commit_limit` are unchanged, and so is the model.

## An attempt to replace the rules for clients

After about 12 bugs, the aim was a smaller set of rules that keeps the tests of 2103, 2110 and 2111. That is missed: only the evidence of mining for readiness (2133) and one term of the cap (2210) could be deleted.
None of these replacements was built. Each contradicts a case that a test already has:

| Replacement | What it loses |
| --- | --- |
| No client confirms | A lone miner, and a node into which only Bitcoin nodes dial, commit nothing |
| Only a listed full node confirms | The same for a hub, and the cap remains for the listed one |
| The cap on every node | A full node behind a listed relay with a larger depth lags, and its sidecar is unready |
| No headers from inbound peers while a client may confirm | A hub sees no rival chain, so it cannot even report that its full node lags |
| One height for mined and forwarded blocks: those that the peer supplied first | An inbound peer that adds one block to a held chain gets all of it served to Bitcoin peers |

The bugs had come from sequences of restarts, outages and reloads that no single test had. So `echo_model.rs` draws such sequences for seven values of `peers`. It checks after each 100 ms that no echo has raised the limit,
and at the end that a mined block is relayed and confirmed. It found 2131 in 18 of 400 seeds, and nothing in 2,000 new seeds after both fixes.
It leaves out a wipe together with a change of `peers`, a listed echo that is not known as one (248), and limits that are withdrawn.

Then each rule was removed in turn, with the model's 28 default seeds:

| Removed | Fails |
| --- | --- |
| The cap | The model, and the tests of 2103 and 2110 |
| `exposed_height` at the start, or while there is no cap | The model, and a test of 2110 |
| An inbound peer confirms only without listed sources | The model, and 7 tests |
| A downstream peer confirms only as the only source | Only the model |
| The mined block in the cap | Only the model |
| The stored mined block, the forwarded height, or its veto | One test of 2111 each |
| The commit limit in the cap | Nothing. It was a [bug](bugs/2210-offer-keeps-a-withdrawn-limit-confirmed.md) |
| The previous offer, or the released and trusted blocks, in the cap | Nothing. They stay, so that the offer does not fall when a source disconnects, and covers checkpoints |
