//! One coordinator on one opened store: passes inputs in and carries out its actions.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use chainsync_core::connection::{Command, ConnectionResult};
use chainsync_core::wire::{Message, ProtocolKind};
use chainsync_core::{
    Action, CommitState, Coordinator, DisconnectCause, Event, Now, PeerId, Status, WasteKind,
    is_mirror_address,
};
use chainsync_store::Store;

use super::sidecar::{ClientAction, SidecarClients};
use super::snapshots::SnapshotExchange;
use super::{Components, describe_panic};
use crate::NodeError;
use crate::cache_file::{
    ADDRESSES_FILE_NAME, HOLD_FILE_NAME, SNAPSHOT_SIGNATURES_FILE_NAME, save_cache_file,
};
use crate::executor::Grant;
use crate::input::{Input, InputSender};
use crate::net::{ConnectionHandle, NetworkHandle, Origin};
use crate::resolver::start_lookup;
use crate::write_queue::PendingWrite;

const DEFAULT_SOURCE_ADDRESSES: [IpAddr; 2] =
    [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];

/// Why a session ends.
#[derive(Debug)]
pub(super) enum Interruption {
    Fault(io::Error),
    Exit(Result<(), NodeError>),
}

impl From<io::Error> for Interruption {
    fn from(error: io::Error) -> Self {
        Self::Fault(error)
    }
}

/// Who opened a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Direction {
    Outbound,
    Inbound,
    /// Inbound on a sidecar listener.
    SidecarClient,
}

pub(super) struct Session {
    pub(super) coordinator: Coordinator<Store>,
    pub(super) inputs: InputSender,
    /// Whether the status has changed in a way that is reported at once.
    pub(super) has_committed: bool,
    /// The record that [`Session::start_commit`] writes next.
    pub(super) requested_commit: Option<CommitState>,
    /// The reorg notices that go out with the next status.
    pub(super) fork_heights: Vec<u64>,
    components: Arc<Components>,
    network: NetworkHandle,
    connections: HashMap<PeerId, (ConnectionHandle, Direction)>,
    /// Until the first pass has published the claims, which a handshake would give as genesis.
    queued_connections: Option<Vec<Input>>,
    clients: SidecarClients,
    /// Answered once the commit record lacks the removed marks and chain records.
    removal_replies: Vec<tokio::sync::oneshot::Sender<()>>,
    snapshots: SnapshotExchange,
}

impl Session {
    pub(super) fn new(
        mut coordinator: Coordinator<Store>,
        components: Arc<Components>,
        id: u64,
        network: NetworkHandle,
    ) -> Self {
        *components.network.server.claims.lock() = coordinator.get_claims();
        components.reader.store.set(coordinator.storage().clone());
        let snapshots = SnapshotExchange::new(&mut coordinator, &components.executor);
        components.executor.link.attach(Some(id));
        Self {
            coordinator,
            inputs: components.inputs.bind_to_session(id),
            has_committed: false,
            requested_commit: None,
            fork_heights: Vec::new(),
            components,
            network,
            connections: HashMap::new(),
            queued_connections: Some(Vec::new()),
            removal_replies: Vec::new(),
            snapshots,
            clients: SidecarClients::default(),
        }
    }

    /// Starts to accept inbound connections.
    pub(super) fn accept_queued_connections(&mut self, now: Now) -> Result<(), Interruption> {
        let inputs = self.queued_connections.take().unwrap_or_default();
        inputs.into_iter().try_for_each(|input| self.handle_input(now, input))
    }

    pub(super) fn update_snapshots(&mut self) {
        if let Some(signatures) =
            self.snapshots.update(&mut self.coordinator, &self.components.executor)
        {
            self.save_cache(SNAPSHOT_SIGNATURES_FILE_NAME, signatures);
        }
    }

    /// Follows a reload, whose checkpoint may have cut off granted blocks that later inputs could replace.
    pub(super) fn finish_reload(&mut self) -> Result<(), Interruption> {
        self.run_actions()?;
        let height = self.coordinator.get_checkpoint_height();
        self.components.executor.link.lower_checkpoint_height(height);
        Ok(())
    }

