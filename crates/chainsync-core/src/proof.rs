//! The lease by which an unproven claim of more work holds commits.
//!
//! One moment without an honest peer's hold can make a lighter fork irreversible. So evidence only
//! ever extends a lease, and a deadline bounds what a liar gains.

use crate::meter::Seconds;
use crate::{PeerId, Work};

/// A claim must overtake the best chain within this time: the 20 s of an adequately fast peer, and
/// its round trips. It must stay below the 30 s of the progress promise.
pub(crate) const PROOF_DURATION: Seconds = 25.0;
/// A lease lasts this long, beyond two round trips, after the claim or the latest evidence. An
/// honest peer may pause for 2 s; the rest covers the gaps between its packets and local delays.
pub(crate) const REPLY_TIMEOUT: Seconds = 2.5;
/// After the initial period, a claim holds for at most this long without new work. Bytes and
/// reconnects cost a liar nothing, and this adds to the 20 s of an honest peer's header sync.
const MAX_DELIVERY_INTERVAL: Seconds = 8.0;
/// The factor by which a proof may be too slow, at its start and from [`MEASUREMENT_DURATION`] on.
/// An early pace includes round trips and slow start, and any pace may include outages. Cutting off
/// an honest proof is irreversible, while tolerating a liar costs bounded time.
const MAX_PACE_TOLERANCE: f64 = 3.0;
const MIN_PACE_TOLERANCE: f64 = 1.5;
const MEASUREMENT_DURATION: Seconds = 10.0;

/// The time that counts against proofs. It stops during a delay that has a local cause.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Clock {
    time: Seconds,
    period_started_at: Seconds,
}

impl Clock {
    pub(crate) fn advance(&mut self, duration: Seconds) {
        self.time += duration;
    }

    /// Starts the initial period: [`PROOF_DURATION`] from a round of dials, or from a local restart
    /// of a proof. An honest peer's proof falls within it, whatever its first headers are.
    pub(crate) fn start_period(&mut self) {
        self.period_started_at = self.time;
    }

    pub(crate) fn is_initial_period(self) -> bool {
        self.time - self.period_started_at < PROOF_DURATION
    }
}

/// The state of one claim. Its private times are those of the [`Clock`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Proof {
    /// Blocks that were within the commit limit before this time are never held.
    pub(crate) claimed_at: Seconds,
    /// When it last had no chain to overtake.
    pub(crate) renewed_at: Seconds,
    /// The duration of a lease.
    timeout: Seconds,
    started_at: Seconds,
    /// The end of the lease that evidence has earned.
    expires_at: Seconds,
    /// Whether the next outage is added to the lease. Each outage needs new evidence.
    is_outage_excused: bool,
    /// When it last delivered new work, or started.
    delivered_at: Seconds,
    /// When a reply was last in transfer.
    transferred_at: Seconds,
    /// The longest silence since `started_at`. It does not count against the pace.
    excused_time: Seconds,
    /// The time in which it waited for a request. Nor does that count.
    wait_time: Seconds,
    /// Failed requests and reconnects since it last delivered new work.
    pub(crate) failure_count: u32,
    pub(crate) reconnect_count: u32,
    /// A peer that recently failed a claim holds nothing until it delivers new work.
    pub(crate) has_grace: bool,
    new_work: f64,
    /// Payload bytes from the peer since `started_at`.
    pub(crate) received_bytes: usize,
    /// Tree version at the last progress; work linked before it earns nothing.
    pub(crate) tree_version: u64,
}

impl Proof {
    pub(crate) fn new(
        (now, clock): (Seconds, Clock),
        round_trip: Seconds,
        has_grace: bool,
        tree_version: u64,
    ) -> Self {
        let timeout = REPLY_TIMEOUT + 2.0 * round_trip;
        Self {
            claimed_at: now,
            renewed_at: now,
            timeout,
            started_at: clock.time,
            expires_at: clock.time + timeout,
            is_outage_excused: true,
            delivered_at: clock.time,
            transferred_at: Seconds::NEG_INFINITY,
            excused_time: 0.0,
            wait_time: 0.0,
            failure_count: 0,
            reconnect_count: 0,
            has_grace,
            new_work: 0.0,
            received_bytes: 0,
            tree_version,
        }
    }

    /// Whether the lease is in force.
    pub(crate) fn has_lease(&self, clock: Clock) -> bool {
        self.has_grace
            && clock.time < self.expires_at
            && self.compute_remaining_time(clock) > 0.0
            && (clock.is_initial_period() || clock.time - self.delivered_at < MAX_DELIVERY_INTERVAL)
    }

