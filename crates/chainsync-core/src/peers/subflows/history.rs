//! The recent rates of a byte counter.

use super::MIN_GAIN;
use crate::meter::Seconds;

/// The periods that a rate is averaged over.
pub(super) const HISTORY_LENGTH: usize = 4;

/// The rates of a byte counter in the latest periods, newest first.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RateHistory {
    total_bytes: u64,
    pub(super) rates: [f64; HISTORY_LENGTH],
}

impl RateHistory {
    pub(super) fn add_period(&mut self, total_bytes: u64, period: Seconds) {
        self.rates.rotate_right(1);
        self.rates[0] = (total_bytes - self.total_bytes) as f64 / period;
        self.total_bytes = total_bytes;
    }

    /// Whether the later half of the history is about as fast as the earlier half.
    pub(super) fn is_level(&self) -> bool {
        let [later, earlier] = [0, 2].map(|index| self.rates[index] + self.rates[index + 1]);
        later < MIN_GAIN * earlier
    }

    pub(super) fn compute_recent_rate(&self) -> f64 {
        f64::midpoint(self.rates[0], self.rates[1])
    }

    /// The mean, or the recent rate if the rate has risen.
    pub(super) fn estimate_rate(&self) -> f64 {
        let mean = self.rates.iter().sum::<f64>() / HISTORY_LENGTH as f64;
        mean.max(self.compute_recent_rate())
    }
}
