# 5507: a wallet revives a replaced payment whose record is lost

**Found by** the model tester of the payments, on real processes.

**Symptom.** Both copies of A's record were erased after A(x), B(x, y) and the commit of C(y). `loadwallet` submitted A, and the sender paid twice.

**Cause.** The hold covered a lost replacement, but not a lost original.

**Fix.** While the loss is reported, each new payment that bypasses the endpoint is held, unless a block has it. An id that an intact record cancels stays cancelled without its own record, also after restarts.

**The rest.** A restart ended that hold, although it proves nothing about the wallets. A wallet that first submitted A afterwards revived it, if no intact record named A.
The repair now creates `payments.lost` before it replaces the damaged file, and the hold lasts until the operator deletes that.
Holding only the spends of inputs that later records have would miss a replacement that is lost with its original.

**Tests.** `wallet_does_not_revive_a_replaced_payment_whose_record_is_lost`, `lost_replaced_payment_stays_replaced_if_its_wallet_is_loaded_after_a_further_restart` and `loss_of_a_record_outlives_a_power_cut_at_any_mutation_of_the_repair`.

**Cost.** After a loss, direct payments wait for the endpoint. A restored id keeps 320 bytes of memory for good.
