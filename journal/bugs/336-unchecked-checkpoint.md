# 336: a reload accepted a checkpoint that it could not check

**Found by** the model tester of the operator's tools.

**Symptom.** While failing syncs kept the store closed, a reload with a checkpoint against a committed block set `config_last_reload_successful` to 1.

**Cause.** The daemon took an unreadable header for agreement. The coordinator gives its verdict only after the store reopens, and
skips a corrupt header too.

**Fix.** A reload fails if it cannot read the committed header of a new checkpoint. Unchanged checkpoints are not read, so peers and
keys can still be reloaded during a fault. In a fault the check also covers executed blocks, whose record may be durable although its sync failed.

**Cost.** Such a reload must be repeated after the fault or the repair.

**Test.** `reload_refuses_a_new_checkpoint_whose_committed_header_is_unreadable`.
