# 5503: a block during a request drops a wallet's payment

**Found by** the tester of the payment endpoint, on real processes.

**Symptom.** The mempool refused the 26th payment of a chain, and a block with the others arrived before the reply. The payment was acknowledged, and neither logged nor sent.

**Cause.** A later `testmempoolaccept` that allowed it counted as proof of `walletbroadcast=0`.

**Fix.** If the tip has changed since the admission, the endpoint answers 502 with the id. Logging the payment instead would broadcast one that `walletbroadcast=0` withholds, and no call tells that option.

**Test.** `refused_payment_of_a_wallet_is_not_acknowledged_unlogged_after_a_block`.

**Cost.** One more call for each request with a wallet's payment. With `walletbroadcast=0`, a block during the request also gives 502. A refusal that ended during the request without a block was still taken for that option.

## The rest

No call tells `walletbroadcast`, and each inference from the mempool had a gap. So the inference is gone: `full_node.wallet_broadcast` states the option.

| The mempool lacks a wallet's payment | `true`, the default | `false` |
| --- | --- | --- |
| It refuses it | Logged and acknowledged | Acknowledged, and neither logged nor sent |
| It would accept it | 502 with the id and the name of the key | The same as above |

Logging the second case by default would broadcast the payments of a wallet with `walletbroadcast=0` after an upgrade.

**Test.** `payment_of_a_wallet_is_not_acknowledged_unlogged_if_its_refusal_ends_without_a_block` replaces the expected failure.

**Cost.** A full node with `walletbroadcast=0` needs the key. The call for the tip is gone.
