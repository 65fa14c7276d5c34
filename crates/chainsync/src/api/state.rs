//! What the API remembers between requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Instant, SystemTime};

use chainsync_core::{BootstrapState, SyncState};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::admission::{BudgetShare, Slots};
use super::delays::Delays;
use super::eta::EtaEstimator;
use super::unread_replies::UnreadReplies;
use super::{Access, StatusDocument, TrustDocument};
use crate::NodeHandle;
use crate::descriptors::count_api_descriptors;

/// The HTTP API of one node. Clones share their state.
#[derive(Clone, Debug)]
pub struct Api {
    pub(super) node: NodeHandle,
    pub(super) access: watch::Sender<Access>,
    pub(super) delays: Arc<Delays>,
    pub(super) is_config_current: Arc<AtomicBool>,
    pub(super) connection_limit: usize,
    pub(super) slots: Slots,
    /// For the bytes that the kernel has not sent.
    pub(super) unsent_share: BudgetShare,
    pub(super) unread_replies: UnreadReplies,
    pub(super) start_time: SystemTime,
    estimator: Arc<Mutex<EtaEstimator>>,
}

impl Api {
    /// Creates the API of `node`.
    pub fn new(node: NodeHandle) -> Self {
        let connection_limit = count_api_descriptors();
        let create_share = |divisor| BudgetShare::new(&node.control().reader().memory, divisor);
        let (buffer_share, unsent_share) = (create_share(16), create_share(32));
        let unread_replies = UnreadReplies::new(create_share(16));
        Self {
            estimator: Arc::new(EtaEstimator::new(node.chain().block_interval()).into()),
            node,
            access: watch::Sender::default(),
            delays: Arc::new(Delays::new()),
            is_config_current: Arc::new(true.into()),
            connection_limit,
            slots: Slots::new(connection_limit, buffer_share),
            unsent_share,
            unread_replies,
            start_time: SystemTime::now(),
        }
    }

    /// Returns the reply to `GET /status`. Each call also samples the commit rate for the ETA.
    pub fn get_status(&self) -> StatusDocument {
        let mut estimator = self.estimator.lock();
        let status = self.node.get_status();
        let sync = &status.sync;
        let has_snapshot = sync.bootstrap.is_some_and(|it| it.state == BootstrapState::Imported)
            && sync.executed_height > 0;
        estimator.set_has_snapshot(has_snapshot);
        // Such a node fetches later and earlier bodies at once, and its commits follow the earlier ones.
        let height = match has_snapshot {
            true => sync.executed_height.saturating_sub(sync.count_backfill_blocks()),
            false => sync.committed.height,
        };
        let (heights, anchor) = ((height, sync.commit_limit), self.node.get_anchor());
        let eta = estimator.estimate_seconds(Instant::now(), heights, &anchor.total_bytes);
        let eta = eta.or(sync.bootstrap.and_then(|it| it.eta_seconds));
        let eta = eta.filter(|_| sync.state == SyncState::Syncing);
        StatusDocument::new(
            &status,
            &**self.node.chain(),
            eta,
            TrustDocument::new(&self.node, &anchor),
        )
    }

    /// Replaces the tokens, which ends the reads of a removed one, and the certificate for later
    /// connections.
    pub fn set_access(&self, access: Access) {
        access.copy_certificate(&self.access.send_replace(access.clone()));
    }

    /// Records the outcome of a config reload for `/metrics`.
    pub fn record_reload(&self, is_success: bool) {
        self.is_config_current.store(is_success, Relaxed);
    }
}
