# 276: a neighbor's echo ended the hold of a restarting holder

**Found by** the model tester of the fix for [267](267-peer-hold-ends-at-the-deadline.md), which caused it.

**Symptom.** An archive restarted during its hold. Its validator, which had any native neighbor, committed the held fork 0.5 s later.

**Cause.** The neighbor returned the validator's own notice, which replaced the stored one. The two counted to the hop limit, and the end of a notice is a confirmation.

**Fix.** While the nearest holder has no notice, one with a higher hop count does not replace the stored one.

**Test.** `echo_of_a_notice_does_not_replace_that_of_a_disconnected_holder`.
