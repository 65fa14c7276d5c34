//! Raises a round trip estimate that is too low.

use super::{Link, MAX_ROUND_TRIP, PROGRESS_INTERVAL};
use crate::meter::Seconds;

/// The round trip estimate rises to the minimum of at least this many samples.
const ROUND_TRIP_SAMPLE_COUNT: u32 = 8;
/// Least time between two pauses that measure the round trip. Each idles the peer for one.
pub(super) const DRAIN_INTERVAL: Seconds = 5.0;

/// Consecutive delays from a request to the first byte of its reply, each of them longer than the
/// credit lasts. Either the round trip estimate is too low, or the replies were queued.
#[derive(Clone, Copy, Debug)]
pub(super) struct LongDelays {
    started_at: Seconds,
    count: u32,
    minimum: Seconds,
    /// Whether one of the replies was not queued behind another.
    has_idle_sample: bool,
}

impl Link {
    /// Lets the round trip estimate rise. It is too low after a route change, or after a late reply
    /// was matched to a repeated request; the rate and the credit then shrink to one request.
    pub(super) fn add_delay_sample(&mut self, now: Seconds, sent_at: Seconds) {
        let delay = now - sent_at;
        // Body requests have up to one more round trip of credit, and the rest is for rate errors.
        if delay <= self.get_credit_time() + 1.25 * self.round_trip {
            self.long_delays = None;
            return;
        }
        let first =
            LongDelays { started_at: now, count: 0, minimum: delay, has_idle_sample: false };
        let delays = self.long_delays.get_or_insert(first);
        delays.count = delays.count.saturating_add(1);
        delays.minimum = delays.minimum.min(delay);
        delays.has_idle_sample |= self.active_at <= sent_at;
        if delays.count >= ROUND_TRIP_SAMPLE_COUNT && delays.has_idle_sample {
            self.round_trip = (delays.minimum - PROGRESS_INTERVAL).min(MAX_ROUND_TRIP);
            self.long_delays = None;
        }
    }

    /// Whether the next request must wait for an empty queue. Only then does its delay tell a long
    /// round trip from a slow sender.
    pub(crate) fn is_draining(&self, now: Seconds) -> bool {
        self.long_delays.is_some_and(|delays| {
            delays.count >= ROUND_TRIP_SAMPLE_COUNT && now - delays.started_at > DRAIN_INTERVAL
        })
    }
}
