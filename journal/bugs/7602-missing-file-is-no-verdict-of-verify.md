# 7602: `verify` gave a bare error for a missing file of the store

**Found by** the model tester of the operator's tools, as a lead.

**Symptom.** Without `hashes`, `index` or `headers`, it exited with 1, but printed no verdict and no remedy.

**Cause.** Only an open for writing creates those files again.

**Fix.** It prints `DAMAGED` with the file and the remedy.

**Test.** `missing_file_of_the_store_is_damage_that_a_run_repairs`.
