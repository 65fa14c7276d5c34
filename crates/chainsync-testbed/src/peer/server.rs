//! The listeners and dialers of one scripted peer.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, ensure};
use chainsync::SubflowListener;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::connection::{Link, serve_connection};
use super::spec::PeerSpec;
use super::system::{
    CONTROL_POLL_INTERVAL, LISTEN_BACKLOG, accept_connection, bind_socket, bind_source,
    build_runtime, open_endpoint, run_while_parent_lives, start_listening,
};
use crate::behavior::{Behavior, ScriptedPeer};
use crate::chain::{Backend, BlockTree, Cache};
use crate::shaping::{Endpoint, read_clock};

/// Concurrent connections that a `flood` peer opens to each node.
const FLOOD_DIALER_COUNT: usize = 6;
/// Of each listener; the default of a node.
const MAX_SUBFLOW_COUNT: usize = 512;
const REDIAL_DELAY: Duration = Duration::from_millis(250);

/// One address of a peer, and the node behind it.
#[derive(Clone, Debug)]
pub struct Listener {
    /// Address to listen on. Port 0 selects a free one.
    pub address: SocketAddr,
    /// The downlink and the partition flag of whoever connects.
    pub node_endpoint: Endpoint,
    /// The address that a `flood` or `inbound` peer dials.
    pub node_address: Option<SocketAddr>,
    /// The link to the node's site and its round-trip time, if that is another site.
    pub site_link: Option<(Endpoint, Duration)>,
}

/// A scripted peer on real sockets.
#[derive(Debug)]
pub struct PeerServer {
    peer: Arc<ScriptedPeer>,
    endpoint: Endpoint,
    latency: Duration,
    listeners: Vec<(Listener, TcpSocket)>,
}

impl PeerServer {
    /// Binds `listeners`. `endpoint` needs one counter set for each; its uplink is the peer's
    /// bandwidth. `latency` is the round-trip time.
    pub fn bind(
        peer: Arc<ScriptedPeer>,
        endpoint: Endpoint,
        latency: Duration,
        listeners: Vec<Listener>,
    ) -> anyhow::Result<Self> {
        let (expected, actual) = (listeners.len(), endpoint.counters().len());
        ensure!(actual >= expected, "the endpoint has {actual} counter sets, expected {expected}");
        let bind_listener = |mut listener: Listener| {
            let address = listener.address;
            let socket = bind_socket(address).with_context(|| format!("cannot bind {address}"))?;
            listener.address = socket.local_addr()?;
            if peer.script().start_at.is_none() {
                // Clients may then connect before `serve` runs, which repeats this call.
                rustix::net::listen(&socket, LISTEN_BACKLOG as i32)?;
            }
            Ok((listener, socket))
        };
        let listeners = listeners.into_iter().map(bind_listener).collect::<anyhow::Result<_>>()?;
        Ok(Self { peer, endpoint, latency, listeners })
    }

    /// Loads the chain of `spec` and binds its listeners.
    pub fn from_spec(spec: &PeerSpec) -> anyhow::Result<Self> {
        let backend = Backend::Cache(Cache::new(&spec.cache_directory));
        let tree = Arc::new(BlockTree::open(spec.plan.clone(), backend)?);
        let mut listeners = Vec::new();
        for listener in &spec.listeners {
            let node_endpoint = match &listener.node_endpoint {
                Some(path) => open_endpoint(path)?,
                None => Endpoint::create_private(0)?,
            };
            let (address, node_address) = (listener.address, listener.node_address);
            let site_link = match &listener.site_link {
                Some(link) => Some((open_endpoint(&link.endpoint)?, link.latency.0)),
                None => None,
            };
            listeners.push(Listener { address, node_endpoint, node_address, site_link });
        }
        let peer = ScriptedPeer::new(&tree, spec.script)?;
        Self::bind(peer, open_endpoint(&spec.endpoint)?, spec.latency.0, listeners)
    }

    /// Returns the bound address of each listener.
    pub fn get_addresses(&self) -> Vec<SocketAddr> {
        self.listeners.iter().map(|(listener, _)| listener.address).collect()
    }

    /// Serves on `thread_count` threads until `parent_process_id` is no longer the parent.
    pub fn run(self, thread_count: usize, parent_process_id: Option<u32>) -> anyhow::Result<()> {
        build_runtime(thread_count)?
            .block_on(run_while_parent_lives(parent_process_id, self.serve()))
    }

