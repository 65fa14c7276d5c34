# 123: An unreadable `transactions.json` loses the payments of later rollbacks

**Found by** the model tester of the store's fixes. The fix of bug [121](121-disk-fault-loses-saved-payments.md) caused it, and it was in no release.

**Symptom.** With a bad sector in that file, a payment that a later rollback evicted was lost at a clean restart. On a nearly full disk, each attempt
to create the reserve also took the remaining space.

**Cause.** A file that was not read was never replaced, so that a temporary error could not discard it.

**Fix.** `transactions.2.json` takes its place meanwhile, and both are read at a start. The reserve is created only if it is missing and 256 MiB are free.
A first limit of 48 MiB was less than the store itself needs for a new segment.

**Not built.** Overwriting the file after some failed reads. No count tells a temporary error from a lasting one.

**Tests.** `evicted_payment_outlives_a_restart_beside_a_file_that_stays_unreadable` and `reserve_for_payments_takes_no_space_on_a_small_disk`.
