//! Bounds the CPU time that a peer's unrequested input costs.

use std::time::{Duration, Instant};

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
pub(super) struct Limiter {
    tokens: f64,
    refilled_at: Instant,
    total_pause: Duration,
}

/// The peer has exceeded the limit for too long.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Flood;

impl Limiter {
    pub(super) fn new(now: Instant) -> Self {
        Self { tokens: MAX_TOKENS, refilled_at: now, total_pause: Duration::ZERO }
    }

    /// Charges for one message of `length` bytes.
    pub(super) fn charge(&mut self, length: usize) {
        self.tokens -= 1.0 + length as f64 / BYTES_PER_TOKEN;
    }

    pub(super) fn credit_transfer(&mut self) {
        self.tokens = (self.tokens + TOKENS_PER_TRANSFER).min(MAX_TOKENS);
    }

    /// Returns how long reading must pause, if at all.
    pub(super) fn take_pause(&mut self, now: Instant) -> Result<Option<Duration>, Flood> {
        let earned = now.duration_since(self.refilled_at).as_secs_f64() * TOKENS_PER_SECOND;
        self.tokens = (self.tokens + earned).min(MAX_TOKENS);
        self.refilled_at = now;
        if self.tokens >= MAX_TOKENS / 2.0 {
            self.total_pause = Duration::ZERO;
        }
        if self.tokens >= 0.0 {
            return Ok(None);
        }
        let pause = Duration::from_secs_f64((RESUME_TOKENS - self.tokens) / TOKENS_PER_SECOND);
        self.total_pause += pause;
        if self.total_pause > MAX_PAUSE { Err(Flood) } else { Ok(Some(pause)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns after how many of `count` messages, `interval` apart, the peer is disconnected.
    fn send_messages(count: usize, interval: Duration) -> Option<usize> {
        let mut now = Instant::now();
        let mut limiter = Limiter::new(now);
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
