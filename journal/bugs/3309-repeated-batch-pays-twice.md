# 3309: a repeated batch pays twice

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** The batch A(x), B(x, y), C(y) got 503. Its repetition accepted A and refused B, so A and C were mined.

**Cause.** Any batch of `sendrawtransaction` counted as safe to repeat.

**Fix.** A batch is divided at each conflict, and each part is logged before the next runs. A replaced payment is refused if a later call of its batch spends its input. Answering call by call, as first proposed, would not cover a lost reply.

**Tests.** `repeated_batch_does_not_send_the_payment_that_it_has_replaced`.

**Cost.** One more sync for each conflict in a batch.
