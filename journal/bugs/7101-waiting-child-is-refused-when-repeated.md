# 7101: a repeated call got -25 for the child of a waiting payment

**Found by** the model tester of the clients and connectors, on real processes.

**Symptom.** A full mempool had evicted both payments. The client took "missing inputs" for a failure and paid again, while the sidecar broadcast the child.

**Cause.** The fix of [5907](5907-waiting-payment-is-refused-when-repeated.md) covered only error -26.

**Fix.** Error -25 also becomes an acknowledgment, if a parent waits and no block has a conflict of an ancestor.

**Test.** `child_of_a_waiting_payment_is_acknowledged_again`.
