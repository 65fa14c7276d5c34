# 362: a restart loses a quorum that includes a signature outside the main log

**Found by** the model tester of the request histories, on real processes. **Open.**

**Symptom.** One key signed block 300, and another block 350 of a fork above 320. The follower rightly committed 300. After a restart without peers its `signed_height` was 0, and a follower behind it could not commit.

**Cause.** Since [bug 204](204-one-key-steers-the-fleet.md), the headers up to a block that only one key has signed stay in a spool, which no restart keeps. Without them that signature proves nothing.

**Failed attempts.** Storing the signature too left `signed_height` at 0, since its block cannot be located. Counting only signatures in the main log for a block in the main log changed nothing, because the block is chosen while it is in a spool.
Not committing at all would be wrong: without heartbeats, two honest signers at different heights give the same inputs.

**Expected failure.** `quorum_with_a_signature_outside_the_main_log_outlives_a_restart`.
