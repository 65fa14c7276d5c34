# 363: the tip age was the Unix time during a repair

**Found by** the model tester of the operator's tools, and the model fixer of the store.

**Symptom.** A node that started without the last 300 records of `headers` reported a `tip_age_seconds` of 57 years until their repair.

**Cause.** The timestamp of a tip that no pass had read counted as 0.

**Fix.** The status then reads the tip itself, or the intact header below the repair. A running node already kept its last readable tip.
Readiness does not use this value.

**Alternative.** `null` would be exact, but earlier releases of `chainsync status` could not parse it.

**Test.** `tip_age_is_that_of_the_last_intact_header_while_the_tip_is_corrupt`.
