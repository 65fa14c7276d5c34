# 240: removing the source of a heavier fork lets a lighter fork be committed

**Found by** the model tester of the final fixes, on real processes. **Open.**

**Symptom.** An honest source supplied 1,000 headers and went down. A second supplied a heavier fork without bodies, and a reload removed it.
The signers and a follower then committed a third source's fork of 800 headers, and stayed `synced`. Release 0.3.0 stalls instead, by bug 207.

**Cause.** The fix of 207 forgets the removed chain. The reorg to that chain had already lowered the honest source's height to the fork point, and nothing keeps its work.

**To try.** Keep the highest work of each listed source as a minimum for commits, and store it, which would also cover the rest of 236.
No attempt was made. The fix of 207 stays, because that bug needs only one lying source.

**Expected failure.** `removal_of_a_heavier_fork_keeps_the_work_of_a_source_that_is_down`.
