# 5904: a repeated batch paid twice if two of its versions were refused at first

**Found by** the second model tester of the payment fixes.

**Symptom.** Of A(x), B(x, y) and C(y), only C was final at first. After the repeat, A and C were committed.

**Cause.** The fix of 5505 logged only the direct conflicts of an accepted payment.

**Fix.** Their earlier conflicts in the batch are logged as cancelled too.

**Test.** `repeated_batch_does_not_send_the_original_of_a_refused_replacement`. It fails without the fix, and so does the tester's script.
