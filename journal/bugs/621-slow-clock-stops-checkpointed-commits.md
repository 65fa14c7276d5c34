# 621: a clock that was behind keeps a checkpoint from committing (open)

**Open.**

**Found by** the model tester of the operator's tools. Release 0.3.0 has it too.

**Symptom.** With its clock three days behind and a checkpoint at 900, a node stayed at 100 with `clock_behind`. Commits by checkpoint are promised not to depend on the clock.

**Cause.** Every header beyond the clock drift waits for its time, also an ancestor of a checkpoint.

**Failed attempt.** Only headers above the last checkpoint waited, since no chain is anchored without it. That committed 900 on real processes, and
was undone because it caused the wrong commit [296](296-removed-checkpoint-leaves-future-headers.md).

**Second failed attempt** (`8d50f72a`). A stored header with the hash of a checkpoint released its ancestors. With a clock 35 days behind, a node then committed 5,500 blocks in 0.6 s.
But the work rule passed backdated children of such a checkpoint, which needed a guard (`748c24a9`), and the released headers outlasted the checkpoint's removal, which gave the wrong commit [8401](8401-removed-checkpoint-leaves-released-headers.md). Both commits are undone.
A third attempt must return the main log's future headers to a spool at each start and each change of the anchor.

**Test.** `headers_up_to_a_checkpoint_do_not_wait_for_the_clock` is expected to fail.
