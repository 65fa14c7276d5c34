# 552: a future-dated rival's record needed a checkpoint at its tip

**Found by** the model tester of the last fix of bug [2008](2008-shared-checkpoint-ends-a-record.md), which caused it. No release has it.

**Symptom.** A node was on a stale tip at 1,001, and a liar added 400 future-dated headers to the honest sibling. After a restart without the liar, the stall asked for a checkpoint above 1,400.

**Cause.** The honest chain had every sample of the record but its tip.

**Fix.** The record also has the first header that is ahead of the clock.

**Cost.** One header read for each future-dated rival in a pass.

**Test.** `record_of_a_future_rival_has_its_first_future_header`.
