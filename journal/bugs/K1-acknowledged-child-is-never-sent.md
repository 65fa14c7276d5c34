# K1: an acknowledged child of a replaced payment is never sent

**Found by** a model reviewer of the records; the model tester of the sidecar showed it on real processes.

**Symptom.** The endpoint acknowledged it, and the log counted it as replaced.

**Cause.** The mempool had the replaced parent again, and the endpoint did not ask the log.

**Fix.** It refuses the call with -26 before passing it on. The full node's wallet can still make such a payment; the status then reports it.

**Tests.** `child_of_a_replaced_payment_is_refused_and_the_rest_of_its_batch_runs`.

**Cost.** One more wait for the lock of the log in each request.
