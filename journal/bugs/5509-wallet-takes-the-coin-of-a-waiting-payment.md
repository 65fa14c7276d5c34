# 5509: a wallet takes the coin of a waiting payment

**Found by** the tester of the payment endpoint, on real processes.

**Symptom.** A full mempool evicted the acknowledged A while its wallet was unloaded. After `loadwallet`, `sendtoaddress` selected the coin of A and so replaced it.

**Cause.** A wallet learns of a payment only from the mempool or a block, and the admission did not check that it had.

**Fix.** While a payment waits, the endpoint refuses a wallet's payment, and each call that funds one, if `listunspent` has one of its inputs. Locking the coin for the client would leave a lock that nothing releases.

**Test.** `wallet_does_not_select_the_coin_of_a_waiting_payment_that_it_lacks`.

**Cost.** While payments wait, a wallet's request takes up to 100 more `gettransaction` calls and one `listunspent`, and fails if the client may not make those. `listunspent` still shows the coin.
