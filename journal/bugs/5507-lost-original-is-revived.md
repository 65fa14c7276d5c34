# 5507: a wallet revives a replaced payment whose record is lost

**Found by** the model tester of the payments, on real processes.

**Symptom.** Both copies of A's record were erased after A(x), B(x, y) and the commit of C(y). `loadwallet` submitted A, and the sender paid twice.

**Cause.** The hold covered a lost replacement, but not a lost original.

**Fix.** While the loss is reported, each new payment that bypasses the endpoint is held, unless a block has it. An id that an intact record cancels stays cancelled without its own record, also after restarts.

**Open.** If no intact record names A, and its wallet first submits it after a further restart, it is sent. It then looks like any direct payment. A durable hold would stop those for good, since only a restart tells the sidecar that the operator has acted. `log_failure` says to load each wallet first.

**Tests.** `wallet_does_not_revive_a_replaced_payment_whose_record_is_lost`, and the expected failure `lost_replaced_payment_stays_replaced_if_its_wallet_is_loaded_after_a_further_restart`.

**Cost.** After a loss, direct payments wait for the endpoint. A restored id keeps 320 bytes of memory for good.
