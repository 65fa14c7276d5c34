//! Bounds the CPU time that a peer's unrequested input costs.

use std::time::Duration;

use crate::TokenBucket;

/// A small control message costs one token.
const TOKENS_PER_SECOND: f64 = 2000.0;
/// Covers a Bitcoin `inv` of 500 blocks and two unrequested blocks of 4 MB many times over.
const MAX_TOKENS: f64 = 20_000.0;
const BYTES_PER_TOKEN: f64 = 1024.0;
/// A completed transfer pays for the messages that accompany it, so a fast peer is not limited.
const TOKENS_PER_TRANSFER: f64 = 4.0;
/// Reading resumes at this balance, so that a flood causes few wakeups.
const RESUME_TOKENS: f64 = 200.0;
/// A peer is disconnected once reading was paused for this long before its balance recovered.
const MAX_PAUSE: Duration = Duration::from_secs(5);

/// A token bucket whose deficit pauses reading.
#[derive(Debug)]
pub(super) struct FloodLimiter {
    bucket: TokenBucket,
    total_pause: Duration,
}

/// The peer has exceeded the limit for too long.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Flood;

impl FloodLimiter {
    pub(super) fn new() -> Self {
        Self {
            bucket: TokenBucket::new(TOKENS_PER_SECOND, MAX_TOKENS),
            total_pause: Duration::ZERO,
        }
    }

    /// Charges for one message of `length` bytes.
    pub(super) fn charge(&mut self, length: usize) {
        self.bucket.charge(1.0 + length as f64 / BYTES_PER_TOKEN);
    }

    pub(super) fn credit_transfer(&mut self) {
        self.bucket.deposit(TOKENS_PER_TRANSFER);
    }

    /// Returns how long reading must pause, if at all.
    pub(super) fn take_pause(&mut self, now: Duration) -> Result<Option<Duration>, Flood> {
        let balance = self.bucket.refill(now);
        if balance >= MAX_TOKENS / 2.0 {
            self.total_pause = Duration::ZERO;
        }
        if balance >= 0.0 {
            return Ok(None);
        }
        let pause = self.bucket.compute_delay(RESUME_TOKENS);
        self.total_pause += pause;
        if self.total_pause > MAX_PAUSE { Err(Flood) } else { Ok(Some(pause)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns after how many of `count` messages, `interval` apart, the peer is disconnected.
    fn send_messages(count: usize, interval: Duration) -> Option<usize> {
        let mut now = Duration::ZERO;
        let mut limiter = FloodLimiter::new();
        (0..count).find(|_| {
            limiter.charge(13);
            let result = limiter.take_pause(now);
            now += interval + result.as_ref().map_or(None, |pause| *pause).unwrap_or_default();
            result.is_err()
        })
    }

    #[test]
    fn flood_is_paused_then_disconnected_and_steady_input_is_not() {
        assert!(send_messages(1_000_000, Duration::ZERO).is_some_and(|count| count > 25_000));
        assert_eq!(send_messages(1_000_000, Duration::from_millis(1)), None);
    }
}
