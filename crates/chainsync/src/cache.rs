//! Written bodies that stay in memory until the executor takes them. See `journal/cache.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::Budget;

use crate::bodies::Bodies;
use crate::shared_reads::SharedReads;

/// Keeps the number of mappings far below the kernel's default limit of 65,530.
const MAX_RUN_COUNT: usize = 16_384;
/// The cache holds at most the bytes that arrive in this time, which covers the differences
/// between the peers' delays and the wait for a commit. More would only keep runs that slow peers
/// deliver long before they are due.
const ARRIVAL_WINDOW: Duration = Duration::from_millis(500);
/// The least value of that limit.
const MIN_LIMIT_BYTES: usize = 128 << 20;

/// Runs of the selected chain by first height. They may overlap after a repair.
#[derive(Debug, Default)]
pub(crate) struct BodyCache {
    /// Evicted before any run.
    pub(crate) shared_reads: SharedReads,
    runs: BTreeMap<u64, Arc<Bodies>>,
    bytes: usize,
    /// The executor has taken every block up to this height.
    taken_height: u64,
    /// The executor is so far behind that a new run would occupy memory for seconds.
    is_backlogged: bool,
    /// Bytes offered in the previous and in the current [`ARRIVAL_WINDOW`].
    arrived_bytes: [usize; 2],
    window_end: Duration,
}

impl BodyCache {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Keeps `bodies` if the executor is likely to need them soon.
    pub(crate) fn insert(&mut self, mut bodies: Bodies) {
        // The ranges of many small blocks would otherwise add up to memory outside the budget.
        let bytes = bodies.reservation.bytes() + size_of_val(&bodies.ranges[1..]);
        self.arrived_bytes[1] += bytes;
        if self.is_backlogged
            || bodies.last_height() <= self.taken_height
            || !bodies.reservation.try_grow_to(bytes, 0)
        {
            return;
        }
        self.remove(bodies.first_height);
        self.bytes += bodies.reservation.bytes();
        self.runs.insert(bodies.first_height, Arc::new(bodies));
        self.evict_while(|cache| cache.runs.len() > MAX_RUN_COUNT);
    }

    /// Returns the run that contains `height`.
    pub(crate) fn get(&self, height: u64) -> Option<Arc<Bodies>> {
        let (_, bodies) = self.runs.range(..=height).next_back()?;
        (height <= bodies.last_height()).then(|| bodies.clone())
    }

    /// Returns the first height of the next run above `height`.
    pub(crate) fn find_next_height(&self, height: u64) -> Option<u64> {
        self.runs.range(height + 1..).next().map(|(first_height, _)| *first_height)
    }

    /// Drops the runs that the executor has taken in full.
    pub(crate) fn advance(&mut self, taken_height: u64, is_backlogged: bool) {
        (self.taken_height, self.is_backlogged) = (taken_height, is_backlogged);
        while let Some((&first_height, bodies)) = self.runs.first_key_value()
            && bodies.last_height() <= taken_height
        {
            self.remove(first_height);
        }
    }

    /// Drops every run with a block above `height`.
    pub(crate) fn truncate(&mut self, height: u64) {
        let stale_runs = self.runs.values().filter(|bodies| bodies.last_height() > height);
        let first_heights: Vec<_> = stale_runs.map(|bodies| bodies.first_height).collect();
        first_heights.into_iter().for_each(|first_height| self.remove(first_height));
    }

    /// Drops the highest runs beyond the bytes of one [`ARRIVAL_WINDOW`]. `now` is the uptime.
    pub(crate) fn enforce_limit(&mut self, now: Duration) {
        self.shared_reads.remove_expired(now);
        if now >= self.window_end {
            self.arrived_bytes = [self.arrived_bytes[1], 0];
            self.window_end = now + ARRIVAL_WINDOW;
        }
        let limit = self.arrived_bytes.into_iter().fold(MIN_LIMIT_BYTES, usize::max);
        self.evict_while(|cache| cache.bytes > limit);
    }

    /// Drops the highest runs until `budget` has `free_bytes` available.
    pub(crate) fn evict_runs(&mut self, budget: &Budget, free_bytes: usize) {
        self.shared_reads.evict_while(|_| budget.available() < free_bytes);
        self.evict_while(|_| budget.available() < free_bytes);
    }

    fn evict_while(&mut self, should_evict: impl Fn(&Self) -> bool) {
        while let Some((&first_height, _)) = self.runs.last_key_value()
            && should_evict(self)
        {
            self.remove(first_height);
        }
    }

    fn remove(&mut self, first_height: u64) {
        if let Some(bodies) = self.runs.remove(&first_height) {
            self.bytes -= bodies.reservation.bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use chainsync_core::HeaderRecords;

    use super::*;
    use crate::buffer_pool::BufferPool;

    /// Caches runs of 10 blocks and a quarter of `budget` that start at heights 1, 11, 21 and 31.
    fn fill_cache(cache: &mut BodyCache, budget: &Budget) {
        for first_height in [21, 1, 31, 11] {
            cache.insert(Bodies {
                first_height,
                headers: HeaderRecords::with_capacity(1, 0),
                ranges: vec![0..0; 10],
                outputs: None,
                buffer: BufferPool::new(0).unwrap().allocate(0).unwrap(),
                reservation: budget
                    .try_reserve(budget.limit() / 4 - 9 * size_of::<std::ops::Range<usize>>(), 0)
                    .unwrap(),
            });
        }
    }

    #[test]
    fn highest_taken_and_stale_runs_are_dropped() {
        let (mut cache, budget) = (BodyCache::default(), Budget::new(4000));
        fill_cache(&mut cache, &budget);
        cache.evict_runs(&budget, 500);
        assert!(cache.get(30).is_some() && cache.get(31).is_none());
        cache.advance(15, false);
        cache.truncate(25);
        assert_eq!(cache.runs.keys().collect::<Vec<_>>(), [&11]);
        assert_eq!((cache.bytes(), budget.used()), (1000, 1000));
    }

    #[test]
    fn cache_shrinks_to_the_recent_arrivals() {
        let (mut cache, budget) = (BodyCache::default(), Budget::new(2 * MIN_LIMIT_BYTES));
        fill_cache(&mut cache, &budget);
        cache.enforce_limit(ARRIVAL_WINDOW);
        assert_eq!(cache.runs.len(), 4);
        cache.enforce_limit(2 * ARRIVAL_WINDOW);
        assert_eq!(cache.runs.keys().collect::<Vec<_>>(), [&1, &11]);
    }

    #[test]
    fn nothing_is_cached_for_a_backlogged_executor() {
        let (mut cache, budget) = (BodyCache::default(), Budget::new(4000));
        cache.advance(0, true);
        fill_cache(&mut cache, &budget);
        assert_eq!(budget.used(), 0);
    }
}
