# 632: with 16 signers and no fleet key, followers are unready (partly fixed)

**Open in part.**

**Found by** the model tester of client histories, on real processes. Release 0.3.0 has it too.

**Symptom.** With 200 ms blocks and no fault, a follower behind one relay was ready in 0 of 581 samples. With 1 s and 10 s blocks it was
unready in 3% and 1%.

**Cause.** A node relayed 1,000 B/s of statements to a non-member. One signature and one heartbeat of each of 16 signers take more than 5 s
at that rate, on each hop, and a synced follower may lag by only the blocks of 5 s.

**Fix.** A non-member at the tip that has dialed the node gets 1,500 B/s. A higher rate was first thought to need a negotiated feature,
but every release allows an outbound peer 2,000 B/s. Only the opposite direction uses the shared allowance of bug 401.

| Rate | Unready samples behind one relay, of about 290 a run, with 200 ms blocks |
| --- | --- |
| 1,000 B/s | 292 and 5; a follower of 0.3.0, 289 |
| 1,400 B/s | 1 and 0 |
| 1,500 B/s (kept) | 0 and 5; a follower of 0.3.0, 0 and 1 |
| 1,600 B/s | 0 and 0 |

No sample was unready with 1 s blocks at 1,400 or 1,600 B/s, or with 10 s blocks at 1,600 B/s.

**Regression.** The model that wrote the fix then ran a follower with 16 such peers on 250 kbit/s. It was ready in 29% of the samples. A peer that has
requested a pause now keeps 1,000 B/s for a minute: `non_member_gets_the_default_rate_for_a_minute_after_a_pause`. In five paired runs,
that follower was ready in 56 to 86% (mean 77%), and without either change in 34 to 99% (mean 80%).

**Cost.** Up to 500 B/s more on each such connection. A follower of 0.3.0 with 19 peers charged about 2.3 kB/s to each, the excess to its pool, and counted no flood.
By calculation, 50 peers at 1,600 B/s would exceed that pool's least rate.

**Second fix.** A non-member that the node had dialed still got 1,000 B/s, and the waits of two hops could add up to over 5 s. The limit of 2,000 B/s was that of 0.3.0,
so the rate is now 2,500 B/s, and a batch takes 2.2 s. A dialed peer gets it once it has requested a lease, which shows that it lists the keys and so can pause them.
Three senders now cause pauses, so only a pause of most keys lowers the rate. Three or more hops without a fleet key can still exceed 5 s.
On real processes, one run each, a follower that its relay dials was unready in 24 of 200 samples before and in none after. The link of 250 kbit/s was not measured again.

**Tests.** `non_member_gets_the_statements_of_sixteen_signers_within_five_seconds`, `outbound_non_member_gets_the_statements_of_sixteen_signers_within_five_seconds` and
`statements_of_sixteen_signers_pass_two_non_members_within_five_seconds` in `signatures/relay.rs`. The same for three is expected to fail.

**Attempt for three hops, undone.** 3,500 B/s passes that test, but exceeds the 3,200 B/s that a receiver allows, and fails `statements_to_a_non_member_that_requests_no_pause_stay_within_its_allowance`.
A higher allowance needs a negotiated feature, and only moves the limit by one hop.
