# 2291: a reorg between two polls counts as a resend

**Found by** the model of the payment log, and reproduced on real processes.

**Symptom.** A is replaced, and the endpoint acknowledges D, a cheaper spend of the same output. A block has A, and a reorg disconnects it before the next poll. The log then replaces D with A.

**Cause.** A had a new time in the mempool and had evicted D between two listings, which was all the evidence of a direct resend.

**Fix.** A payment that a disconnected block has [does not count as sent again](../payment-log.md#what-a-poll-cannot-see). Its sender can still use the endpoint.

**Tests.** `replaced_payment_that_a_reorg_returns_between_two_polls_stays_replaced`, on `litecoind`, and the model.
