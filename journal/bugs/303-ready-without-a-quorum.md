# 303: a follower stayed ready for up to 110 s without its quorum

**Found by** the model tester of signed fleets, on real processes.

**Symptom.** A follower that was cut off from the signers stayed ready for 59 s, or 110 s with a clock that was 50 s slow.

**Cause.** A heartbeat expired only by its own date.

**Fix.** A signer counts as lost 21 s after the arrival of its last new heartbeat, which is then no longer relayed. The stall follows 8 s
later. A heartbeat is dropped 60 s after its arrival, and each key's latest time is kept, so that a replay does not count as an arrival.

The audit's `replayed_heartbeats` case then showed that a restart made the follower ready again. A key's first heartbeat now counts from its date, which
`first_heartbeats_that_are_already_old_make_no_follower_ready` tests.

The two limits differ on purpose. A heartbeat can wait 20 s behind a large body from an adequately fast peer, and withdrawing the
quorum tip for that would give clients a `reorg`.

**Second fix.** A liar that was the only path could still release genuine heartbeats 14 s apart, for as long as they were fresh. A signer now also counts as lost
42 s after its last heartbeat would have arrived without a delay. The delay is the lesser of two measures: the heartbeat's age by the wall clock, and by how much it
was slower than that key's fastest one by the monotonic clock, less 1% for drift. So neither a constant offset nor its correction counts.

Its first version rounded the deadline of a first heartbeat of exactly 21 s upward, so the audit's `replayed_heartbeats` case failed in 4 of 16 runs.
`first_heartbeat_at_the_arrival_timeout_is_not_current` tests that.

**Considered and not built.** The monotonic measure alone would cover a slow follower too. But correcting two signers' clocks by 50 s would then make every follower
unready for over 10 minutes.

**Failed attempt.** A limit of 29 s made a follower with no liar unready for 59 of 130 s in place of 19, when each heartbeat waited 19.5 s as behind a large body.

**Cost.** A signer whose clock suddenly falls 40 to 60 s behind counts as lost until it is corrected, or for up to 35 minutes.

**Third fix.** A slow local clock still added its lag to the 42 s, and a delay that existed from the start or grew by under 1% looked like a clock offset.
Signers whose clocks are 50 s fast and are corrected give a follower the same heartbeats as a relay that starts to delay them, if the follower's clock is 50 s slow.
Only a nonce separates the two, and that had been rejected because relays of 0.3.0 could not carry it. [The lease](../readiness-lease.md) requires upgraded relays instead.
It replaces the second fix, its cost, and the rule for a first heartbeat.

**Test.** `follower_reports_a_lost_quorum_within_30_seconds_despite_replays_and_a_slow_clock` in the core's adversary tests. The original case
is now unready after 21 s.
`liar_that_delays_heartbeats_does_not_keep_a_follower_ready` covers the second fix. `constant_drifting_or_corrected_clock_offset_is_no_delay` and
`liar_that_delays_heartbeats_does_not_keep_a_follower_with_a_slow_clock_ready` cover the third, as does `lease_ends_while_the_process_is_paused_or_the_machine_is_suspended`.
On real processes, a follower behind such a liar was ready for 75 s before the second fix and 51 s after; with a clock 50 s slow, for 136 s and 116 s.
