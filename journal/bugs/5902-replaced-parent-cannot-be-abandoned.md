# 5902: a replaced payment with a child could never be abandoned

**Found by** the second model tester of the payment fixes. It was in no release.

**Symptom.** `abandontransaction` was still refused after the replacement was committed.

**Cause.** The fix of 5502 requires each logged descendant to be cancelled, and a commit cancelled only the payment itself.

**Fix.** The first fix cancelled the descendants at the commit, and caused [5906](5906-commit-cancels-the-child-of-a-replaced-payment.md). Now the call is admitted if each descendant has a cancelled ancestor.
The endpoint first cancels, durably, those that `gettransaction` finds in the client's wallet. That call also checks the client's credentials.

**Tests.** `child_of_a_cancelled_payment_returns_with_it_unless_it_is_abandoned` and `abandoned_child_does_not_return_with_its_cancelled_parent`.

**Cost.** One call for each descendant, and one sync. They stay cancelled if the wallet then refuses the call.
