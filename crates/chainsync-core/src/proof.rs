//! Decides whether an unproven claim of more work may hold commits.

use crate::meter::Seconds;
use crate::{PeerId, Work};

/// A claim must overtake the best chain within this time: the 20 s of an adequately fast peer, and
/// its round trips. It must stay below the 30 s of the progress promise.
pub(crate) const PROOF_DURATION: Seconds = 25.0;
/// Time allowed, beyond two round trips, for the first new work and between deliveries.
pub(crate) const REPLY_TIMEOUT: Seconds = 2.0;
/// The pace so far includes round trips and slow start, so it understates the pace to come.
/// Cutting off an honest proof is irreversible, while tolerating a liar costs bounded time.
const PACE_TOLERANCE: f64 = 3.0;

/// The clock of one claim.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Proof {
    /// Blocks that were within the commit limit before this time are never held.
    pub(crate) claimed_at: Seconds,
    started_at: Seconds,
    /// When it last had no chain to overtake.
    pub(crate) renewed_at: Seconds,
    /// When it last delivered new work, or its clock started.
    pub(crate) delivered_at: Seconds,
    /// The same, but later by the time in which the peer had no connection.
    progress_at: Seconds,
    transferred_at: Seconds,
    /// The part of the time since `started_at` that does not count against the pace.
    excused_time: Seconds,
    /// Failed requests since the claim was made.
    pub(crate) failure_count: u32,
    /// A peer that recently failed a claim holds nothing until it delivers new work.
    pub(crate) has_grace: bool,
    new_work: f64,
    /// Payload bytes from the peer since `started_at`.
    pub(crate) received_bytes: usize,
    /// Tree version at the last progress; work linked before it earns nothing.
    pub(crate) tree_version: u64,
}

impl Proof {
    pub(crate) fn new(now: Seconds, has_grace: bool, tree_version: u64) -> Self {
        let (claimed_at, started_at, progress_at) = (now, now, now);
        Self {
            claimed_at,
            started_at,
            renewed_at: now,
            delivered_at: now,
            progress_at,
            transferred_at: Seconds::NEG_INFINITY,
            excused_time: 0.0,
            failure_count: 0,
            has_grace,
            new_work: 0.0,
            received_bytes: 0,
            tree_version,
        }
    }

    /// Restarts the clock while there is no chain to overtake.
    pub(crate) fn renew(&mut self, now: Seconds) {
        self.renewed_at = now;
        self.restart(now);
    }

    /// Makes the claim as young as its clock. A liar could otherwise renew its clock at the tip,
    /// and then hold old blocks.
    pub(crate) fn handle_lower_fork(&mut self) {
        self.claimed_at = self.renewed_at;
    }

    /// Restarts the clock.
    pub(crate) fn restart(&mut self, now: Seconds) {
        (self.started_at, self.progress_at, self.new_work) = (now, now, 0.0);
        (self.delivered_at, self.received_bytes, self.excused_time) = (now, 0, 0.0);
    }

    /// Excludes `duration` from the pace and the deadline.
    pub(crate) fn extend_deadline(&mut self, now: Seconds, duration: Seconds) {
        self.started_at = (self.started_at + duration).min(now);
    }

    /// Excludes time in which this process did not run.
    pub(crate) fn handle_pause(&mut self, duration: Seconds) {
        self.started_at += duration;
        self.delivered_at += duration;
        self.progress_at += duration;
        self.transferred_at += duration;
    }

    pub(crate) fn add_work(&mut self, now: Seconds, work: Work, tree_version: u64) {
        self.new_work += f64::from(work);
        self.delivered_at = now;
        (self.progress_at, self.tree_version, self.has_grace) = (now, tree_version, true);
    }

    /// Records that bytes of a header reply, or of a reply ahead of it, arrived at `time`.
    pub(crate) fn record_transfer(&mut self, time: Seconds) {
        self.transferred_at = self.transferred_at.max(time);
    }

    /// Time since the start for which the peer is accountable.
    fn compute_elapsed(&self, now: Seconds) -> Seconds {
        (now - self.started_at - self.excused_time).max(0.0)
    }

    fn compute_remaining_time(&self, now: Seconds) -> Seconds {
        PROOF_DURATION - (now - self.started_at)
    }

