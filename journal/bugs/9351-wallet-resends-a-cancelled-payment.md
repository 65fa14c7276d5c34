# 9351: the wallet resends a payment that the endpoint has refused

**Found by** the model tester of the payment fixes, as a lead of [8301](8301-cancelled-payment-blocks-its-wallet.md). The model that fixed it reproduced it on real processes.

**Symptom.** Beside an ordinary peer and after a restart of the sidecar, the 26th payment of a chain got 502, and then -26 from `sendrawtransaction`. The client paid again without `abandontransaction`.
With the clocks advanced by `setmocktime`, the wallet resent the first payment, and the payee was paid twice.

**Cause.** The endpoint passed on a refusal of a payment that the wallet keeps. Cancelling it in the log stops only the sidecar.

**Fix.** The 502 means that nobody is known to have asked for the broadcast, and `sendrawtransaction` does ask. So that call now acknowledges the payment, as `wallet_broadcast = true` would have at once.
Its cancelled record has the flag of an acknowledgment, which tells it from the unverified original of a batch. The format is the same.

**Not built.** Abandoning it for the client frees its coins while the client is told to send it, and it could then replace the next payment.

**The rest.** A bump, or a payment with a conflict, still gets the refusal. The original of a bump pays the same payee. For a conflict, the 502 now says to abandon it.

**Test.** `refused_payment_of_a_wallet_is_acknowledged_once_its_client_asks_for_the_broadcast`.
