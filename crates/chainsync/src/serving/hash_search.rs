//! Finds the blocks that one client names by hash alone, within a budget of scanned heights.
//!
//! A sequential client is found near its last reply. Any other hash takes a lookup in the index of
//! hashes, and a scan of the heights above that.

use std::time::Duration;

use chainsync_core::TokenBucket;

/// Heights per second that the scans for one client may cover, which takes about 1% of a core.
const SCAN_RATE: f64 = 8e6;

/// The state of one connection's searches.
#[derive(Debug)]
pub(crate) struct HashSearch {
    /// The last height that was served as a header, and as a body.
    pub(super) header_hint: Option<u64>,
    pub(super) body_hint: Option<u64>,
    budget: TokenBucket,
}

impl Default for HashSearch {
    fn default() -> Self {
        Self { header_hint: None, body_hint: None, budget: TokenBucket::new(SCAN_RATE, SCAN_RATE) }
    }
}

impl HashSearch {
    /// Whether the client's requests must wait, because its scans have exceeded their budget.
    pub(super) fn is_in_debt(&mut self, now: Duration) -> bool {
        self.budget.refill(now) < 0.0
    }

    /// Charges a search with its [`chainsync_store::FoundHeights::cost`].
    pub(super) fn charge(&mut self, cost: u64) {
        self.budget.charge(cost as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many searches of `cost` run in 10 s, if one is requested every 1 ms.
    fn count_searches(cost: u64) -> usize {
        let mut search = HashSearch::default();
        let is_run = |milliseconds: &u64| {
            let is_allowed = !search.is_in_debt(Duration::from_millis(*milliseconds));
            if is_allowed {
                search.charge(cost);
            }
            is_allowed
        };
        (0..10_000).filter(is_run).count()
    }

    #[test]
    fn long_scans_are_limited_and_short_ones_are_not() {
        assert_eq!([2_000_000, 0, 1].map(count_searches), [44, 10_000, 10_000]);
    }
}
