//! The state that all threads of a node share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};

use chainsync_core::wire::{Capabilities, Claim, Protocol};
use chainsync_core::{Budget, Chain, Now, Reservation, round_up_capacity};
use chainsync_store::Store;
use parking_lot::{Mutex, RwLock};

use crate::buffer_pool::BufferPool;
use crate::cache::BodyCache;
use crate::driver::InputSender;
use crate::executor::ExecutorLink;
use crate::serving::Uplink;
use crate::worker_pool::WorkerPool;
use crate::write_queue::WriteQueue;
use crate::{BodyDecoder, Node};

/// Concurrent writes. Fewer leave the device idle between two writes.
const WRITER_COUNT: usize = 4;
/// Concurrent reads for the executor, and again for peers.
const READER_COUNT: usize = 4;
const MAX_VERIFIER_COUNT: usize = 16;

/// Returns the number of cores that the process may use.
pub(crate) fn count_cores() -> usize {
    thread::available_parallelism().map_or(2, usize::from)
}

/// Totals for [`crate::NodeStatus`].
#[derive(Debug, Default)]
pub(crate) struct Totals {
    pub(crate) executed_bytes: AtomicU64,
    pub(crate) read_back_bytes: AtomicU64,
    pub(crate) served_bytes: AtomicU64,
    pub(crate) busy_replies: AtomicU64,
    pub(crate) storage_faults: AtomicU64,
}

/// Adds `amount` to one of the [`Totals`].
pub(crate) fn add_to_total(total: &AtomicU64, amount: usize) {
    total.fetch_add(amount as u64, Relaxed);
}

#[derive(Debug)]
pub(crate) struct Workers {
    pub(crate) verifiers: WorkerPool,
    pub(crate) writers: WorkerPool,
    pub(crate) committer: WorkerPool,
    pub(crate) executor_readers: WorkerPool,
    pub(crate) peer_readers: WorkerPool,
}

impl Workers {
    fn start(is_serving: bool, inputs: &InputSender) -> io::Result<Self> {
        let verifier_count = count_cores().min(MAX_VERIFIER_COUNT);
        let peer_reader_count = if is_serving { READER_COUNT } else { 0 };
        Ok(Self {
            verifiers: WorkerPool::start("verifier", verifier_count, inputs)?,
            writers: WorkerPool::start("writer", WRITER_COUNT, inputs)?,
            committer: WorkerPool::start("committer", 1, inputs)?,
            executor_readers: WorkerPool::start("executor-reader", READER_COUNT, inputs)?,
            peer_readers: WorkerPool::start("peer-reader", peer_reader_count, inputs)?,
        })
    }
}

/// Outlives the sessions of a node; see [`crate::driver`].
#[derive(Debug)]
pub(crate) struct Shared {
    pub(crate) chain: Arc<dyn Chain>,
    pub(crate) protocol: Arc<dyn Protocol>,
    pub(crate) capabilities: Capabilities,
    pub(crate) is_serving: bool,
    /// See [`Node::sidecar`].
    pub(crate) sidecar_flush_interval: Option<Duration>,
    /// Identifies this node in handshakes.
    pub(crate) nonce: u64,
    pub(crate) budget: Budget,
    /// The part of the budget that stays free for the head block.
    pub(crate) headroom: usize,
    /// Reserved at start, so that requests in flight never keep a peer from connecting.
    pub(crate) connection_budget: Budget,
    _connection_reservation: Option<Reservation>,
    pub(crate) pool: BufferPool,
    /// Counts the reserved bytes of body requests whose replies have not started.
    pub(crate) unallocated: Budget,
    pub(crate) write_queue: WriteQueue,
    pub(crate) cache: Mutex<BodyCache>,
    /// Users hold the read lock instead of a clone, so that taking the store closes it.
    pub(crate) store: RwLock<Option<Store>>,
    pub(crate) claim: Mutex<Claim>,
    pub(crate) commit_limit: AtomicU64,
    pub(crate) uplink: Uplink,
    pub(crate) executor: ExecutorLink,
    pub(crate) body_decoder: Option<BodyDecoder>,
    pub(crate) workers: Workers,
    pub(crate) totals: Totals,
    /// Reaches whichever session is current.
    pub(crate) inputs: InputSender,
    pub(crate) started_at: Instant,
}

impl Shared {
    pub(crate) fn new(
        node: &Node,
        body_decoder: Option<BodyDecoder>,
        inputs: InputSender,
    ) -> io::Result<Self> {
        let budget = Budget::new(node.memory_budget);
        let headroom = round_up_capacity(node.chain.max_body_length());
        let connection_bytes = node.compute_connection_bytes();
        let is_serving = node.listen_address.is_some();
        Ok(Self {
            chain: node.chain.clone(),
            protocol: node.protocol.clone(),
            capabilities: node.protocol.capabilities(),
            is_serving,
            sidecar_flush_interval: node.sidecar_flush_interval,
            nonce: rand::random(),
            headroom,
            connection_budget: Budget::new(connection_bytes),
            _connection_reservation: budget.try_reserve(connection_bytes, 0),
            pool: BufferPool::new(node.memory_budget - connection_bytes)?,
            unallocated: Budget::new(usize::MAX),
            write_queue: WriteQueue::default(),
            cache: Mutex::default(),
            store: RwLock::default(),
            claim: Mutex::default(),
            commit_limit: AtomicU64::default(),
            uplink: Uplink::new(&budget, headroom, node.upload_limit),
            executor: ExecutorLink::default(),
            body_decoder,
            workers: Workers::start(is_serving, &inputs)?,
            totals: Totals::default(),
            budget,
            inputs,
            started_at: Instant::now(),
        })
    }

    /// Returns the time since the node started.
    pub(crate) fn get_uptime(&self) -> Duration {
        self.started_at.elapsed()
    }

    pub(crate) fn read_clocks(&self) -> Now {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { monotonic: self.get_uptime(), unix_seconds: unix_time.as_secs() }
    }

    /// Runs `operation` on the store, if it is open.
    pub(crate) fn with_store<T>(&self, operation: impl FnOnce(&Store) -> T) -> Option<T> {
        self.store.read().as_ref().map(operation)
    }
}
