# 5504: a wallet revives a replaced payment after its expiry

**Found by** the model tester of the payments, on real processes with `faketime`.

**Symptom.** A(x), B(x, y) and C(y) were acknowledged, and C was committed. After 15 days `loadwallet` submitted A, and the sender paid twice.

**Cause.** The log expired A while it was still valid, and then took it for a new payment.

**Fix.** A replaced or held payment does not expire. A commit of it or of a conflict removes it.

**Test.** `replaced_payment_does_not_expire_and_leaves_once_a_conflict_is_committed`.

**Cost.** Such a payment keeps its record and about 500 bytes of memory, and the sidecar searches each block, until one of its inputs is spent. It stays for good if both nodes prune that block before its search, or an ancestor that the log lacks loses to a conflict.
