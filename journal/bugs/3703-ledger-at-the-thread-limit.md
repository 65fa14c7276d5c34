# 3703: the ledger stopped at the thread limit

**Found by** the model tester of limits, on real processes.

**Symptom.** With no free thread, each save failed or panicked.

**Cause.** Each save, compaction and export started new threads.

**Fix.** The ledger starts six threads when it opens its state, and keeps them. The longest gap is now 1.1 s.

**Test.** `ledger_has_lasting_threads_and_serving_yields_to_it`.

**Cost.** Six idle threads. A state that is reopened after an I/O error starts them again, and retries while that fails.
