//! Runs the coordinator on real sockets, threads and disks. See `journal/threading.md`.
//!
//! A *session* is one coordinator on one opened store, with its connections. A storage fault ends
//! the session, and the next one recovers from the disk as a new process would. Threads, the
//! budget and the executor outlive sessions.

mod bottleneck;
mod components;
mod control;
mod memory;
mod reload;
mod session;
mod sidecar;
mod snapshots;
mod startup;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use chainsync_core::wire::members::MemberAddress;
use chainsync_core::{
    Bottleneck, Counters, Event, Now, PeerState, PeerStatus, StallReason, Status, SyncState,
};
use chainsync_store::{Store, is_disk_full};
use crossbeam_channel::Receiver;
use tokio::sync::watch;

use crate::coalescing::{COALESCING_INTERVAL, CoalescingPolicy, Workload, find_next_tick};
use crate::input::{Envelope, Input};
use crate::net::NetworkThreads;
use crate::write_queue::fit_staging_quota;
use crate::{Node, NodeError, NodeStatus, Reload};
use bottleneck::LocalLimits;
use components::Components;
pub(crate) use control::Control;
use control::build_status;
use memory::MemoryBalancer;
use session::{Interruption, Session};
pub(crate) use startup::{Engine, start, start_nested};
use startup::{create_session, open_coordinator};

/// Inputs that arrive within this interval share one wakeup. The coordinator schedules no more
/// often than this anyway.
const BATCH_INTERVAL: Duration = Duration::from_millis(2);
/// While work is coalesced, the driver wakes this long after the network threads.
const TICK_OFFSET: Duration = Duration::from_millis(5);
const MAX_BATCH_COUNT: usize = 4096;
const STATUS_INTERVAL: Duration = Duration::from_millis(50);
const PEERS_INTERVAL: Duration = Duration::from_millis(250);
/// A session that commits nothing shows that the store works by lasting this long.
const FAULT_CLEAR_DELAY: Duration = Duration::from_secs(10);
/// A shorter wait for disk space is one for pruning.
const DISK_FULL_DELAY: Duration = Duration::from_secs(2);
/// A body write that has taken this long is the cause of a stall.
const WRITE_TIMEOUT: Duration = Duration::from_secs(4);
const MIN_REOPEN_DELAY: Duration = Duration::from_millis(250);
const MAX_REOPEN_DELAY: Duration = Duration::from_secs(8);
/// How long shutdown waits for the executor, and again for users of the store.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// The state of the driver thread.
struct Driver {
    /// Follows reloads, so that a later session starts with the current settings.
    node: Node,
    components: Arc<Components>,
    control: Arc<Control>,
    status: watch::Sender<NodeStatus>,
    receiver: Receiver<Envelope>,
    network: NetworkThreads,
    /// Disconnects when the executor's thread ends.
    executor_exit: Receiver<()>,
    memory: MemoryBalancer,
    coalescing: CoalescingPolicy,
    local_limits: LocalLimits,
    session_id: u64,
    /// When the session started, unless it has ended.
    session_start: Option<Instant>,
    /// The last storage fault, until a later session shows that the store works.
    fault: Option<StallReason>,
    reopen_delay: Duration,
    /// The reloads that no session has applied yet, merged.
    deferred_reload: Option<Reload>,
    /// The same for the other changes of settings, in order.
    deferred_events: VecDeque<Event>,
    /// The totals of the sessions that have ended.
    previous_counters: Counters,
    /// Those of the last status, without the transfers of snapshots.
    own_counters: Counters,
}

impl Driver {
    fn run(&mut self, mut session: Session) -> Result<(), NodeError> {
        loop {
            let Err(interruption) = self.run_session(&mut session);
            let peer_history = session.coordinator.take_peer_history();
            drop(session);
            self.components.network.verifier.writer.clear_queue();
            self.session_start = None;
            self.previous_counters = self.own_counters;
            session = match interruption {
                Interruption::Exit(result) => return result,
                Interruption::Fault(error) => match self.recover(&error)? {
                    Some(session) => session,
                    None => return Ok(()),
                },
            };
            session.coordinator.restore_peer_history(peer_history);
        }
    }

