# 3106: `disk_full` named a directory with free space

**Found by** the model tester of the store, on real processes.

**Symptom.** With a full segment disk, the reason named `data_directory`.

**Cause.** The driver always printed that path.

**Fix.** The store names each directory that receives segments, and the free space that it needs.

**Test.** `required_space_is_named_for_the_directories_that_receive_segments`.

**Cost.** None.
