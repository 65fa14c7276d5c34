//! Tells a replay that makes progress from an executor that fails on the same blocks each time.

use crate::meter::Seconds;

#[derive(Debug, Default)]
pub(super) struct Replay {
    /// The executor's position and the committed height at the start of an unfinished attempt.
    start_heights: Option<(u64, u64)>,
    /// The highest block of all attempts with those heights.
    max_height: u64,
    /// Only blocks above this one are progress. It is twice as far as the earlier attempts got,
    /// because the point of a failure varies.
    repeated_height: u64,
    pub(super) advanced_at: Option<Seconds>,
}

impl Replay {
    pub(super) fn start_attempt(&mut self, height: u64, committed_height: u64) {
        let heights = (height, committed_height);
        if self.start_heights.replace(heights) != Some(heights) {
            self.max_height = height;
        }
        self.repeated_height = 2 * self.max_height - height;
    }

    pub(super) fn record_execution(&mut self, now: Seconds, height: u64, released_height: u64) {
        self.max_height = self.max_height.max(height);
        if height > self.repeated_height {
            self.advanced_at = Some(now);
        }
        self.start_heights.take_if(|_| height >= released_height);
    }
}
