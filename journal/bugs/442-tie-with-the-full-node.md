# 442: A one-block tie with its full node stalls a sidecar

**Found by** the model tester of the sidecar's fixes. The fix of [209](209-work-of-invalid-blocks.md) caused it.

**Symptom.** The full node had one block 201 from an ordinary peer, and the sidecar another. The sidecar was `stalled` and
unready at commit 100. Release 0.3.0 committed 101.

**Cause.** Only connected blocks of the sidecar's own branch counted as confirmations, and a full node never switches on a tie.

**Fix.** The sidecar also reports the full node's total work, which confirms the blocks that both chains share. Depth
is measured at the sidecar's highest header with no more work than that.

**Failed attempt.** Passing that work to the depth check as its tip's. The search for the heaviest header then looped forever,
and blocked the coordinator in two existing tests.

**Cost.** `Event::Validated` has a further field, `work`.

**Test.** `work_of_the_full_node_on_a_tied_branch_confirms_common_blocks`.
