# 3516: after 33 short reorgs, `/anchor` claimed a fork at height 0

**Found by** the model tester of the clients.

**Symptom.** During a reorg of two blocks, `/anchor` gave 409 and advised a rewind.

**Cause.** A merged chain record had only samples above the commits. A snapshot of the store hides those headers, so no sample counted as shared.

**Fix.** The comparison follows the header file from the committed block to the lowest such sample. If they are linked, the recorded chain has every commit.

**Tests.** `snapshot_compares_a_record_that_has_only_uncommitted_samples`.
