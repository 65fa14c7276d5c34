# 314: a replayed heartbeat caused a false `clock_skew`

**Found by** the model tester of signed fleets, on real processes.

**Symptom.** With two signers down, a peer without any key repeated one old heartbeat. The third signer and the follower stalled with
`clock_skew`, although every clock was right.

**Cause.** Any valid heartbeat that was not fresh counted as a measurement of the signer's clock.

**Fix.** It counts only if it is later than every heartbeat that the node has seen of that key. Those that are dated ahead of the clock have
their own maximum, so that one of them cannot hide a later skew in the other direction.

**Cost and limits.** Other nodes no longer show the offset of a signer whose clock steps back, until it passes its earlier time; that signer
still reports it. A node that has just started has seen no heartbeat, so an old recording that is played in order looks exactly like a local clock that is ahead.

**Test.** `replayed_heartbeat_is_no_clock_skew` in the core's adversary tests.
`recording_of_old_heartbeats_is_no_clock_skew_after_a_start` shows what remains, and is expected to fail.

**Why it stays open.** `follower_that_starts_with_a_fast_clock_reports_the_skew` gives the node the same inputs, and needs the opposite answer. Storing each key's last time would not help,
since the recording can be from the time in which the node was stopped. The stall reason names both causes.

A challenge that the signers answer does not separate them either, for [the reasons of bug 303](303-ready-without-a-quorum.md): the replayer can say that it is release 0.3.0 and answer none, exactly like an honest peer of that
release beside a wrong local clock. Reporting `clock_skew` only after an answer would leave a signer with a fast clock silent among signers of 0.3.0, although it must say so.
The replay needs a lost quorum: a follower is then unready anyway and only its code is wrong, but a signer would be `synced` without it.
