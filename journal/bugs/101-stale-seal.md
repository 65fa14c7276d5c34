# 101: a stale seal pruned retained bodies

**Found by** the model tester of the store. After a power loss and a later kill, a pruned node deleted 27 or 28 committed bodies
within `retain_blocks`, and stayed ready.

**Cause.** A spare was renamed to N, filled and sealed before `segments/` was synced. The power loss reverted the rename and kept
the seal. The same file then became N again, with a valid seal for lower heights, and pruning trusted it after the kill.

**Fix.** The rename is synced before the first write. Stores of earlier releases may have such seals already, so a segment of an
earlier process is kept until both its seal and the index allow its removal. For its own segments, a process uses the end height
that it has in memory. That also closes a race: the pruner could read a reused segment's old seal before the writer replaced it.

Checking the index before every removal was rejected: it reads 32 bytes per retained block for each segment.

**Cost.** One directory sync per reused segment, and up to two passes over the retained index entries after a start.

**Tests.** `stale_seal_does_not_prune_retained_bodies` and `spare_is_written_only_after_its_rename_is_durable` in the store's
`damage.rs`. The original script no longer reaches its precondition, a reverted rename.
