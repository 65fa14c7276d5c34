# 3104: a disk that returned hid committed bodies

**Found by** the model tester of the store, on real processes.

**Symptom.** 167 bodies that were intact on one disk were unreadable once another was mounted again.

**Cause.** The absent disk had a segment that no commit record counted. Its number was given out again, and the first match was read.

**Fix.** The list of directories records the numbers that each one has missed. At its return, it loses a file with such a number if another directory has one too.

**Test.** `disk_that_returns_hides_no_segment_that_has_got_one_of_its_numbers`.

**Cost.** An absence under 0.5.0 is not recorded; see [5404](5404-stale-tail-hides-bodies.md).
