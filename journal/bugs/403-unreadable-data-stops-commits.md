# 403: `EIO` on old data stopped all commits

**Found by** the model tester of the store. An archive whose first segment was unreadable committed nothing for 90 s while peers
requested it. A pruned node with one unreadable seal committed nothing for 45 s.

**Cause.** Every failed read ended the session or poisoned the store, and the reopened store failed in the same way.

**Fix.** `EIO` and the errors of filesystem checksums now count as damage to the page that was read. A body, a header or an index
entry is fetched again, a key is computed again, and a seal is replaced by the index. `EMFILE` and `ENOMEM` stay faults. An
unreadable index entry keeps pruning from freeing anything that it might name. A failed write to `checksums`, which is a cache, no
longer poisons the store.

The kernel reads a page before it changes a part of it, so a repair in an unreadable page would fail too. The store then writes
the whole page, and the other records in it are repaired in turn.

**Cost.** A transient read error causes a needless download.

**Tests.** `unreadable_pages_are_repaired_without_a_storage_fault`, and in the store `unreadable_seal_does_not_stop_pruning` and
`unreadable_index_page_neither_stops_pruning_nor_frees_its_bodies`.
