# 313: an engine that failed at every flush was no stall

**Found by** the model tester of the clients.

**Symptom.** 47 failures in 60 s and no commit, while all 441 samples were `syncing` without a `stall_code`.

**Cause.** A replay below the committed height counts as progress. Each reconnect replayed the same blocks, which renewed that.

**Fix.** If the executor attaches at the same position again, with no commit in between and without having caught up, it makes progress only once it is twice as far as in its earlier
attempts (`commit/replay.rs`).

**First attempt.** Any height above the earlier attempts counted. The script then still had 38 `syncing` samples of 435, since the point of the failure varies.

**Alternative.** Comparing the position alone would report a stall for the whole replay of an engine that keeps its state in memory and was restarted once.

**Cost.** After a repair, the stall lasts until the replay is that far, or complete.

**Test.** `executor_that_fails_before_each_flush_is_a_stall`.
