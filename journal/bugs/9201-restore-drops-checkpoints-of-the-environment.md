# 9201: the documented restore dropped the checkpoints of the node's environment

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** With the checkpoint of a new chain only in `CHAINSYNC_ANCHOR__CHECKPOINTS`, the test of an older backup and its restore printed `OK`, and the node committed the abandoned chain.

**Cause.** The guide's commands overwrote that variable. The fix of [8605](8605-restore-drops-the-checkpoints-of-the-config.md) covered only the file.

**Fix.** They append its previous value.

**Test.** `documented_commands_keep_the_checkpoints_of_the_environment`.
