# 9990: a whole copy is refused if its segment directory has the same inode number

**Open. Found by** the model tester of the last fixes, on real processes. The fix of 9802 caused it, and release 0.5.0 does not have it.

**Symptom.** A node was copied with its segment directory to a new disk and path. The first start only read that directory, and later starts exited until `owner` was deleted. That showed in three layouts of three, on ext4 and XFS.

**Cause.** `is_copied_to_new_path` takes only another inode number as proof of a copy, and new filesystems give those out in the same order.

**Why it is open.** Nothing is lost, and the error names the remedy, whereas 9802 erased bodies. No fix was tried. One could also accept a source that still exists on another device, but two mounts of one network directory look the same.

**Test,** expected to fail: `copy_owns_its_copy_of_a_segment_directory_with_the_same_inode_number`.
