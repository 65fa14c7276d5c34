# 9203: orders with a corrupt inode counted as absent

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** With one flipped bit in the inode of `orders.toml`, the node started without a message, and committed a chain that an ordered checkpoint excluded.

**Cause.** `Path::exists` is false for every error of `stat`.

**Fix.** Only `ENOENT` is absence. The same mistake is fixed where the restore copies files from the old directory, where an unreadable `chainsync.toml` left only the variables, and where an export took an unreadable snapshot for a replaced one.

**Test.** `orders_that_cannot_be_read_are_not_taken_for_absent`. The last two places have no test.
