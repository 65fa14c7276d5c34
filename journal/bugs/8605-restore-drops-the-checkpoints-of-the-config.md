# 8605: the documented restore ignored the checkpoints in the config

**Found by** a model tester, on real processes.

**Symptom.** With a backup from before a deep reorg, and a checkpoint of the new chain in `[anchor]`, the restore committed the abandoned chain.
It and the test of the backup printed `OK`, and the next start failed.

**Cause.** `CHAINSYNC_ANCHOR__CHECKPOINTS` replaced `anchor.checkpoints`.

**Fix.** The variable adds to the list, as `anchor_file` does. That also repairs scripts from earlier guides. The guide alone could not form the union:
`anchor_file` may be in use, and `config check` prints only the last checkpoint.

**Test.** `documented_restore_commits_no_block_that_the_config_or_an_order_excludes`.

**Cost.** A node that hid a wrong checkpoint of its file with the variable must delete it from the file. An unsigned mirror that ends below a checkpoint in `[anchor]` is now `INCOMPLETE`, as with `anchor_file`.
