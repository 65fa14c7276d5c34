# 302: one stolen key kept an eclipsed follower ready at any old height

**Found by** the model tester of signed fleets, on real processes.

**Symptom.** A liar passed on one honest signer's heartbeats, and added its own with the stolen key, which named block 50. The follower
was ready in 90 of 90 samples at height 50 of 1,909.

**Cause.** The due height and the quorum tip are the highest that a quorum has reached. With exactly a quorum of heartbeats, that is the
lowest of them, which the stolen key chooses.

**Fix.** Readiness also needs a quorum of synced signers that are *not ahead* of the follower, so one of them is honest. A committed
height or a tip becomes due 30 s after its signer named it, which is longer than a hold. Of a first heartbeat, whose heights have an
unknown age, all but 16 blocks are due at once. With two honest signers, the stolen key changes nothing in either direction.

**Considered and not built.** Counting a heartbeat only if its tip is recent. The stolen key could then name the real tip and an old
commit, and the follower's `max_tip_age` would have had to match the signers'.

**Cost.** With one of three signers lost, followers are unready while the other two differ for over 30 s.

**Tests.** `stolen_key_does_not_keep_a_follower_ready_behind_the_honest_signer` and
`stolen_key_does_not_make_a_follower_of_two_honest_signers_unready`, in the core's adversary tests. The original case is now ready in 0 of 90 samples.
