# 9105: an earlier call of a batch hides the wait of a wallet's payment

**Found by** the model tester of the payment fixes, on real processes. It is the rest of [9101](9101-late-wallet-call-pays-twice.md).

**Symptom.** The payment of `walletpassphrase`, `sendtoaddress` and `walletlock` ran 25 s after its arrival, and its client paid twice.

**Cause.** The 8 s started again after each part, and the first part had taken the whole wait.

**Fix.** All waits of a request add up. Only the full node's own time does not count.

**Cost.** Once the endpoint has spent 8 s on the parts of a long batch, its further payments of a wallet get error -32603, and do not run. Consecutive payments are one part.

**Test.** `payment_of_a_wallet_is_not_passed_on_long_after_its_arrival`.
