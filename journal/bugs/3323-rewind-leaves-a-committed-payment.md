# 3323: a rewind leaves a committed payment in the log

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** The new branch had the payment below the old committed height.

**Cause.** The search of the blocks never went back.

**Fix.** It starts at the committed block if that is lower, which is checked before the first commit, and again at each poll.

**Tests.** `payment_in_a_block_below_a_rewind_leaves_the_log`.

**Cost.** None.
