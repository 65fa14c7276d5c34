//! What a [`crate::NodeHandle`] refers to, and the driver's side of it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use chainsync_core::wire::ProtocolKind;
use chainsync_core::{
    BlockHash, BlockId, Bottleneck, Budget, Chain, FleetKeys, HeaderRecord, PeerStatus,
    StallReason, Status, SyncState,
};
use chainsync_store::HashLookup;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, broadcast, watch};

use super::Components;
use crate::block_stream::RangePlan;
use crate::input::{Input, InputSender};
use crate::reader::{BlockReader, Lease, LoadError};
use crate::snapshot::{SnapshotDirectory, SnapshotTransfer};
use crate::{BlockBatch, NodeError, NodeStatus, ReadError, Reload, StoredBody, StoredHeader};

const MEMORY_TIMEOUT: Duration = Duration::from_secs(1);
const MEMORY_RETRY_DELAY: Duration = Duration::from_millis(2);
/// The same for the status that follows a reorg.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_RETRY_DELAY: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub(crate) struct Control {
    pub(super) components: Arc<Components>,
    /// Caps the bodies that clients hold. Peers cannot use it up.
    pub(crate) read_quota: Budget,
    pub(crate) read_pool: crate::worker_pool::WorkerPool,
    /// One for each thread of `read_pool` that may wait for `read_quota`.
    pub(crate) body_read_permits: Arc<Semaphore>,
    pub(crate) listen_addresses: BTreeMap<ProtocolKind, SocketAddr>,
    pub(crate) status: watch::Receiver<NodeStatus>,
    pub(crate) peers: Mutex<Vec<PeerStatus>>,
    /// The anchor of the start, or of the last accepted reload.
    pub(crate) anchor: Mutex<Arc<chainsync_core::Anchor>>,
    pub(crate) reorgs: broadcast::Sender<u64>,
    pub(crate) outcome: OnceLock<Result<(), NodeError>>,
}

impl Control {
    pub(crate) fn chain(&self) -> &Arc<dyn Chain> {
        &self.components.reader.chain
    }

    pub(crate) fn reader(&self) -> &BlockReader {
        &self.components.reader
    }

    pub(crate) fn inputs(&self) -> &InputSender {
        &self.components.inputs
    }

    pub(crate) fn snapshots(&self) -> &SnapshotDirectory {
        &self.components.executor.snapshots
    }

    pub(crate) fn transfer(&self) -> &Arc<SnapshotTransfer> {
        &self.components.executor.transfer
    }

    pub(crate) fn get_fleet_keys(&self) -> FleetKeys {
        *self.components.network.connections.fleet_keys.lock()
    }

    pub(crate) fn set_fleet_keys(&self, keys: FleetKeys) {
        *self.components.network.connections.fleet_keys.lock() = keys;
    }

    pub(crate) fn send_reload(&self, reload: Reload) {
        self.inputs().send(Input::Reload(reload.into(), None));
    }

    /// Gives the `nested` node this node's mirrors of `snapshot`, or none.
    #[cfg(feature = "mirrors")]
    pub(crate) fn share_mirrors(
        &self,
        nested: &Self,
        snapshot: Option<chainsync_core::SnapshotId>,
    ) {
        let locate = |snapshot| self.components.mirrors.locate_snapshot(snapshot);
        let locations = snapshot.map(locate).unwrap_or_default();
        if !nested.components.mirrors.has_locations(&locations) {
            nested.send_reload(Reload::default().mirrors(locations));
        }
    }

    pub(crate) fn read_header(&self, height: u64) -> Result<StoredHeader, ReadError> {
        self.read_offered(height, Self::load_header)
    }

    pub(crate) fn read_body(&self, height: u64) -> Result<StoredBody, ReadError> {
        self.read_offered(height, Self::load_body)
    }

    /// Reads what [`RangePlan::new`] locates, or only the first block while memory is short.
    pub(crate) fn read_batch(
        &self,
        height: u64,
        mut max_count: usize,
        max_length: usize,
    ) -> Result<BlockBatch, ReadError> {
        self.wait_for_memory(height, |reader| {
            let plan =
                RangePlan::new(reader, height, std::mem::replace(&mut max_count, 1), max_length)?;
            plan.load(reader, (&self.read_quota, 0))
        })
    }

