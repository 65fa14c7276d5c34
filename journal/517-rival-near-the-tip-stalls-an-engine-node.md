# 517: a deep rival near the tip stalls the commits of an engine node (open)

**Found by** the model fixer of bug 220, as a cost of that fix.

**Symptom.** With a depth of 10, chains of 55 and 50 blocks fork at height 30. The engine executes the heavier one up to 45, and the
committed height stays at 30.

It needs no liar: a model tester saw it after a deep reorg and the advised rewind.

**Cause.** If block 46 is invalid, the lighter chain wins, and the engine may not execute that block yet.

**Fix.** None: safety wins. The stall ends when the commit limit reaches the work of the rival, or with a checkpoint above the fork.
Its reason says so.

**Alternative.** Committing once the engine is at the limit keeps progress, but a liar then puts the invalid block among the last
`confirmation_depth`.

**Tests.** The expected failure `rewind_to_a_fork_that_only_the_engine_is_past_can_be_repeated`.
