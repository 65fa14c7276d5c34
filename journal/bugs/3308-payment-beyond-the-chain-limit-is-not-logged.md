# 3308: a payment beyond the limit on ancestors is not logged

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** The 26th chained `sendtoaddress` was acknowledged, and never logged or sent.

**Cause.** The wallet returns the id of a payment that the mempool has refused, and the endpoint skipped that.

**Fix.** It reads the bytes with the client's `gettransaction`. `testmempoolaccept` tells a refused payment from one that `walletbroadcast=0` keeps back. `abandontransaction` of a logged payment is refused, since the sidecar would still send it.

**Tests.** `payment_of_a_wallet_beyond_the_limit_on_ancestors_is_logged_reported_and_sent` and `payment_that_a_wallet_was_told_not_to_broadcast_is_not_logged`.

**Cost.** The client's account needs both methods.
