//! The adaptive rate of the `tarpit` behavior.
//!
//! Each reply makes steady progress, so it occupies a transfer and the node's link, but none ends.

use std::time::Duration;

use chainsync_core::RequestId;

use super::output::Payload;

const INITIAL_DURATION: Duration = Duration::from_secs(2);
const MIN_DURATION: Duration = Duration::from_millis(10);
const MAX_DURATION: Duration = Duration::from_secs(600);
/// The next duration relative to the time after which the node gave up.
const BACKOFF_FACTOR: f64 = 0.9;
/// The next duration relative to one that the node tolerated.
const PROBE_FACTOR: f64 = 1.5;

/// The time that a reply takes, which the peer learns across connections.
#[derive(Debug)]
pub(super) struct Tarpit {
    duration: Duration,
}

/// A reply in transfer.
#[derive(Clone, Copy, Debug)]
pub(super) struct SlowReply {
    pub(super) id: RequestId,
    started_at: Duration,
}

impl Default for Tarpit {
    fn default() -> Self {
        Self { duration: INITIAL_DURATION }
    }
}

impl Tarpit {
    /// Limits the rate of `payload` and removes its last byte.
    pub(super) fn start_reply(&self, now: Duration, payload: &mut Payload) -> SlowReply {
        let length = payload.compute_length();
        payload.truncated_length = Some(length.saturating_sub(1));
        payload.max_rate = Some((length as f64 / self.duration.as_secs_f64()).max(1.0) as u64);
        SlowReply { id: payload.id, started_at: now }
    }

    /// Learns from the cancel or the disconnect that ended `reply`.
    pub(super) fn finish_reply(&mut self, now: Duration, reply: SlowReply) {
        let elapsed = now.saturating_sub(reply.started_at);
        let was_tolerated = elapsed >= self.duration.mul_f64(BACKOFF_FACTOR);
        let duration = if was_tolerated {
            self.duration.mul_f64(PROBE_FACTOR)
        } else {
            elapsed.mul_f64(BACKOFF_FACTOR)
        };
        self.duration = duration.clamp(MIN_DURATION, MAX_DURATION);
    }
}
