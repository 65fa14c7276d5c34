//! The snapshot of a running node.

use std::time::{Duration, Instant, SystemTime};

use chainsync_core::{StallReason, Status, SyncState};

use crate::{Acknowledgement, CorruptionStatus, FullNodeStatus, SnapshotManifest};

/// Longer than the driver ever waits between two snapshots, which is while it reopens the store.
const MAX_SNAPSHOT_AGE: Duration = Duration::from_secs(12);
/// A synced node commits within this time, which an older snapshot cannot show.
const MAX_SYNCED_AGE: Duration = Duration::from_secs(5);

/// A snapshot of a node.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub struct NodeStatus {
    /// State, heights and counters of the sync.
    pub sync: Status,
    /// The executor's last acknowledgement. Its digest belongs to its own `executed_height`.
    pub execution: Acknowledgement,
    /// The highest snapshot that the executor has exported.
    pub snapshot: Option<SnapshotManifest>,
    /// Present if the node is a sidecar.
    pub full_node: Option<FullNodeStatus>,
    /// Bytes of the memory budget that are reserved.
    pub buffered_bytes: usize,
    /// High-water mark of `buffered_bytes`.
    pub peak_buffered_bytes: usize,
    /// The limit of `buffered_bytes`.
    pub memory_budget_bytes: usize,
    /// The part of `buffered_bytes` that holds written bodies for the executor.
    pub cached_bytes: usize,
    /// Body bytes that the executor has taken since start.
    pub executed_bytes: u64,
    /// Body bytes that were read back from disk for the executor since start.
    pub read_back_bytes: u64,
    /// Header and body bytes sent to peers since start.
    pub served_bytes: u64,
    /// Body bytes that this node has tried to compress since start.
    pub compression_input_bytes: u64,
    /// Bytes that compression has removed from its replies since start.
    pub compression_saved_bytes: u64,
    /// Requests that were answered with `Busy` since start.
    pub busy_replies: u64,
    /// Times that a storage fault made the node reopen its store.
    pub storage_faults: u64,
    /// The corruption found in the store.
    pub corruption: CorruptionStatus,
    /// When the syncs of the last commit started, and how long they took.
    pub last_sync: Option<(Instant, Duration)>,
    /// When the coordinator's thread took this snapshot.
    pub captured_at: Instant,
    /// The same by the wall clock, which also runs while the machine is suspended.
    pub(crate) capture_time: SystemTime,
}

impl NodeStatus {
    /// Replaces the state of a snapshot that a blocked or paused coordinator has not renewed.
    pub(crate) fn check_age(mut self) -> Self {
        let age = self.captured_at.elapsed();
        if let Some(lease) = &mut self.sync.signers.lease_milliseconds {
            let age = age.max(self.capture_time.elapsed().unwrap_or_default());
            *lease = lease.saturating_sub(age.as_millis() as u64);
            if *lease == 0 && self.sync.state == SyncState::Synced {
                self.sync.state = SyncState::Syncing;
            }
        }
        if age > MAX_SYNCED_AGE && self.sync.state == SyncState::Synced {
            self.sync.state = SyncState::Syncing;
        }
        if age > MAX_SNAPSHOT_AGE {
            let (height, seconds) = (self.sync.committed.height + 1, age.as_secs());
            self.sync.stall_reason = Some(StallReason::Unresponsive { height, seconds });
            (self.sync.state, self.sync.download_rate) = (SyncState::Stalled, 0.0);
        }
        self
    }
}
