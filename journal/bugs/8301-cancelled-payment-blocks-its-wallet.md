# 8301: a cancelled payment blocks its wallet

**Open. Found by** the model tester of the payment fixes, on real processes. The fix of [8004](8004-unacknowledged-payment-returns.md) caused it.

**Symptom.** `wallet_broadcast` is unset, and the mempool refuses the first payment after a start. The wallet submits it at its next load, and each later payment gets error -4 until its change is locked.

**Cause.** The log has cancelled it, but the wallet keeps it.

**Why it is open.** The endpoint could abandon it with the client's credentials. But a client with `walletbroadcast=0` may send it by another route, and its coins would then be free.
The stall is safe, unlike [5908](5908-bumpfee-ignores-walletbroadcast.md). The 502 now tells the client to abandon it, and `wallet_broadcast = true` avoids it.

**Narrowed** by [9351](9351-wallet-resends-a-cancelled-payment.md). A client that passes the payment to `sendrawtransaction`, as the 502 says, gets an acknowledgment and no stall. It remains for a client that ignores the 502.

**Test.** The expected failure `payment_that_the_endpoint_has_cancelled_does_not_block_its_wallet`.
