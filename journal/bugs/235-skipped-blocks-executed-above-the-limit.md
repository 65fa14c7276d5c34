# 235: skipped blocks are executed above the commit limit

**Found by:** the model tester of the fixes in the store and the executors.

**Symptom:** An engine on a fork attaches to an empty store, and is rolled back while the node still fetches the bodies below
it. The node, which knows the heavier chain by then, sends it the fork again. Release 0.3.0 has committed that fork at this
point.

**Cause:** `apply_limit` raises the limit to `get_final_height`, which includes the skipped range, so that the backfill keeps
its headers.

**Fix:** A skipped block is exempt from the limit only while the executor has it. Once the executor is lower, `first_body_height`
falls to its position, or to the committed height, and the window starts again there. The blocks above return to fork choice only
when that record is durable, since recovery from the previous one needs their headers.

**Tests:** `executor_that_is_rolled_back_gets_no_skipped_block_above_the_limit` and
`rollback_of_the_executor_returns_the_skipped_blocks_to_fork_choice`.