    pub(super) fn handle_input(&mut self, now: Now, input: Input) -> Result<(), Interruption> {
        match input {
            Input::Reload(..) => unreachable!("the driver handles each reload"),
            Input::Removal(event, reply) => {
                self.handle_event(now, event)?;
                self.removal_replies.push(reply);
            }
            Input::Event(event) => self.handle_event(now, event)?,
            Input::PeerEvent { event, reservations } => {
                self.handle_event(now, event)?;
                drop(reservations);
            }
            Input::ExecutorInterrupt(event) => {
                // Grants from before the event must be seen as stale.
                self.run_actions()?;
                self.components.executor.link.finish_interrupt(&event);
                self.handle_event(now, event)?;
            }
            // This thread publishes the repairs, so none can follow the check and precede the event.
            Input::BodyLost { height, location } => {
                if !self.components.reader.is_body_moved(height, location) {
                    self.handle_event(now, Event::BodyLost { height })?;
                }
            }
            Input::Inbound { .. } if let Some(queue) = &mut self.queued_connections => {
                queue.push(input)
            }
            Input::Inbound { stream, address, protocol, permit } => {
                let service = self.components.network.protocols.select_service(protocol, false);
                // A full node does not choose its source address, so a client from any other
                // loopback address is subject to bans.
                let is_exempt =
                    service.is_sidecar && DEFAULT_SOURCE_ADDRESSES.contains(&address.ip());
                if let Some(peer) = self.clients.find_evicted_peer().filter(|_| is_exempt) {
                    let cause = DisconnectCause::closed("evicted by another local client");
                    self.handle_event(now, Event::Disconnected { peer, cause })?;
                }
                if let Some(peer) = self.coordinator.handle_inbound(now, address, is_exempt) {
                    if is_exempt {
                        self.clients.add_local_peer(peer);
                    }
                    self.connect(peer, protocol, Origin::Accepted(stream));
                }
                drop(permit);
            }
            Input::Written { run, length, entries, bodies } => {
                // A pending reorg must be applied to the cache before a run of its new branch.
                self.run_actions()?;
                if self.coordinator.handle_bodies_written(now, run, length) {
                    self.coordinator.storage().publish_entries(entries)?;
                    self.components.reader.cache.lock().insert(bodies);
                }
            }
            Input::PrunedRequest => self.fetch_pruned_bodies(),
            Input::PrunedBodies { run, length, bodies } => {
                if self.coordinator.handle_pruned_bodies(run, length) {
                    self.components.reader.pruned.insert(bodies);
                } else {
                    let (inputs, checksums) = (self.inputs.clone(), Vec::new());
                    let write = PendingWrite { inputs, run, length, bodies, checksums };
                    self.components.network.verifier.writer.submit_write(write);
                }
            }
            Input::Fault(error) => return Err(error.into()),
            Input::Panic { thread_name } => {
                return Err(Interruption::Exit(Err(describe_panic(thread_name))));
            }
            Input::Shutdown => return Err(Interruption::Exit(Ok(()))),
        }
        Ok(())
    }

    fn handle_event(&mut self, now: Now, event: Event) -> io::Result<()> {
        match event {
            Event::Connected { peer, info, .. } => match self.connections.get(&peer) {
                // A chainsync node has switched to the native protocol, and is a peer like any other.
                Some((_, Direction::SidecarClient)) if !info.capabilities.answers_every_request => {
                    self.clients.add_client(peer, info.node_id)
                }
                Some((_, direction)) => {
                    let is_outbound = *direction == Direction::Outbound;
                    self.components.relay.lock().add_peer(peer, info.capabilities, is_outbound);
                    if let Some(monitor) = &self.components.full_node
                        && is_outbound
                        && !info.capabilities.answers_every_request
                    {
                        monitor.dialed_peers.lock().add_peer(peer);
                        self.coordinator.handle_event(now, event)?;
                        self.update_dialed_peers();
                        return Ok(());
                    }
                }
                None => {}
            },
            Event::Message { peer, message: Message::Transaction(message) } => {
                let bytes =
                    self.components.relay.lock().handle_message(now.monotonic, peer, message);
                let event = Event::Waste { peer, kind: WasteKind::Unrequested, bytes };
                return self.coordinator.handle_event(now, event);
            }
            Event::BodiesVerified { peer, result: Ok(()), .. } => {
                if let Some(monitor) = &self.components.full_node {
                    monitor.dialed_peers.lock().record_block(peer);
                }
            }
            Event::Disconnected { peer, .. } => self.close_connection(peer),
            Event::SetSites(ref sites) => self.components.executor.transfer.set_sites(sites),
            Event::Committed => self.has_committed = true,
            Event::StagingQuota { bytes } => self.coordinator.storage().set_staging_quota(bytes),
            _ => {}
        }
        self.coordinator.handle_event(now, event)
    }

