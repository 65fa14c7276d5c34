# 495: the quorum's block ended no wait after a rewind far below a conflict

**Found by** the model tester of the last fix of bug [2008](2008-shared-checkpoint-ends-a-record.md), which caused it. No release has it.

**Symptom.** A signer's chain forked at 897, and the quorum had signed 900. After a rewind to 25 it stayed at 900, and with the third signer down no later signature came.

**Cause.** A signed block must now contradict a sample of the removed chain, and the nearest were at 895 and 905.

**Fix.** A rewind during `signer_conflict` also keeps the removed blocks at the heights of that conflict.

**Cost.** Two more samples.

**Test.** `rewind_keeps_the_removed_block_at_the_height_of_a_conflicting_signature`.
