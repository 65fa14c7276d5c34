# 9803: an upgraded store that was once copied filled its data disk

**Found by** the model tester of the fix of [5402](5402-old-copy-erases-bodies.md), on real processes.

**Symptom.** `config check` passed without a warning. The node then stored new bodies in `data_directory`, and stalled with `disk_full` beside free segment disks.

**Cause.** A copied store of 0.5.0 cannot prove that it owns its segment directories, so it only reads them. Only the log of the start said so.

**Fix.** `config check`, the first upgrade step, runs the same proof, and warns with the path and the remedy of each such directory.

**Tests.** `check_of_a_copied_store_of_an_old_release_names_each_directory` and `config_check_names_a_directory_without_proof_of_ownership`.

**Cost.** The step stays manual, since such a store equals a copy whose original still needs the bodies. A node whose operator skips it still writes to `data_directory`.
