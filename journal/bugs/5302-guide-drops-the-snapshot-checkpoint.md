# 5302: the guide's restore dropped the checkpoint of the snapshot

**Found by** the model tester of the fixes to backups and orders. It was in no release.

**Symptom.** After a restored node's next export, the guide's restore of the intact backup failed.

**Cause.** The guide took the last two printed checkpoints, and an export without a trusted snapshot prints one.

**Fix.** It takes the last checkpoint, and the last one with a snapshot. The exports of such a node stay `INCOMPLETE` until its next own snapshot.

**Test.** `guide_keeps_the_snapshot_of_an_earlier_export`.
