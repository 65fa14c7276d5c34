# K1: an acknowledged child of a replaced payment is never sent

**Found by** a model reviewer of the records; the model tester of the sidecar showed it on real processes.

**Symptom.** The endpoint acknowledged it, and the log counted it as replaced.

**Cause.** The mempool had the replaced parent again, and the endpoint did not ask the log.

**Fix.** It refuses the call with -26 before passing it on. The full node's wallet can still make such a payment; the status then reports it.

**Tests.** `child_of_a_replaced_payment_is_refused_and_the_rest_of_its_batch_runs`.

**Cost.** One more wait for the lock of the log in each request.

## The full node's wallet

**Fix.** While the mempool has a replaced payment, the endpoint lists the wallet's unconfirmed coins before a call that selects any, and refuses it with -4 if one is an output of that payment.
If the wallet spends one all the same, as an explicit input or in a race, the call gets 502 instead of an acknowledgment.

**Test.** `wallet_does_not_select_an_output_of_a_replaced_payment`.

**Cost.** One batch of lookups for each such call while the log has a replaced payment, and `listunspent` while the mempool has one.
