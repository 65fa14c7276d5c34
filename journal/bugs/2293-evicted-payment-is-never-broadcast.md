# 2293: an evicted payment is never broadcast

**Found by** a model tester on real processes.

**Symptom.** With `-maxmempool=5`, 70 payments are acknowledged while the relaying peer is down. It returns, and blocks empty the mempool. 47 payments are not announced within 100 s, and the status reports nothing.

**Cause.** After an eviction the mempool's minimum fee decays over hours, so the full node refuses the replay. The broadcast followed the mempool.

**Fix.** A payment whose fee is refused is broadcast from the log, like one that a replaced payment blocks. The full node checks the fee before it compares conflicts, so that refusal can hide a direct replacement.
Release 0.5.0 therefore let the payment wait beside ordinary peers, whose transactions the log lacks, and did not report that. The sidecar now searches that mempool for conflicts, then each new transaction, and broadcasts the payment. `waiting_count` reports it.

**Tests.** `network_gets_the_logged_payments_whose_fee_the_mempool_now_refuses`, on `litecoind`, and `underpaid_payment_is_broadcast_unless_a_direct_payment_may_have_replaced_it`.
