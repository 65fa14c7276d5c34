# 5502: an abandoned payment is replayed

**Found by** the tester of the payment endpoint, on real processes.

**Symptom.** K spent the change of P, and Q replaced P. The client abandoned K and paid again. The network mined P, the sidecar replayed K, and the recipient was paid twice.

**Cause.** The endpoint admitted `abandontransaction` for any replaced payment, although a block can return one. It did not check the descendants, which the wallet abandons too.

**Fix.** It refuses the call unless the payment and each logged descendant is cancelled. Logging the abandonment instead would leave a gap between the call and its record.

**Test.** `child_of_a_replaced_payment_cannot_be_abandoned_while_a_block_can_return_it`.

**Cost.** A replaced payment cannot be abandoned at the endpoint before its replacement is committed.
