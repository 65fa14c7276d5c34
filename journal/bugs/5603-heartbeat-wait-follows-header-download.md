# 5603: the wait for heartbeats started after the header download

**Found by** the model tester of the commit rule, as a regression of [K28](K28-emptied-follower-commits-abandoned-chain.md).

**Symptom.** With the signers down, a new follower whose headers took 15 s made its first commit after 34 s.

**Cause.** The wait of 20 s started once the signed header was located. The adversary tests ran without the wait.

**Fix.** It starts once a quorum's signatures have arrived, since the peer that sent them can also relay heartbeats. A start without a network still does not use it up.
The adversary tests run with the wait. Those whose peers send no heartbeats set `skips_heartbeat_wait`, which exists only with the feature `test-utils`.

**Test.** `wait_for_heartbeats_overlaps_a_slow_header_download`.
