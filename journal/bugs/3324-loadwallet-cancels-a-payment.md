# 3324: `loadwallet` cancels an acknowledged payment

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** The wallet submitted a replaced payment, which then replaced the acknowledged one.

**Cause.** A wallet's resubmission and a direct resend give the same entry in the mempool.

**Fix.** Neither orders a known payment again. See [the order](../payment-order.md).

**Tests.** `replaced_payment_that_returns_to_the_mempool_replaces_its_conflict_only_at_the_endpoint`.

**Cost.** A replaced payment must be sent to the endpoint to count again.
