# 8302: a wallet's mined payment counted as refused

**Found by** the model tester of the payment fixes, on real processes. The fix of [8004](8004-unacknowledged-payment-returns.md) caused it, and no release has it.

**Symptom.** A block had the first payment after a start before its lookup. It got 502 and was cancelled, so its acknowledged child was lost after a reorg and a kill.

**Cause.** `testmempoolaccept` also refuses a mined payment.

**Fix.** One with confirmations is acknowledged.

**Test.** `first_payment_of_a_wallet_is_acknowledged_if_a_block_has_it_before_its_lookup`.