    /// Searches the offered chain up to `max_height`.
    pub(crate) fn find_height(
        &self,
        hash: &BlockHash,
        max_height: u64,
    ) -> Result<Option<u64>, ReadError> {
        let max_height = {
            let status = &self.status.borrow().sync;
            max_height.min(status.offered_tip.height.max(status.committed.height))
        };
        let find = |store: &_| Ok(self.reader().hash_index.find_height(store, hash, max_height)?);
        match self.reader().read_store(find) {
            Ok(HashLookup::Found(height)) => Ok(Some(height)),
            Ok(HashLookup::Absent) => Ok(None),
            Ok(HashLookup::Incomplete { indexed_count }) => Err(ReadError::Unavailable {
                reason: format!(
                    "its index of hashes has only {indexed_count} of {max_height} blocks"
                ),
            }),
            Err(error @ LoadError::CorruptHeader { height }) => {
                Err(self.convert_error(error, height))
            }
            Err(error) => Err(self.convert_error(error, max_height)),
        }
    }

    /// Reserves `bytes` that the download does not need, and waits a limited time for them.
    #[cfg(feature = "cli")]
    pub(crate) fn reserve_memory(&self, bytes: usize) -> Option<chainsync_core::Reservation> {
        let reserve = |reader: &BlockReader| {
            let class = chainsync_core::MemoryClass::Auxiliary;
            reader.memory.try_reserve(class, bytes).ok_or(LoadError::NoMemory)
        };
        self.wait_for_memory(0, reserve).ok()
    }

    /// Repeats `load`, which reads from `height`, for a limited time while it lacks memory.
    fn wait_for_memory<T>(
        &self,
        height: u64,
        mut load: impl FnMut(&BlockReader) -> Result<T, LoadError>,
    ) -> Result<T, ReadError> {
        let deadline = Instant::now() + MEMORY_TIMEOUT;
        loop {
            match load(self.reader()) {
                Err(LoadError::NoMemory) if Instant::now() < deadline => {
                    let Components { network, clocks, .. } = &*self.components;
                    network.connections.uplink.record_shortage(clocks.get_uptime());
                    thread::sleep(MEMORY_RETRY_DELAY);
                }
                result => return result.map_err(|error| self.convert_error(error, height)),
            }
        }
    }

    fn load_header(&self, height: u64, committed_height: u64) -> Result<StoredHeader, ReadError> {
        let records = self.components.reader.read_headers(height, 1);
        let records = records.map_err(|error| self.convert_error(error, height))?;
        Ok(describe_header(records.get(0), height, committed_height))
    }

    fn load_body(&self, height: u64, committed_height: u64) -> Result<StoredBody, ReadError> {
        let lease = self.wait_for_memory(height, |reader| {
            Lease::acquire(reader, height, (1, 0), (&self.read_quota, 0))
        })?;
        let record = lease.bodies.headers.get((height - lease.bodies.first_height) as usize);
        let header = describe_header(record, height, committed_height);
        Ok(StoredBody { header, bytes: lease.into_body(height) })
    }

    /// Calls `load` with `height` and the committed height, and refuses what is above the offered
    /// tip. The status is read first, so that a block that a reorg replaces is not called committed.
    fn read_offered<T>(
        &self,
        height: u64,
        load: fn(&Self, u64, u64) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        let result = self.components.reader.check_ancestry(height);
        result.map_err(|error| self.convert_error(error, height))?;
        let deadline = Instant::now() + STATUS_TIMEOUT;
        loop {
            let (has_hidden_blocks, committed_height, offered_tip) = {
                let status = &self.status.borrow().sync;
                let has_hidden_blocks =
                    status.signers.is_follower() || status.offered_tip != status.main_tip;
                (has_hidden_blocks, status.committed.height, status.offered_tip)
            };
            if height <= committed_height || (!has_hidden_blocks && height > offered_tip.height) {
                return load(self, height, committed_height);
            } else if height > offered_tip.height {
                return Err(ReadError::NotFound { height });
            }
            let result = load(self, height, committed_height);
            if !has_hidden_blocks && !matches!(result, Err(ReadError::NotFound { .. })) {
                return result;
            }
            // The main log changes before the status does, so it must still have that tip.
            match self.load_header(offered_tip.height, committed_height) {
                Ok(header) if header.id == offered_tip => return result,
                Ok(_) | Err(ReadError::NotFound { .. }) => thread::sleep(STATUS_RETRY_DELAY),
                Err(error) => return Err(error),
            }
            if Instant::now() > deadline {
                return Err(ReadError::Busy);
            }
        }
    }

