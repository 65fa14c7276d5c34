# 248: the node behind a holding node commits the held fork

**Open in part.**

**Found by** the model tester of clients.

**Symptom.** A sidecar or archive held a lighter fork, and committed the honest chain. A second node, whose only peer it was, committed five blocks of the fork and stalled with `deep_fork`.

**Cause.** The first node announced its whole main log. The second had no challenger, so it had no hold.

**First fix.** While blocks were held for a challenge, no further header or body above the commit limit was announced. That is still the rule on the Bitcoin protocol.
It caused [257](257-holding-node-hides-its-chain.md) and [524](524-holds-add-up-across-nodes.md). Requests were answered as before, so a native node over 1,024 headers
behind read the fork through a skeleton, and its commit limit moved onto it. A second node with a smaller `confirmation_depth` committed a fork that was too shallow for the first to hold.

**Fix.** A native peer gets all headers with a Hold message, and holds the same blocks (`announce.rs`). Bodies that are not announced are also refused.
Both start with the challenge, or with the first round of dials, even if the blocks are too shallow to be held. Those wait for 24 s at most.
A Hold also stops a fork that was announced earlier, as long as the second node has not executed it.

**Attempt.** Withholding only bodies, with no message. The second node's commit limit moved onto the fork.

**Cost.** A challenge pauses the relaying of uncommitted bodies above its fork, for up to 24 s or as long as the hold.

**What remains.** The second node can commit a fork before the first has any challenger. No fix exists. Take two worlds that are equal until the challenger connects:
in one the fork is the honest chain and no challenger ever comes, in the other one comes after 30 s. In the first world the second node must commit within 30 s, so it does in both.
The first node is saved only if it needs more depth or executes later. Until then both are in the situation of [218](218-eclipse-with-enough-work.md).
On the Bitcoin protocol, a smaller depth is still enough. Hiding disputed blocks from such clients too was tried in the simulator. It passes
`bitcoin_client_with_a_smaller_depth_commits_no_fork_that_its_peer_sees_challenged`, an expected failure, but fails `dispute_does_not_hide_the_heavier_chain_from_a_bitcoin_client`:
a bare claim then hides the honest chain, and the client commits a liar's fork. It was not kept.

**Tests.** `node_behind_a_holding_node_commits_no_held_block`, `node_with_a_smaller_depth_commits_no_fork_that_its_peer_sees_challenged`,
`disputes_withhold_bodies_for_one_hold_and_a_hold_until_it_ends`. `node_commits_no_fork_that_its_peer_relayed_before_it_had_a_challenger` was expected to fail.

`challenge_above_an_unfinished_evaluation_limits_the_announcements` covers a work rule that lags the header sync.

The reader of the tests found that two cases of the first test had been given 105 s in place of 70 s. They have 70 s again.

**Resolution.** [Commit limits](../peer-commit-limits.md) replaced the relayed holds and their tests. A fork within the limit of a relay that has no challenger yet is still committed, as in bug 218. The test is now `node_with_a_smaller_depth_commits_no_fork_that_its_peer_has_relayed`.

A withdrawn limit no longer stays confirmed through an echo or a reconnect: `echo_does_not_keep_a_withdrawn_limit_confirmed` and `limit_that_is_withdrawn_during_an_outage_stops_the_client`.

**With [the majority](../majority.md),** a peer that holds a block withholds its vote, so one liar overrides it only after 24 s, and `sources` can keep a peer from confirming at all.
Treating every peer's hold as a challenge was not built. It would add only the case in which most of the list confirms the fork, and again for 24 s. In return one liar could make every node wait those 24 s,
which `hold_of_a_liar_neither_stalls_a_node_nor_withholds_the_honest_blocks` forbids.

**Both forms were then built as prototypes,** and run against 132 directed tests of confirmations, holds and the majority.

| A confirming peer's hold is | The expected failure | Other tests that fail |
| --- | --- | --- |
| A challenge, up to the deadline | Still fails: the fork is committed after 24 s | 12 |
| A veto without a deadline | Passes | 18, among them `hold_of_a_liar_neither_stalls_a_node_nor_withholds_the_honest_blocks` |

No rule passes both of those. One peer holds a chain and the other confirms it, and the node's inputs do not show which of them lies.

**Tests of the open part.** The expected failures are now `listed_liar_does_not_override_a_long_hold_of_another_peer` and `client_that_stays_on_the_bitcoin_protocol_commits_no_fork_that_its_peer_sees_challenged`. Those named earlier pass, or were replaced with the hold notices.
