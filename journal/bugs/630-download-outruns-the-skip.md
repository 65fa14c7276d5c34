# 630: A fast download outruns a new sidecar's skip

**Found by** an intermittent failure of `new_sidecar_skips_the_blocks_that_its_full_node_has`: 1 of 30 runs on a loaded machine, and as many with release 0.3.0.

**Symptom.** A new pruned sidecar stored up to 48 of the 60 MB that its full node already had. With a flush of 2 s, it stored all 60.

**Cause.** The position that skips those blocks needs a flush, a poll that validates the headers, and another poll after the next status. The download did not wait.

**Fix.** A pruned sidecar requests only 64 blocks ahead while its full node has not answered, or has the work of at least 512 more confirmed blocks. That lasts at most 8 s
for each start, because the full node may be on another branch, which it leaves only with all bodies. 20 runs stored 0.6 to 3.1 MB, against 0.4 to 23.8 MB before, and 2.9 MB with the slow flush.

**Wrong guess.** That the fix of [209](209-work-of-invalid-blocks.md) had caused it by adding a poll. Release 0.3.0 stored 2.4 to 32.2 MB in 20 runs.

**Not built.** A lower staging quota from the executor's thread. It would race with the download too, and lower `relay_cache` for good.

**Cost.** A pruned sidecar that starts while its full node is down builds its lead up to 8 s later.

**Tests.** `pruned_node_limits_its_download_while_the_executor_may_have_the_blocks` and `slow_flush_does_not_prevent_the_skip`.
