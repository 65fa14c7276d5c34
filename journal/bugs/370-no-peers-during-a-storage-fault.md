# 370: `/peers` was empty during a storage fault

**Found by** the model tester who checked fleets' histories, as a lead, and reproduced by the model that fixed it.

**Symptom.** While a node was stalled with `disk_full` or `disk_error`, `/peers` returned `[]`, although it has an object for each listed address.

**Cause.** A fault ends all connections, and the driver cleared the whole list with them.

**Fix.** The listed addresses stay, as `disconnected`, with the fault as their `last_error`.

**Limit.** A reload during the fault shows only once the store has been reopened.

**Test.** `disk_fault_stalls_and_resumes_automatically` checks the list.
