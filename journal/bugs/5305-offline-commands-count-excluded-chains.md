# 5305: `export` and `verify` reported a fork with a chain that a checkpoint excludes

**Found by** the model tester of the fixes to backups and orders. It was in no release.

**Symptom.** Until the checkpoint was committed, both failed with a deep fork that the running node did not have.

**Cause.** The fix of 3205 keeps suspended records in the commit record, and the offline commands counted them.

**Fix.** They skip a chain that has a sample which contradicts a checkpoint, or that differs from the main log below one.

**Test.** `export_ignores_a_chain_that_a_checkpoint_excludes`.
