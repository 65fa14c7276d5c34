# 5906: a commit cancelled the acknowledged child of a replaced payment

**Found by** the payment model, in 6 of 100,000 seeds. The first fix of [5902](5902-replaced-parent-cannot-be-abandoned.md) caused it, and no release has it.

**Symptom.** K spent an output of A(x). B(x, y) and C(y) followed, and C was committed. A block then had A, or the endpoint acknowledged it again, but K was never sent.

**Cause.** The commit cancelled K together with A.

**Fix.** Only `abandontransaction` cancels K.

**Test.** `child_of_a_cancelled_payment_returns_with_it_unless_it_is_abandoned`, and seeds 74,241 and 77,347.
