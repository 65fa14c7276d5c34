# 9802: a copy in a container erased its original's bodies

**Found by** the model tester of the fix of [5402](5402-old-copy-erases-bodies.md), on real processes.

**Symptom.** A pruned copy of `data_directory` ran in a mount namespace that had the original's segment directory at another path. The original was then `DAMAGED`.

**Cause.** An old path that did not resolve counted as proof that the operator had moved or copied the directory.

**Fix.** `owner` records the inode of its directory, and only another inode proves a copy. For an `owner` of 0.5.0, the old path must still have the source, with another inode. Without proof the directory is only read.

**Tests.** `copy_changes_nothing_in_a_directory_that_is_mounted_at_another_path` and `copy_owns_its_copy_of_a_segment_directory`.

**Cost.** If `data_directory` gets another path and another device or inode, while a segment directory gets another path and keeps its inode, the move needs one start and then the deletion of `owner`.
