//! What the API remembers between requests.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use chainsync_core::SyncState;
use parking_lot::Mutex;

use super::StatusDocument;
use super::admission::Slots;
use crate::NodeHandle;
use crate::descriptors::count_api_descriptors;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Long enough to smooth group commits, and short enough to follow a change in block size.
const ESTIMATION_WINDOW: Duration = Duration::from_secs(30);

/// The HTTP API of one node. Clones share their state.
#[derive(Clone, Debug)]
pub struct Api {
    pub(super) node: NodeHandle,
    pub(super) is_config_current: Arc<AtomicBool>,
    pub(super) connection_limit: usize,
    pub(super) slots: Slots,
    pub(super) start_time: SystemTime,
    estimator: Arc<Mutex<EtaEstimator>>,
}

impl Api {
    /// Creates the API of `node`.
    pub fn new(node: NodeHandle) -> Self {
        let connection_limit = count_api_descriptors();
        Self {
            node,
            is_config_current: Arc::new(true.into()),
            connection_limit,
            slots: Slots::new(connection_limit),
            start_time: SystemTime::now(),
            estimator: Arc::default(),
        }
    }

    /// Returns the reply to `GET /status`. Each call also samples the commit rate for the ETA.
    pub fn get_status(&self) -> StatusDocument {
        let mut estimator = self.estimator.lock();
        let status = self.node.get_status();
        let sync = &status.sync;
        let (heights, totals) =
            ((sync.committed.height, sync.commit_limit), self.node.get_total_bytes());
        let eta = estimator.estimate_seconds(Instant::now(), heights, &totals);
        let eta = eta.filter(|_| sync.state == SyncState::Syncing);
        StatusDocument::new(&status, &**self.node.chain(), eta)
    }

    /// Records the outcome of a config reload for `/metrics`.
    pub fn record_reload(&self, is_success: bool) {
        self.is_config_current.store(is_success, Relaxed);
    }
}

/// Samples of the committed height, oldest first.
#[derive(Debug, Default)]
struct EtaEstimator(VecDeque<(Instant, u64)>);

impl EtaEstimator {
    fn estimate_seconds(
        &mut self,
        now: Instant,
        (height, commit_limit): (u64, u64),
        totals: &BTreeMap<u64, u64>,
    ) -> Option<u64> {
        let samples = &mut self.0;
        if samples.back().is_none_or(|(time, _)| now - *time >= SAMPLE_INTERVAL) {
            samples.push_back((now, height));
        }
        // Leading samples without progress are header sync or a stall, not the commit rate.
        while samples.get(1).is_some_and(|(time, second_height)| {
            now - *time > ESTIMATION_WINDOW || *second_height == samples[0].1
        }) {
            samples.pop_front();
        }
        let (start, start_height) = samples[0];
        let target_height =
            totals.keys().next_back().map_or(commit_limit, |it| commit_limit.max(*it));
        let [first, current, target] =
            [start_height, height, target_height].map(|height| estimate_total(totals, height));
        (first < current && current < target && now - start >= SAMPLE_INTERVAL).then(|| {
            ((now - start).as_secs_f64() * (target - current) / (current - first)).ceil() as u64
        })
    }
}

/// Returns the bytes up to `height`, plus one for each block, so that without `totals` it counts
/// blocks. It is linear between two entries, and continues at the slope of the last tenth.
fn estimate_total(totals: &BTreeMap<u64, u64>, height: u64) -> f64 {
    let find_lower = |height| totals.range(..height).next_back().unwrap_or((&0, &0));
    let (low, high) = match (totals.range(height..).next(), totals.last_key_value()) {
        (Some(high), _) => (find_lower(*high.0), high),
        (None, Some(last)) => (find_lower(last.0 - last.0 / 10), last),
        (None, None) => return height as f64,
    };
    let slope = high.1.saturating_sub(*low.1) as f64 / (high.0 - low.0).max(1) as f64;
    *low.1 as f64 + slope * (height - low.0) as f64 + height as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eta_ignores_header_sync_and_follows_a_rate_change() {
        let (start, mut estimator) = (Instant::now(), EtaEstimator::default());
        let mut sample = |second, height| {
            estimator.estimate_seconds(
                start + Duration::from_secs(second),
                (height, 10_000),
                &BTreeMap::new(),
            )
        };
        assert!((0..=10).all(|second| sample(second, 0).is_none()));
        let etas: Vec<_> = (1..=10).map(|second| sample(10 + second, 100 * second)).collect();
        assert_eq!((etas[0], etas[9]), (Some(99), Some(90)));
        let etas: Vec<_> =
            (1..=100).map(|second| sample(20 + second, 1000 + 10 * second)).collect();
        assert_eq!(etas[99], Some(800));
    }

    #[test]
    fn eta_counts_bytes_on_a_chain_whose_blocks_grow() {
        let totals = BTreeMap::from([(100_000, 100_000_000), (200_000, 100_100_000_000)]);
        let (start, mut estimator) = (Instant::now(), EtaEstimator::default());
        let mut sample = |second, limit, totals| {
            estimator.estimate_seconds(
                start + Duration::from_secs(second),
                (10_000 * second, limit),
                totals,
            )
        };
        assert_eq!(sample(0, 0, &totals), None);
        // At 10 MB/s, and although header sync has not reached the last checkpoint.
        assert_eq!(sample(5, 60_000, &totals), Some(9996));
        assert_eq!(sample(5, 300_000, &totals), Some(19_986));
        assert_eq!(sample(5, 200_000, &BTreeMap::new()), Some(15));
    }
}
