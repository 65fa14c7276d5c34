# 305: a follower briefly served a branch that it had only staged

**Found by** the model tester of the clients' interfaces, on real processes.

**Symptom.** For about 25 ms after a reorg, `/unconfirmed` returned blocks of a branch that no synced quorum had named.

**Cause.** A reader checked the height against the last status, and then read the main log, which had already changed.

**Fix.** After it has read an uncommitted block, the reader checks that the main log still has the offered tip of that status, by its
hash. If not, it waits for the next status and reads again. So a block below the fork never gets a 404 either.

**Cost.** One more header read for each uncommitted block that a follower's API serves.

**Test.** `reader_never_gets_the_staged_branch_that_replaces_the_quorum_tip` in the library's tests. It reads without a pause through 15 such
reorgs, and failed within 0.1 s without the fix.