    fn run_session(
        &mut self,
        session: &mut Session,
    ) -> Result<std::convert::Infallible, Interruption> {
        session.coordinator.set_member_address(self.find_member_address());
        if let Some(height) = self.node.retain_from {
            session
                .handle_input(self.components.clocks.read(), Event::RetainFrom { height }.into())?;
        }
        // The first pass must not commit under settings that the operator has replaced.
        self.apply_deferred_reload(session)?;
        while let Some(event) = self.deferred_events.pop_front() {
            self.handle_input(session, self.components.clocks.read(), event.into())?;
        }
        self.handle_batch(session, self.components.clocks.read(), Duration::ZERO)?;
        self.session_start = Some(Instant::now());
        let mut staging_quota = self.node.config.staging_quota;
        let (mut status_at, mut peers_at) = (Duration::ZERO, Duration::ZERO);
        loop {
            let now = self.components.clocks.read();
            session.handle_tick(now)?;
            self.memory.rebalance(&self.components);
            // The status and the claims must give up a body before the commit that prunes it.
            let is_pruning = session.requested_commit.as_ref().is_some_and(|state| {
                state.first_body_height > self.status.borrow().sync.first_body_height
            });
            if std::mem::take(&mut session.has_committed)
                || is_pruning
                || self.has_unpublished_tip_body(session)
                || !session.fork_heights.is_empty()
                || now.monotonic >= status_at
            {
                status_at = now.monotonic + STATUS_INTERVAL;
                check_directory(session.coordinator.storage(), &self.node)
                    .map_err(|error| Interruption::Exit(Err(error)))?;
                session.coordinator.storage().check_health()?;
                if session.coordinator.storage().take_header_repair() {
                    self.components.reader.corruption.request_inventory();
                }
                *self.components.network.server.claims.lock() = session.coordinator.get_claims();
                let side_branches = session.coordinator.get_side_branches().clone();
                *self.components.network.server.side_branches.lock() = side_branches;
                session.update_snapshots();
                self.update_staging_quota(session, now, &mut staging_quota)?;
                let mut status = session.coordinator.get_status(now);
                status.counters = add_counters(self.previous_counters, status.counters);
                session.update_clients(now, &status)?;
                self.own_counters = status.counters;
                self.components.executor.transfer.add_traffic(&mut status);
                self.publish_status(status, &std::mem::take(&mut session.fork_heights));
                self.update_coalescing(session, now.monotonic);
            }
            session.accept_queued_connections(now)?;
            session.start_commit();
            if now.monotonic >= peers_at {
                peers_at = now.monotonic + PEERS_INTERVAL;
                *self.control.peers.lock() = session.coordinator.get_peers(now);
            }
            let deadline = session.coordinator.next_deadline().min(status_at);
            self.handle_batch(session, now, deadline)?;
        }
    }

    /// Whether the body of the offered tip has arrived since the last status. Clients wait for that.
    fn has_unpublished_tip_body(&self, session: &Session) -> bool {
        let (height, status) =
            (session.coordinator.get_offered_body_height(), self.status.borrow());
        height >= status.sync.offered_tip.height && height > status.sync.downloaded_height
    }

    /// Returns the address of the native listener, or else of the chain's, as other members reach it.
    fn find_member_address(&self) -> Option<MemberAddress> {
        let (&protocol, &address) = self.control.listen_addresses.iter().max()?;
        Some(MemberAddress { address: self.node.advertised_address.unwrap_or(address), protocol })
    }

    /// A sidecar's executor sets the quota by itself.
    fn update_staging_quota(
        &self,
        session: &mut Session,
        now: Now,
        quota: &mut u64,
    ) -> io::Result<()> {
        let config = &self.node.config;
        if config.retain_blocks.is_none() || self.components.full_node.is_some() {
            return Ok(());
        }
        let bytes = fit_staging_quota(config.staging_quota, session.coordinator.storage());
        if std::mem::replace(quota, bytes) != bytes {
            session.coordinator.handle_event(now, Event::StagingQuota { bytes })?;
        }
        Ok(())
    }

    fn update_coalescing(&mut self, session: &mut Session, now: Duration) {
        let (status, network) = (self.status.borrow(), &self.components.network);
        let workload = Workload {
            tolerates_delay: session.coordinator.tolerates_delay()
                && self.components.full_node.is_none(),
            download_rate: status.sync.download_rate,
            header_bytes: status.sync.counters.header_bytes,
            served_bytes: status.served_bytes,
        };
        let interval = self.coalescing.update(now, workload, &network.coalescing);
        session.coordinator.set_commit_interval(interval);
        network.verifier.writer.start_deferred_writes();
    }

