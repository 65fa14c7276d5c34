# 278: a long outage of the holder ended its client's hold

**Found by** the model tester of the fix for [267](267-peer-hold-ends-at-the-deadline.md).

**Symptom.** An archive was down for 28 s during its hold. Its validator had no other peer, and committed the held fork.

**Cause.** A peer's hold expired 24 s after its connection.

**Fix.** It does not expire, and its notice is passed on for as long. It ends when any peer confirms the blocks, or when another chain replaces them.

**Attempt.** The notice was at first passed on for only 24 s of the outage, because of [470](470-lost-holder-deadlocks-two-nodes.md). A native neighbor then took the client's headers
as confirmed, and confirmed them in turn: the client committed the fork after 27.5 s. It was a wrong guess that bug 470 needed that timeout. Counting the height of an echo is enough.

**Considered and not built.** Claiming only the confirmed headers after the timeout. The held chain may be the honest one, and hiding it is bug [257](257-holding-node-hides-its-chain.md).

**Cost.** Blocks that only a departed holder has confirmed wait for another peer, on every node that has no such peer. A fleet that has lost all its sources then stays at the highest
commit limit of its nodes until one returns. See also [484](484-echo-and-a-small-staging-quota.md).

**Tests.** `peer_hold_outlasts_an_outage_of_its_holder_until_a_peer_confirms`, `node_announces_no_held_header_without_a_notice_after_a_long_outage_of_its_holder`,
`notice_of_a_lost_holder_is_relayed_until_a_peer_confirms`. On real processes, a client and its neighbor kept the hold through an outage of 40 s, also with a restart of the client.
Both committed the honest chain within 2 s of the holder's return.
