# 3302: the relay sends a replaced payment

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** A peer that connected 5 s after the replacement got the original.

**Cause.** Only the listing was filtered, and the relay kept its copy for 30 s.

**Fix.** The index withdraws a payment from the relay when it becomes replaced, before the acknowledgment. A submission checks the log under its lock, and waits for the record of a new payment. Members keep their copies for 20 s.

**Tests.** `withdrawn_transaction_is_not_sent_to_a_new_peer`, and `no_history_loses_a_protected_payment_or_sends_a_replaced_one`, which fails without the withdrawal.

**Cost.** A direct payment is announced up to one poll later.
