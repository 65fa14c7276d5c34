# 6101: a current conflict skips the save of the mempool

**Found by** the model tester of the fix for [K8](K8-killed-full-node-mines-a-replaced-payment.md), on real processes.

**Symptom.** A killed full node loads the replaced A from `mempool.dat`, and mines it beside C(y), so the sender pays twice:

1. B(x, y) replaces A(x). C bypasses the sidecar, and a block has it.
2. B(x, y) replaces A(x, w), the unrelated U spends w, and C replaces B. A also cancels the acknowledged U.

**Cause.** `needs_purge` skipped the save while A had a conflict that was not replaced, because no chain has both. In case 1 that is B, which cannot be mined but stays current until C is committed. In case 2 it is U, which is not the sender's replacement of A.

**Fix.** The exemption is gone: each replaced payment causes a save, unless a block has a conflict of it.
The tester's narrower rule, which examines the state of each conflict, was not built. It saves only after the block of case 1 is scanned, so a kill before that would still load A.

**Tests.** `killed_full_node_does_not_load_an_original_whose_replacement_has_lost_to_a_block` and `killed_full_node_does_not_load_an_original_whose_freed_coin_is_spent`.
Two older tests relied on a fee bump leaving the file unchanged. One now restores the old file, and the other starts without it.

**Cost.** A plain fee bump also waits for one write and sync of the whole mempool, and is not acknowledged while that fails. The delay with a large mempool was not measured.
