//! Estimates how much of the node's link a proof gets, while other transfers fill that link.

use crate::meter::{DecayingMaximum, Meter, Seconds};

/// Rates are averaged over this time, which spans the pauses between the replies of one peer.
pub(super) const RATE_TIME_CONSTANT: Seconds = 2.0;
const PEAK_TIME_CONSTANT: Seconds = 300.0;
/// The link may be full while it carries this part of its peak rate.
const FULL_LINK_FRACTION: f64 = 0.5;
/// A transfer with less than this part of the mean rate is limited by its peer, not by the link.
const MIN_FAIR_FRACTION: f64 = 0.25;

#[derive(Debug)]
pub(super) struct LinkShare {
    meter: Meter,
    peak_rate: DecayingMaximum,
    total_rate: f64,
    transfer_count: usize,
}

impl Default for LinkShare {
    fn default() -> Self {
        let (meter, peak_rate) =
            (Meter::new(RATE_TIME_CONSTANT), DecayingMaximum::new(PEAK_TIME_CONSTANT));
        Self { meter, peak_rate, total_rate: 0.0, transfer_count: 0 }
    }
}

impl LinkShare {
    /// Records that `transfer_count` peers have sent `bytes` of payload since the last call.
    pub(super) fn record_traffic(&mut self, now: Seconds, bytes: f64, transfer_count: usize) {
        self.meter.add(now, bytes);
        (self.total_rate, self.transfer_count) = (self.meter.get_rate(now), transfer_count);
        self.peak_rate.add(now, self.total_rate);
    }

    /// Returns the part of each second that counts against a proof that arrives at `rate`: its part
    /// of a full link, or 1 if the link does not limit it.
    pub(super) fn compute_share(&self, rate: f64) -> f64 {
        let is_full = self.total_rate > FULL_LINK_FRACTION * self.peak_rate.latest_value();
        let is_fair = rate * self.transfer_count as f64 >= MIN_FAIR_FRACTION * self.total_rate;
        if is_full && is_fair { (rate / self.total_rate).min(1.0) } else { 1.0 }
    }
}
