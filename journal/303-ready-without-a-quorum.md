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

**What remains.** A liar that is the only path can still delay genuine heartbeats for as long as they are fresh by their date. The follower
cannot tell that from a signer whose clock is slow.

**Test.** `follower_reports_a_lost_quorum_within_30_seconds_despite_replays_and_a_slow_clock` in the core's adversary tests. The original case
is now unready after 21 s.
`liar_that_delays_heartbeats_does_not_keep_a_follower_ready` shows what remains, and is expected to fail.
