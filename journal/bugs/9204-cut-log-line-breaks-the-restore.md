# 9204: a line of `backup.log` that a full disk had cut broke the restore

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** The next export printed `OK`, but the documented test and restore failed with "CHAINSYNC_ANCHOR__CHECKPOINTS is invalid".

**Cause.** The export appended to the cut line, and the guide's `sed` took all of that line.

**Fix.** It takes only a complete checkpoint, wherever that is in its line.

**Test.** `guide_keeps_the_snapshot_of_an_earlier_export`.
