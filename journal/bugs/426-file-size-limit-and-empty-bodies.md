# 426: a file size limit killed the node, and `max_body_length = 0` panicked

**Found by:** the model tester who replayed public bug reports, and the model tester of the wire protocols.

**Symptom:** With `RLIMIT_FSIZE` below a segment, the node died with no message. With `max_body_length = 0`, it panicked at the start.

**Cause:** `SIGXFSZ` had its default action. The read-ahead for pruned bodies divided the budget by `max_body_length`.

**Fix:** The daemon installs a handler, so the write fails and the node stalls with `disk_error`. The divisor is at least 1.

**Tests:** `file_size_limit_is_a_stall_that_ends_with_the_limit`, `chain_whose_max_body_length_is_zero_syncs`.
