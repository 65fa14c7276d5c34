//! The adaptive delay of the `hold-head` behavior.
//!
//! The peer keeps its replies in order, because a later reply would reveal the skipped one. It
//! alternates between fast replies, which earn credit, and one held reply.

use std::time::Duration;

use chainsync_core::RequestId;

/// Body replies at full speed before the first hold of a connection, and between holds.
pub(super) const FAST_REPLY_COUNT: u32 = 16;
/// The first hold is long, in order to provoke the timeout.
const INITIAL_DELAY: Duration = Duration::from_secs(10);
const MIN_DELAY: Duration = Duration::from_millis(10);
const MAX_DELAY: Duration = Duration::from_secs(600);
/// The delay relative to an observed timeout.
const TIMEOUT_FRACTION: f64 = 0.9;
/// The growth of the delay after each hold that the node tolerated.
const PROBE_FACTOR: f64 = 1.05;

/// The longest delay that the node is expected to tolerate. It outlives a connection.
#[derive(Clone, Copy, Debug)]
pub(super) struct TimeoutEstimate {
    delay: Duration,
}

impl Default for TimeoutEstimate {
    fn default() -> Self {
        Self { delay: INITIAL_DELAY }
    }
}

#[derive(Clone, Copy, Debug)]
struct Hold {
    id: RequestId,
    start: Duration,
    /// `None` once the reply is released.
    end: Option<Duration>,
}

/// The holds of one connection.
#[derive(Debug, Default)]
pub(super) struct HoldState {
    fast_reply_count: u32,
    /// The latest hold, unless the node reacted to it.
    hold: Option<Hold>,
}

impl HoldState {
    /// Decides whether the body request `id` at the front of the queue is answered now.
    pub(super) fn poll_release(
        &mut self,
        estimate: &mut TimeoutEstimate,
        now: Duration,
        id: RequestId,
        is_lowest: bool,
    ) -> bool {
        if let Some(Hold { end: end @ Some(_), .. }) = &mut self.hold {
            return end.take_if(|end| now >= *end).is_some();
        }
        if !is_lowest || self.fast_reply_count < FAST_REPLY_COUNT {
            self.fast_reply_count += 1;
            return true;
        }
        if self.hold.is_some() {
            estimate.delay = estimate.delay.mul_f64(PROBE_FACTOR).min(MAX_DELAY);
        }
        self.fast_reply_count = 0;
        self.hold = Some(Hold { id, start: now, end: Some(now + estimate.delay) });
        false
    }

    /// Returns the time at which the held reply is released.
    pub(super) fn get_deadline(&self) -> Option<Duration> {
        self.hold?.end
    }

    /// Learns from a cancel, also from one that crossed the released reply.
    pub(super) fn handle_cancel(
        &mut self,
        estimate: &mut TimeoutEstimate,
        now: Duration,
        id: RequestId,
    ) {
        if let Some(hold) = self.hold.take_if(|hold| hold.id == id) {
            let timeout = now.saturating_sub(hold.start).min(estimate.delay);
            estimate.delay = timeout.mul_f64(TIMEOUT_FRACTION).max(MIN_DELAY);
        }
    }

    /// Learns from a disconnect during a hold.
    pub(super) fn handle_close(&mut self, estimate: &mut TimeoutEstimate, now: Duration) {
        if let Some(Hold { id, end: Some(_), .. }) = self.hold {
            self.handle_cancel(estimate, now, id);
        }
    }
}
