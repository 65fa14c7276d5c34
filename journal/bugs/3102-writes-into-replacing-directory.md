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

**Open.** If another program copies an intact table of another ledger over one that this release has saved, the node can reject a valid block. Only `verify` compares a table with the list's checksum.
The expected failure is `table_that_is_copied_into_a_ledger_of_this_release_never_gives_a_verdict`.
