# 9805: a budget near 256 MiB has no slack for the heap's free chunks

**Found by** the model tester of the store's fixes, on real processes. It is the rest of [9601](9601-free-chunks-outside-the-budget.md).

**Symptom.** With a budget of 285 MB, blocks of 4 kB, 50 peers and slow writers, peak RSS was 372 MB against a bound of 352. Two further runs had 350 and 351.7 MB, the latter without API clients.

**Cause.** Probably that of 9601; no profile was taken. Its slack began at 256 MiB, so this budget had 1 MB of it.

**Fix.** Nothing may reserve 1/6 of the budget between 64 and 256 MiB either. The same case then had 304, 304 and 317 MB in three runs of a development build. That slack buys no further arena.

**Cost.** Budgets from 256 MiB up buffer another 32 MiB less, so the default buffers 1.82 GB.

**Test.** `slack_leaves_small_budgets_and_the_minimum_budget_whole` checks the formula. No test in CI fills such a budget.
