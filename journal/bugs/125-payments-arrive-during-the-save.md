# 125: A rollback loses the payments that arrive during the save

**Open in part.**

**Found by** the model testers of the history check and, as 126, of the clients. Release 0.3.0 has it too.

**Symptom.** At 20 payments a second whose lock time was the tip's height, six rollbacks lost 9 to 27 of about 800. The status was `synced`.

**Cause.** The mempool was listed once. Reading the transactions and syncing the file lay between that and `invalidateblock`.

**Fix.** After the write, the sidecar lists again until no id is new, rolls back at once, and then writes the rest. Before `reconsiderblock`, the save now follows the wait for the status.
That alone still lost 5 and 7 of about 870: a listing of over 250 ids took 43 ms, for the reason in [129](129-saving-waits-for-delayed-acks.md). With both, three runs lost none of 2,471.

Two leads from reading were confirmed and fixed:

- A full node that still loads `mempool.dat` drops what the rollback has made not final. The save waits for the load, within its 5 s.
- A poll during an `invalidateblock` whose reply was lost submitted the saved payments and forgot them. Nothing is submitted now while the signers overrule the full node's tip.

**Cost.** Two more calls for each rollback. Payments that never pause for one round of calls delay it by the whole 5 s.

**Second fix.** A save also ended at 4 MiB, and a listing failed above 50,000 ids, because their memory is outside the budget. Beyond those, the save now reserves from the budget until the payments are submitted.
It leaves half of the budget and 256 MiB of the disk, because only new blocks release it. Two invalid branches in a row, on a loaded machine, one run each:

| Waiting payments | Budget | Lost before | Lost now | Peak RSS | Until all had returned |
| --- | --- | --- | --- | --- | --- |
| 2,000 of 11 kB | 1,000 MiB | 1,612 | 0 | 116 MiB | 7 and 11 s |
| 7,000 of 11 kB | 2,000 MiB | not run | 0 | 286 MiB | 26 and 31 s |
| 100,000 of 99 bytes | 1,000 MiB | 57,634 | 0 | 162 MiB | 61 and 64 s |
| 2,000 of 11 kB | 200 MiB | not run | 885 | 79 MiB | |
| 100,000 of 99 bytes | 180 MiB | not run | 57,634 | 110 MiB | |

**Its cost.** With 100,000 payments, the verdict on a branch took 14 to 17 s instead of 8 to 9 s, and slow calls stop commits for longer ([488](488-restore-delays-commits.md)).
The model tester of the fix measured 8 to 9 s for a valid reorg with 100,000, against about 2 s, and the sidecar was unready for 4 s of them. A rollback with 130,000 showed `down` for 2 s, and lost 68,514 to the 5 s.
The fix caused bug [494](494-saved-payments-exceed-a-lowered-budget.md).

**Not built.** Files that are written and read in parts would need no budget. But each failure of a file ([121](121-disk-fault-loses-saved-payments.md), [123](123-unreadable-file-disables-saving.md)) and the order of
parents ([127](127-saved-child-precedes-its-parent.md)) would have to be handled across them, and the 5 s would still limit the save.

**Open in 0.4.0.** Payments are lost beyond that quota, or if the save's 5 s, three times for a reorg, do not suffice to read them. The copy that replaces a failed save still has only 3.5 MiB.

A payment is also lost if it arrives between the last listing and the disconnection of the block, or during the last rounds if the sidecar is killed before its second write.
The first takes a few milliseconds on regtest; a long chain was not measured. No RPC method stops the acceptance of transactions, returns an evicted one, or lists and disconnects under one lock, and a batch releases the
lock between its calls. Only a copy of every accepted transaction, as from ZMQ or a proxy for `sendrawtransaction`, would close it. The peer connection gives none, because the full node announces a transaction
after a random delay, and only if its mempool still has it. The polled copy of [128](128-save-misses-a-slow-reorg.md) covers a save that fails or exceeds its 5 s, but is older than the last listing.

**Tests.** `payment_that_arrives_during_the_save_returns_to_the_mempool`, `rollback_waits_until_the_full_node_has_loaded_its_mempool` and `payment_stays_saved_until_an_unanswered_rollback_runs`.
`rollback_saves_a_large_mempool_within_the_memory_budget` and `quota_leaves_half_of_the_budget_and_is_released` cover the second fix.
`payment_that_arrives_after_the_last_listing_returns_to_the_mempool` and `rollback_saves_a_mempool_beyond_the_memory_budget` were expected to fail.

**Closed** by the [payment log](../payment-log.md). It has no save and no quota, and the first of those two tests passes with a payment through the endpoint. The second is now `rollback_loses_none_of_5_mib_of_payments_with_a_small_memory_budget`.

**Still open** for a payment that bypasses the endpoint of a full node without ZMQ. `direct_payment_that_arrives_after_the_last_listing_returns_to_the_mempool` is expected to fail.

**Why no fix is possible.** The full node acknowledges such a payment and drops it without the sidecar taking part. The last attempt was to get it from `litecoind` afterwards, or as a peer with the permission `noban`, to which it announces without the random delay.
Each of 20 payments was followed at once by `invalidateblock`:

| Source | Had the payment | Without the rollback |
| --- | --- | --- |
| An announcement to that peer | 1 | 20 |
| `getdata` with its id, which the sidecar would not even know | 1 | 20 |
| `getrawtransaction`; `mempool.dat` after `savemempool`; the mempool after `reconsiderblock` | 0 | 20 |

Another attempt put `getrawmempool` and `invalidateblock` into one batch, the shortest gap that RPC allows. Beside three senders, 5 of 20 rollbacks lost payments that the listing lacked: 8 of 2,136.
A listing would also give only their ids.

So the bytes exist only at the client. No call stops `sendrawtransaction` before the rollback, and leaving out the rollback would keep a withdrawn block on the full node's chain.
