//! What operators see of the full node.

use std::time::{Duration, Instant};

use chainsync_core::{Bottleneck, StallReason, Status, SyncState};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The full node is down once a call has been unanswered for this long.
const REPLY_TIMEOUT: Duration = Duration::from_secs(8);

/// The condition of a sidecar's full node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FullNodeState {
    /// Its RPC interface is unreachable, refuses the calls or does not answer.
    Down,
    /// It has yet to connect blocks that the sidecar offers.
    #[default]
    Behind,
    /// It rejects a block, and the sidecar has no other branch to offer.
    Rejecting,
    /// It has connected every block that the sidecar offers.
    Synced,
}

/// A block that the full node did not accept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    /// The block's height.
    pub height: u64,
    /// The block's hash, in the chain's usual hex spelling.
    pub hash: String,
    /// The full node's reject reason. For `duplicate-invalid`, its log has the original one.
    pub reason: String,
}

/// A snapshot of a sidecar's full node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FullNodeStatus {
    /// Its condition.
    pub state: FullNodeState,
    /// The cause of `state` as a sentence, if one is known.
    pub detail: Option<String>,
    /// The height of its tip in its last reply.
    pub height: Option<u64>,
    /// Blocks that it has rejected since the sidecar started.
    pub rejected_blocks: u64,
    /// The last of them.
    pub last_rejection: Option<Rejection>,
}

/// The sidecar's own heights, as in its last [`Status`].
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Offer {
    pub(super) commit_limit: u64,
    pub(super) downloaded_height: u64,
}

#[derive(Debug, Default)]
struct Observation {
    offer: Offer,
    connected_height: u64,
    status: FullNodeStatus,
    /// When the poll in progress started.
    poll_started_at: Option<Instant>,
    /// The detail that was logged last.
    logged_detail: Option<String>,
}

/// Exchanges status between the driver and the executor's thread, which may be blocked in a call.
#[derive(Debug, Default)]
pub(crate) struct FullNodeMonitor(Mutex<Observation>);

impl FullNodeMonitor {
    /// The highest block of the main log that the full node has connected; 0 while it is down.
    pub(crate) fn get_connected_height(&self) -> u64 {
        self.0.lock().connected_height
    }

    pub(super) fn set_connected_height(&self, height: u64) {
        self.0.lock().connected_height = height;
    }

    pub(super) fn get_offer(&self) -> Offer {
        self.0.lock().offer
    }

    pub(super) fn get_state(&self) -> FullNodeState {
        self.0.lock().status.state
    }

    pub(super) fn update_status(&self, change: impl FnOnce(&mut FullNodeStatus)) {
        change(&mut self.0.lock().status);
    }

    /// Runs `poll`, and reports the full node as down while that takes too long.
    pub(super) fn watch_poll<T>(&self, poll: impl FnOnce() -> T) -> T {
        self.0.lock().poll_started_at = Some(Instant::now());
        let result = poll();
        self.0.lock().poll_started_at = None;
        result
    }

    /// Returns the full node's status, and logs a change. Corrects `sync`, because a sidecar is
    /// synced only while its full node is.
    pub(crate) fn merge_status(&self, sync: &mut Status) -> FullNodeStatus {
        let observation = &mut *self.0.lock();
        observation.offer =
            Offer { commit_limit: sync.commit_limit, downloaded_height: sync.downloaded_height };
        let mut status = observation.status.clone();
        if observation.poll_started_at.is_some_and(|time| time.elapsed() > REPLY_TIMEOUT) {
            status.state = FullNodeState::Down;
            status.detail = Some(format!("the full node has not answered for {REPLY_TIMEOUT:?}"));
        }
        if observation.logged_detail != status.detail {
            match &status.detail {
                Some(detail) => tracing::warn!(height = status.height, "{detail}"),
                None => tracing::info!(height = status.height, "the full node follows the sidecar"),
            }
            observation.logged_detail.clone_from(&status.detail);
        }
        match (status.state, &sync.stall_reason) {
            (_, Some(StallReason::DiskFull { .. } | StallReason::DiskError { .. })) => {}
            (FullNodeState::Down | FullNodeState::Rejecting, _) => {
                let (height, detail) = (sync.executed_height + 1, status.detail.clone());
                sync.stall_reason =
                    Some(StallReason::Executor { height, detail: detail.unwrap_or_default() });
                (sync.state, sync.bottleneck) = (SyncState::Stalled, Bottleneck::Executor);
            }
            (_, Some(StallReason::InvalidBlock { .. })) => status.state = FullNodeState::Rejecting,
            (FullNodeState::Behind, _) if sync.state == SyncState::Synced => {
                (sync.state, sync.bottleneck) = (SyncState::Syncing, Bottleneck::Executor);
            }
            _ => {}
        }
        status
    }
}
