# 3103: an empty or unreadable table stalled the node for good

**Found by** the model tester of the store, on real processes.

**Symptom.** Each start failed with `EINVAL` or `EIO`, `rewind` failed too, and `verify` printed `OK`.

**Cause.** No error with an errno counted as damage, and `verify` did not read the ledger.

**Fix.** Both errors cause the check of 3101, which `verify` and `rewind` also make. `EIO` must last 15 s. The damaged state stays as `ledger.damaged` until its successor is saved.

**Test.** `each_damage_of_each_file_is_seen_by_verify_and_heals_and_does_not_prevent_a_rewind`, `state_that_stays_unreadable_is_set_aside_and_returns_until_its_successor_is_saved`.

**Cost.** `verify` reads the ledger. The built-in executor now also waits 15 s, not 2 s, before it gives up an unreadable state.
