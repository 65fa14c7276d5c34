# 8802: a second bump of a void replacement cancels later payments

**Open. Found by** the model tester of the payment fixes, on real processes. The code before the fix of 8304 loses those payments even without the second bump.

**Symptom.** A and its bump B are acknowledged, a block has A, and the endpoint acknowledges C on the change of A. A reorg removes the block, and the full node restarts, so its wallet no longer counts B as conflicted.
The client bumps B. That payment is acknowledged and committed, the payee of C is never paid, and the status shows nothing. Without the second `bumpfee`, A and C are committed.

**Cause.** `review_calls` in `payments/admission.rs` does not look at the id that `bumpfee` names. The new bump is later than A, so it replaces A and C.

**Not tried yet.** Refuse `bumpfee` and `psbtbumpfee` of a logged payment whose current conflict has a current, acknowledged descendant.

**Test.** None yet.
