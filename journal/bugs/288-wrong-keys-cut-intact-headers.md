# 288: wrong keys at the end of `hashes` cut intact headers and forgot their work

**Found by** the model tester of the store. The fix of bug 107 caused it, and no release has it.

**Symptom.** The last page of `hashes` had random bytes. The start cut about 950 intact headers, and the node committed a lighter fork, in 3 of 3 runs.

**Cause.** The coordinator cuts off the records that the store's checked read refuses. Recovery decided whether to keep their work by an unchecked read, which passed.

**Fix.** Recovery uses the checked read. It also keeps the work whenever it cuts a log that lacks the committed block, whatever the work of that log.

**Test.** `cut_for_wrong_keys_at_the_end_keeps_the_work_of_the_removed_headers`.
