# 5110: after a start from a snapshot, a stream from `retain_from` ended with `NotFound`

**Found by** the model tester of the clients.

**Symptom.** With a snapshot at 500, `retain_blocks = 100` and `retain_from(450)`, the node committed past block 450 without having its body.

**Cause.** A consumer's bodies within the snapshot's retention were left to the backfill. That covers only the retention of the commit limit, which starts higher.

**Fix.** The window starts at the consumer's height whenever that is at or below the executor's position.

**Test.** `no_commit_after_an_import_passes_a_missing_body_of_a_consumer`.
