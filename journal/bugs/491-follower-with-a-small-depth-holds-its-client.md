# 491: a follower with a small depth keeps its client behind

**Found by** the model tester of the second fix for [2005](2005-follower-confirms-a-held-fork.md), which caused it.

**Symptom.** The signer and a client without signers had a depth of 50. The client's only peer was a follower with a depth of 10. The client stayed 40 blocks behind, and was never `synced`. With equal depths, a rise in difficulty of 5% made the client withhold its last 3 bodies from its own peer.

**Cause.** A follower confirmed only its own depth above the signed height. It could not tell signers with a larger depth from signers that hold a fork.

**Fix.** The heartbeat's flag of bug 2005 tells the two apart. A follower that lacks bodies also states the signers' depth in its notice, so its client still reaches the signed height.

**Cost.** That of bug 2005. Signers must be upgraded before their followers, which is the documented order.

**Tests.** `follower_with_a_smaller_depth_than_its_signers_confirms_their_tip`, `follower_with_few_bodies_states_the_depth_of_its_signers`.
In the original script the client is `synced` in 40 of 40 samples, against none. It also keeps up if a follower of 0.3.0 relays the heartbeats, and serves all bodies after the rise in difficulty.

**What remains.** The bug stays with signers of 0.3.0, whose heartbeats are the same whether they hold or need more depth.
`follower_with_a_smaller_depth_than_its_old_signers_confirms_their_tip` was expected to fail.

**Resolution.** [Commit limits](../peer-commit-limits.md) replaced the relayed holds and their tests. Nodes of 0.3.0 must be upgraded. The test is now `follower_confirms_exactly_the_signed_blocks_and_its_client_is_synced`.

**Closed** by [commit limits](../peer-commit-limits.md), which removed the flag from heartbeats. That expected failure is deleted, and `follower_confirms_exactly_the_signed_blocks_and_its_client_is_synced` passes.
