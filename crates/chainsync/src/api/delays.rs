//! How late a node gets, commits and syncs blocks. All values come from its snapshots, so the
//! download does no work for them, and a time is exact to the 50 ms between two snapshots.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::{Instant, UNIX_EPOCH};

use chainsync_core::SyncState;
use parking_lot::Mutex;
use prometheus::{Histogram, HistogramOpts, exponential_buckets};
use serde::{Deserialize, Serialize};

use crate::NodeHandle;

const MAX_ARRIVAL_COUNT: usize = 128;
/// Bounds the rises of the commit limit that wait for their commit.
const MAX_PENDING_COUNT: usize = 1024;

/// An item of the reply to `GET /arrivals`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// The node's `downloaded_height`.
    pub height: u64,
    /// When it first rose to that height, by the node's wall clock.
    pub unix_milliseconds: u64,
}

#[derive(Debug)]
pub(super) struct Delays {
    /// In ascending order of height.
    pub(super) arrivals: Mutex<VecDeque<Arrival>>,
    arrival_delay: Histogram,
    commit_delay: Histogram,
    sync_duration: Histogram,
}

fn create_histogram(name: &str, help: &str, (first_bound, count): (f64, usize)) -> Histogram {
    let buckets = exponential_buckets(first_bound, 2.0, count).expect("the bounds are positive");
    Histogram::with_opts(HistogramOpts::new(name, help).buckets(buckets))
        .expect("the name is valid")
}

impl Delays {
    pub(super) fn new() -> Self {
        Self {
            arrivals: Mutex::default(),
            arrival_delay: create_histogram(
                "block_arrival_delay_seconds",
                "Time from a new block's timestamp until its body is stored.",
                (0.125, 12),
            ),
            commit_delay: create_histogram(
                "commit_delay_seconds",
                "Time from a rise of the commit limit until that block is committed.",
                (0.0625, 10),
            ),
            sync_duration: create_histogram(
                "fsync_duration_seconds",
                "Time that the syncs of one commit take.",
                (0.001, 14),
            ),
        }
    }

    pub(super) fn list_histograms(&self) -> [Histogram; 3] {
        [&self.arrival_delay, &self.commit_delay, &self.sync_duration].map(Histogram::clone)
    }

    /// Blocks count only once the node has been synced, since those of a catch-up say nothing about its delay.
    pub(super) async fn observe_node(&self, node: &NodeHandle) -> Infallible {
        let (mut snapshots, mut previous) = (node.watch_status(), node.get_status());
        let (mut was_synced, mut limits) = (false, VecDeque::<(u64, Instant)>::new());
        while snapshots.changed().await.is_ok() {
            let status = snapshots.borrow_and_update().clone();
            let (sync, now) = (&status.sync, status.captured_at);
            if let Some((_, duration)) =
                status.last_sync.filter(|it| Some(*it) != previous.last_sync)
            {
                self.sync_duration.observe(duration.as_secs_f64());
            }
            limits.retain(|(height, _)| *height <= sync.commit_limit);
            if was_synced
                && sync.commit_limit > previous.sync.commit_limit
                && limits.len() < MAX_PENDING_COUNT
            {
                limits.push_back((sync.commit_limit, now));
            }
            let committed_count =
                limits.partition_point(|(height, _)| *height <= sync.committed.height);
            for (_, allowed_at) in limits.drain(..committed_count) {
                self.commit_delay.observe((now - allowed_at).as_secs_f64());
            }
            let height = sync.get_stored_height();
            if was_synced && height > previous.sync.get_stored_height() {
                let time = status.capture_time.duration_since(UNIX_EPOCH).unwrap_or_default();
                self.record_arrival(
                    node,
                    Arrival { height, unix_milliseconds: time.as_millis() as u64 },
                )
                .await;
            }
            was_synced |= sync.state == SyncState::Synced;
            previous = status;
        }
        std::future::pending().await
    }

    async fn record_arrival(&self, node: &NodeHandle, arrival: Arrival) {
        {
            let mut arrivals = self.arrivals.lock();
            // A height that is downloaded again after a reorg or a rejection is not late.
            if arrivals.back().is_some_and(|last| last.height >= arrival.height) {
                return;
            }
            let excess_count = (arrivals.len() + 1).saturating_sub(MAX_ARRIVAL_COUNT);
            arrivals.drain(..excess_count);
            arrivals.push_back(arrival);
        }
        let read_timestamp = move |node: &NodeHandle| {
            let header = node.read_header(arrival.height).ok()?;
            Some(node.chain().parse_header(&header.bytes).timestamp)
        };
        if let Ok(Some(timestamp)) = node.run_reads(read_timestamp).await {
            let delay = arrival.unix_milliseconds.saturating_sub(timestamp.saturating_mul(1000));
            self.arrival_delay.observe(delay as f64 / 1000.0);
        }
    }
}
