# 5503: a block during a request drops a wallet's payment

**Found by** the tester of the payment endpoint, on real processes.

**Symptom.** The mempool refused the 26th payment of a chain, and a block with the others arrived before the reply. The payment was acknowledged, and neither logged nor sent.

**Cause.** A later `testmempoolaccept` that allowed it counted as proof of `walletbroadcast=0`.

**Fix.** If the tip has changed since the admission, the endpoint answers 502 with the id. Logging the payment instead would broadcast one that `walletbroadcast=0` withholds, and no call tells that option.

**Test.** `refused_payment_of_a_wallet_is_not_acknowledged_unlogged_after_a_block`.

**Cost.** One more call for each request with a wallet's payment. With `walletbroadcast=0`, a block during the request also gives 502. A refusal that ends during the request without a block, as when a concurrent replacement evicts a sibling, is still taken for that option; `payment_of_a_wallet_is_logged_if_its_refusal_ends_without_a_block` is expected to fail.
