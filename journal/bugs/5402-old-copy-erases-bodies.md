# 5402: a copy from before the upgrade erased bodies of the original

**Found by** the model tester of the fixes to the store.

**Symptom.** A start on a copy of `data_directory` that 0.5.0 had written erased 663 of 1,000 committed bodies. So did a copy whose original had been renamed since.

**Cause.** The fix of 3107 kept the path of the original only in the copy, where it is as old as the copy. Any error in reading the original also counted as a move.

**Fix.** Each open for writing records its data directory in the `owner` of each segment directory, and that path is checked too. An error there fails the open, except `EACCES`: a store that was moved out of a home directory could otherwise never start.

**Test.** `copy_is_refused_if_only_the_segment_directory_names_the_original`.

**What remains.** Nothing tells the two apart until the original has run at its current path with this release. Expected failure: `copy_is_refused_before_the_upgrade_of_its_original`.
