# 109: lost bodies went unnoticed until they were read

**Found by** the model-written audit, whose `lost_segments` case was then changed to accept it. On real processes, four archives
with a removed or corrupt segment were all `synced` after 90 s, and all failed `verify`.

**Cause.** The scan started only after a reader had met damage.

**Fix.** An inventory compares the index with the lengths of the segment files. It runs at start and then every minute, and the
node is not `synced` until the first has ended. A periodic scan reads and verifies every block at 2% of the disk's time. Its first
pass starts at a random height, so that frequent restarts do not confine it to the lowest blocks.

Staged bodies in a missing or short segment no longer count as downloaded. The audit's case again expects the loss to be noticed
without a read.

At first the inventory accepted an index entry of a replaced branch, as the second model tester of the store showed. It now compares
each entry with its key in `hashes`: `index_of_a_replaced_branch_is_found_before_the_node_is_synced`.

**Cost.** Readiness waits for a read of 36 bytes per block and a `stat` per segment. The scan takes up to 2% of one core and of
the disk's time.

**Tests.** `missing_segment_is_found_before_the_node_is_synced` and `corrupt_body_is_repaired_without_a_read`.
