# 3301: a poll during a batch revives a replaced payment

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** After A(x) and the batch B(x, y), C(y), about half of 1,500 A returned to the mempool without any fault, so their senders paid twice.

**Cause.** A poll logged C before the endpoint logged B. B then counted as concurrent, and replaced nothing.

**Fix.** A poll skips a payment whose inputs a request has locked, and an acknowledgment always replaces its conflicts. See [the order](../payment-order.md).

**Tests.** `no_history_loses_a_protected_payment_or_sends_a_replaced_one`, which fails without the locks.

**Cost.** A batch takes one more sync for each conflict in it.
