# 7202: the documented restore left bodies in the old data directory

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** With `data/segments` in `segment_directories`, the restore wrote half of the bodies there instead of into `restored`. Moving `restored` into its place lost 513 of 1,000, after every check had printed `OK`.

**Cause.** `CHAINSYNC_DATA_DIRECTORY` replaced the data directory, but not the item that stands for its disk.

**Fix.** That item follows the variable, unless `segment_directories` is overridden too. That now serves only older scripts, since [the guide restores in place](8104-restore-under-the-unit-loses-bodies.md).

**Test.** `restore_into_another_directory_and_its_move_keep_the_bodies_of_the_data_disk`.

**Cost.** A node that already runs with both the variable and such an item writes new bodies to its actual data directory. The old ones are still read, with a warning.
