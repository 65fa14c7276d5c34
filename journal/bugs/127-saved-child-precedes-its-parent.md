# 127: A saved payment that precedes its parent is given up

**Found by** the model developer who fixed bug [125](125-payments-arrive-during-the-save.md), whose repeated saves make that order common. It was in no release.

**Symptom.** With a child before its parent in `transactions.json`, and the chain 12 blocks above their height at the first retry, only the parent returned to the mempool.

**Cause.** An old transaction was given up at its first refusal, although its parent was accepted later in the same pass.

**Fix.** Only a complete pass that accepts nothing gives any up.

**Test.** `old_saved_payment_that_precedes_its_parent_returns_to_the_mempool`.
