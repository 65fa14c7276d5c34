# 376: a lost file of chain records hid a deep fork

**Found by** the model tester of the fix of bug [297](297-invalid-chain-ends-a-rewinds-wait.md), which caused it. No release has it.

**Symptom.** With a deep fork at 500, an ordinary reorg at 999 and `chains.*` deleted, the node no longer reported `deep_fork`, and `anchor export` succeeded.

**Cause.** The bound that replaces the file had the deep fork's work and the reorg's height, so it was taken for the deep fork's record.

**Fix.** The bound leaves out the deep fork, which gets a record of its own. A file that the node may not read, as after a `rewind` by root, counts as lost instead of preventing the start.

**Test.** `lost_file_of_chain_records_keeps_the_height_of_the_deep_fork`.
