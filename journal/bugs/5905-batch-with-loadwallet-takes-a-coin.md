# 5905: a batch with `loadwallet` took the coin of a waiting payment

**Found by** the second model tester of the payment fixes.

**Symptom.** The new payment was acknowledged, and the waiting one was never sent.

**Cause.** The wallet's coins were checked before the batch, when the wallet was not loaded.

**Fix.** A call that selects coins starts a new part of the batch if it follows a call that the endpoint does not interpret.

**Test.** `wallet_that_its_batch_loads_does_not_select_the_coin_of_a_waiting_payment`. The tester's script failed before the fix and passes with it; this test was not run without the fix.
