# 7003: the relay did not see that commits waited for it

**Found by** the model tester of the core, before any release.

**Symptom.** A member that restarted with a newer anchor, beside a member with a slow uplink, committed nothing for about a minute. Release 0.5.0 took 14 s.

**Cause.** Any header above the released block counted as work for the commits. Those above the last linked checkpoint are not, so the relay was never stuck.

**Fix.** Only blocks up to a checkpoint on the main log count; see [when the relay yields](../header-relay.md#when-the-relay-yields). The finder's five fleets take 13 to 19 s.

**Test.** `unconfirmed_headers_do_not_hide_that_commits_wait_for_a_slow_member`, which took up to 55 s without the fix.
