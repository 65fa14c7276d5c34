# 5902: a replaced payment with a child could never be abandoned

**Found by** the second model tester of the payment fixes. It was in no release.

**Symptom.** `abandontransaction` was still refused after the replacement was committed.

**Cause.** The fix of 5502 requires each logged descendant to be cancelled, and a commit cancelled only the payment itself.

**Fix.** It cancels the descendants too.

**Test.** `commit_that_cancels_a_payment_cancels_its_child`. The tester's script failed before the fix and passes with it; this test was not run without the fix.
