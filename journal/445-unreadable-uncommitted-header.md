# 445: an unreadable uncommitted header needs an operator (open)

**Found by:** the second model tester of the fixes in the store.

**Symptom:** With a bad sector under the last headers, a node does not start, and a running one loops in `disk_error` after a
reorg. Release 0.3.0 stalls too. The advised `rewind` ends it.

**Cause:** The fix of bug 233 refuses to truncate a record that could not be read, because it may be the only proof of the
best chain.

**Fix:** None.

**Attempts and limits:** Truncating it was built first, and let a lighter fork be committed. A fix needs the tip's work in
the commit record, as a bound on later commits.

**Test:** `node_starts_although_its_last_uncommitted_header_is_unreadable`, an expected failure.
