# 634: an idle node rewrote its chain records nine times a second

**Found by** the model tester of the fix of bug [297](297-invalid-chain-ends-a-rewinds-wait.md), which caused it. No release has it.

**Symptom.** A two-block fork with a future-dated child caused about 90 commit records in 10 s.

**Cause.** The child's last present header is in its parent's spool, so that spool's recorded tip alternated between it and the real tip.

**Fix.** A branch without a present header gets no record; that of its parent covers it.

**Test.** `future_child_of_a_spool_does_not_change_the_records_of_an_idle_tree`.