    /// Waits for inputs until `deadline`, and handles them. `now` is the time of the last tick.
    fn handle_batch(
        &mut self,
        session: &mut Session,
        mut now: Now,
        deadline: Duration,
    ) -> Result<(), Interruption> {
        let started_at = self.components.clocks.started_at;
        if self.receiver.len() < MAX_BATCH_COUNT {
            let batch_end = started_at
                + match self.components.network.coalescing.is_active() {
                    true => find_next_tick(now.monotonic, COALESCING_INTERVAL) + TICK_OFFSET,
                    false => now.monotonic + BATCH_INTERVAL,
                };
            thread::sleep(batch_end.saturating_duration_since(Instant::now()));
        }
        let first = self.receiver.recv_deadline(started_at + deadline).ok();
        let receiver = self.receiver.clone();
        for envelope in first.into_iter().chain(receiver.try_iter()).take(MAX_BATCH_COUNT) {
            if envelope.session.is_none_or(|id| id == self.session_id) {
                now.monotonic = now.monotonic.max(envelope.sent_at.duration_since(started_at));
                self.handle_input(session, now, envelope.input)?;
            }
        }
        Ok(())
    }

    fn handle_input(
        &mut self,
        session: &mut Session,
        now: Now,
        input: Input,
    ) -> Result<(), Interruption> {
        self.node.remember_settings(&input);
        match input {
            Input::Reload(reload, reply) => self.handle_reload(session, now, *reload, reply),
            input => session.handle_input(now, input),
        }
    }

    fn publish_status(&mut self, mut status: Status, fork_heights: &[u64]) {
        let has_advanced = status.committed.height > self.status.borrow().sync.committed.height;
        let has_lasted =
            self.session_start.is_some_and(|start| start.elapsed() >= FAULT_CLEAR_DELAY);
        if (has_advanced || has_lasted) && self.fault.take().is_some() {
            tracing::info!(height = status.committed.height, "the store works again");
            self.reopen_delay = MIN_REOPEN_DELAY;
        }
        // The coordinator repairs the headers that it reads itself without a report.
        if status.counters.repairs > 0 {
            self.components.reader.corruption.start_first_scan();
        }
        let is_uplink_full =
            self.components.network.connections.uplink.is_full(self.components.clocks.get_uptime());
        status.bottleneck = self.local_limits.refine_bottleneck(status.bottleneck, is_uplink_full);
        let fault = self.fault.clone().or_else(|| self.check_disk_space(&status));
        if let Some(fault) = fault.or_else(|| self.check_write_time(&status)) {
            status.state = SyncState::Stalled;
            status.stall_reason = Some(fault);
            status.bottleneck = Bottleneck::Disk;
        }
        let status = build_status(&self.components, status);
        // Whoever borrows a snapshot has been sent exactly the notices of the reorgs before it.
        self.status.send_modify(|snapshot| {
            // A follower's quorum tip is withdrawn without a change of its main log.
            let height = status.sync.offered_tip.height;
            let is_withdrawn = height < snapshot.sync.offered_tip.height
                && fork_heights.iter().all(|fork_height| *fork_height > height);
            *snapshot = status;
            for height in fork_heights.iter().chain(is_withdrawn.then_some(&height)) {
                self.control.reorgs.send(*height).ok();
            }
        });
    }

    /// Returns the stall of a node whose bodies wait for disk space, and counts its start.
    fn check_disk_space(&self, status: &Status) -> Option<StallReason> {
        let writer = &self.components.network.verifier.writer;
        writer.get_disk_full_time().filter(|time| time.elapsed() >= DISK_FULL_DELAY)?;
        let space = self.components.reader.store.with(Store::describe_required_space)?;
        let detail = format!("another segment needs {space}");
        if !matches!(self.status.borrow().sync.stall_reason, Some(StallReason::DiskFull { .. })) {
            self.components.storage_fault_count.fetch_add(1, Relaxed);
        }
        Some(StallReason::DiskFull { height: status.committed.height + 1, detail })
    }

    /// Replaces a stall that blames the peers for a body that may only be waiting for the disk.
    fn check_write_time(&self, status: &Status) -> Option<StallReason> {
        use StallReason::{BackfillUnavailable, BodyUnavailable, DiskError};
        let Some(BodyUnavailable { height } | BackfillUnavailable { height }) = status.stall_reason
        else {
            return None;
        };
        let started_at = self.components.network.verifier.writer.get_oldest_write_time()?;
        let detail = "a write has not returned".into();
        (started_at.elapsed() >= WRITE_TIMEOUT).then_some(DiskError { height, detail })
    }

