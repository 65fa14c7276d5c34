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
/// A short reply can pass a full link in one burst, and so shows no rate. A copy therefore has at most
/// this multiple of the headers of its peer's last reply.
const COPY_GROWTH_FACTOR: u64 = 4;

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// The highest header of its chain that has arrived, verified or not, and the highest that is linked.
    heights: [u64; 2],
    /// When further headers become due.
    due_at: Seconds,
    /// When it last had a request, which measures its rate.
    measured_at: Seconds,
    /// Whether most headers of the reply to its last linked request were new.
    was_first: bool,
    /// The headers of that reply.
    reply_count: u64,
}

impl Pace {
    /// Records the current [`Pace::heights`]. This peer needs `header_time` for each header. A reply that
    /// was given up leaves the first height above the second, whose growth is then the progress.
    pub(super) fn record_heights(&mut self, now: Seconds, heights: [u64; 2], header_time: Seconds) {
        let mut count = 0;
        for (recorded, height) in self.heights.iter_mut().zip(heights) {
            count = height.saturating_sub(*recorded).max(count);
            *recorded = height.max(*recorded);
        }
        let duration = SLACK_FACTOR * count as f64 * header_time;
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
        self.reply_count = header_count as u64;
    }

    /// Returns the most headers to request of a peer that was not first, while others are asked for them.
    pub(super) fn get_max_copy_count(&self) -> u64 {
        COPY_GROWTH_FACTOR * self.reply_count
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 3801: every peer stayed late until the chain had passed the end of the abandoned reply.
    #[test]
    fn growth_below_an_abandoned_reply_counts_as_progress() {
        let mut pace = Pace::default();
        pace.record_heights(0.0, [700, 0], 0.1);
        for second in 1..=4 {
            pace.record_heights(second as f64, [10 * second; 2], 0.1);
        }
        assert!(!pace.allows_duplicate(4.5, 1.5));
    }
}
