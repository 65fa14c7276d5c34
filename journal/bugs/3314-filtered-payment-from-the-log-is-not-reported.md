# 3314: a filtered payment from the log is not reported

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** A payment that neither the mempool nor any peer accepted was in no status.

**Cause.** Its fee rate came only from the mempool.

**Fix.** The record has the fee rate, and `waiting_count` has every current payment that the mempool refuses.

**Tests.** `underpaid_payment_is_broadcast_unless_a_direct_payment_may_have_replaced_it`.

**Cost.** Four bytes a record.
