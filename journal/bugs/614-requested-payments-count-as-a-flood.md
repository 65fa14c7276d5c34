# 614: Requested payments count as a flood

**Found by** the model tester of the clients and connectors.

**Symptom.** Two sidecars sent payments of 95 kB through a relay, which a third member took for a flooder 10 times in 300 s.

**Cause.** An announcement has no length, so a member requests by count. What then did not fit was charged as unrequested.

**Fix.** All members together may send 8 MiB in 20 s of requested transactions that are discarded. A taken-over member can be asked at will, so that is bounded.

**Not built.** Requesting only as many as fit at the largest size. That is ten for each round trip, and replies can wait seconds behind bodies.

**Limit.** Several members that each relay such a load can still exceed it.

**Test.** `requested_transactions_that_do_not_fit_are_waste_only_beyond_what_a_member_can_hold`.
