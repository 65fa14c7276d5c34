//! What the API remembers between requests.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use chainsync_core::SyncState;
use parking_lot::Mutex;

use super::StatusDocument;
use crate::NodeHandle;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Long enough to smooth group commits, and short enough to follow a change in block size.
const ESTIMATION_WINDOW: Duration = Duration::from_secs(30);

/// The HTTP API of one node. Clones share their state.
#[derive(Clone, Debug)]
pub struct Api {
    pub(super) node: NodeHandle,
    pub(super) is_config_current: Arc<AtomicBool>,
    estimator: Arc<Mutex<EtaEstimator>>,
}

impl Api {
    /// Creates the API of `node`.
    pub fn new(node: NodeHandle) -> Self {
        Self { node, is_config_current: Arc::new(true.into()), estimator: Arc::default() }
    }

    /// Returns the reply to `GET /status`. Each call also samples the commit rate for the ETA.
    pub fn get_status(&self) -> StatusDocument {
        let mut estimator = self.estimator.lock();
        let status = self.node.get_status();
        let sync = &status.sync;
        let eta =
            estimator.estimate_seconds(Instant::now(), sync.committed.height, sync.commit_limit);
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
    fn estimate_seconds(&mut self, now: Instant, height: u64, target_height: u64) -> Option<u64> {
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
        let (elapsed, block_count) = (now - start, height.saturating_sub(start_height));
        let remaining_count = target_height.saturating_sub(height);
        (block_count > 0 && remaining_count > 0 && elapsed >= SAMPLE_INTERVAL).then(|| {
            (elapsed.as_secs_f64() * remaining_count as f64 / block_count as f64).ceil() as u64
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eta_ignores_header_sync_and_follows_a_rate_change() {
        let (start, mut estimator) = (Instant::now(), EtaEstimator::default());
        let mut sample = |second, height| {
            estimator.estimate_seconds(start + Duration::from_secs(second), height, 10_000)
        };
        assert!((0..=10).all(|second| sample(second, 0).is_none()));
        let etas: Vec<_> = (1..=10).map(|second| sample(10 + second, 100 * second)).collect();
        assert_eq!((etas[0], etas[9]), (Some(99), Some(90)));
        let etas: Vec<_> =
            (1..=100).map(|second| sample(20 + second, 1000 + 10 * second)).collect();
        assert_eq!(etas[99], Some(800));
    }
}
