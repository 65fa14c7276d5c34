# 277: the hop limit ends a peer's hold (open beyond 16 hops)

**Found by** the model tester of the fix for [267](267-peer-hold-ends-at-the-deadline.md), which caused it.

**Symptom.** In a path of 7 nodes, the sixth sent held headers without a notice. The seventh committed the fork, whose first bodies had been relayed before the challenge.

**Cause.** A notice was passed on only four times, so that it ends among nodes that list each other.

**Attempt.** The limit is now 16. That only moves the failure to a path of 18 nodes, none of which has a shorter way to the holder. The last node's claim can also confirm the fork to those before it.

**Not built.** Claiming only the commit limit at the last hop. That ends no cycle, because a lower claim confirms nothing.

**Test.** `node_at_the_hop_limit_announces_no_held_header_without_a_notice`, an expected failure.
