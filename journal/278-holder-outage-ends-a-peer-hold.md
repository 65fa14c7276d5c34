# 278: a long outage of the holder ended its client's hold (open in part)

**Found by** the model tester of the fix for [267](267-peer-hold-ends-at-the-deadline.md).

**Symptom.** An archive was down for 28 s during its hold. Its validator had no other peer, and committed the held fork.

**Cause.** A peer's hold expired 24 s after its connection.

**Fix.** It does not expire. It ends when any peer confirms the blocks, or when another chain replaces them.

**Cost.** Blocks that only a departed holder has confirmed wait for another peer.

**What remains.** The notice is passed on for only 24 s of the outage. A native neighbor then takes the client's headers as confirmed, and confirms them in turn. Passing it on without end
stalled nodes that had no liar ([470](470-lost-holder-deadlocks-two-nodes.md)).

**Tests.** `peer_hold_outlasts_an_outage_of_its_holder_until_a_peer_confirms`. On real processes, a client kept its hold through an outage of 35 s, and then committed the honest chain.
`node_announces_no_held_header_without_a_notice_after_a_long_outage_of_its_holder` is expected to fail.
