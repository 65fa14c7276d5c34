# 5406: a stall of a snapshot download named a path in `/proc`

**Found by** the model tester of the fixes to the store.

**Symptom.** `disk_full` named `/proc/self/fd/9/snapshots/received/...`.

**Cause.** Since 3102, the nested node has the pinned path as its data directory.

**Fix.** The transfer replaces that prefix in the stall and in its own warnings.

**Test.** `chunks_outlast_another_target_and_a_store_that_is_unavailable_but_not_proven_damage`.

**What remains.** Log lines of the nested node itself keep the pinned path.
