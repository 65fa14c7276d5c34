# 474: crashes left a pruned node on a small disk in `disk_full`

**Found by** the model tester of the clients. Release 0.3.0 does not have it.

**Symptom.** After three kills, a pruned sidecar on the documented least disk of 273 MB stalled with `disk_full`, also after a restart. Three segments of 64 MiB held 13 MB.

**Cause.** Each crash leaves a preallocated segment. Pruning tolerates three segments of unused space, and did so even while a write waited for a new one.

**Fix.** A write that finds no space tells the next pass of pruning, which then frees every unused page.

**Cost.** While the disk is full, each pass reads the index entries of the retained bodies. A segment with holes is not reused.

**Test.** `unused_space_is_freed_once_a_write_waits_for_space`.
