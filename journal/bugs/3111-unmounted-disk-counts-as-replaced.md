# 3111: behind a bind mount, an unmounted disk counted as replaced

**Found by** the model tester of the store, on real processes.

**Symptom.** The node fetched all bodies onto the disk below the mount point, and lost them when the right one was mounted.

**Cause.** A path that was still a mount point counted as proof of a new disk.

**Fix.** A known directory that is missing or empty is refused. The operator confirms a new disk by listing another path.

**Test.** `disk_that_is_not_mounted_is_refused_and_unchanged`. Two tests that replaced a disk at the same path now list another.

**Cost.** Replacing a disk takes a change of the config.
