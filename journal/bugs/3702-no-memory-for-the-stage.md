# 3702: slow peers left the ledger no memory for the next block

**Found by** the model tester of limits, on real processes.

**Symptom.** With the least budget and two slow inbound peers, nothing committed for about 60 s.

**Cause.** The reserve of the next commit covered a body but not its outputs, and downloads took each buffer that was freed.

**Fix.** The outputs of one maximum-size body are reserved at the start, and used first. The longest gap is now 9.1 s.

**Test.** `outputs_of_one_body_are_reserved_from_the_start`.

**Cost.** For the ledger, 19% of the maximum body length is never available to downloads, and counts in `buffered_bytes`.