    fn update_dialed_peers(&mut self) {
        let Some(monitor) = &self.components.full_node else { return };
        let peers =
            monitor.dialed_peers.lock().update_peers(|it| self.connections.contains_key(it));
        for (peer, connectivity) in peers {
            if monitor.dialed_peers.lock().is_own_full_node(peer) {
                self.coordinator.mark_own_full_node(peer);
            }
            self.coordinator.set_downstream(peer, !connectivity.has_blocks);
            self.components.relay.lock().set_suspended(peer, !connectivity.has_transactions);
        }
    }

    fn close_connection(&mut self, peer: PeerId) {
        self.connections.remove(&peer);
        self.clients.remove_client(peer);
        self.components.relay.lock().remove_peer(peer);
    }

    fn fetch_pruned_bodies(&mut self) {
        let heights = self.components.reader.pruned.list_missing_heights();
        self.coordinator.fetch_pruned_bodies(heights);
    }

    /// Runs the timers of what the driver does for full nodes, of which the coordinator knows nothing.
    pub(super) fn update_clients(&mut self, now: Now, status: &Status) -> io::Result<()> {
        self.update_dialed_peers();
        self.components.relay.lock().handle_tick(now.monotonic);
        if self.components.reader.pruned.remove_expired() {
            self.fetch_pruned_bodies();
        }
        for (peer, action) in self.clients.update_offer(now.monotonic, status, &self.components) {
            match action {
                ClientAction::Announce(claim) => {
                    self.coordinator.mark_own_full_node(peer);
                    self.coordinator.set_downstream(peer, true);
                    self.send(peer, Command::Send(Message::Claim(claim)))
                }
                ClientAction::Close => {
                    let cause = DisconnectCause::closed("the full node needs a new connection");
                    self.handle_event(now, Event::Disconnected { peer, cause })?;
                }
            }
        }
        Ok(())
    }

    /// Runs timers and scheduling, and then the actions.
    pub(super) fn handle_tick(&mut self, now: Now) -> Result<(), Interruption> {
        if let Some(free_bytes) = self.coordinator.get_cache_headroom() {
            let mut cache = self.components.reader.cache.lock();
            let transfer_bytes = self.components.executor.transfer.get_cache_headroom();
            cache.evict_runs(&self.components.budget, free_bytes + transfer_bytes);
            cache.enforce_limit(now.monotonic);
        }
        while let Some((peer, command)) = self.components.relay.lock().poll_command() {
            self.send(peer, command);
        }
        self.coordinator.handle_tick(now)?;
        self.components.executor.link.set_depth_limits(self.coordinator.get_depth_limits());
        self.run_actions()?;
        while let Some(read) = self.coordinator.poll_page_read() {
            let store = self.components.reader.store.clone();
            self.components.header_readers.submit(move || _ = store.with(|it| read.run(it)));
        }
        self.components.executor.link.update_tip(|| self.coordinator.get_unconfirmed_heights());
        Ok(())
    }

