# 128: The save misses a reorg that starts late or takes long

**Found by** the model tester of the sidecar's fixes. The fix of bug [124](124-invalid-branch-evicts-a-payment.md) missed it.

**Symptom.** An invalid branch evicted all 20 waiting payments of a full node that was paused for 10 s. If its bodies came 3 s after its headers, it evicted the five that were sent in between.
If it arrived during a restart of the full node, it evicted up to 6,509 of 8,000.

**Cause.** The offer waited only 6 s for the save, and there was only one save for each pair of tips, which did not wait for the load of `mempool.dat`.

**Fix.** The offer waits up to 20 s, until a poll has saved the mempool, or has found RPC unreachable or refusing. Each poll of a full node on another branch saves what is new, and waits up to 5 s for that load.

**Cost.** A full node whose RPC is silent or overloaded stays on a replaced branch for those 20 s; the sidecar reports `down` after 8 s. Each poll on another branch takes three more calls.

**Second fix.** All waiting payments were still lost if RPC was silent for over 20 s, and waiting without a limit caused bug [481](481-long-polls-block-a-reorg.md). Now the thread that lists the mempool
also keeps a copy of it in memory. [124](124-invalid-branch-evicts-a-payment.md) had rejected that, since a listing cannot tell an eviction from a replacement. So the copy follows the listings, and is saved only
when a reorg is offered without a save, or a save fails. With the full node paused for 30 s, or all its RPC threads occupied that long, none of 10,000 payments was lost, against all before.

Each poll with a new payment had also rewritten the whole file. New ones now go to `transactions.2.json` until they are a sixteenth of the first. With 10,000 waiting and 800 new ones at about 20 a second,
the sidecar wrote 47 MB instead of 1,329 MB, and a kill lost none.

**Its cost.** The sidecar lists the mempool also without a route, and fetches each payment once more. With 10,000 waiting, its peak RSS is 30 to 35 MB instead of 25.
It caused [375](375-copy-returns-a-cancelled-payment.md), and made [486](486-saved-payments-exceed-the-memory-limit.md) and [488](488-restore-delays-commits.md) worse.

**Open in 0.4.0.** A payment that the full node accepts after the last call that it answers before the failed reorg is lost, for the reason in [125](125-payments-arrive-during-the-save.md). Saves are up to 250 ms apart, and
updates of the copy 0.5 s, or more with a large mempool. A sidecar that is killed during the silence loses the copy.

**Tests.** `reorg_waits_until_the_full_node_has_loaded_its_mempool`, `invalid_branch_waits_for_the_save_while_the_full_node_does_not_answer`, `payment_that_arrives_during_the_download_of_an_invalid_branch_returns_to_the_mempool`,
`payment_outlives_an_invalid_branch_during_a_long_silence`, `copied_payment_outlives_a_rollback_whose_save_fails` and `new_transactions_rarely_rewrite_the_first_file_and_keep_their_order`.
`payment_that_arrives_after_the_last_poll_outlives_an_invalid_branch` was expected to fail.

**Closed** by the [payment log](../payment-log.md). The last test passes with a payment through the endpoint.
