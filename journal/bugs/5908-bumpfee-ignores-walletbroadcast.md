# 5908: the sidecar broadcast a `bumpfee` of a wallet with `walletbroadcast=0`

**Found by** the second model tester of the payment fixes as a lead, and then shown on real processes.

**Symptom.** The client sent A with `sendrawtransaction`, and called `bumpfee`. The network got the replacement instead of A.

**Cause.** The mempool would have refused the replacement, so the endpoint took it for one that the wallet had submitted.

**Fix.** `full_node.wallet_broadcast = false`; see [5503](5503-block-during-a-request-drops-a-payment.md). Without the key, each ordinary payment of such a wallet gets a 502 that names it, but a refused one is still sent: no call tells the two wallets apart.

**Test.** `bumpfee_of_a_wallet_that_does_not_broadcast_replaces_nothing`.
