# 5905: a batch with `loadwallet` took the coin of a waiting payment

**Found by** the second model tester of the payment fixes.

**Symptom.** The new payment was acknowledged, and the waiting one was never sent.

**Cause.** The wallet's coins were checked before the batch, when the wallet was not loaded.

**Fix.** A call that selects coins starts a new part of the batch unless it follows another such call.

The first fix divided a batch only after a call that the endpoint does not interpret. The second reader of these tests showed on real processes that `lockunspent true`, `listunspent` and `sendtoaddress` still took the coin.
If the wallet refuses the check, as when it is not loaded, the client now gets that error, since another request could load it in between. That race has no test.

**Test.** `wallet_that_its_batch_loads_does_not_select_the_coin_of_a_waiting_payment`. It fails without the fix, and so does the tester's script.
`wallet_does_not_select_the_coin_of_a_waiting_payment_that_its_batch_unlocks` and `batch_is_divided_before_a_selection_of_coins_that_follows_any_other_call` cover the second fix.
