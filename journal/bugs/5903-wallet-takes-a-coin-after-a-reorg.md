# 5903: after a reorg, a wallet took the coin of a waiting payment

**Found by** the second model tester of the payment fixes.

**Symptom.** A block had a conflict of the acknowledged payment, and a reorg removed it. `sendtoaddress` then cancelled that payment.

**Cause.** The check of 5509 trusted a wallet that knows the payment, but a wallet frees the inputs of a conflicted or abandoned one.

**Fix.** The wallet's coins are listed in those cases too.

**Test.** `wallet_does_not_select_the_coin_of_a_waiting_payment_that_it_has_freed`, which has the abandoned case. It fails without the fix, and so does the tester's script.
