# 5401: a read-only segment disk prevented every start

**Found by** the model tester of the fixes to the store.

**Symptom.** The node exited with `cannot remove ".../segment.tmp"`, even with that directory removed from the list.

**Cause.** The fix of 3112 removes that file at each start. On a read-only mount, `unlink` fails before it looks the name up.

**Fix.** That removal may fail, since the file only takes space.

**Test.** `unlisted_directory_on_a_read_only_disk_is_still_read`.

**The rest.** A stale segment on such a disk still failed the start, and so would pruning. An unlisted directory on a read-only disk is now only read: a removal hides the segment in memory.
It counts as absent for the numbers of segments, so its stale files lose to the segments that get their numbers, also once it is writable again.

**Tests.** `stale_segment_on_a_read_only_disk_does_not_prevent_a_start` and `unlisted_directory_is_pruned_unless_its_disk_is_read_only`.
