# 125: A rollback loses the payments that arrive during the save

**Found by** the model testers of the history check and, as 126, of the clients. Release 0.3.0 has it too. **A rest is open.**

**Symptom.** At 20 payments a second whose lock time was the tip's height, six rollbacks lost 9 to 27 of about 800. The status was `synced`.

**Cause.** The mempool was listed once. Reading the transactions and syncing the file lay between that and `invalidateblock`.

**Fix.** After the write, the sidecar lists again until no id is new, rolls back at once, and then writes the rest. Before `reconsiderblock`, the save now follows the wait for the status.
That alone still lost 5 and 7 of about 870: a listing of over 250 ids took 43 ms, for the reason in [129](129-saving-waits-for-delayed-acks.md). With both, three runs lost none of 2,471.

Two leads from reading were confirmed and fixed:

- A full node that still loads `mempool.dat` drops what the rollback has made not final. The save waits for the load, within its 5 s.
- A poll during an `invalidateblock` whose reply was lost submitted the saved payments and forgot them. Nothing is submitted now while the signers overrule the full node's tip.

**Cost.** Two more calls for each rollback. Payments that never pause for one round of calls delay it by the whole 5 s.

**Open.** A payment is lost if it arrives between the last listing and the disconnection of the block, or during the last rounds if the sidecar is killed before its second write.
The first takes a few milliseconds on regtest; a long chain was not measured. No RPC method stops the acceptance of transactions, returns an evicted one, or lists and disconnects under one lock, and a batch releases the
lock between its calls. Only a copy of every accepted transaction, as from ZMQ or a proxy for `sendrawtransaction`, would close it. The peer connection gives none, because the full node announces a transaction
after a random delay, and only if its mempool still has it. The polled copy of [128](128-save-misses-a-slow-reorg.md) covers a save that fails or exceeds its 5 s, but is older than the last listing.

**Tests.** `payment_that_arrives_during_the_save_returns_to_the_mempool`, `rollback_waits_until_the_full_node_has_loaded_its_mempool` and `payment_stays_saved_until_an_unanswered_rollback_runs`.
`payment_that_arrives_after_the_last_listing_returns_to_the_mempool` is expected to fail.
