# 724: a liar without checksums held commits across restarts

**Found by** the audit's `native_archive`, once its liars could decline checksums. With a kill about every 3 s, a commit gap had up to 58 s of uptime.

**Cause.** Such a liar is not banned for an invalid header, so it reconnects as a challenger. Every header byte repaid its charge, valid or not, so each restart gave it a new hold.

**Fix,** with the longest gap of the seeds 1 to 6, or 5 and 6, after each step:

| Step | Gap | What the trace then showed |
| --- | --- | --- |
| Invalid input voids the credit since the last linked reply | 38 s | After each start, valid copies of the best chain's prefix repaid everything |
| Only headers that the leading chain lacks confirm a credit | 36 s | |
| An unconfirmed credit does not lower the saved charge, because a kill can precede the invalid input | 36 s | The charges were right, but added up: a liar that was lighter than an invalid branch got its own 16 s after the rejection |
| Invalid input for over 3 s without such a header ends the hold, like a silence | 15 s | |

A count of invalid replies was not built: a challenger is redialed four times a second, so a short burst of corruption would end an honest hold.

**Cost.** An honest peer whose replies are corrupt twice, over 3 s apart and with no new header between, holds nothing until its next valid one.

**What remains.** Across restarts, the 16 s of liars that hold one after the other still add up, as in 0.4.0.

**Tests.** `invalid_headers_do_not_repay_a_hold_across_restarts`, `invalid_headers_hold_commits_only_as_long_as_an_outage`,
`corrupt_replies_and_restarts_do_not_end_the_hold_of_an_honest_proof` and `only_confirmed_credit_repays_an_earlier_process`.
