//! Keeps each payment in a write-ahead log until a commit or expiry ends it. Unless it is replaced,
//! returns it to the mempool whenever that loses it. See `journal/payment-log.md`.

mod admission;
mod ancestors;
mod arrival;
mod calls;
mod commit_barrier;
mod endpoint;
mod gate;
mod index;
mod input_locks;
mod json_array;
mod log;
mod mempool_file;
mod migration;
#[cfg(test)]
mod model_tests;
mod notification;
mod observer;
mod order;
mod originals;
mod precedence;
mod proxy_error;
mod record;
mod recovery;
mod replay;
mod scanner;
mod submission;
mod subscriber;
#[cfg(all(test, feature = "presets"))]
mod tests;
mod tracker;
mod uncommitted_blocks;
mod view;
mod waiting;
mod wallet;
mod writer;

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::MemoryClass;
use chainsync_store::Store;
use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;

use self::ancestors::AncestorLogger;
use self::commit_barrier::CommitBarrier;
use self::endpoint::Endpoint;
use self::gate::ReplayGate;
use self::input_locks::InputLocks;
use self::log::{FILE_NAME, LogError, PaymentLog};
use self::subscriber::Subscriber;
use self::tracker::PaymentTracker;
use self::uncommitted_blocks::MAX_UNCOMMITTED_COUNT;
pub(super) use self::view::LogView;
use self::writer::LogWriter;
use super::listing::ListingError;
use super::reply::RpcError;
use super::rpc::RpcClient;
use super::status::ClosePayments;
use super::{FullNode, FullNodeMonitor};
use crate::executor::ExecutorContext;
use crate::net::bind_listener;
use crate::reader::{BlockReader, LoadError};
use crate::worker_pool::{spawn_task, spawn_thread};
use crate::{Node, NodeError};

