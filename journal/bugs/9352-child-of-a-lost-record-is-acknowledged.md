# 9352: the child of a payment whose record is lost is acknowledged

**Found by** a model, from reading the fix of [8304](8304-void-bump-replaces-a-later-child.md). A unit test showed it; it has not been shown on real processes.

**Symptom.** Both copies of P are corrupt, so it is held, and an uncommitted block has P. The endpoint acknowledges a child of P. After a reorg and a kill, the log could not return P.

**Cause.** `order_ancestors` skipped an unreadable ancestor. After a rewrite it took the substitute, which has only the inputs, for the payment, and ended its hold.

**Fix.** No read returns a substitute, and such a child is not acknowledged.

**Cost.** The child gets 503 until P is committed or a block has the child.

**Test.** `child_of_a_mined_payment_whose_record_is_lost_is_not_acknowledged`.
