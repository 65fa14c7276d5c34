# 8207: a node without a majority never returned to `synced` on a fast chain

**Found by** the model tester of the fixes, on real processes. The fix of [7001](7001-open-claim-shortens-the-majority-wait.md) caused it, and no release has it.

**Symptom.** With a block every second, one honest peer and one dead address, a node stayed unready after a restart of that peer, although it committed steadily.

**Cause.** Entering `synced` needs a moment without held blocks. Each deadline used to give one, but now leaves the youngest blocks.

**Fix.** For 5 s after a deadline, those blocks are not due on a node that has been synced, up to the count that a synced node may hold. Commits are unchanged.

**Test.** `majority::node_without_a_majority_returns_to_synced_on_a_growing_chain`. Without the fix, it fails only if blocks already wait for a majority when the outage starts.
