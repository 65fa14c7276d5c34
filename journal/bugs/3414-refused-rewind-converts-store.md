# 3414: a refused `rewind` converted an old store

**Found by** the model tester of backups, on real processes.

**Symptom.** It printed "nothing was changed", and 0.4.0 then refused the store.

**Cause.** The store was opened for writing before the height was checked.

**Fix.** The height and its proof are checked on the read-only store.

**Test.** `refused_rewind_leaves_an_old_store_unconverted`.

**Cost.** None.
