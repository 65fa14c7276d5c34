# 5908: the sidecar broadcast a `bumpfee` of a wallet with `walletbroadcast=0`

**Found by** the second model tester of the payment fixes as a lead, and then shown on real processes.

**Symptom.** The client sent A with `sendrawtransaction`, and called `bumpfee`. The network got the replacement instead of A.

**Cause.** The mempool would have refused the replacement, so the endpoint took it for one that the wallet had submitted.

**Fix.** `full_node.wallet_broadcast = false`; see [5503](5503-block-during-a-request-drops-a-payment.md). Without the key, each ordinary payment of such a wallet gets a 502 that names it, but a refused one is still sent: no call tells the two wallets apart.

**Test.** `bumpfee_of_a_wallet_that_does_not_broadcast_replaces_nothing`.

## The rest

The default took the absence of the key for proof that the wallet broadcasts.

**Fix.** Without the key, the endpoint needs evidence: the mempool has had a wallet's payment right after its call, since the last start of either process. Until then, a payment that the mempool lacks gets 502, and is not sent ([8004](8004-unacknowledged-payment-returns.md)).

**Not built.** A 502 for each such payment without the key. Every default setup would then lose the acknowledgment of a chain's 26th payment.

**Test.** `refused_payment_of_a_wallet_is_cancelled_until_the_running_full_node_has_broadcast_one`.

**Cost.** If the first payment of a wallet after a start is one that the mempool refuses, such as a `bumpfee` without `mempoolreplacement`, it needs `wallet_broadcast = true`.
The evidence is false if another client finds a withheld payment and sends it before the wallet's call has returned.
