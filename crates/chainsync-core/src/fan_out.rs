//! How many peers may be asked for the same thing while it is late.

use crate::meter::Seconds;

/// A limit on concurrent attempts that doubles with the wait, so that stalling peers cost a time
/// that is logarithmic in their number.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FanOut {
    initial_count: u32,
    doubling_interval: Seconds,
}

impl FanOut {
    pub(crate) const fn new(initial_count: u32, doubling_interval: Seconds) -> Self {
        Self { initial_count, doubling_interval }
    }

    /// Returns the most attempts after `wait_time`.
    pub(crate) fn compute_limit(self, wait_time: Seconds) -> usize {
        (f64::from(self.initial_count) * (wait_time / self.doubling_interval).exp2()) as usize
    }

    /// Whether one more attempt may join `attempt_count` others after `wait_time`.
    pub(crate) fn allows_attempt(self, attempt_count: usize, wait_time: Seconds) -> bool {
        attempt_count < self.compute_limit(wait_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_doubles_in_each_interval_and_saturates() {
        let limits = [0.0, 0.3, 0.5, 4.5, 1e9].map(|time| FanOut::new(2, 0.5).compute_limit(time));
        assert_eq!(limits, [2, 3, 4, 1024, usize::MAX]);
    }
}
