//! Opens the store and starts the threads of a node.

use std::io;
use std::net::TcpListener;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};
use std::thread;

use chainsync_core::wire::ProtocolKind;
use chainsync_core::{Budget, Coordinator, PeerId, StartError, StorageError};
use chainsync_store::{Genesis, OpenError, Options, QueueBudget, Store};
use tokio::sync::{broadcast, watch};

use super::memory::MemoryBalancer;
use super::session::{Interruption, Session};
use super::{Components, Control, Driver, MIN_REOPEN_DELAY, build_status, describe_panic};
use crate::cache_file::{ADDRESSES_FILE_NAME, HOLD_FILE_NAME, load_cache_file};
use crate::descriptors::fit_connection_limits;
use crate::executor::{NullExecutor, run_executor};
#[cfg(feature = "full-node")]
use crate::full_node::{FullNode, FullNodeExecutor, MempoolPoller, PaymentService};
use crate::hash_indexer::run_hash_indexer;
use crate::input::InputSender;
use crate::net::{
    NetworkHandle, NetworkThreads, SubflowListener, accept_connections, bind_listener,
};
use crate::scrubber::run_scrubber;
use crate::snapshot::start_transfer;
use crate::worker_pool::{spawn_task, spawn_thread};
use crate::{Executor, Node, NodeError, NodeHandle};

/// The default limit of a socket's send buffer. The kernel then holds at most one budget for them.
const BUDGET_PER_SUBFLOW: usize = 4_000_000;
/// Holds the headers of a few passes of the coordinator.
const MAX_HEADER_QUEUE_BYTES: usize = 64 << 20;
const REORG_QUEUE_LENGTH: usize = 64;
const API_READ_THREAD_COUNT: usize = 16;
/// The other threads are free for headers, samples and orders.
const MAX_BODY_READ_COUNT: usize = 12;

/// What executes the blocks.
pub(crate) enum Engine {
    Embedded(Box<dyn Executor>),
    /// See [`NullExecutor`].
    Null,
    #[cfg(feature = "full-node")]
    FullNode(FullNode),
}

impl Engine {
    fn count_descriptors(&self) -> usize {
        match self {
            Self::Embedded(executor) => executor.max_descriptor_count(),
            Self::Null => 0,
            #[cfg(feature = "full-node")]
            Self::FullNode(_) => 0,
        }
    }
}

pub(crate) fn start(mut node: Node, engine: Engine) -> Result<NodeHandle, NodeError> {
    node.config.is_serving = !node.listen_addresses.is_empty();
    node.config.serves_native_only = !node.listen_addresses.contains_key(&ProtocolKind::Chain)
        || node.protocols.chain.capabilities().answers_every_request;
    node.config.max_subflows =
        node.config.max_subflows.min(node.memory_budget / BUDGET_PER_SUBFLOW);
    let is_sidecar = node.protocols.sidecar.is_some();
    let storage_count =
        engine.count_descriptors().saturating_add(node.store_options.count_directory_descriptors());
    fit_connection_limits(&mut node.config, is_sidecar, node.fetches_snapshots, storage_count)?;
    start_threads(node, engine, None)
}

/// Starts a node without an executor or a listener, within the limits of `outer`.
pub(crate) fn start_nested(mut node: Node, outer: &Control) -> Result<NodeHandle, NodeError> {
    node.config.serves_native_only = true;
    start_threads(node, Engine::Null, Some(&outer.components))
}

