# 5506: the upgrade hides a corrupt record of release 0.5.0

**Found by** the model tester of the payments, on real processes.

**Symptom.** One bit of B's record changed after A(x), B(x, y) and C(y). The new release sent A and C, and reported nothing.

**Cause.** Recovery found gaps only by the links, which the records of 0.5.0 lack.

**Fix.** That release leaves only zeros between two records, up to the next page. Anything else is a lost record, which holds the earlier payments. Other bytes after the last record cause a warning, as in 0.5.0, since they look like a torn write.

**Test.** `corrupt_record_of_release_0_5_0_is_reported_and_holds_only_earlier_payments`.

**Cost.** A torn write of 0.5.0 before an intact record also holds the earlier payments.
