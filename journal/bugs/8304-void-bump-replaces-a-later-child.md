# 8304: after a reorg, a void bump replaces a later payment

**Open. Found by** the model tester of the payment fixes, on real processes.

**Symptom.** A and its bump B are acknowledged, and a block has A. The endpoint acknowledges C, which spends the change of A. After a reorg the sidecar sends B, and withholds A and C.

**Cause.** B is void only while a block has A. The acknowledgment of C orders a mined ancestor only if the log lacks it.

**Not tried yet.** `log_with_ancestors` could order a logged, mined ancestor again if a conflict follows it, under the lock on its inputs. `has_logged_ancestors` must not skip that, and the model must count it as a send.

**Test.** The expected failure `acknowledged_child_of_a_mined_original_outlives_a_reorg`.
