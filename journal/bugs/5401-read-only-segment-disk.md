# 5401: a read-only segment disk prevented every start

**Found by** the model tester of the fixes to the store.

**Symptom.** The node exited with `cannot remove ".../segment.tmp"`, even with that directory removed from the list.

**Cause.** The fix of 3112 removes that file at each start. On a read-only mount, `unlink` fails before it looks the name up.

**Fix.** That removal may fail, since the file only takes space.

**Test.** `unlisted_directory_on_a_read_only_disk_is_still_read`.

**What remains.** A stale segment on such a disk still fails the start: left in place, it could later hide the segment that gets its number. Expected failure: `stale_segment_on_a_read_only_disk_does_not_prevent_a_start`.
