# 621: a clock that was behind kept a checkpoint from committing

**Found by** the model tester of the operator's tools. Release 0.3.0 has it too.

**Symptom.** With its clock three days behind and a checkpoint at 900, a node stayed at 100 with `clock_behind`. Commits by checkpoint are promised not to depend on the clock.

**Cause.** Every header beyond the clock drift waited for its time, also an ancestor of a checkpoint.

**Fix.** Only headers above the last checkpoint wait. No chain is anchored without that checkpoint, so the others gain nothing from a false date.
A reload that raises the checkpoint releases the stored headers below it.

**Test.** `headers_up_to_a_checkpoint_do_not_wait_for_the_clock`.
