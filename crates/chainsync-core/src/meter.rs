//! Exponentially weighted rate measurement.

/// Seconds on the monotonic clock, or a span of them.
pub(crate) type Seconds = f64;

/// Measures an amount per second.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Meter {
    time_constant: Seconds,
    rate: f64,
    updated_at: Seconds,
}

impl Meter {
    pub(crate) fn new(time_constant: Seconds) -> Self {
        Self { time_constant, rate: 0.0, updated_at: 0.0 }
    }

    pub(crate) fn add(&mut self, now: Seconds, amount: f64) {
        self.rate = self.get_rate(now) + amount / self.time_constant;
        self.updated_at = now;
    }

    pub(crate) fn get_rate(&self, now: Seconds) -> f64 {
        self.rate * ((self.updated_at - now) / self.time_constant).exp()
    }
}
