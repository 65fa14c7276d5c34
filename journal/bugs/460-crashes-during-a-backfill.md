# 460: crashes during a backfill filled the disk for good

**Found by** a model tester of power cuts, as a lead; the model fixer of the store reproduced it.

**Symptom.** A pruned node became an archive, and lost power every 1.5 s. Each cut took 64 MiB. After 12 of them a disk of 1 GiB was full, and
the node stayed in `disk_full` with 1,710 bodies to fetch.

**Cause.** A crash leaves the last segment preallocated. Pruning frees that space if the lowest body height is above 1, and the archive's pass
did if the *first* body height is 1. During a backfill from height 1, neither held. The archive's pass also came only after 10 s of uptime.

**Fix.** Both use the lowest body height, so exactly one of them runs. A height that awaits the backfill does not count as a lost index
entry. The first pass comes 0.5 s after the start, and begins with the newest segments. In the same run, each cut now takes 3 MiB, the bodies that it fetched.

**Cost.** An archive reads its index twice soon after each start, in the background.

**Test.** `crashes_during_a_backfill_from_the_first_block_leave_no_unused_space`.
