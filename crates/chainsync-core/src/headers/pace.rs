//! Decides when a peer duplicates the linked headers that others are sending.
//!
//! On a full link each copy slows the others, so a fixed timeout would ask every peer in the end.
//! A peer is therefore compared with its own measured rate, which such copies lower as well.

use crate::meter::Seconds;

/// Other peers may take this many times as long as the waiting one would.
const SLACK_FACTOR: f64 = 1.5;
/// The most time that earlier progress saves for a later pause.
const MAX_LEAD: Seconds = 1.0;
/// Waiting peers are measured again at multiples of this interval. They are asked together, so on a
/// full link each measures, and is next asked for, only its share.
const MEASUREMENT_INTERVAL: Seconds = 5.0;

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// The highest header that has arrived on its chain, verified or not.
    height: u64,
    /// When further headers become due.
    due_at: Seconds,
    /// When it last had a request, which measures its rate.
    measured_at: Seconds,
    /// Whether most headers of the reply to its last linked request were new.
    was_first: bool,
}

impl Pace {
    /// Records that headers up to `height` have arrived. This peer needs `header_time` for each.
    pub(super) fn record_height(&mut self, now: Seconds, height: u64, header_time: Seconds) {
        let duration = SLACK_FACTOR * height.saturating_sub(self.height) as f64 * header_time;
        self.height = self.height.max(height);
        self.due_at = (self.due_at + duration).min(now + MAX_LEAD);
    }

    pub(super) fn record_measurement(&mut self, now: Seconds) {
        self.measured_at = now;
    }

    pub(super) fn record_request(&mut self, now: Seconds) {
        (self.measured_at, self.was_first) = (now, false);
        self.due_at = self.due_at.max(now);
    }

    pub(super) fn record_reply(&mut self, header_count: usize, new_count: u64) {
        self.was_first = 2 * new_count > header_count as u64;
    }

    pub(super) fn was_first(&self) -> bool {
        self.was_first
    }

    /// Whether the peer is asked although others are. One that was first is never held to the pace
    /// of others, or liars could slow a proof to that.
    pub(super) fn allows_duplicate(&self, now: Seconds, timeout: Seconds) -> bool {
        let get_round = |time: Seconds| (time / MEASUREMENT_INTERVAL).floor();
        self.was_first
            || now >= self.due_at + timeout
            || get_round(now) > get_round(self.measured_at + MEASUREMENT_INTERVAL / 2.0)
    }
}