    fn run_actions(&mut self) -> Result<(), Interruption> {
        while let Some(action) = self.coordinator.poll_action() {
            match action {
                Action::Dial { peer, address, .. } if is_mirror_address(address) => {
                    match self.open_mirror(peer, address) {
                        Ok(it) => drop(self.connections.insert(peer, (it, Direction::Outbound))),
                        Err(cause) => self.inputs.send(Event::Disconnected { peer, cause }),
                    }
                }
                Action::Dial { peer, address, protocol } => {
                    self.connect(peer, protocol, Origin::Dial(address))
                }
                Action::Resolve { name } => {
                    start_lookup(self.components.resolver.clone(), name, self.inputs.clone());
                }
                Action::SaveAddresses(addresses) => self.save_cache(ADDRESSES_FILE_NAME, addresses),
                Action::SaveHoldCharges(charges) => self.save_cache(HOLD_FILE_NAME, charges),
                Action::Disconnect { peer } => self.close_connection(peer),
                Action::Send { peer, message: Message::Claim(_) }
                    if self.clients.is_full_node(peer) => {}
                Action::Send {
                    peer,
                    message:
                        message @ (Message::Claim(_) | Message::Have(_) | Message::HavePieces(_)),
                } => {
                    // The peer's next request must find at least what the message announces.
                    *self.components.network.server.claims.lock() = self.coordinator.get_claims();
                    self.send(peer, Command::Send(message));
                }
                Action::Send { peer, message } => self.send(peer, Command::Send(message)),
                Action::RequestHeaders { peer, id, message, request } => {
                    self.send(peer, Command::RequestHeaders { id, message, request });
                }
                Action::RequestBodies { peer, id, request } => {
                    self.send(peer, Command::RequestBodies { id, request });
                }
                Action::ReleaseBuffer { peer, id } => self.send(peer, Command::ReleaseBuffer(id)),
                Action::VerifyHeaderPart { peer, id, part } => {
                    self.send(peer, Command::VerifyHeaderPart(id, part));
                }
                Action::Cancel { peer, id } => self.send(peer, Command::Cancel(id)),
                Action::AbortUpload { peer } => self.send(peer, Command::AbortUpload),
                Action::PauseServing { peer, is_paused } => {
                    self.send(peer, Command::PauseServing(is_paused))
                }
                Action::Commit(state) => self.requested_commit = Some(state),
                Action::Execute { height, staged_height, epoch } => {
                    let checkpoint_height = self.coordinator.get_checkpoint_height();
                    let grant = Grant { height, staged_height, checkpoint_height, epoch };
                    self.components.executor.link.set_grant(grant)
                }
                Action::CheckBodies { heights } => {
                    self.components.executor.start_check(heights, self.inputs.clone())
                }
                Action::RestartExecutor => {
                    // A full node's position is at most the commit limit that the status shows.
                    self.has_committed = true;
                    self.components.executor.link.restart_executor();
                }
                Action::Reorg { height } => {
                    self.components.reader.cache.lock().truncate(height);
                    self.components.executor.link.handle_reorg(height);
                    self.fork_heights.push(height);
                }
                Action::Abort { reason } => {
                    return Err(Interruption::Exit(Err(NodeError::Aborted { reason })));
                }
            }
        }
        Ok(())
    }

    fn save_cache(&self, name: &'static str, entries: Vec<impl serde::Serialize + Send + 'static>) {
        let directory = self.coordinator.storage().get_directory().clone();
        self.components.cache_writer.submit(move || save_cache_file(&directory, name, &entries));
    }

    fn connect(&mut self, peer: PeerId, protocol: ProtocolKind, origin: Origin) {
        let (context, inputs) = (self.components.network.clone(), self.inputs.clone());
        let mut service =
            context.protocols.select_service(protocol, matches!(origin, Origin::Dial(_)));
        if let (Some(monitor), Origin::Dial(_)) = (&self.components.full_node, &origin) {
            let tag = monitor.dialed_peers.lock().compute_tag(peer);
            service.protocol = service.protocol.tag_connection(tag).unwrap_or(service.protocol);
        }
        let direction = match origin {
            Origin::Dial(_) => Direction::Outbound,
            _ if service.is_sidecar => Direction::SidecarClient,
            _ => Direction::Inbound,
        };
        let connection =
            ConnectionHandle::spawn(self.network.clone(), context, inputs, peer, service, origin);
        self.connections.insert(peer, (connection, direction));
    }

    #[cfg(feature = "mirrors")]
    fn open_mirror(&self, peer: PeerId, address: SocketAddr) -> ConnectionResult<ConnectionHandle> {
        let (context, inputs) = (self.components.network.clone(), self.inputs.clone());
        self.components.mirrors.connect(context, inputs, (peer, address))
    }

    #[cfg(not(feature = "mirrors"))]
    fn open_mirror(&self, _: PeerId, _: SocketAddr) -> ConnectionResult<ConnectionHandle> {
        Err(DisconnectCause::Incompatible("this build lacks the feature `mirrors`".into()))
    }

    fn send(&self, peer: PeerId, command: Command) {
        if let Some((connection, _)) = self.connections.get(&peer) {
            connection.send(command);
        }
    }

    pub(super) fn start_commit(&mut self) {
        if !self.removal_replies.is_empty() && self.coordinator.has_durable_removals() {
            self.removal_replies.drain(..).for_each(|reply| _ = reply.send(()));
        }
        let Some(state) = self.requested_commit.take() else { return };
        // The clone ties the job to this session's store, and delays reopening until it is done.
        let (store, inputs) = (self.coordinator.storage().clone(), self.inputs.clone());
        let last_sync = self.components.last_sync.clone();
        self.components.committer.submit(move || {
            let started_at = std::time::Instant::now();
            let result = store.commit(&state);
            *last_sync.lock() = Some((started_at, started_at.elapsed()));
            drop(store);
            inputs.send(result.map_or_else(Input::Fault, |()| Event::Committed.into()));
        });
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.components.executor.link.attach(None);
        self.components.relay.lock().remove_all_peers();
        self.components.reader.cache.lock().truncate(0);
    }
}
