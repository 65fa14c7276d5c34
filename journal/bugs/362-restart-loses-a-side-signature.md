# 362: a restart lost a quorum that included a signature outside the main log

**Found by** the model tester of the request histories, on real processes.

**Symptom.** One key signed block 300, and another block 350 of a fork above 320. The follower rightly committed 300. After a restart without peers its `signed_height` was 0, and a follower behind it could not commit.

**Cause.** Since [bug 204](204-one-key-steers-the-fleet.md), the headers up to a block that only one key has signed stay in a spool, which no restart keeps. Without them that signature proves nothing, so it was not stored.

**Fix.** While the signatures in the main log are no quorum for the signed block, the file `signer` has the others that it needs, each with its headers. A start links them again, and the node serves them by name as before.

**Failed attempts.** Storing only the signature left `signed_height` at 0, since its block cannot be located. Counting only signatures in the main log for a block in the main log changed nothing, because the block is chosen while it is in a spool.
Not committing at all would be wrong: without heartbeats, two honest signers at different heights give the same inputs.

**Cost.** In that state a commit also replaces the file, on a follower too. A start verifies up to 512 headers for each such signature.

**Limits.** Only the branches that the node serves are stored, which have at most 512 headers. `anchor export` counts only the signatures in the main log.

**Tests.** `quorum_with_a_signature_outside_the_main_log_outlives_a_restart`, which failed before the fix, and `side_signature_is_stored_across_restarts_until_the_main_log_has_a_quorum`. In the original case both followers now have 300.
