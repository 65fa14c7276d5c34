# 239: A restart makes a sidecar forget the rival of a partly valid branch

**Found by** the model tester of the last fixes. Release 0.3.0 has it too. **Open.**

**Symptom.** A sidecar had verified the honest headers, and a heavier fork that ends in invalid blocks. It restarted while the honest
peer was down for 8 s, committed five valid blocks of the fork, and stalled with `deep_fork`.

**Cause.** The fix of [209](209-work-of-invalid-blocks.md) finds rivals among the tips in memory, and a start deletes the spools.

**To try.** Store the rival's fork height and work, as for bug 222. No attempt was made.

**Expected failure.** `rival_of_a_partly_valid_branch_outlives_a_restart`.
