# 3110: a stray file deleted the ledger

**Found by** the model tester of the store, on real processes.

**Symptom.** One foreign name in `ledger/tables/` made the next start remove the state.

**Cause.** `lsm-tree` refuses such a name with an error that counted as damage.

**Fix.** As for 3101. The file gets the prefix `._`, which the library skips.

**Test.** `foreign_files_among_the_tables_cost_no_state`.

**Cost.** None.
