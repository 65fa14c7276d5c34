# 3310: a wrong clock expires new payments

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** A clock that was 15 days ahead for 5 s removed a new payment.

**Cause.** Expiry used the wall clock alone.

**Fix.** The last committed block must be as late too, and a record's time is at least that block's, less two hours. The search of blocks skips only those that are older than every payment too.

**Tests.** `payment_expires_only_once_both_the_clock_and_the_chain_have_passed_its_time`.

**Cost.** Nothing expires while nothing is committed.
