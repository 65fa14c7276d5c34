# 9213: the documented restore copied stale payments, or none, and printed `OK`

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** If `./aside` existed, `mv data aside` nested the directory. The restore missed its `payments.wal`, and the guide then said to delete the only copy of an acknowledged payment.

**Cause.** The commands took a missing file in `ASIDE` for a node without one, and an existing file in the new directory for their own earlier copy.

**Fix.** They refuse an `ASIDE` that contains a data directory. They record the checksum of each source in `copied_files`, and refuse an existing file that they have not copied from that source.

**Test.** `documented_restore_fails_unless_it_has_copied_the_last_payments`.
