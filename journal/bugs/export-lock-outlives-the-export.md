# An embedded export could find its own previous lock

**Found by** a new test that failed once among tests that start processes. A loop of exports beside threads that start processes failed with "another export is writing" in 3 of 3 runs.

**Cause.** A child shares the descriptor of `export.lock` until its `exec`, so closing the file did not release the lock.

**Fix.** The export unlocks it, as the store does.

**Tests.** `export_releases_its_lock_while_other_threads_start_processes`.
