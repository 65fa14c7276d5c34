# 469: a repair toward a stale record never ended

**Found by** the model tester of the fix of bug 255, which caused it.

**Symptom.** Stale records between the committed and the released height stalled a node with `header_unavailable`, also after a restart.

**Cause.** The check of the links failed at a cached hash inside the range. A repair trusts the next intact record, which was stale too, so no reply
proved it. Below the irreversible height, the same repair then started again for ever.

**Fix.** A cached hash that its record contradicts is dropped, so the walk comes from above and names the top of the range. A failed repair
also checks its target against the released block, and moves to the highest unlinked record.

**Tests.** `stale_range_around_a_proven_hash_is_reported_at_its_end`, `stale_headers_below_the_released_block_are_repaired`.
