# 9801: the deletion of `owner` that the node asked for blocked every start

**Found by** the model tester of the fix of [5402](5402-old-copy-erases-bodies.md), on real processes.

**Symptom.** After a move of `data_directory` by a copy, the node asked for the deletion of `owner` in a directory without segments, and then refused that directory as not mounted.

**Cause.** A known directory with neither `owner` nor a segment equals a disk that is not mounted, so the remedy was wrong for it.

**Fix.** For such a directory, the error, the warning and the guide say to list a new path. An operator who deletes `owner` anyway still gets the refusal, which names the same remedy. Skipping the proof instead would let a copy take a directory to which an original of 0.5.0 later writes.

**Test.** `move_is_confirmed_with_a_new_path_for_a_directory_without_segments`.
