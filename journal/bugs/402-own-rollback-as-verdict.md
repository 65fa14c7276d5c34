# 402: A follower takes its own rollback for a verdict

**Found by** the model tester of the Bitcoin connectors.

**Symptom.** After a rollback and its reversal, a kill of `litecoind` or a lost RPC reply made the follower mark a valid block
of the quorum's chain invalid. It stalled with `invalid_block`, also after a restart.

**Cause.** The sidecar remembered that it had called `reconsiderblock` on a block, and believed every later mark on it. But a crash
restores a mark whose removal was not flushed, and an `invalidateblock` without a reply sets a new one.

**Fix.** It remembers nothing. A mark counts only if the full node sets it again directly after `reconsiderblock`, with the same
peer connections before and after, and so in the same process. A call without a reply counts as a change of the marks.

**Not built.** Clearing the memory in each known case, with a flush after `reconsiderblock`: a restart between two polls would
still go unnoticed.

**Cost.** The full node validates an invalid block once more.

**Test.** `rollback_mark_that_a_crash_restores_is_no_verdict`.
