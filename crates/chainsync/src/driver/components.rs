//! Builds the parts of a node that outlive its sessions. Each gets only the handles that it uses.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use chainsync_core::connection::Context;
use chainsync_core::{Budget, MemoryClass, Reservation};
use parking_lot::Mutex;

use super::Engine;
use crate::Node;
use crate::Resolver;
use crate::buffer_pool::BufferPool;
use crate::coalescing::Coalescing;
use crate::compression::Compressor;
use crate::executor::{ExecutorContext, ParallelStage};
use crate::full_node::FullNodeMonitor;
use crate::input::InputSender;
use crate::net::{NetworkContext, SubflowListener};
use crate::pruned_bodies::PrunedBodies;
use crate::reader::BlockReader;
use crate::serving::Server;
use crate::snapshot::SnapshotRouter;
use crate::store_slot::StoreSlot;
use crate::system::{Clocks, count_cores};
use crate::transactions::TransactionRelay;
use crate::verifier::Verifier;
use crate::worker_pool::WorkerPool;
use crate::write_queue::Writer;

/// Concurrent writes for each disk. Fewer leave the device idle between two writes.
const WRITER_COUNT: usize = 4;
/// Concurrent reads for the executor, and again for peers and for headers.
const READER_COUNT: usize = 4;
const MAX_VERIFIER_COUNT: usize = 16;

/// Visible to the driver alone.
#[derive(Debug)]
pub(super) struct Components {
    pub(super) clocks: Clocks,
    pub(super) budget: Budget,
    /// Whether this is the node of another node's snapshot transfer.
    pub(super) is_nested: bool,
    /// The limit of `budget` plus the heap's slack.
    pub(super) configured_budget_bytes: usize,
    pub(super) reader: Arc<BlockReader>,
    pub(super) network: Arc<NetworkContext>,
    pub(super) executor: Arc<ExecutorContext>,
    pub(super) full_node: Option<Arc<FullNodeMonitor>>,
    pub(super) relay: Arc<Mutex<TransactionRelay>>,
    pub(super) committer: WorkerPool,
    pub(super) header_readers: WorkerPool,
    /// Saves the cache files, whose syncs must not delay a commit.
    pub(super) cache_writer: WorkerPool,
    pub(super) resolver: Arc<dyn Resolver>,
    #[cfg(feature = "mirrors")]
    pub(super) mirrors: crate::mirror_peer::Mirrors,
    /// Reaches whichever session is current.
    pub(super) inputs: InputSender,
    pub(super) storage_fault_count: AtomicU64,
    /// See [`crate::NodeStatus::last_sync`].
    pub(super) last_sync: Arc<Mutex<Option<(Instant, std::time::Duration)>>>,
    /// Covers [`NetworkContext::connection_budget`].
    _connection_reservation: Option<Reservation>,
}

impl Components {
    /// A node that is nested in `outer` shares its memory, uplink and listener of subflows.
    pub(super) fn new(
        node: &Node,
        engine: &mut Engine,
        inputs: InputSender,
        outer: Option<&Self>,
    ) -> io::Result<Self> {
        let connection_bytes = node.compute_connection_bytes();
        let (clocks, pool, context) = match outer {
            Some(outer) => outer.share_resources(node),
            None => create_resources(node)?,
        };
        let budget = context.memory.budget().clone();
        *context.fleet_keys.lock() = node.fleet_keys;
        let relay =
            Arc::new(Mutex::new(TransactionRelay::new(node.chain.clone(), &context.memory)));
        let (stage, full_node) = match engine {
            Engine::Embedded(executor) => (executor.get_parallel_stage(), None),
            Engine::Null => (None, None),
            #[cfg(feature = "full-node")]
            Engine::FullNode(_) => (None, Some(Arc::new(FullNodeMonitor::new(relay.clone())))),
        };
        let reader = Arc::new(create_reader(node, &context, pool, &inputs));
        let executor_readers =
            Arc::new(WorkerPool::start("executor-reader", READER_COUNT, &inputs)?);
        let coalescing = Arc::<Coalescing>::default();
        let verifier =
            create_verifier(node, &reader, &executor_readers, &coalescing, stage.clone())?;
        let executor = ExecutorContext::new(node, reader.clone(), executor_readers, stage)?;
        let create_subflow_listener = || {
            SubflowListener::with_budget(
                node.config.max_subflows,
                budget.create_share(budget.limit() / 4),
                reader.memory.get_headroom(MemoryClass::Body),
            )
        };
        let network = NetworkContext {
            server: Arc::new(create_server(node, &reader, &context, clocks)?),
            connections: Arc::new(context),
            clocks,
            protocols: node.protocols.clone(),
            coalescing,
            nonce: rand::random(),
            own_addresses: Default::default(),
            subflows: outer.map_or_else(create_subflow_listener, |it| it.network.subflows.clone()),
            snapshots: Arc::new(SnapshotRouter::new(node, &executor)),
            connection_budget: Budget::new(connection_bytes),
            unsent_budget: budget.create_share(budget.limit() / 16),
            pool: reader.pool.clone(),
            verifier: Arc::new(verifier),
        };
        Ok(Self {
            clocks,
            reader,
            network: Arc::new(network),
            executor: Arc::new(executor),
            full_node,
            relay,
            header_readers: WorkerPool::start("header-reader", READER_COUNT, &inputs)?,
            committer: WorkerPool::start("committer", 1, &inputs)?,
            cache_writer: WorkerPool::start("cache-writer", 1, &inputs)?,
            inputs,
            resolver: node.resolver.clone(),
            #[cfg(feature = "mirrors")]
            mirrors: crate::mirror_peer::Mirrors::new(node.mirrors.clone()),
            last_sync: Arc::default(),
            storage_fault_count: AtomicU64::default(),
            _connection_reservation: budget.try_reserve(connection_bytes, 0),
            is_nested: outer.is_some(),
            configured_budget_bytes: node.memory_budget,
            budget,
        })
    }

