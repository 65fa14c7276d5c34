# 491: a follower with a small depth keeps its client behind

**Found by** the model tester of the second fix for [2005](2005-follower-confirms-a-held-fork.md), which caused it. **Open.**

**Symptom.** The signer and a client without signers had a depth of 50. The client's only peer was a follower with a depth of 10. The client stayed 40 blocks behind, and was never `synced`. With equal depths, a rise in difficulty of 5% made the client withhold its last 3 bodies from its own peer.

**Cause.** A follower confirms only its own depth above the signed height. It cannot tell signers with a larger depth from signers that hold a fork.

**Why it stays open.** Undoing that rule lets the client commit a held fork. A heartbeat that says whether its signer holds would tell the two apart, but changes a signed statement. That was not attempted.

**Test.** `follower_with_a_smaller_depth_than_its_signers_confirms_their_tip` is expected to fail.
