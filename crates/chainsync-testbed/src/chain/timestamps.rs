//! The timestamp of each block of a segment.

use std::time::Duration;

/// Blocks at the start of a slow segment that are [`SLOW_FACTOR`] times further apart. That takes
/// the native chain's difficulty to its minimum.
const SLOW_BLOCK_COUNT: u64 = 64;
const SLOW_FACTOR: u64 = 4;

/// Evenly spaced timestamps up to the start of the run, then the times at which blocks appear.
#[derive(Clone, Copy, Debug)]
pub(super) struct Timestamps {
    /// The timestamp from which `spacing` counts.
    pub(super) base_timestamp: u64,
    pub(super) spacing: Duration,
    /// Whether the first blocks are spaced so that difficulty falls.
    pub(super) is_slow: bool,
    /// The start of the run. No block through `initial_tip_height` is later.
    pub(super) tip_time: u64,
    pub(super) initial_tip_height: u64,
    /// Time between the blocks above `initial_tip_height`.
    pub(super) growth_interval: Duration,
}

impl Timestamps {
    /// Returns the seconds that the first `count` blocks take.
    pub(super) fn compute_duration(&self, count: u64) -> u64 {
        let slow_count = if self.is_slow { count.min(SLOW_BLOCK_COUNT) } else { 0 };
        multiply_to_seconds(self.spacing, count + slow_count * (SLOW_FACTOR - 1))
    }

    /// Returns the timestamp at `height` of a segment on top of `base_height`.
    pub(super) fn compute_timestamp(&self, base_height: u64, height: u64) -> u64 {
        let spaced = self.base_timestamp + self.compute_duration(height - base_height);
        let grown_count = height.saturating_sub(self.initial_tip_height);
        spaced.min(self.tip_time) + multiply_to_seconds(self.growth_interval, grown_count)
    }
}

fn multiply_to_seconds(interval: Duration, count: u64) -> u64 {
    (interval.as_millis() * u128::from(count) / 1000) as u64
}