fn start_threads(
    mut node: Node,
    mut engine: Engine,
    outer: Option<&Components>,
) -> Result<NodeHandle, NodeError> {
    node.store_options.body_checksums = node.config.is_serving;
    node.config.nonce_secret = rand::random();
    if node.config.seed == 0 {
        node.config.seed = rand::random();
    }
    let internal = |error: io::Error| NodeError::Internal { reason: error.to_string() };
    let (inputs, receiver) = InputSender::create_channel();
    let components =
        Arc::new(Components::new(&node, &mut engine, inputs.clone(), outer).map_err(internal)?);
    let coordinator = open_first_coordinator(&node, &components)?;
    let listeners = bind_listeners(&node)?;
    let settings = pin_settings(&node, &components, coordinator.storage());
    let run_engine = prepare_engine(engine, &node, coordinator.storage(), &components)?;
    let (control, status) =
        create_control(&node, &components, &coordinator, &listeners).map_err(internal)?;
    let network = start_network(
        listeners,
        &control.components.network.subflows,
        &inputs,
        node.config.is_serving,
    )
    .map_err(internal)?;
    let session = create_session(coordinator, &control, network.create_handle(), 0);
    let (exit_sender, executor_exit) = crossbeam_channel::bounded(0);
    let handle = NodeHandle::new(control.clone());
    let (reader, weak_control) = (components.reader.clone(), Arc::downgrade(&control));
    let span = outer.map(|_| tracing::info_span!("snapshot"));
    let header_check = node.header_check;
    let mut driver = Driver {
        node,
        components: components.clone(),
        control,
        status,
        receiver,
        network,
        executor_exit,
        memory: MemoryBalancer::new(),
        coalescing: Default::default(),
        session_id: 0,
        session_start: None,
        local_limits: super::LocalLimits::new(),
        fault: None,
        reopen_delay: MIN_REOPEN_DELAY,
        deferred_reload: None,
        deferred_events: Default::default(),
        previous_counters: Default::default(),
        own_counters: Default::default(),
    };
    let run_driver = move || {
        let _span = span.map(tracing::Span::entered);
        let result = catch_unwind(AssertUnwindSafe(|| driver.run(session)));
        driver.finish(result.unwrap_or_else(|_| Err(describe_panic("coordinator"))));
    };
    thread::Builder::new().name("coordinator".into()).spawn(run_driver).map_err(internal)?;
    spawn_thread("scrubber", inputs.clone(), move || run_scrubber(&reader, header_check))
        .map_err(internal)?;
    spawn_thread("hash-indexer", inputs.clone(), move || run_hash_indexer(&weak_control))
        .map_err(internal)?;
    spawn_thread("executor", inputs, move || {
        run_engine();
        drop(exit_sender);
    })
    .map_err(internal)?;
    start_transfer(settings, handle.control()).map_err(internal)?;
    Ok(handle)
}

/// Returns `node` with a path of the directory that `store` has locked. The snapshots use that too, and
/// keep its descriptor open.
fn pin_settings(node: &Node, components: &Components, store: &Store) -> Node {
    components.executor.snapshots.pin_data_directory(store.get_directory());
    Node { data_directory: store.get_directory().get_stable_path(), ..node.clone() }
}

/// Also returns the sender of the snapshots.
fn create_control(
    node: &Node,
    components: &Arc<Components>,
    coordinator: &Coordinator<Store>,
    listeners: &[(ProtocolKind, TcpListener)],
) -> io::Result<(Arc<Control>, watch::Sender<crate::NodeStatus>)> {
    let initial_status = build_status(components, coordinator.get_status(components.clocks.read()));
    let (status, status_receiver) = watch::channel(initial_status);
    let control = Arc::new(Control {
        components: components.clone(),
        read_quota: Budget::new(components.network.connections.uplink.get_quota_limit()),
        read_pool: crate::worker_pool::WorkerPool::start_with_low_priority(
            "api-read",
            if components.is_nested { 0 } else { API_READ_THREAD_COUNT },
            &components.inputs,
        )?,
        body_read_permits: tokio::sync::Semaphore::new(MAX_BODY_READ_COUNT).into(),
        listen_addresses: listeners
            .iter()
            .filter_map(|(protocol, listener)| Some((*protocol, listener.local_addr().ok()?)))
            .collect(),
        status: status_receiver,
        peers: coordinator.get_peers(components.clocks.read()).into(),
        anchor: Arc::new(node.config.anchor.clone()).into(),
        reorgs: broadcast::Sender::new(REORG_QUEUE_LENGTH),
        outcome: OnceLock::new(),
    });
    Ok((control, status))
}

/// Returns the body of the executor's thread.
fn prepare_engine(
    engine: Engine,
    #[cfg_attr(not(feature = "full-node"), expect(unused_variables))] node: &Node,
    #[cfg_attr(not(feature = "full-node"), expect(unused_variables))] store: &Store,
    components: &Components,
) -> Result<Box<dyn FnOnce() + Send>, NodeError> {
    let context = components.executor.clone();
    Ok(match engine {
        Engine::Embedded(executor) => Box::new(move || run_executor(&context, executor)),
        Engine::Null => {
            let executor = Box::new(NullExecutor::new(components.reader.store.clone()));
            Box::new(move || run_executor(&context, executor))
        }
        #[cfg(feature = "full-node")]
        Engine::FullNode(full_node) => {
            let monitor = components.full_node.clone().expect("a sidecar has a monitor");
            let payments = PaymentService::open(
                context.clone(),
                monitor.clone(),
                node,
                store,
                full_node.clone(),
            )?;
            let poller = MempoolPoller::new(
                context.clone(),
                monitor.clone(),
                components.clocks,
                full_node.clone(),
                payments.create_view(),
            );
            let inputs = components.inputs.clone();
            let executor = FullNodeExecutor::new(context, monitor, node, full_node);
            Box::new(move || {
                spawn_thread("mempool", inputs, move || poller.run())
                    .expect("cannot start the mempool thread");
                payments.start_threads().expect("cannot start the payment threads");
                executor.run();
            })
        }
    })
}

