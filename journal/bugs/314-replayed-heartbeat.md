# 314: a replayed heartbeat caused a false `clock_skew`

**Found by** the model tester of signed fleets, on real processes.

**Symptom.** With two signers down, a peer without any key repeated one old heartbeat. The third signer and the follower stalled with
`clock_skew`, although every clock was right.

**Cause.** Any valid heartbeat that was not fresh counted as a measurement of the signer's clock.

**Fix.** It counts only if it is later than every heartbeat that the node has seen of that key. Those that are dated ahead of the clock have
their own maximum, so that one of them cannot hide a later skew in the other direction.

**Second fix.** A node that had just started had seen no heartbeat, so a recording that was played in order still looked like a local clock that is ahead.
Storing each key's last time would not have helped, since the recording can be from the time in which the node was stopped.
The offset now comes only from [an answered nonce](../readiness-lease.md), less that nonce's age. This replaces the first fix.

**Tests.** `replayed_heartbeat_is_no_clock_skew`, `recording_of_old_heartbeats_is_no_clock_skew_after_a_start` and `follower_that_starts_with_a_fast_clock_reports_the_skew`.
