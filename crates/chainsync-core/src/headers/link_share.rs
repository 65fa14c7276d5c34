//! Estimates how much of the node's link a proof gets, while other transfers may fill that link.
//!
//! No earlier rate shows that the link is not full now, because its capacity may have fallen.

use crate::meter::{Meter, Seconds};

/// Rates are averaged over this time, which spans the pauses between the replies of one peer.
pub(super) const RATE_TIME_CONSTANT: Seconds = 2.0;
/// The link is taken to carry at least this many bytes per second, however little the peers send.
const MIN_LINK_RATE: f64 = 32_000.0;
/// A transfer with less than this part of the mean rate is limited by its peer, not by the link.
const MIN_FAIR_FRACTION: f64 = 0.25;

#[derive(Debug)]
pub(super) struct LinkShare {
    meter: Meter,
    total_rate: f64,
    transfer_count: usize,
}

impl Default for LinkShare {
    fn default() -> Self {
        Self { meter: Meter::new(RATE_TIME_CONSTANT), total_rate: 0.0, transfer_count: 0 }
    }
}

impl LinkShare {
    /// Records that `transfer_count` peers have sent `bytes` of payload since the last call.
    pub(super) fn record_traffic(&mut self, now: Seconds, bytes: f64, transfer_count: usize) {
        self.meter.add(now, bytes);
        (self.total_rate, self.transfer_count) = (self.meter.get_rate(now), transfer_count);
    }

    /// Returns the least bytes per second of a transfer that the link limits.
    pub(super) fn compute_min_rate(&self) -> f64 {
        MIN_FAIR_FRACTION * self.total_rate.max(MIN_LINK_RATE) / self.transfer_count.max(1) as f64
    }

    /// Returns the part of each second that counts against a proof that arrives at `rate`: its part
    /// of the traffic, or 1 if the link does not limit it.
    pub(super) fn compute_share(&self, rate: f64) -> f64 {
        if rate >= self.compute_min_rate() { (rate / self.total_rate).min(1.0) } else { 1.0 }
    }
}
