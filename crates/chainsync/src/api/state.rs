//! What the API remembers between requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Instant, SystemTime};

use chainsync_core::SyncState;
use parking_lot::Mutex;

use super::admission::Slots;
use super::delays::Delays;
use super::eta::EtaEstimator;
use super::{Access, StatusDocument, TrustDocument};
use crate::NodeHandle;
use crate::descriptors::count_api_descriptors;

/// The HTTP API of one node. Clones share their state.
#[derive(Clone, Debug)]
pub struct Api {
    pub(super) node: NodeHandle,
    pub(super) access: Arc<Mutex<Access>>,
    pub(super) delays: Arc<Delays>,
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
            estimator: Arc::new(EtaEstimator::new(node.chain().block_interval()).into()),
            node,
            access: Arc::default(),
            delays: Arc::new(Delays::new()),
            is_config_current: Arc::new(true.into()),
            connection_limit,
            slots: Slots::new(connection_limit),
            start_time: SystemTime::now(),
        }
    }

    /// Returns the reply to `GET /status`. Each call also samples the commit rate for the ETA.
    pub fn get_status(&self) -> StatusDocument {
        let mut estimator = self.estimator.lock();
        let status = self.node.get_status();
        let sync = &status.sync;
        let snapshot = sync.bootstrap.and_then(|it| it.snapshot);
        estimator.set_base_height(snapshot.map_or(0, |it| it.block.height));
        let (heights, anchor) =
            ((sync.committed.height, sync.commit_limit), self.node.get_anchor());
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

    /// Replaces the tokens for later requests, and the certificate for later connections.
    pub fn set_access(&self, access: Access) {
        *self.access.lock() = access;
    }

    /// Records the outcome of a config reload for `/metrics`.
    pub fn record_reload(&self, is_success: bool) {
        self.is_config_current.store(is_success, Relaxed);
    }
}
