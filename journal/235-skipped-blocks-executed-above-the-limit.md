# 235: skipped blocks are executed above the commit limit (open)

**Found by:** the model tester of the fixes in the store and the executors.

**Symptom:** An engine on a fork attaches to an empty store, and is rolled back while the node still fetches the bodies below
it. The node, which knows the heavier chain by then, sends it the fork again. Release 0.3.0 has committed that fork at this
point.

**Cause:** `apply_limit` raises the limit to `get_final_height`, which includes the skipped range, so that the backfill keeps
its headers.

**Fix:** None.

**Attempts and limits:** No fix has been tried. When an executor attaches below an uncommitted skipped range,
`first_body_height` should fall to its position, and the window should start again there.

**Test:** `executor_that_is_rolled_back_gets_no_skipped_block_above_the_limit`, an expected failure.
