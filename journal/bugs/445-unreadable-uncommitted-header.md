# 445: an unreadable uncommitted header needs an operator

**Found by:** the second model tester of the fixes in the store.

**Symptom:** With a bad sector under the last headers, a node does not start, and a running one loops in `disk_error` after a
reorg. Release 0.3.0 stalls too. The advised `rewind` ends it.

**Cause:** The fix of bug 233 refuses to truncate a record that could not be read, because it may be the only proof of the
best chain.

**Fix:** The commit record has the work of the last header. A truncation that removes an unreadable header records that work as a
deep fork, so no lighter chain is committed. It then poisons the store, and the coordinator learns of the bound from recovery.

**Attempts:** Truncating without the bound was built first, and let a lighter fork be committed.

**Open in part.** A store that only 0.3.0
has written has no such work, and still needs `rewind`. No file of that store bounds the work of the unreadable headers: an estimate from
the readable ones is too low after a rise in difficulty, and the largest possible value stalls the node until an operator adds a checkpoint.
The first start of this release that can read the last header records its work, and ends the case.

**Cost:** 32 bytes of the record's padding, and one storage fault on a running node.

**Tests:** `node_starts_although_its_last_uncommitted_header_is_unreadable` and
`truncation_of_an_unreadable_header_keeps_the_work_of_its_chain`. The expected failure for a store of 0.3.0 is
`unreadable_last_header_is_removed_under_a_record_without_work`.
