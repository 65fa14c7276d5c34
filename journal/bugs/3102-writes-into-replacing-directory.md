# 3102: a node wrote into the directory that replaced its own

**Found by** the model tester of the store, on real processes.

**Symptom.** The last save of an exiting node went into another node's ledger, which then marked a valid block invalid.

**Cause.** The ledger, snapshots and orders used the path, not the locked descriptor.

**Fix.** They, the nested node and the built-in executor go through `/proc/self/fd/N` of the locked directory.

**Test.** `last_save_goes_to_the_locked_directory_and_nothing_to_the_one_that_replaces_it`.

**Cost.** Log lines of the nested node name that path. Without `/proc`, the plain path is used as before.

## Ledgers that 0.5.0 has mixed

Such a ledger could still reject a valid block, and after a merge its files matched their checksums. Its accounts never add up to the checksum of its position, because each later change adds the same to both.

**Fix.** Each save now also stores its position under a second key. If the two differ, an earlier release has made the last save, and the open adds up all accounts. A mismatch is damage.
A check at every start would end the restart in constant time, and one before each verdict would miss an invalid block that wrong accounts accept.

**Tests.** `table_of_another_ledger_never_gives_a_verdict` and `merged_account_of_another_ledger_is_found_at_the_start`.

**Cost.** Until the first save after the upgrade, a start reads all accounts, on four threads.

## A table that another program copies in

The node rejected a valid block if an intact table of another ledger was copied over one of its own, since only `verify` compared a table with the list's checksum.

**Fix.** The compaction thread compares each new table with that checksum. Each save stores a fingerprint for each verified table: a hash of its checksum, length and modification time.
A start, each merge and each verdict of "invalid" read the tables without a matching fingerprint. A fingerprint is true in any tree, so it may even come from the foreign table.

| Option | Why not |
| --- | --- |
| Read all tables before each verdict | It misses an invalid block that wrong accounts accept, and a table that was merged earlier. Each invalid fork would cost a read of the whole state |
| Read all tables at each start | The restart would grow with the accounts, and a running node would not notice |
| The change time or the inode instead of the modification time | A `chown` at each start of a container changes the first, and some filesystems do not keep the second |

**Tests.** `table_that_is_copied_into_a_ledger_of_this_release_never_gives_a_verdict`, `table_that_is_overwritten_under_a_running_ledger_never_gives_a_verdict` and `start_reads_a_verified_table_only_if_its_file_has_changed`.
On real processes, the old binary marked block 365 of 1,000 as invalid, and the new one reached the right digest.

**Cost.** Each table is read once more, mostly from the page cache. With 2 million accounts on a loaded machine, three alternating runs took 4.7, 4.2 and 3.8 s of CPU time for compaction, against 5.4, 4.8 and 4.8 s before, so the noise exceeds it. A start reads the tables since the last save, and all of them once after the upgrade.

**Limit.** After a copy under a running node, blocks are executed on the wrong accounts until the next save, about 5 s. No block is rejected then, and that state is discarded.
