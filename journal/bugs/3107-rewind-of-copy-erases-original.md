# 3107: `rewind` of a copy erased bodies of the original

**Found by** the model tester of the store, on real processes.

**Symptom.** `verify` of the original failed for 663 bodies after a rewind of its copy.

**Cause.** `rewind` and `chain-records` opened the segment directories of the last start, with the thread that frees what the index does not name.

**Fix.** Both use the config's paths, and no such thread. A copy whose config omits or lists the original's directory would have done the same under `run`, so a store now records its own path, and is refused for writing if the store that is still there uses the same directory.

**Test.** `commands_on_a_copy_use_only_the_directories_of_its_config`, `copy_of_a_data_directory_gets_no_segment_directory_of_its_original`.

**Cost.** After a data directory is copied to a new disk, the old one must be renamed or deleted. A copy that has the same path in another container is not recognized. For older copies, see [5402](5402-old-copy-erases-bodies.md).