    /// Shows the fault with the heights that were last reported.
    fn report_fault(&mut self, error: &io::Error) {
        let mut status = self.status.borrow().sync.clone();
        let (height, detail) = (status.committed.height + 1, error.to_string());
        let fault = match is_disk_full(error) {
            true => StallReason::DiskFull { height, detail },
            false => StallReason::DiskError { height, detail },
        };
        if self.fault.as_ref() != Some(&fault) {
            tracing::warn!(%error, "a store operation failed; the store will be reopened");
        }
        self.fault = Some(fault);
        (status.peer_count, status.download_rate) = (0, 0.0);
        self.disconnect_reported_peers();
        self.publish_status(status, &[]);
    }

    /// Reduces the reported peers to the listed addresses, none of which has a connection without a session.
    fn disconnect_reported_peers(&self) {
        let (config, mut peers) = (&self.node.config, self.control.peers.lock());
        let lists = [&config.addresses, &config.sources, &config.mirrors];
        let is_listed = |item| lists.iter().any(|list| list.contains(item));
        let describe_peer = |peer: &PeerStatus| {
            let (address, error) = (peer.address.clone(), "closed for a storage fault".into());
            let (resolved_address, state) = (peer.resolved_address, PeerState::Disconnected);
            PeerStatus {
                mirror: peer.mirror,
                ..PeerStatus::new(address, resolved_address, state, Some(error))
            }
        };
        let listed = peers.iter().filter(|peer| !peer.inbound && is_listed(&peer.address));
        *peers = listed.map(describe_peer).collect();
    }

    /// Starts the next session once the store opens. Returns `None` at shutdown.
    fn recover(&mut self, error: &io::Error) -> Result<Option<Session>, NodeError> {
        self.components.storage_fault_count.fetch_add(1, Relaxed);
        self.report_fault(error);
        let mut is_full = is_disk_full(error);
        // The failed store keeps the lock and serves reads until the next session replaces it.
        let store =
            self.components.reader.store.with(Store::clone).expect("the node has not ended");
        store.poison(error);
        loop {
            if !self.wait_for_retry()? {
                return Ok(None);
            }
            check_directory(&store, &self.node)?;
            // Pruning and repairs may free the space, which takes a session.
            let Node { config, store_options, data_directory, .. } = &self.node;
            if is_full
                && config.retain_blocks.is_none()
                && self.components.reader.corruption.get_status().unrepaired_blocks == 0
                && !store_options.has_space_to_resume(data_directory).unwrap_or(true)
            {
                continue;
            }
            self.reopen_delay = (self.reopen_delay * 2).min(MAX_REOPEN_DELAY);
            if self.components.reader.store.wait_until_idle(SHUTDOWN_TIMEOUT).is_err() {
                continue;
            }
            match open_coordinator(&self.node, &self.components, Some(&store)) {
                Ok(coordinator) => {
                    let reported_height = self.status.borrow().sync.committed.height;
                    check_recovered_height(coordinator.storage(), reported_height, &self.node)?;
                    self.session_id += 1;
                    let (network, id) = (self.network.create_handle(), self.session_id);
                    let mut session = create_session(coordinator, &self.control, network, id);
                    // Headers that were not yet durable are gone, and may come back changed.
                    session.fork_heights.push(reported_height);
                    self.components.reader.corruption.request_inventory();
                    return Ok(Some(session));
                }
                Err(Interruption::Exit(result)) => return result.map(|()| None),
                Err(Interruption::Fault(error)) => {
                    is_full = is_disk_full(&error);
                    self.report_fault(&error);
                }
            }
        }
    }

    /// Drops inputs for the reopen delay. Returns false at shutdown.
    fn wait_for_retry(&mut self) -> Result<bool, NodeError> {
        let deadline = Instant::now() + self.reopen_delay;
        while let Ok(Envelope { input, .. }) = self.receiver.recv_deadline(deadline) {
            match input {
                Input::Shutdown => return Ok(false),
                Input::Panic { thread_name } => return Err(describe_panic(thread_name)),
                Input::Event(event) if is_setting(&event) => self.deferred_events.push_back(event),
                Input::Reload(reload, reply) => self.defer_reload(*reload, reply),
                _ if Instant::now() >= deadline => break,
                _ => {}
            }
        }
        self.memory.rebalance(&self.components);
        let status = self.status.borrow().sync.clone();
        self.status.send_replace(build_status(&self.components, status));
        Ok(true)
    }

