# 8802: a second bump of a void replacement cancels later payments

**Found by** the model tester of the payment fixes, on real processes. The code before the fix of 8304 loses those payments even without the second bump.

**Symptom.** A and its bump B are acknowledged, a block has A, and the endpoint acknowledges C on the change of A. A reorg removes the block, and the full node restarts, so its wallet no longer counts B as conflicted.
The client bumps B. That payment is acknowledged and committed, the payee of C is never paid, and the status shows nothing. Without the second `bumpfee`, A and C are committed.

**Cause.** `review_calls` in `payments/admission.rs` did not look at the id that `bumpfee` names. The new bump is later than A, so it replaces A and C.

**Fix.** `bumpfee` and `psbtbumpfee` get error -4 if the bump would cancel another acknowledged, current payment (`find_cancelled_by_bump`).
That includes a later spend of a coin that only B had, and a waiting child that the wallet lacks. If the log lacks B, the endpoint reads its inputs from the wallet. The fix caused [9106](9106-cancelled-bump-cannot-be-bumped.md).

**Cost.** The bump of an unlogged payment takes one `gettransaction` with the client's credentials. `sendrawtransaction` still replaces whatever the mempool lets it.

**Tests.** `bump_may_cancel_no_other_acknowledged_payment` and `second_bump_after_a_reorg_does_not_cancel_the_child_of_the_original`.