/// A payment of this age is no longer replayed. It is the default of a full node's `mempoolexpiry`.
const EXPIRY: Duration = Duration::from_secs(14 * 24 * 3600);
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Why a poll of the tracker ended early, or the ancestors of a payment are not logged.
#[derive(Debug, thiserror::Error)]
enum TrackError {
    #[error("the full node {0}")]
    Rpc(#[from] RpcError),
    #[error("the full node {0}")]
    Listing(ListingError),
    #[error("cannot update {FILE_NAME}: {0}")]
    Log(#[from] LogError),
    #[error("cannot read a block: {0:?}")]
    Store(LoadError),
    #[error("the full node's tip or mempool has changed during each lookup")]
    Changed,
    #[error("another request is spending an input of an ancestor")]
    Locked,
    #[error("the full node has over {MAX_UNCOMMITTED_COUNT} blocks that are not committed")]
    TooManyUncommittedBlocks,
    #[error("memory_budget has no room for the transactions of the full node's blocks")]
    NoMemory,
}

impl From<LoadError> for TrackError {
    fn from(error: LoadError) -> Self {
        Self::Store(error)
    }
}

impl From<ListingError> for TrackError {
    fn from(error: ListingError) -> Self {
        match error {
            ListingError::Rpc(error) => Self::Rpc(error),
            error => Self::Listing(error),
        }
    }
}

impl TrackError {
    fn is_transient(&self) -> bool {
        matches!(self, Self::Store(_) | Self::Changed | Self::Locked)
            || matches!(self, Self::Rpc(error) if error.is_transient())
    }

    /// Whether the status shows it. The full node's state covers the other failures of its RPC.
    fn is_reported(&self) -> bool {
        !matches!(self, Self::Rpc(error) if !matches!(error, RpcError::Forbidden { .. }))
    }
}

/// What the tracker, the endpoint and the subscriber share.
struct Shared {
    reader: Arc<BlockReader>,
    monitor: Arc<FullNodeMonitor>,
    log: Arc<Mutex<PaymentLog>>,
    input_locks: Arc<InputLocks>,
    ancestors: AncestorLogger,
    gate: ReplayGate,
    commit_barrier: CommitBarrier,
    /// See [`FullNode::wallet_broadcast`].
    wallet_broadcast: Option<bool>,
}

/// The recovered log and the bound endpoint, before their threads start.
pub(crate) struct PaymentService {
    context: Arc<ExecutorContext>,
    monitor: Arc<FullNodeMonitor>,
    full_node: FullNode,
    log: Arc<Mutex<PaymentLog>>,
    listener: Option<TcpListener>,
    /// Dropped once the listener and its connections are closed.
    network_exit: Sender<()>,
}

/// The tracker may be in a call for minutes, so it is not awaited.
#[derive(Debug)]
struct PaymentCloser {
    log: Arc<Mutex<PaymentLog>>,
    network_exit: Receiver<()>,
}

impl ClosePayments for PaymentCloser {
    fn close_payments(&self) {
        self.network_exit.recv().ok();
        self.log.lock().close_file();
    }
}

impl PaymentService {
    /// Opens the log in the directory that `store` has locked.
    pub(crate) fn open(
        context: Arc<ExecutorContext>,
        monitor: Arc<FullNodeMonitor>,
        node: &Node,
        store: &Store,
        full_node: FullNode,
    ) -> Result<Self, NodeError> {
        let memory = &context.reader.memory;
        let open_log = || {
            let directory = store.get_directory().get_stable_path();
            let file_system = node.store_options.file_system.pin_directory(&directory)?;
            // Only commits free the index, so it must leave memory for them.
            let share = memory.budget().create_share(node.memory_budget / 4);
            let headroom = memory.get_headroom(MemoryClass::Auxiliary);
            let mut log = PaymentLog::open(file_system.clone(), &directory, (share, headroom))?;
            migration::import_saved_files(&mut log, &*file_system, &directory)?;
            Ok(log)
        };
        let mut log = open_log().map_err(|error: LogError| NodeError::Store {
            path: node.data_directory.clone(),
            reason: format!("{FILE_NAME}: {error}"),
        })?;
        monitor.update_status(|it| it.transactions.logged_count = log.index.count_payments());
        log.index.listener = Some(monitor.relay.clone());
        let log = Arc::new(Mutex::new(log));
        let bind_address = |address| {
            let key = "full_node.rpc_listen_address";
            bind_listener(address).map_err(|error| NodeError::Listen {
                key,
                address,
                reason: error.to_string(),
            })
        };
        let listener = full_node.rpc_listen_address.map(bind_address).transpose()?;
        let (network_exit, receiver) = crossbeam_channel::bounded(0);
        let closer = PaymentCloser { log: log.clone(), network_exit: receiver };
        *monitor.payments.lock() = Some(Box::new(closer));
        Ok(Self { context, monitor, full_node, log, listener, network_exit })
    }

    pub(crate) fn create_view(&self) -> LogView {
        LogView(self.log.clone())
    }

    /// Starts threads that end when the node stops.
    pub(crate) fn start_threads(self) -> io::Result<()> {
        let Self { context, monitor, full_node, log, listener, network_exit } = self;
        let reader = context.reader.clone();
        // After a rewind, this must precede the executor's first commit. The tracker repeats it.
        scanner::follow_commits(&reader, &log).ok();
        let (writer, write_groups) = LogWriter::new(log.clone());
        let create_client = || RpcClient::new(full_node.clone());
        let shared = Arc::new(Shared {
            ancestors: AncestorLogger::new(reader.clone(), log.clone()),
            reader: reader.clone(),
            monitor,
            log,
            input_locks: Arc::default(),
            gate: ReplayGate::default(),
            commit_barrier: CommitBarrier::default(),
            wallet_broadcast: full_node.wallet_broadcast,
        });
        let tracker = PaymentTracker::new(context.clone(), shared.clone(), create_client());
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(4)
            .enable_all()
            .build()?;
        let rpc = Arc::new(create_client().without_keep_alive());
        if let Some(listener) = listener {
            let (_guard, budget) = (runtime.enter(), reader.memory.budget());
            let share = budget.create_share(budget.limit() / 4);
            let headroom = reader.memory.get_headroom(MemoryClass::Auxiliary);
            let endpoint =
                Endpoint::new(shared.clone(), rpc.clone(), writer.clone(), (share, headroom));
            let task = Arc::new(endpoint).serve_clients(listener.try_into()?);
            spawn_task("wallet-listener", (runtime.handle(), &reader.inputs), task);
        }
        let subscriber = Subscriber { shared, rpc, writer };
        spawn_task("subscriber", (runtime.handle(), &reader.inputs), subscriber.follow_publisher());
        let run_tasks = move || {
            runtime.block_on(async {
                while !context.link.get_directive().is_stopping {
                    tokio::time::sleep(STOP_CHECK_INTERVAL).await;
                }
            });
            runtime.shutdown_background();
            drop(network_exit);
        };
        spawn_thread("payment-writer", reader.inputs.clone(), write_groups)?;
        spawn_thread("payment-tracker", reader.inputs.clone(), move || tracker.run())?;
        spawn_thread("payment-network", reader.inputs.clone(), run_tasks)
    }
}
