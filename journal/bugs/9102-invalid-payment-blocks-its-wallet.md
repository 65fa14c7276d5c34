# 9102: the child of a double-spent deposit blocks its wallet

**Found by** the model tester of the payment endpoint, on real processes.

**Symptom.** An acknowledged payment spends a deposit and another coin, and a reorg has a conflict of that deposit. Each payment of the wallet got error -4 until the commit, and `waiting_count` was 0.

**Cause.** The status left out the descendants of a payment that a block contradicts, but the check of the wallet's coins did not.

**Fix.** Both use `collect_invalid`.

**Test.** `child_of_a_payment_that_a_block_contradicts_reserves_no_coin`.