fn bind_listeners(node: &Node) -> Result<Vec<(ProtocolKind, TcpListener)>, NodeError> {
    let bind_address = |(&protocol, &address)| {
        let key = match protocol {
            ProtocolKind::Chain => "listen_address",
            ProtocolKind::Native => "native_listen_address",
        };
        let describe_error =
            |error: io::Error| NodeError::Listen { key, address, reason: error.to_string() };
        Ok((protocol, bind_listener(address).map_err(describe_error)?))
    };
    node.listen_addresses.iter().map(bind_address).collect()
}

fn start_network(
    listeners: Vec<(ProtocolKind, TcpListener)>,
    subflows: &Arc<SubflowListener>,
    inputs: &InputSender,
    is_serving: bool,
) -> io::Result<NetworkThreads> {
    let threads = NetworkThreads::start(is_serving)?;
    for (protocol, listener) in listeners {
        let runtime = threads.create_handle().get_runtime(PeerId(0), None).clone();
        let _context = runtime.enter();
        let task =
            accept_connections(listener.try_into()?, protocol, subflows.clone(), inputs.clone());
        spawn_task("listener", (&runtime, inputs), task);
    }
    Ok(threads)
}

fn describe_store_error(node: &Node, error: impl ToString) -> NodeError {
    NodeError::Store { path: node.data_directory.clone(), reason: error.to_string() }
}

fn open_first_coordinator(
    node: &Node,
    components: &Components,
) -> Result<Coordinator<Store>, NodeError> {
    // Recovery ends in a fault after it has removed unreadable headers, and then succeeds.
    let open = || open_coordinator(node, components, None);
    let result = open().or_else(|error| match error {
        Interruption::Fault(_) => open(),
        exit => Err(exit),
    });
    result.map_err(|error| match error {
        Interruption::Exit(Err(error)) => error,
        Interruption::Exit(Ok(())) => unreachable!("opening is never shut down"),
        Interruption::Fault(error) => describe_store_error(node, error),
    })
}

/// Opens the store, or reopens `failed_store`, and recovers a coordinator from it. Only a fault is
/// worth a retry.
pub(super) fn open_coordinator(
    node: &Node,
    components: &Components,
    failed_store: Option<&Store>,
) -> Result<Coordinator<Store>, Interruption> {
    let genesis = Genesis::from_chain(&*node.chain);
    let header_queue = Some(QueueBudget {
        budget: components.budget.create_share(MAX_HEADER_QUEUE_BYTES.min(node.memory_budget / 32)),
        headroom: components.reader.memory.get_headroom(chainsync_core::MemoryClass::Auxiliary),
    });
    let options = &Options { header_queue, ..node.store_options.clone() };
    let opened = match failed_store {
        Some(store) => store.reopen(&genesis, options),
        None => Store::open(&node.data_directory, &genesis, options),
    };
    let (store, recovered) = opened.map_err(|error| match error {
        OpenError::Io(error) => Interruption::Fault(error),
        OpenError::Locked { .. } => Interruption::Fault(io::Error::other(error)),
        error => Interruption::Exit(Err(describe_store_error(node, error))),
    })?;
    store.set_staging_quota(node.config.staging_quota);
    store
        .select_intact_segments(|height, header, body| {
            node.chain.verify_body(height, header, body).is_ok()
        })
        .map_err(Interruption::Fault)?;
    let (mut config, chain, budget) =
        (node.config.clone(), node.chain.clone(), components.budget.clone());
    config.saved_addresses = load_cache_file(store.get_directory(), ADDRESSES_FILE_NAME);
    config.saved_hold_charges = load_cache_file(store.get_directory(), HOLD_FILE_NAME);
    let now = components.clocks.read();
    let mut coordinator = Coordinator::new(config, chain, budget, store, recovered, now).map_err(
        |error| match error {
            StartError::Storage(StorageError::Io(error)) => Interruption::Fault(error),
            error => Interruption::Exit(Err(NodeError::Aborted { reason: error.to_string() })),
        },
    )?;
    if components.full_node.is_some() {
        coordinator.require_validation();
    }
    Ok(coordinator)
}

pub(super) fn create_session(
    coordinator: Coordinator<Store>,
    control: &Control,
    network: NetworkHandle,
    id: u64,
) -> Session {
    Session::new(coordinator, control.components.clone(), id, network)
}
