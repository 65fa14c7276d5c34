# 405: the remedy for `disk_full` did not end the stall

**Found by** the model tester of the store. After 81 MiB were freed and `retain_blocks` was set, the node stayed in `disk_full`
beside 1 GB of obsolete segments.

**Cause.** The first body write failed before the commit that would prune. The poisoned store neither committed nor pruned, and
the node waited for space that only pruning would free.

**Fix.** A new segment must leave 16 MiB free. Until it can, bodies wait in the write queue and the node reports `disk_full`, but
it keeps its peers, commits what is staged, and prunes. A spare segment is removed if the other files need its space. If a write
fails anyway, a pruned node reopens its store without waiting for space.

**Cost.** 16 MiB of the disk hold no bodies.

**Tests.** `pruned_node_frees_a_full_disk_by_itself`.
