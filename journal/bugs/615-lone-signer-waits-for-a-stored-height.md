# 615: a restarted signer that heard no other stayed behind a stored height

**Found by** the model tester of the fixes for signers, on real processes.

**Symptom.** With the other two stopped, a restarted signer still said after 70 s that a quorum was ahead.

**Cause.** My second fix of bug 334 kept the stored height in force until another signer's first heartbeat, with no timeout.

**Fix.** That wait ends after 21 s, when the others count as lost.

**Test.** `stored_quorum_height_keeps_no_signer_unsynced_that_hears_no_other`.
