//! Exponentially weighted rates and maxima.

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

/// The highest of the values added, each of which decays exponentially with its age.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DecayingMaximum {
    time_constant: Seconds,
    value: f64,
    updated_at: Seconds,
}

impl DecayingMaximum {
    /// Starts at 0. A value falls to 1/e of itself in `time_constant`.
    pub(crate) const fn new(time_constant: Seconds) -> Self {
        Self { time_constant, value: 0.0, updated_at: 0.0 }
    }

    pub(crate) fn add(&mut self, now: Seconds, value: f64) {
        (self.value, self.updated_at) = (self.get_value(now).max(value), now);
    }

    pub(crate) fn get_value(&self, now: Seconds) -> f64 {
        match self.value {
            0.0 => 0.0,
            value => value * ((self.updated_at - now) / self.time_constant).exp(),
        }
    }

    /// The value at the time of the last [`DecayingMaximum::add`].
    pub(crate) fn latest_value(&self) -> f64 {
        self.value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maximum_decays_until_a_lower_value_replaces_it() {
        let mut maximum = DecayingMaximum::new(2.0);
        maximum.add(1.0, 100.0);
        maximum.add(3.0, 10.0);
        assert_eq!(maximum.latest_value(), 100.0 * (-1.0f64).exp());
        assert!(maximum.get_value(7.0) < 10.0);
        maximum.add(7.0, 10.0);
        assert_eq!(maximum.get_value(7.0), 10.0);
    }
}