    /// Starts the deadline and the lease again.
    pub(crate) fn restart(&mut self, clock: Clock) {
        (self.started_at, self.delivered_at) = (clock.time, clock.time);
        (self.new_work, self.received_bytes) = (0.0, 0);
        (self.excused_time, self.wait_time) = (0.0, 0.0);
        self.grant_lease(clock.time);
    }

    /// Makes the claim as young as its deadline. A liar could otherwise renew the deadline at the
    /// tip, and then hold old blocks.
    pub(crate) fn handle_lower_fork(&mut self) {
        self.claimed_at = self.renewed_at;
    }

    pub(crate) fn add_work(&mut self, clock: Clock, work: Work, tree_version: u64) {
        self.new_work += f64::from(work);
        (self.delivered_at, self.tree_version, self.has_grace) = (clock.time, tree_version, true);
        (self.failure_count, self.reconnect_count) = (0, 0);
    }

    /// Records that the peer is not silent: bytes of a header reply or of a reply ahead of it have
    /// arrived, or the node throttles it.
    pub(crate) fn record_transfer(&mut self, clock: Clock) {
        let silence = clock.time - self.transferred_at.max(self.started_at);
        self.excused_time = self.excused_time.max(silence.min(self.timeout));
        self.transferred_at = clock.time;
    }

    /// Records that the node has left the peer's headers to others since its last reply, or had no
    /// memory for them. That uses none of a lease that is in force.
    pub(crate) fn record_wait(&mut self, clock: Clock) {
        let duration = clock.time - self.transferred_at.max(self.started_at);
        if self.has_lease(clock) {
            self.expires_at = (self.expires_at + duration).min(clock.time + self.timeout);
            (self.wait_time, self.transferred_at) = (self.wait_time + duration, clock.time);
        }
    }

    /// Extends the lease if the work so far, or the bytes in transfer, are on pace. Work counts only
    /// once a reply is complete, which on a slow link takes longer than a lease, and never if a liar
    /// sent it first.
    pub(crate) fn extend_lease(&mut self, clock: Clock, pace: &Pace) {
        if self.is_work_on_pace(clock, pace.deficit) {
            self.grant_lease(self.delivered_at);
        }
        // One burst can inflate the link's estimate, and a new connection has none. Round trips may
        // idle the link for half of the time.
        let mean_rate = self.received_bytes as f64 / self.compute_elapsed(clock);
        let work_rate = pace.link_rate.clamp(mean_rate, 2.0 * mean_rate) * pace.work_per_byte;
        if self.is_on_pace(clock, work_rate, pace.transfer_deficit) {
            self.grant_lease(self.transferred_at);
        }
    }

    /// Renews a lease that is in force after this process did not run. The peer may have been
    /// available meanwhile, so an outage before the pause and one after it are not one outage.
    pub(crate) fn handle_pause(&mut self, clock: Clock) {
        if self.has_lease(clock) {
            self.grant_lease(clock.time);
        }
    }

    fn grant_lease(&mut self, evidence_at: Seconds) {
        if evidence_at + self.timeout > self.expires_at {
            (self.expires_at, self.is_outage_excused) = (evidence_at + self.timeout, true);
        }
    }

    /// Whether it holds by its work alone, or has not yet had the time to show any.
    pub(crate) fn is_overtaking(&self, clock: Clock, deficit: Work) -> bool {
        self.has_lease(clock)
            && (self.compute_elapsed(clock) < self.timeout || self.is_work_on_pace(clock, deficit))
    }

    fn is_work_on_pace(&self, clock: Clock, deficit: Work) -> bool {
        self.is_on_pace(clock, self.new_work / self.compute_elapsed(clock), f64::from(deficit))
    }

    fn is_on_pace(&self, clock: Clock, work_rate: f64, deficit: f64) -> bool {
        let fraction = (self.compute_elapsed(clock) / MEASUREMENT_DURATION).min(1.0);
        let tolerance = MAX_PACE_TOLERANCE - fraction * (MAX_PACE_TOLERANCE - MIN_PACE_TOLERANCE);
        tolerance * work_rate * self.compute_remaining_time(clock) > deficit
    }

    /// Time since the start for which the peer is accountable.
    fn compute_elapsed(&self, clock: Clock) -> Seconds {
        (clock.time - self.started_at - self.excused_time - self.wait_time).max(f64::EPSILON)
    }

