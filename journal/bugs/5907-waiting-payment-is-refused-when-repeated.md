# 5907: a repeated call got a refusal for a payment that the sidecar was sending

**Found by** the model that fixed the rest of [5901](5901-held-replacement-closes-the-gate.md), on real processes.

**Symptom.** `sendrawtransaction` of an acknowledged payment that the mempool refuses gave error -26. A client that repeats its call after a lost reply would pay again. A held one could not be released.

**Cause.** Only the mempool decided the reply.

**Fix.** If the log has acknowledged the same bytes, and the payment is held or a replay of it was refused, error -26 becomes an acknowledgment. The full node still gets the call, and so checks the credentials.

**Test.** `waiting_payment_is_acknowledged_again_although_the_mempool_refuses_it`.

**What remains.** The error is passed on between an eviction and the next replay, and for a payment that was never acknowledged. Until a poll has logged a direct conflict, the endpoint cannot tell that from an eviction.
