# 345: one result of `verify` hid the others

**Found by** a model tester, as a lead from the code.

**Symptom.** `DISPUTED` hid `UNANCHORED` and `INCOMPLETE`, and `DAMAGED` hid `DISPUTED`. The testbed therefore accepted an incomplete
store after a deep fork.

**Cause.** The command printed only the most serious result.

**Fix.** It prints one line for each result. After a deep fork, the testbed requires `DISPUTED` and no other.

**Tests.** `verify_reports_a_dispute_beside_every_other_result` and `dispute_excuses_no_other_result`.
