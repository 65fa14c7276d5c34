# 3322: a reorg cancels an acknowledged payment

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** A reorg returned an older conflict that the log never had, and the sidecar broadcast that.

**Cause.** Stale blocks were searched only for a payment that was already replaced.

**Fix.** They are searched for every new payment with a conflict. See [the order](../payment-order.md).

**Tests.** `new_conflict_replaces_an_acknowledged_payment_unless_it_is_restored_or_has_left`, and `no_history_loses_a_protected_payment_or_sends_a_replaced_one`, which fails without that search.

**Cost.** See 3305.