    /// The nested `node` leaves the reserve of this node's head run free.
    fn share_resources(&self, node: &Node) -> (Clocks, BufferPool, Context) {
        let Context { memory, uplink, unallocated, .. } = &*self.network.connections;
        let headroom = memory.get_headroom(MemoryClass::Auxiliary);
        let budget = self.budget.create_partition(node.memory_budget, headroom);
        let context = Context {
            uplink: uplink.clone(),
            unallocated: unallocated.clone(),
            ..Context::new(node.chain.clone(), budget, None)
        };
        (self.clocks, self.reader.pool.clone(), context)
    }
}

fn create_resources(node: &Node) -> io::Result<(Clocks, BufferPool, Context)> {
    let budget = Budget::new(node.compute_reservable_budget());
    let pool = BufferPool::new(budget.limit() - node.compute_connection_bytes())?;
    let context = Context::new(node.chain.clone(), budget, node.upload_limit);
    Ok((Clocks { started_at: Instant::now() }, pool, context))
}

fn create_verifier(
    node: &Node,
    reader: &BlockReader,
    executor_readers: &Arc<WorkerPool>,
    coalescing: &Arc<Coalescing>,
    stage: Option<ParallelStage>,
) -> io::Result<Verifier> {
    let disk_count = node.store_options.segment_directories.as_ref().map_or(0, Vec::len).max(1);
    let writers = WorkerPool::start("writer", WRITER_COUNT * disk_count, &reader.inputs)?;
    let writer =
        Writer::new(reader.store.clone(), writers, executor_readers.clone(), coalescing.clone());
    let thread_count = count_cores().min(MAX_VERIFIER_COUNT);
    Ok(Verifier {
        pool: reader.pool.clone(),
        chain: node.chain.clone(),
        workers: WorkerPool::start("verifier", thread_count, &reader.inputs)?,
        writer: Arc::new(writer),
        is_serving_archive: node.config.is_serving && node.config.retain_blocks.is_none(),
        stage,
        memory: reader.memory.clone(),
        pruned: reader.pruned.clone(),
    })
}

fn create_reader(
    node: &Node,
    context: &Context,
    pool: BufferPool,
    inputs: &InputSender,
) -> BlockReader {
    BlockReader {
        chain: node.chain.clone(),
        memory: context.memory.clone(),
        pool,
        cache: Default::default(),
        pruned: Arc::new(PrunedBodies::new(&context.memory, &*node.chain)),
        assemblies: context.assemblies.clone(),
        outlines: Default::default(),
        store: StoreSlot::default(),
        hash_index: Default::default(),
        corruption: Default::default(),
        inputs: inputs.clone(),
    }
}

fn create_server(
    node: &Node,
    reader: &Arc<BlockReader>,
    context: &Context,
    clocks: Clocks,
) -> io::Result<Server> {
    let thread_count = if node.config.is_serving { READER_COUNT } else { 0 };
    let workers = WorkerPool::start_with_low_priority("peer-reader", thread_count, &reader.inputs)?;
    let (memory, pool) = (reader.memory.clone(), reader.pool.clone());
    let compressor =
        node.uses_compression.then(|| Compressor::new(memory, pool, clocks, READER_COUNT));
    Ok(Server::new(reader.clone(), context.uplink.clone(), workers, clocks, compressor))
}
