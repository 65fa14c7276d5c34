# 621: a clock that was behind keeps a checkpoint from committing

**Found by** the model tester of the operator's tools. Release 0.3.0 has it too.

**Symptom.** With its clock three days behind and a checkpoint at 900, a node stayed at 100 with `clock_behind`. Commits by checkpoint are promised not to depend on the clock.

**Cause.** Every header beyond the clock drift waits for its time, also an ancestor of a checkpoint.

**Failed attempt.** Only headers above the last checkpoint waited, since no chain is anchored without it. That committed 900 on real processes, and
was undone because it caused the wrong commit [296](296-removed-checkpoint-leaves-future-headers.md).

**Fix.** Headers are linked as before. Once a stored header has the hash of a checkpoint, it and its ancestors stop waiting. Those are blocks that the anchor commits anyway,
so a wrong checkpoint that no chain reaches exempts nothing.

On real processes with a clock 35 days behind and checkpoints at 2,500 and 5,500, a node committed nothing in 15 s before, and 5,500 blocks in 0.6 s after. The case of 296 commits nothing above the fork.

**First version.** A forger could date the children of such a checkpoint earlier than it, and the work rule passed them: 20 blocks in a unit test. The model developer of the hold found that, and wrote the guard.
The work rule now passes no block while the last checkpoint is ahead of the clock (`work_rule_passes_no_block_while_the_last_checkpoint_is_ahead_of_the_clock`). No release has that version.

**Limit.** Headers that were discarded for `header_spool_quota` still wait. At the default, that takes 19 million native headers between two checkpoints, or liars that fill the spools.

**Tests.** `headers_up_to_a_checkpoint_do_not_wait_for_the_clock`, `checkpoint_releases_only_its_own_ancestors_from_the_clock` and `headers_below_a_removed_checkpoint_wait_for_the_clock`.

A forger can date the children of such a checkpoint earlier, and the rate check would then pass them. So the work rule passes no block until the clock has reached the last checkpoint:
`work_rule_passes_no_block_while_the_last_checkpoint_is_ahead_of_the_clock`.
