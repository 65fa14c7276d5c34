# 626: A payment waits for the next announcement of its parent

**Found by** a model tester's reading of the retry delays, and confirmed by the test. The fix of bug [455](455-children-before-parents.md) missed it.

**Symptom.** A peer that lacked an older payment did not accept its new child until the parent's next repeat, which can be 16 minutes away.

**Cause.** Only ancestors that were due preceded a transaction.

**Fix.** All ancestors do, unless they were announced in the last minute.

**Cost.** A payment with unconfirmed descendants is announced up to once a minute, within the half of the relay's memory that repeats may take.

**Tests.** `payment_does_not_wait_for_the_next_announcement_of_a_parent_that_a_peer_lacks`, which takes 140 s, and `parent_is_repeated_for_its_children_at_most_once_a_minute`.
