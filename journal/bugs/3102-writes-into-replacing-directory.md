# 3102: a node wrote into the directory that replaced its own

**Found by** the model tester of the store, on real processes.

**Symptom.** The last save of an exiting node went into another node's ledger, which then marked a valid block invalid.

**Cause.** The ledger, snapshots and orders used the path, not the locked descriptor.

**Fix.** They, the nested node and the built-in executor go through `/proc/self/fd/N` of the locked directory.

**Test.** `last_save_goes_to_the_locked_directory_and_nothing_to_the_one_that_replaces_it`.

**Cost.** Log lines of the nested node name that path. Without `/proc`, the plain path is used as before.
