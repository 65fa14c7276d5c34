# 471: a new follower kept a peer's hold

**Found by** the model tester of signers and relays. The fix for [278](278-holder-outage-ends-a-peer-hold.md) caused it.

**Symptom.** A reload made a node a follower during a peer's hold. It served no body above its commit limit from then on, and the follower behind it was never ready.

**Cause.** Only a source ends such a hold, and a follower has none.

**Fix.** A follower drops the hold.

**Test.** `node_that_becomes_a_follower_forgets_its_peer_hold`.
