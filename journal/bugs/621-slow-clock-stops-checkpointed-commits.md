# 621: a clock that was behind keeps a checkpoint from committing (open)

**Found by** the model tester of the operator's tools. Release 0.3.0 has it too.

**Symptom.** With its clock three days behind and a checkpoint at 900, a node stayed at 100 with `clock_behind`. Commits by checkpoint are promised not to depend on the clock.

**Cause.** Every header beyond the clock drift waits for its time, also an ancestor of a checkpoint.

**Failed attempt.** Only headers above the last checkpoint waited, since no chain is anchored without it. That committed 900 on real processes, and
was undone because it caused the wrong commit [296](296-removed-checkpoint-leaves-future-headers.md).

**Not built.** Exempting headers only once their branch has reached the checkpoint. Until then they have no claim on the spool quota, so a long chain would be fetched twice.

**Test.** `headers_up_to_a_checkpoint_do_not_wait_for_the_clock` is expected to fail.