    /// Bounds a link's estimated bytes per second by what the peer has sent during the proof. One
    /// burst can inflate the estimate, and a new connection has none. Round trips may idle the link
    /// for half of the time.
    pub(crate) fn limit_rate(&self, now: Seconds, rate: f64) -> f64 {
        let mean_rate = self.received_bytes as f64 / self.compute_elapsed(now).max(f64::EPSILON);
        rate.clamp(mean_rate, 2.0 * mean_rate)
    }

    /// Whether the claim holds commits because replies are arriving. Work counts only once a reply
    /// is complete, which on a slow link takes longer than the reply timeout, and never if a liar
    /// sent it first. `work_rate` is what the link would carry in headers of the best chain.
    pub(crate) fn is_holding_in_transfer(
        &self,
        now: Seconds,
        round_trip: Seconds,
        work_rate: f64,
        remaining_work: f64,
    ) -> bool {
        self.has_grace
            && now - self.transferred_at < compute_timeout(round_trip)
            && PACE_TOLERANCE * work_rate * self.compute_remaining_time(now) > remaining_work
    }

    /// Whether the claim, which is `deficit` short of the best chain, still holds commits.
    pub(crate) fn is_holding(&self, now: Seconds, round_trip: Seconds, deficit: Work) -> bool {
        let (timeout, elapsed) = (compute_timeout(round_trip), self.compute_elapsed(now));
        let projected_work =
            PACE_TOLERANCE * self.new_work * self.compute_remaining_time(now) / elapsed;
        self.has_grace
            && now - self.progress_at < timeout
            && (elapsed < timeout || projected_work > f64::from(deficit))
    }
}

fn compute_timeout(round_trip: Seconds) -> Seconds {
    REPLY_TIMEOUT + 2.0 * round_trip
}

/// A proof whose connection ended. It holds commits while the peer reconnects.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Interruption {
    pub(crate) proof: Proof,
    /// The connection that ended. Its pin shows how far the proof had come.
    pub(crate) peer: PeerId,
    pub(crate) claimed_work: Option<Work>,
    pub(crate) round_trip: Seconds,
    pub(crate) started_at: Seconds,
    /// When the peer last failed a claim. An interruption that is resumed is no failure.
    pub(crate) failed_at: Option<Seconds>,
    /// Earlier interruptions of this address that were resumed in a row.
    pub(crate) reconnect_count: u32,
}

impl Interruption {
    pub(crate) fn is_open(&self, now: Seconds) -> bool {
        now - self.started_at < compute_timeout(self.round_trip)
            && self.proof.compute_remaining_time(now) > 0.0
    }

    /// Excludes time in which this process did not run.
    pub(crate) fn handle_pause(&mut self, duration: Seconds) {
        self.started_at += duration;
        self.proof.handle_pause(duration);
    }

    /// Returns the proof for the new connection. The outage is no silence, and the first outage
    /// does not lower the pace. The deadline stays, which bounds what a liar gains.
    pub(crate) fn resume(self, now: Seconds) -> Proof {
        let (mut proof, duration) = (self.proof, now - self.started_at);
        proof.progress_at += duration;
        proof.transferred_at += duration;
        if self.reconnect_count == 0 {
            proof.excused_time = duration;
        }
        proof
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_release_time(work_per_second: u64) -> u64 {
        let mut proof = Proof::new(0.0, true, 0);
        let is_released = |second: &u64| {
            let now = *second as Seconds;
            if work_per_second > 0 {
                proof.add_work(now, Work::from(work_per_second), 0);
            }
            let deficit = 10_000_u64.saturating_sub(work_per_second * second);
            !proof.is_holding(now, 0.1, Work::from(deficit))
        };
        (1..100).find(is_released).unwrap()
    }

    #[test]
    fn bare_and_slow_claims_hold_only_for_the_reply_timeout() {
        assert_eq!(find_release_time(0), 3);
        assert_eq!(find_release_time(50), 3);
    }

    #[test]
    fn claim_on_pace_holds_until_the_deadline() {
        assert_eq!(find_release_time(400), 25);
    }

    #[test]
    fn claim_after_a_failure_gets_no_grace() {
        assert!(!Proof::new(0.0, false, 0).is_holding(0.1, 0.1, Work::from(1)));
    }
}