    /// Serves until the future is dropped, and marks the endpoint ready. Before `start_at`,
    /// connections are refused.
    pub async fn serve(self) -> anyhow::Result<()> {
        let Self { peer, endpoint, latency, listeners } = self;
        for counters in endpoint.counters() {
            counters.open_connection_count.store(0, Relaxed);
        }
        if let Some(start_at) = peer.script().start_at {
            endpoint.mark_ready();
            wait_until_elapsed(&endpoint, start_at.0).await;
        }
        peer.set_reorg_count(endpoint.get_reorg_count());
        let (run_state, mut tasks) = (watch::Sender::new((false, 0)), JoinSet::new());
        for (listener_index, (listener, socket)) in listeners.into_iter().enumerate() {
            let Listener { address, node_endpoint, node_address, site_link } = listener;
            let (site_link, site_latency) = site_link.unzip();
            let link = Arc::new(Link {
                peer: Arc::clone(&peer),
                endpoint: endpoint.clone(),
                node_endpoint,
                listener_index,
                site_link,
                latency: latency + site_latency.unwrap_or_default(),
                run_state: run_state.subscribe(),
                subflows: SubflowListener::new(MAX_SUBFLOW_COUNT),
            });
            let listener =
                start_listening(socket).with_context(|| format!("cannot listen on {address}"))?;
            tasks.spawn(accept_connections(Arc::clone(&link), listener));
            if let Some(target) = node_address.filter(|_| peer.script().is_dialing()) {
                let is_flood = peer.script().behavior == Behavior::Flood {};
                for _ in 0..if is_flood { FLOOD_DIALER_COUNT } else { 1 } {
                    tasks.spawn(dial_repeatedly(Arc::clone(&link), address, target));
                }
            }
        }
        endpoint.mark_ready();
        loop {
            let state =
                (!endpoint.compute_elapsed(read_clock()).is_zero(), endpoint.get_reorg_count());
            peer.set_reorg_count(state.1);
            run_state.send_if_modified(|old_state| std::mem::replace(old_state, state) != state);
            if state == (true, peer.tree().plan().reorgs.len()) {
                return std::future::pending().await;
            }
            tokio::time::sleep(CONTROL_POLL_INTERVAL).await;
        }
    }
}

/// Waits until the run has started and lasted for `duration`.
async fn wait_until_elapsed(endpoint: &Endpoint, duration: Duration) {
    loop {
        match endpoint.compute_elapsed(read_clock()) {
            Duration::ZERO => tokio::time::sleep(CONTROL_POLL_INTERVAL).await,
            elapsed => return tokio::time::sleep(duration.saturating_sub(elapsed)).await,
        }
    }
}

async fn accept_connections(link: Arc<Link>, listener: tokio::net::TcpListener) {
    let mut connections = JoinSet::new();
    loop {
        let stream = accept_connection(&listener).await;
        while connections.try_join_next().is_some() {}
        let link = Arc::clone(&link);
        connections.spawn(async move {
            let Some(stream) = intercept_subflow(&link, stream).await else { return };
            let Some(link) = select_chain(link, &stream).await else { return };
            let counters = &link.endpoint.counters()[link.listener_index];
            counters.accept_count.fetch_add(1, Relaxed);
            counters.open_connection_count.fetch_add(1, Relaxed);
            counters.last_accept_nanoseconds.store(read_clock().as_nanos() as u64, Relaxed);
            serve_connection(&link, stream, false).await;
            counters.record_close();
        });
    }
}

/// Returns the link for the chain that the dialer of `stream` names, or `None` for a snapshot that the peer lacks.
async fn select_chain(link: Arc<Link>, stream: &TcpStream) -> Option<Arc<Link>> {
    if link.peer.tree().plan().chain.snapshot_heights.is_empty() {
        return Some(link);
    }
    let Some(genesis_hash) = chainsync::peek_snapshot_genesis(stream).await.ok()? else {
        return Some(link);
    };
    let peer = link.peer.find_snapshot_server(genesis_hash)?.clone();
    Some(Arc::new(Link { peer, ..(*link).clone() }))
}

/// Returns `stream` unless it is a subflow.
async fn intercept_subflow(link: &Link, stream: TcpStream) -> Option<TcpStream> {
    let remote_ip = stream.peer_addr().ok()?.ip();
    match link.subflows.intercept_stream(stream, remote_ip) {
        Err(stream) => Some(stream),
        Ok(interception) => {
            // The TCP handshake and the join each take a round trip.
            tokio::time::sleep(2 * link.latency).await;
            interception.await
        }
    }
}

async fn dial_repeatedly(link: Arc<Link>, source: SocketAddr, target: SocketAddr) {
    let honest_until = link.peer.script().honest_until.unwrap_or_default();
    wait_until_elapsed(&link.endpoint, honest_until.0).await;
    loop {
        if !link.endpoint.is_partitioned()
            && !link.node_endpoint.is_partitioned()
            && let Ok(socket) = bind_source(source.ip())
            && let Ok(stream) = socket.connect(target).await
        {
            serve_connection(&link, stream, true).await;
        }
        tokio::time::sleep(REDIAL_DELAY).await;
    }
}
