# 248: the node behind a holding node commits the held fork

**Found by** the model tester of clients.

**Symptom.** A sidecar or archive held a lighter fork, and committed the honest chain. A second node, whose only peer it was, committed five blocks of the fork and stalled with `deep_fork`.

**Cause.** The first node announced its whole main log. The second had no challenger, so it had no hold.

**Fix.** While blocks are held for a challenge, no further header or body above the commit limit is announced (`announce.rs`). Nothing that was announced is withdrawn.
In the original script the second node now commits the honest chain: behind a sidecar, and behind an archive on either protocol.

**Attempt.** The first version withheld only bodies where it could, so that both nodes' holds ran at the same time. The second node's commit limit still moved onto the fork, and any other peer could have supplied the bodies.

**Cost.** A hold also pauses relaying above the limit. If both nodes have liars, their holds can follow each other.

**Limit.** Requests are answered as before. A native node that is over 1,024 headers behind can read beyond the claim through a skeleton, but is offered no body there.

**What remains.** A fork that was announced while the first node had no challenger can still be committed behind it, even if a later challenger saves the first node.
Until then both nodes are in the situation of [218](218-eclipse-with-enough-work.md). The first round of dials counts as a challenge, also after a restart.
A second node with a smaller `confirmation_depth` also commits a fork that is too shallow for the first to hold.

**Tests.** `node_behind_a_holding_node_commits_no_held_block`. `node_with_a_smaller_depth_commits_no_fork_that_its_peer_sees_challenged` is expected to fail.
