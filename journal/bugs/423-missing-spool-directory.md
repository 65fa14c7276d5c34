# 423: a copy without `spools/` could not start

**Found by** the model tester of the operator's tools. A backup that omitted the empty `spools/` passed `verify`, and `run` exited.

**Cause.** Recovery listed the directory, and only the creation of a store made it.

**Fix.** Recovery creates `spools/` and `segments/`. It also creates a missing `index`, `hashes` or `headers`, whose records then
count as lost and are repaired. Only `commit` cannot be replaced.

**Cost.** None.

**Test.** `store_opens_without_any_file_but_the_commit_record` in the store's `damage.rs`.
