# 128: The save misses a reorg that starts late or takes long

**Found by** the model tester of the sidecar's fixes. The fix of bug [124](124-invalid-branch-evicts-a-payment.md) missed it.

**Symptom.** An invalid branch evicted all 20 waiting payments of a full node that was paused for 10 s. If its bodies came 3 s after its headers, it evicted the five that were sent in between.
If it arrived during a restart of the full node, it evicted up to 6,509 of 8,000.

**Cause.** The offer waited only 6 s for the save, and there was only one save for each pair of tips, which did not wait for the load of `mempool.dat`.

**Fix.** The offer waits up to 20 s, until a poll has saved the mempool, or has found RPC unreachable or refusing. Each poll of a full node on another branch saves what is new, and waits up to 5 s for that load.

**Cost.** A full node whose RPC is silent or overloaded stays on a replaced branch for those 20 s; the sidecar reports `down` after 8 s. Each poll on another branch takes three more calls,
and rewrites the file if a payment is new: 590 MB in 40 s with 10,000 waiting and 20 new ones a second, against 8 MB before.

**Open.** A payment that arrives after the last poll before the failed reorg is lost, as in [125](125-payments-arrive-during-the-save.md). Polls are up to 250 ms apart.
All waiting payments are lost if RPC is silent for over 20 s: waiting without a limit caused bug [481](481-long-polls-block-a-reorg.md).

**Tests.** `reorg_waits_until_the_full_node_has_loaded_its_mempool`, `invalid_branch_waits_for_the_save_while_the_full_node_does_not_answer` and `payment_that_arrives_during_the_download_of_an_invalid_branch_returns_to_the_mempool`.
`payment_outlives_an_invalid_branch_during_a_long_silence` is expected to fail.