    pub(crate) fn convert_error(&self, error: LoadError, height: u64) -> ReadError {
        let is_being_repaired = self.components.reader.request_repair(&error);
        match error {
            LoadError::Missing { .. } if is_being_repaired => ReadError::Corrupt { height },
            // The first read of its index entry failed, or preceded its commit.
            LoadError::Missing { .. } if self.components.reader.is_body_required(height) => {
                ReadError::Unavailable {
                    reason: format!("the body at height {height} was not located"),
                }
            }
            LoadError::Missing { .. } => {
                // A failed store hides the blocks that were not durable, which the status may name.
                let fault = self.components.reader.store.with(|store| {
                    store
                        .check_health()
                        .err()
                        .filter(|_| height > store.get_commit_state().committed.height)
                });
                fault.flatten().map_or(ReadError::NotFound { height }, |error| {
                    ReadError::Unavailable { reason: error.to_string() }
                })
            }
            LoadError::CorruptHeader { .. } | LoadError::CorruptBody { .. } => {
                ReadError::Corrupt { height }
            }
            LoadError::NoMemory => ReadError::Busy,
            LoadError::Closed => ReadError::Unavailable { reason: "it is closed".into() },
            LoadError::Io(error) => ReadError::Unavailable { reason: error.to_string() },
        }
    }
}

fn describe_header(record: HeaderRecord<'_>, height: u64, committed_height: u64) -> StoredHeader {
    StoredHeader {
        id: BlockId { height, hash: record.hash },
        total_work: record.total_work,
        bytes: record.header.to_vec(),
        is_committed: height <= committed_height,
    }
}

/// Whether `sync` makes the node ready, or ends a restore. Both need a checked and complete store.
fn claims_all_blocks(sync: &Status) -> bool {
    use StallReason::{MirrorEnd, MirrorLeftOut};
    sync.state == SyncState::Synced
        || matches!(sync.stall_reason, Some(MirrorEnd { .. } | MirrorLeftOut { .. }))
}

/// Adds the driver's own figures to the coordinator's status.
pub(super) fn build_status(components: &Components, mut sync: Status) -> NodeStatus {
    let (executor, uplink) = (&components.executor, &components.network.connections.uplink);
    let (execution, buffered_bytes) =
        (*components.executor.link.acknowledgement.lock(), components.budget.used());
    let compressor = components.network.server.compressor.as_ref();
    let corruption = components.reader.corruption.get_status();
    let is_complete =
        components.reader.corruption.is_store_complete() && corruption.unrepaired_blocks == 0;
    if !is_complete && claims_all_blocks(&sync) {
        (sync.state, sync.stall_reason) = (SyncState::Syncing, None);
        // Without known damage, the node waits only for its own check of the store.
        sync.bottleneck =
            if corruption.unrepaired_blocks > 0 { Bottleneck::Peers } else { Bottleneck::Disk };
    }
    NodeStatus {
        captured_at: Instant::now(),
        capture_time: std::time::SystemTime::now(),
        corruption,
        last_sync: *components.last_sync.lock(),
        full_node: components.full_node.as_ref().map(|monitor| monitor.merge_status(&mut sync)),
        sync,
        execution,
        buffered_bytes,
        peak_buffered_bytes: components.budget.peak().max(buffered_bytes),
        memory_budget_bytes: components.configured_budget_bytes,
        cached_bytes: components.reader.cache.lock().bytes(),
        executed_bytes: executor.executed_bytes.load(Relaxed),
        read_back_bytes: executor.read_back_bytes.load(Relaxed),
        served_bytes: uplink.get_served_bytes(),
        compression_input_bytes: compressor.map_or(0, |it| it.input_bytes.load(Relaxed)),
        compression_saved_bytes: compressor.map_or(0, |it| it.saved_bytes.load(Relaxed)),
        busy_replies: uplink.get_busy_reply_count(),
        snapshot: components.executor.snapshots.get_newest_manifest(),
        storage_faults: components.storage_fault_count.load(Relaxed),
    }
}
