# 8304: after a reorg, a void bump replaces a later payment

**Found by** the model tester of the payment fixes, on real processes.

**Symptom.** A and its bump B are acknowledged, and a block has A. The endpoint acknowledges C, which spends the change of A. After a reorg the sidecar sends B, and withholds A and C.

**Cause.** B is void only while a block has A. The acknowledgment of C ordered a mined ancestor only if the log lacked it. The model's checker excused that.

**Fix.** An acknowledgment orders each current ancestor again that is cancelled or has a later conflict (`order_ancestors`). That includes an unmined one, which has returned because another block makes B void.
A conflict that was logged during the request stays later, so this needs neither a lookup nor a lock. If the block is not scanned yet, it runs once the endpoint has waited for the scan.

**Cost.** While the log has a replaced or void payment, each acknowledgment visits its logged ancestors in memory.

**Test.** `acknowledged_child_of_a_mined_original_outlives_a_reorg`, and `bump_that_is_logged_during_the_request_of_a_child_stays_later`.
The checker no longer excuses such a loss, and without the fix fails at seeds 1,304, 1,978, 2,528 and 2,914.
