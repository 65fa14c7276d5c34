# 3306: an unrelated payment cancels one that had returned

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** B(x, y, w) had replaced A(x) and E(y). A was mined and E returned, until N(w) was acknowledged.

**Cause.** A superseded replacement supersedes its own conflicts, even if it was void by then.

**Fix.** A spend of an input of a void replacement first logs that again, cancelled and replacing nothing. The model found that this record must keep its sequence, or it counts as the evictor of a wallet's payment.

[5508](5508-payment-tests-became-less-strict.md) replaced that record by a flag.

**Tests.** `spend_of_a_coin_that_a_void_replacement_has_freed_cancels_no_other_payment`.

**Cost.** One more record.
