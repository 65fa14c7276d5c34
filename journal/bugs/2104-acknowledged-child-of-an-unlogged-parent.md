# 2104: an acknowledged payment is lost with its unlogged parent

**Open in part.**

**Found by** a model tester on real processes, in four of four runs.

**Symptom.** A parent goes to the full node directly, and the endpoint acknowledges its child. After a kill of the full node the child does not return, and `log_failure` is null.
Beside ordinary peers the parent is never logged, so its age does not matter.

**Cause.** The endpoint logs a payment without its ancestors in the mempool.

**Fix.** The endpoint logs every uncommitted ancestor, in the mempool or mined, before it answers. See [the invariant](../payment-log.md#the-invariant-of-an-acknowledgment).

**Tests.** `ancestors_in_the_mempool_and_in_uncommitted_blocks_outlive_a_kill_and_a_reorg`, `payment_that_leaves_the_mempool_before_its_ancestors_are_known_is_not_acknowledged`
and `ancestor_expires_only_with_its_last_descendant`.

## The rest

**A block that is connected and rolled back within one lookup** leaves its two tips equal, and the parent then counts as committed. It has not been shown on real processes.

**Fix.** The batch reads the entries twice, between three tips, and takes the parents of both reads. Two such rollbacks within one batch still hide the parent. Only `invalidateblock` returns to the same tip,
and the sidecar lists the mempool before each of its own. More reads cannot end that, because a committed parent gives the same replies.

**Second fix.** A parent counts as committed only if `gettxout` finds the spent output in the chain of the same tip. That is one more batch for each lookup.
The bug remains only if `rpcwhitelist` forbids that method, since the replies of the others are equal in both cases. Requiring it would stop the payments of an upgraded fleet.

**Tests.** `child_is_not_acknowledged_while_its_entry_hides_an_uncommitted_parent` and `block_that_is_rolled_back_within_a_lookup_hides_no_parent`. The expected failure `two_blocks_that_are_rolled_back_within_a_lookup_hide_no_parent` shows the rest, with a scripted full node.

**Cost of the two reads.** Medians of three alternating runs of `timed_payments_of_one_and_of_many_clients_are_all_logged`, in payments a second: with 64 clients 819, 816 and 615 before, and 593, 650 and 713 after; with one, 210, 242 and 208, and 265, 263 and 140.
All processes ran on 4 cores of a loaded machine, and the new build had the dev profile. So the cost is at most about a fifth, and not separated from the noise.

**Cost of `gettxout`.** The same test with both builds in the dev profile, on 4 cores at a load of about 60: with 64 clients 320, 489 and 356 before, and 357, 359 and 351 after; with one, 126, 165 and 117, and 169, 139 and 119.
Against a release build of the old code, the new dev build had 289, 441 and 293 instead of 723, 618 and 526 with 64 clients. So the cost is not separated from the noise, and at most about half.

**A coinbase** needs no fix, since the log would have no use for it. While the chain has its block, the replay of the child succeeds. On any other chain the coin does not exist, as when a block has a conflict of any other ancestor.
