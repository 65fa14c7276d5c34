# 113: index entries without bodies were committed

**Found by** the model tester of the operator's tools.

**Symptom.** From a copy of a running node, whose `index` and `executor.state` were newer than its `segments`, an archive committed 50
blocks that it did not hold, and was ready.

**Cause.** A staged body counts as written if the index has it, because the executor verifies it when it reads it back. An executor
that is ahead reads nothing.

**Fix.** The committer tracks the uncommitted heights that this process has neither written nor executed. Before it commits one
below the executor's position, the driver reads and verifies the body (`Action::CheckBodies`). A bad one is fetched again.

**Alternative.** Trusting the bodies up to the recorded `released` height would save that read after an ordinary crash. But an attach
raises `released` to the executor's position, so a second start would have trusted the same entries.

**Cost.** One read of each such body. After a crash those are the blocks that the executor persisted after the last commit.

**Test.** `index_entries_without_bodies_are_not_committed_below_an_executor_with_state`.
