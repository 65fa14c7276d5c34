# 278: a long outage of the holder ended its client's hold

**Found by** the model tester of the fix for [267](267-peer-hold-ends-at-the-deadline.md).

**Symptom.** An archive was down for 28 s during its hold. Its validator had no other peer, and committed the held fork.

**Cause.** A peer's hold expired 24 s after its connection.

**Fix.** It does not expire. It ends when any peer confirms the blocks, or when another chain replaces them.

**Cost.** Blocks that only a departed holder has confirmed wait for another peer.

**Test.** `peer_hold_outlasts_an_outage_of_its_holder_until_a_peer_confirms`.
