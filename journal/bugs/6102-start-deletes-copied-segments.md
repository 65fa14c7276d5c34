# 6102: a start deleted segments that the operator had copied

**Found by** the model tester of the fixes. The bug was never released.

**Symptom.** The operator copied segments to a directory that had only been read, and listed it. The start deleted the copies without a message.
`verify` passed on the originals, and their deletion then lost the bodies.

**Cause.** The fix of 5401 counts a read-only directory as absent. A directory that returned lost each file whose number was given out in its absence
and existed elsewhere, whatever the file contained. A disk that had really been absent had the same defect.

**Fix.** The inventory removes nothing: an absence only ranks a file last. The comparison of bodies removes such a file, with a warning,
if it was read without an error and has no intact body, while the other file has some. A hidden file above the commit record's range is removed when its number is given out.

**Tests.** `directory_that_returns_keeps_copied_segments_and_loses_stale_ones` and `uncounted_number_with_two_files_is_given_to_a_new_segment`.

**Cost.** A start removes at most 64 stale files. One that has an intact body by coincidence, or whose number no index entry names, stays until it is pruned, with a warning at each start.
