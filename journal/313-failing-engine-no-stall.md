# 313: an engine that failed at every flush was no stall

**Found by** the model tester of the clients.

**Symptom.** 47 failures in 60 s and no commit, while all 441 samples were `syncing` without a `stall_code`.

**Cause.** A replay below the committed height counts as progress. Each reconnect replayed the same blocks, which renewed that.

**Fix.** If the executor attaches at the same position again, with no commit in between and without having caught up, only heights above its earlier
attempts count (`commit/replay.rs`).

**Alternative.** Comparing the position alone would report a stall for the whole replay of an engine that keeps its state in memory and was restarted once.

**Cost.** None.

**Test.** `executor_that_fails_before_each_flush_is_a_stall`.
