# 618: `anchor export` failed on an unreadable index page

**Found by** the model tester of the operator's tools, on a disk with a bad sector.

**Symptom.** On a pruned node that was `synced`, and whose `verify` printed `OK`, every export failed.

**Cause.** The optional byte totals read the index entries of pruned blocks, which nothing repairs, and passed the error on. Bug 613 was the same mistake in `verify`.

**Fix.** An unreadable page counts as unknown lengths. Headers that commit to a length still give the totals.

**Test.** `unreadable_index_page_does_not_fail_the_byte_totals`.
