# 2006: a neighbor with a smaller depth raised a notice

**Found by** the model tester of the fix for [278](278-holder-outage-ends-a-peer-hold.md).

**Symptom.** A neighbor with a depth of 2 had committed 3 blocks of a fork before its hold. A client with a depth of 50 committed them too, beside a connected holder.

**Cause.** A notice's height is its sender's commit limit, and the highest one counts. The held headers supplied the rest of the client's depth.

**Fix.** A notice has its sender's depth, and a receiver with a larger one subtracts the difference.

**Considered and not built.** Ignoring the height of an echo. That is bug [470](470-lost-holder-deadlocks-two-nodes.md).

**Attempt.** Sending the depth in a Hold without a notice too. Those bytes shifted the simulation of `late_node_catches_up_from_the_relay_caches_of_pruned_members` to 1.500 copies, its limit.
That test has no margin: without this fix, 11 start times within 0.1 s of its own give 1.459 to 1.513 copies.

**Cost.** 8 more bytes in each notice. During a hold, a node behind a relay with a smaller depth stays up to that difference lower.

**Test.** `notice_of_a_neighbor_with_a_smaller_depth_releases_no_shallow_block`. The client in the original script commits the honest chain.
