# 632: with 16 signers and no fleet key, followers are unready (open)

**Found by** the model tester of client histories, on real processes. Release 0.3.0 has it too.

**Symptom.** With 200 ms blocks and no fault, a follower behind one relay was ready in 0 of 581 samples. With 1 s and 10 s blocks it was
unready in 3% and 1%.

**Cause.** A node relays 1,000 B/s of statements to a non-member. One signature and one heartbeat of each of 16 signers take more than 5 s
at that rate, on each hop, and a synced follower may lag by only the blocks of 5 s.

**Not fixed.** These were considered, and neither was built:

- A higher rate. A receiver credits 1,200 B/s of statements and charges the rest as waste, and release 0.3.0 charges all of it, so honest
  nodes would be closed as flooders (bug 401). It needs a negotiated feature, and would give each liar the same credit.
- A longer lag for synced followers. They would then report ready while they are behind.

Set a common `fleet_key_file`. Members get 16,000 B/s.

**Test.** `non_member_gets_the_statements_of_sixteen_signers_within_five_seconds` in `signatures/relay.rs` is expected to fail.
