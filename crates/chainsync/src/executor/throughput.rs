//! Decides whether the executor is so far behind that caching new bodies is useless.

use std::time::Duration;

const RATE_WINDOW: Duration = Duration::from_millis(500);
/// New bodies are not cached while the executor needs longer than this for the staged ones.
const MAX_CACHE_WAIT: Duration = Duration::from_secs(1);

/// Measures how fast the executor takes blocks while it has any.
#[derive(Debug, Default)]
pub(super) struct Throughput {
    blocks_per_second: Option<f64>,
    busy_time: Duration,
    block_count: u64,
}

impl Throughput {
    pub(super) fn record_batch(&mut self, block_count: u64, busy_time: Duration) {
        self.block_count += block_count;
        self.busy_time += busy_time;
        if self.busy_time >= RATE_WINDOW {
            let blocks_per_second = Some(self.block_count as f64 / self.busy_time.as_secs_f64());
            *self = Self { blocks_per_second, ..Self::default() };
        }
    }

    pub(super) fn is_backlogged(&self, staged_count: u64) -> bool {
        let limit = self.blocks_per_second.map(|rate| rate * MAX_CACHE_WAIT.as_secs_f64());
        limit.is_some_and(|limit| staged_count as f64 > limit)
    }
}
