# 8303: nobody announces the parent of a payment that is broadcast from the log

**Found by** the model tester of the payment fixes, on real processes.

**Symptom.** The full node has ordinary peers. A wallet makes P directly, and the endpoint acknowledges its child and a bump that the mempool refuses. After a kill, the sidecar sends only the bump. Nothing is mined in 240 s.

**Cause.** The wallet returns P to the mempool without an announcement. `correct_listing` added the ancestors only of overdue payments that the mempool has.

**Fix.** It also adds the listed ancestors of the payments that are broadcast from the log.

**Test.** `parent_of_a_payment_that_is_broadcast_from_the_log_is_announced_beside_ordinary_peers`.
