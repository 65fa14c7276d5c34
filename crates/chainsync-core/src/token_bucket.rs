//! A rate limit.

use std::time::Duration;

/// A token bucket whose balance may be negative, so that a cost can be charged after the work.
#[derive(Clone, Debug)]
pub struct TokenBucket {
    tokens_per_second: f64,
    capacity: f64,
    balance: f64,
    refilled_at: Duration,
}

impl TokenBucket {
    /// Creates a full bucket.
    pub const fn new(tokens_per_second: f64, capacity: f64) -> Self {
        Self { tokens_per_second, capacity, balance: capacity, refilled_at: Duration::ZERO }
    }

    /// Replaces the rate and the capacity, from the last refill on.
    pub fn set_limit(&mut self, tokens_per_second: f64, capacity: f64) {
        (self.tokens_per_second, self.capacity) = (tokens_per_second, capacity);
    }

    /// Adds the tokens earned up to `now`, and returns the balance.
    pub fn refill(&mut self, now: Duration) -> f64 {
        self.deposit(now.saturating_sub(self.refilled_at).as_secs_f64() * self.tokens_per_second);
        self.refilled_at = self.refilled_at.max(now);
        self.balance
    }

    /// Adds `tokens`, up to the capacity.
    pub fn deposit(&mut self, tokens: f64) {
        self.balance = (self.balance + tokens).min(self.capacity);
    }

    /// Removes `tokens`, whatever the balance.
    pub fn charge(&mut self, tokens: f64) {
        self.balance -= tokens;
    }

    /// Returns the time from the last refill until the balance reaches `tokens`.
    pub fn compute_delay(&self, tokens: f64) -> Duration {
        let seconds = ((tokens - self.balance) / self.tokens_per_second).max(0.0);
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deficit_is_repaid_at_the_rate_and_the_balance_stops_at_the_capacity() {
        let mut bucket = TokenBucket::new(10.0, 20.0);
        bucket.charge(50.0);
        assert_eq!(bucket.compute_delay(0.0), Duration::from_secs(3));
        let balances = [2, 1, 3, 60].map(|seconds| bucket.refill(Duration::from_secs(seconds)));
        assert_eq!(balances, [-10.0, -10.0, 0.0, 20.0]);
    }
}
