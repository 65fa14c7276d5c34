# 4004: the testbed called an intact store damaged

**Found by** the model tester of regressions, on real processes.

**Symptom.** A scenario that expects a stall at an invalid block failed with `DamagedStore`.

**Cause.** The audit accepted no failure of `verify` other than `DISPUTED`, but such a store is `UNANCHORED` by its documentation.

**Fix.** If a stall is expected, that result passes when it is the only one and names the cut.

**Test.** `cut_at_an_invalid_block_excuses_no_other_result`.

**Cost.** None.
