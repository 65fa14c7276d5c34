# 7104: concurrent calls of `send` cancelled each other

**Found by** the model tester of the clients and connectors, on real processes.

**Symptom.** With four clients and no fault, 13 to 19 of 80 acknowledged payments were never mined, and nothing was reported.

**Cause.** `send` releases the wallet's lock between the selection of coins and the payment, and returns the id of one that the mempool refuses. The endpoint logged that as one of two replacements.

**Fix.** `send` and `sendall` run alone among the wallet's payments. That leaves a race with direct clients and with `sendrawtransaction`. So a wallet's payment that the mempool refuses as a conflict gets 502, unless `bumpfee` has made it.
It is logged as cancelled, because the wallet submits it again.

**Tests.** `concurrent_calls_of_send_select_different_coins` and `payment_of_a_wallet_that_the_mempool_refuses_as_a_conflict_is_not_acknowledged`.

**Cost.** Those two methods lose their concurrency, also across wallets.
