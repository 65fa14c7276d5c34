//! Chooses the block about which to ask a full node that makes no progress.
//!
//! A full node reports no rejection by itself, and does not even remember a block that fails its
//! context-free checks. The first block that it has not connected may also be a valid one: it
//! returns to its old branch when a later block of the new one is invalid.

use std::ops::RangeInclusive;
use std::time::Duration;

/// Time without progress before the first question.
const PROBE_DELAY: Duration = Duration::from_millis(500);
/// The delay doubles up to this value while the answers change nothing.
const MAX_PROBE_DELAY: Duration = Duration::from_secs(8);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// Consecutive probes after which the replies that the full node awaits count as lost.
const LOST_REPLY_PROBE_COUNT: u32 = 3;

/// Sweeps upward over the offered blocks that the full node has not connected.
#[derive(Debug, Default)]
pub(super) struct Prober {
    /// The lowest such block, while there is one.
    first_height: Option<u64>,
    /// When that changed.
    progress_at: Duration,
    next_height: u64,
    due_at: Duration,
    delay: Duration,
    /// Whether the full node gets its blocks only from probes, so that waiting is pointless.
    is_only_source: bool,
}

impl Prober {
    /// Returns the height in `unconnected` to ask about now, if any.
    pub(super) fn select_height(
        &mut self,
        now: Duration,
        unconnected: RangeInclusive<u64>,
    ) -> Option<u64> {
        let first_height = unconnected.clone().next();
        if first_height != self.first_height {
            let next_height = first_height.filter(|_| self.is_only_source).unwrap_or(0);
            *self = Self { first_height, progress_at: now, next_height, ..Self::default() };
        }
        if !unconnected.contains(&self.next_height) {
            self.end_sweep(now);
        }
        (first_height.is_some() && now >= self.due_at).then(|| {
            self.next_height += 1;
            self.next_height - 1
        })
    }

    /// Whether `height` is the lowest block that the full node has not connected.
    pub(super) fn is_first_height(&self, height: u64) -> bool {
        self.first_height == Some(height)
    }

    /// Whether the full node has had time to request the first block.
    pub(super) fn has_waited_long(&self, now: Duration) -> bool {
        now >= self.progress_at + REQUEST_TIMEOUT
    }

    /// Starts the next sweep without a delay, if the full node advances.
    pub(super) fn skip_delay(&mut self) {
        self.is_only_source = true;
    }

    /// Schedules the next sweep.
    pub(super) fn end_sweep(&mut self, now: Duration) {
        self.delay = (self.delay * 2).clamp(PROBE_DELAY, MAX_PROBE_DELAY);
        (self.next_height, self.due_at) = (self.first_height.unwrap_or(0), now + self.delay);
    }
}

/// Detects a full node that advances only by probes. While it connects the blocks on its own disk
/// it drops replies, and it repeats their requests only on a new connection.
#[derive(Debug, Default)]
pub(super) struct LostReplyDetector {
    last_height: u64,
    probe_count: u32,
}

impl LostReplyDetector {
    /// Records a probe of the full node's next block, which is stored and valid. `is_requested` is
    /// whether it still awaits that block from the sidecar. Returns whether it must reconnect.
    pub(super) fn record_probe(&mut self, height: u64, is_requested: bool) -> bool {
        let is_consecutive = (self.last_height..=self.last_height + 1).contains(&height);
        let previous_count = if is_consecutive { self.probe_count } else { 0 };
        let count = if is_requested { previous_count + 1 } else { 0 };
        *self = Self { last_height: height, probe_count: count % LOST_REPLY_PROBE_COUNT };
        count == LOST_REPLY_PROBE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_consecutive_probes_of_awaited_blocks_show_lost_replies() {
        let count_reconnects = |heights: [u64; 7], is_requested| {
            let mut detector = LostReplyDetector::default();
            heights.into_iter().filter(|it| detector.record_probe(*it, is_requested)).count()
        };
        assert_eq!(count_reconnects([5, 6, 7, 8, 9, 10, 11], true), 2);
        assert_eq!(count_reconnects([5; 7], true), 2);
        assert_eq!(count_reconnects([5, 6, 7, 8, 9, 10, 11], false), 0);
        assert_eq!(count_reconnects([5, 6, 20, 21, 40, 41, 60], true), 0);
    }

    /// Polls every 100 ms, and returns the index of the poll and the height of each question.
    fn list_probes(get_unconnected: impl Fn(u64) -> RangeInclusive<u64>) -> Vec<(u64, u64)> {
        let mut prober = Prober::default();
        let poll = |index| {
            let now = Duration::from_millis(100 * index);
            Some((index, prober.select_height(now, get_unconnected(index))?))
        };
        (0..45).filter_map(poll).collect()
    }

    #[test]
    fn full_node_that_advances_or_has_every_block_is_not_asked() {
        assert_eq!(list_probes(|index| 1 + index / 4..=100), []);
        assert_eq!(list_probes(|index| index + 1..=index), []);
    }

    #[test]
    fn sweeps_cover_every_unconnected_block_and_back_off() {
        let expected = [(5, 7), (6, 8), (17, 7), (18, 8), (39, 7), (40, 8)];
        assert_eq!(list_probes(|_| 7..=8), expected);
    }

    #[test]
    fn idle_time_does_not_lengthen_the_first_delay() {
        assert_eq!(list_probes(|index| 7..=6 + index / 35), [(40, 7)]);
    }
}
