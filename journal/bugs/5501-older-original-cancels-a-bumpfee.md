# 5501: an older original cancels an acknowledged `bumpfee`

**Found by** the tester of the payment endpoint, on real processes.

**Symptom.** A was sent to the full node directly. The endpoint acknowledged its `bumpfee` B, which the mempool refused. B was never sent.

**Cause.** B had no time of acceptance, so A counted as the later spend when a listing found it.

**Fix.** The endpoint reads the wallet's conflicts of a payment that the mempool lacks. It logs those that are bumped or older as cancelled, before the payment. A time alone would not order two payments of the same second.

**Test.** `bumpfee_that_the_mempool_refuses_is_later_than_its_unlogged_original`.

**Cost.** One `gettransaction` for each conflict. A direct spend of the same second still wins over a refused `send`.
