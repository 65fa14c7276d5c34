# 488: Submitting saved payments stops commits

**Found by** the model tester of the second fix of [128](128-save-misses-a-slow-reorg.md), which made it worse. It was in no release.

**Symptom.** After one valid reorg, commits stopped for 45 s with 35,000 payments and 0.1 s for each call, for 55 s with 10,000 and 0.4 s, and for 78 s with 4,000 and 1 s.

**Cause.** One poll submitted all saved payments, also those that the mempool still had.

**Fix.** One listing removes those. Each poll then submits for a second, and the next one continues. The first two gaps are now 8 and 12 s.

**Open in 0.4.0.** With 1 s for each call, two runs had gaps of 27.5 and 39 s. The gap was 41 s before the copy, 10 s without a reorg, and 6 s in release 0.3.0, which saves nothing. `reorg_does_not_stop_commits_while_calls_are_slow`, with 3 s for each call, was expected to fail.

The second fix of [125](125-payments-arrive-during-the-save.md) lengthens the gap above 50,000 payments, because three saves that failed at once now take 5 s each. With 60,000 payments and 0.1, 0.4, 0.5 and 0.7 s
for each call, it is 21, 29, 32 and 37 s, against 6, 18, 21 and 32 s. From 0.4 s, the status also shows `down` at times, which it did from 0.7 s. Fewer attempts would lose more payments, so they stay.

**Test.** `slow_submission_of_saved_transactions_does_not_stop_commits`.

**Closed** by the [payment log](../payment-log.md). The replay has its own thread. That was not enough: a due flush, of six calls, still preceded the commit. It now follows one poll later.
