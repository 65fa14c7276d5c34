# 341: replacing a source lowers the tip to that of a spare that is down

**Found by** the model tester of the final fixes, on real processes.

**Symptom.** A listed spare had gone down at height 295. When a reload replaced the source of height 300, two signers reported `synced` at 295.
With an unreachable replacement, a follower's full node was rolled back to 295. Release 0.3.0 keeps 300.

**Cause.** The second fix of 236 cuts the main log to the spare's height, and no connected source has to confirm that tip.

**Fix.** A removal that leaves the main tip without a source [stores](240-removal-of-a-heavier-fork.md) that tip's work. Until a connected source has the best remaining tip, the signer is not synced and cuts nothing.
If that tip is lighter, it first waits for the round of dials and for new connections' claims.

**Cost.** With an unreachable replacement the signer stalls even if a source is connected that lags behind the spare.

**Test.** On real processes, and `replacement_of_a_source_withdraws_no_block_beside_a_spare_that_is_down`.
