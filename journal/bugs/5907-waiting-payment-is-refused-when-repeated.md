# 5907: a repeated call got a refusal for a payment that the sidecar was sending

**Found by** the model that fixed the rest of [5901](5901-held-replacement-closes-the-gate.md), on real processes.

**Symptom.** `sendrawtransaction` of an acknowledged payment that the mempool refuses gave error -26. A client that repeats its call after a lost reply would pay again. A held one could not be released.

**Cause.** Only the mempool decided the reply.

**Fix.** If the log has acknowledged the same bytes, and the payment is held or a replay of it was refused, error -26 becomes an acknowledgment. The full node still gets the call, and so checks the credentials.

**Test.** `waiting_payment_is_acknowledged_again_although_the_mempool_refuses_it`.

## The rest

The refusal was still passed on between an eviction and the next replay, and for a logged payment that was never acknowledged. The endpoint cannot acknowledge those: a direct conflict that no poll has logged may be the cause, or an ancestor may be missing.

**Fix.** It does neither. While the log has a payment as current, and no block has it or a conflict, errors -25 and -26 become 503, or -32603 in a batch. `decide_refusal_policy` has the whole rule, with [7101](7101-waiting-child-is-refused-when-repeated.md).

**Test.** `logged_payment_is_not_refused_between_its_eviction_and_the_next_replay`.

**Cost.** The final refusal of a payment that was replaced directly or mined comes up to a poll later.
