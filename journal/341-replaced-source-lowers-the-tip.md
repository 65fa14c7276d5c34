# 341: replacing a source lowers the tip to that of a spare that is down

**Found by** the model tester of the final fixes, on real processes. **Open.**

**Symptom.** A listed spare had gone down at height 295. When a reload replaced the source of height 300, two signers reported `synced` at 295.
With an unreachable replacement, a follower's full node was rolled back to 295. Release 0.3.0 keeps 300.

**Cause.** The second fix of 236 cuts the main log to the spare's height, and no connected source has to confirm that tip.

**To try.** Send no synced heartbeat until one has. No attempt was made. That fix stays, because it prevents a wrong commit.

**Expected failure.** `replacement_of_a_source_withdraws_no_block_beside_a_spare_that_is_down`.