    fn compute_remaining_time(&self, clock: Clock) -> Seconds {
        PROOF_DURATION - (clock.time - self.started_at)
    }
}

/// What a proof must still deliver, and what its link can carry.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pace {
    /// The work by which it is behind the best chain.
    pub(crate) deficit: Work,
    /// The part of `deficit` that bytes in transfer must be able to cover.
    pub(crate) transfer_deficit: f64,
    /// Estimated bytes per second.
    pub(crate) link_rate: f64,
    pub(crate) work_per_byte: f64,
}

/// A proof whose connection ended. It has a lease of its own for the reconnect.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Interruption {
    pub(crate) proof: Proof,
    /// The connection that ended. Its pin shows how far the proof had come.
    pub(crate) peer: PeerId,
    pub(crate) claimed_work: Option<Work>,
    /// When the peer last failed a claim. An interruption that is resumed is no failure.
    pub(crate) failed_at: Option<Seconds>,
    started_at: Seconds,
    /// What was left of the connection's lease.
    remaining_lease: Seconds,
}

impl Interruption {
    pub(crate) fn new(
        clock: Clock,
        mut proof: Proof,
        peer: PeerId,
        claimed_work: Option<Work>,
        failed_at: Option<Seconds>,
    ) -> Self {
        let remaining_lease = proof.expires_at - clock.time;
        proof.expires_at = clock.time + proof.timeout;
        Self { proof, peer, claimed_work, failed_at, started_at: clock.time, remaining_lease }
    }

    /// Returns the proof for the new connection. The deadline stays.
    pub(crate) fn resume(self, clock: Clock) -> Proof {
        let mut proof = self.proof;
        let is_excused = std::mem::take(&mut proof.is_outage_excused);
        proof.expires_at =
            self.remaining_lease + if is_excused { clock.time } else { self.started_at };
        proof.reconnect_count += 1;
        proof
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_proof(has_grace: bool) -> Proof {
        Proof::new((0.0, Clock::default()), 0.1, has_grace, 0)
    }

    /// Returns the first second without a lease, for a deficit that starts at 10,000.
    fn find_release_time(work_per_second: u64, added_deficit: impl Fn(u64) -> u64) -> u64 {
        let (mut proof, mut clock) = (create_proof(true), Clock::default());
        let is_released = |second: &u64| {
            clock.advance(1.0);
            if work_per_second > 0 {
                proof.add_work(clock, Work::from(work_per_second), 0);
            }
            let deficit = 10_000_u64.saturating_sub(work_per_second * second);
            let deficit = Work::from(deficit + added_deficit(*second));
            let pace = Pace { deficit, transfer_deficit: 1.0, link_rate: 1.0, work_per_byte: 1.0 };
            proof.extend_lease(clock, &pace);
            !proof.has_lease(clock)
        };
        (1..100).find(is_released).unwrap()
    }

    #[test]
    fn bare_and_slow_claims_hold_only_for_the_reply_timeout() {
        assert_eq!(find_release_time(0, |_| 0), 3);
        assert_eq!(find_release_time(50, |_| 0), 3);
    }

    #[test]
    fn claim_on_pace_holds_until_the_deadline() {
        assert_eq!(find_release_time(400, |_| 0), 25);
    }

    #[test]
    fn claim_at_half_of_the_pace_is_released_once_that_is_measured() {
        assert_eq!(find_release_time(200, |_| 0), 7);
    }

    #[test]
    fn one_evaluation_off_pace_does_not_end_the_lease() {
        assert_eq!(find_release_time(400, |second| u64::from(second == 10) << 30), 25);
        assert_eq!(find_release_time(400, |second| u64::from(second >= 10) << 30), 12);
    }

    #[test]
    fn claim_after_a_failure_gets_no_grace() {
        assert!(!create_proof(false).has_lease(Clock::default()));
    }

    #[test]
    fn reconnects_do_not_renew_the_lease_of_a_silent_peer() {
        let (mut proof, mut clock) = (create_proof(true), Clock::default());
        for expected_lease in [true, false] {
            let interruption = Interruption::new(clock, proof, PeerId(1), None, None);
            clock.advance(2.0);
            assert!(interruption.proof.has_lease(clock));
            proof = interruption.resume(clock);
            clock.advance(1.0);
            assert_eq!(proof.has_lease(clock), expected_lease);
        }
    }
}
