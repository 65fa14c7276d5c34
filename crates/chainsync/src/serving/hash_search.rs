//! Finds the blocks that one client names by hash alone, within a budget of scanned heights.
//!
//! A sequential client is found near its last reply. Any other hash takes a scan from the tip, which
//! for an unknown one covers the whole chain.

use std::time::Duration;

use chainsync_core::TokenBucket;

/// Heights per second that the scans for one client may cover, which takes about 1% of a core.
const SCAN_RATE: f64 = 8e6;
/// The heights from a hint on that the store examines before it scans.
const HINT_LENGTH: u64 = 2048;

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

    /// Charges the search that found `heights` in a log of `header_count`, starting at `hint`.
    pub(super) fn charge(&mut self, heights: &[Option<u64>], hint: Option<u64>, header_count: u64) {
        let is_near_hint =
            |height: u64| hint.is_some_and(|hint| (hint..hint + HINT_LENGTH).contains(&height));
        let scanned = heights.iter().filter(|height| !height.is_some_and(is_near_hint));
        let lowest_height = scanned.map(|height| height.unwrap_or(0)).min();
        self.budget.charge(lowest_height.map_or(0, |it| header_count.saturating_sub(it)) as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER_COUNT: u64 = 2_000_000;

    /// Returns how many searches that find `height` run in 10 s, if one is requested every 1 ms.
    fn count_searches(height: Option<u64>, hint: Option<u64>) -> usize {
        let mut search = HashSearch::default();
        let is_run = |milliseconds: &u64| {
            let is_allowed = !search.is_in_debt(Duration::from_millis(*milliseconds));
            if is_allowed {
                search.charge(&[height], hint, HEADER_COUNT);
            }
            is_allowed
        };
        (0..10_000).filter(is_run).count()
    }

    #[test]
    fn unknown_and_distant_hashes_are_limited_and_near_ones_are_not() {
        assert_eq!(count_searches(None, Some(5)), 44);
        assert_eq!(count_searches(Some(0), Some(5)), 44);
        assert_eq!(count_searches(Some(6), Some(5)), 10_000);
        assert_eq!(count_searches(Some(HEADER_COUNT - 1), None), 10_000);
    }
}