    /// Stops the executor, closes the store, and then tells the handles.
    fn finish(self, result: Result<(), NodeError>) {
        let Self { components, control, receiver, network, executor_exit, status, .. } = self;
        status.send_modify(|NodeStatus { sync, .. }| {
            if sync.state == SyncState::Synced {
                sync.state = SyncState::Syncing;
            }
        });
        components.executor.link.stop();
        components.executor.transfer.stop();
        components.reader.corruption.stop();
        network.shut_down(STATUS_INTERVAL);
        drop(receiver);
        if executor_exit.recv_timeout(SHUTDOWN_TIMEOUT).is_err_and(|error| error.is_timeout()) {
            tracing::warn!(timeout = ?SHUTDOWN_TIMEOUT, "the executor is blocked; abandoning it");
            components.executor.link.is_abandoned.store(true, Relaxed);
        }
        components.full_node.iter().for_each(|monitor| monitor.close_payments());
        // Each pool runs its jobs in order, so no write outlives the store's lock.
        let (sender, saved) = crossbeam_channel::bounded::<()>(0);
        components.cache_writer.submit(move || drop(sender));
        saved.recv().ok();
        let store = components.reader.store.take(SHUTDOWN_TIMEOUT).ok().flatten();
        let (sender, flushed) = crossbeam_channel::bounded(1);
        let reader = components.reader.clone();
        components.committer.submit(move || {
            store.iter().for_each(|store| reader.corruption.save_work(store.get_directory()));
            sender.send(store.map(|store| store.flush())).ok();
        });
        if let Ok(Some(Err(error))) = flushed.recv() {
            tracing::warn!(%error, "staged blocks were not synced, and will be downloaded again");
        }
        control.outcome.get_or_init(|| result);
        drop(status);
    }
}

impl Node {
    fn remember_settings(&mut self, input: &Input) {
        match input {
            Input::Event(Event::SetSites(sites)) => self.config.sites.clone_from(sites),
            Input::Event(Event::RetainFrom { height }) => self.retain_from = Some(*height),
            _ => {}
        }
    }
}

/// Whether `event` comes from the operator, and so must outlast a storage fault.
fn is_setting(event: &Event) -> bool {
    matches!(event, Event::ClearInvalidBlocks | Event::RetainFrom { .. } | Event::SetSites(_))
}

pub(crate) fn add_counters(left: Counters, right: Counters) -> Counters {
    Counters {
        header_bytes: left.header_bytes + right.header_bytes,
        body_bytes: left.body_bytes + right.body_bytes,
        mirror_bytes: left.mirror_bytes + right.mirror_bytes,
        stored_bytes: left.stored_bytes + right.stored_bytes,
        piece_replies: left.piece_replies + right.piece_replies,
        duplicate_requests: left.duplicate_requests + right.duplicate_requests,
        failed_requests: left.failed_requests + right.failed_requests,
        repairs: left.repairs + right.repairs,
        wasted_bytes: left.wasted_bytes + right.wasted_bytes,
        floods: left.floods + right.floods,
        bans: left.bans + right.bans,
        reorgs: left.reorgs + right.reorgs,
    }
}

/// Commits in a hidden or removed directory would be lost at the next start.
fn check_directory(store: &Store, node: &Node) -> Result<(), NodeError> {
    if !store.get_directory().is_replaced() {
        return Ok(());
    }
    let reason = "it is no longer the directory that the node locked, because of a mount, a rename \
                  or a removal; start the node again once the path is final";
    Err(NodeError::Store { path: node.data_directory.clone(), reason: reason.into() })
}

fn describe_panic(thread_name: &str) -> NodeError {
    NodeError::Internal { reason: format!("the {thread_name} thread panicked") }
}

/// A disk that lost synced data must not lower the reported height.
fn check_recovered_height(
    store: &Store,
    reported_height: u64,
    node: &Node,
) -> Result<(), NodeError> {
    let height = store.get_commit_state().committed.height;
    if height >= reported_height {
        return Ok(());
    }
    let reason = format!(
        "its committed height is {height} after reopening, below the reported height \
         {reported_height}; check the disk, then start the node again"
    );
    Err(NodeError::Store { path: node.data_directory.clone(), reason })
}
