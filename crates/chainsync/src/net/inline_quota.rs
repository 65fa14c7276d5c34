//! Limits the time that one connection spends verifying bodies on its network thread.

use std::time::{Duration, Instant};

/// A longer payload has left the CPU cache, and would delay the thread's other connections.
const MAX_LENGTH: usize = 8 << 20;
/// Verification may take the reciprocal of this part of the elapsed time. The rest is left for
/// reading, so that one fast connection is not limited to what one core can read and verify.
const ELAPSED_TIME_FACTOR: u32 = 3;
/// How far the charged time may be ahead of the clock.
const MAX_BURST: Duration = Duration::from_millis(40);

/// A token bucket of time, kept as the instant at which it is full again.
#[derive(Debug)]
pub(super) struct InlineQuota {
    full_at: Instant,
}

impl InlineQuota {
    pub(super) fn new(now: Instant) -> Self {
        Self { full_at: now }
    }

    /// Whether a payload of `length` bytes may be verified on the network thread.
    pub(super) fn admits(&self, length: usize, now: Instant) -> bool {
        length <= MAX_LENGTH && self.full_at <= now + MAX_BURST
    }

    pub(super) fn charge(&mut self, started_at: Instant, duration: Duration) {
        self.full_at = self.full_at.max(started_at) + duration * ELAPSED_TIME_FACTOR;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verification_takes_a_third_of_the_time_and_no_long_payload() {
        let (start, step) = (Instant::now(), Duration::from_millis(1));
        let mut quota = InlineQuota::new(start);
        assert!(!quota.admits(MAX_LENGTH + 1, start));
        let mut admitted_count = 0;
        for now in (0..3000).map(|index| start + step * index) {
            if quota.admits(MAX_LENGTH, now) {
                quota.charge(now, step);
                admitted_count += 1;
            }
        }
        assert!((1000..1020).contains(&admitted_count), "{admitted_count}");
    }
}
