# 3105: a disk that had failed once was never pruned

**Found by** the model tester of the store, on real processes.

**Symptom.** A pruned node kept 1,044 MB against a bound of 554 MB.

**Cause.** Pruning passed the segments that it could not find, and never came back to their numbers.

**Fix.** Each open of a store with several directories lists them, and pruning starts at the lowest number.

**Test.** `disk_that_has_failed_once_is_pruned_after_its_return`.

**Cost.** Such a start reads one name for each 64 MiB of bodies.
