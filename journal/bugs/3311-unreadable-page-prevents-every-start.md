# 3311: one unreadable page prevents every start

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** The sidecar exited with an I/O error, although the page had only an obsolete record.

**Cause.** Any failed read ended the recovery.

**Fix.** It reads page by page, and takes each record from either copy. It still refuses to start if unreadable pages may have both copies, because a rewrite would destroy what may become readable. See [the second copy](../payment-copies.md).

**Tests.** `no_single_page_loses_a_record_and_a_repair_restores_both_copies` and `failed_reads_of_both_copies_change_nothing`.

**Cost.** See 2294.
