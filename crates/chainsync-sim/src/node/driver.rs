//! One process of a node: passes events to the coordinator and carries out its actions.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::connection::{Command, Context, TICK_INTERVAL};
use chainsync_core::wire::{BlockReference, Message, ProtocolKind, SubflowMessage};
use chainsync_core::{
    Action, BodyRequest, Budget, CommitState, Config, Coordinator, DisconnectCause, Event, Now,
    PeerId, Reload, RequestId, Reservation,
};
use rand::Rng;
use rustc_hash::FxHashMap;

use super::cache::BodyCache;
use super::connection::Connection;
use super::executor::ExecutorThread;
use super::{Machine, MemoryStore};
use crate::check::{
    Rule, Violation, check_body_request, check_request_count, check_signatures, require,
};
use crate::environment::{Environment, parse_address};
use crate::network::{ConnectionId, Content, HostId, Port};
use crate::timeline::Timeline;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// That of the store's background thread.
pub(super) const FLUSH_INTERVAL: Duration = Duration::from_millis(500);

/// Why a process cannot continue.
#[derive(Debug)]
pub(super) enum Halt {
    Violation(Violation),
    /// An injected I/O error. The driver reopens the store.
    StorageFault,
}

pub(super) type Outcome<T = ()> = Result<T, Halt>;

impl From<Violation> for Halt {
    fn from(violation: Violation) -> Self {
        Self::Violation(violation)
    }
}

impl From<io::Error> for Halt {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull => Self::StorageFault,
            _ => Violation { rule: Rule::Contract, evidence: error.to_string() }.into(),
        }
    }
}

/// Work on another thread, by the time at which it ends.
#[derive(Debug)]
pub(super) enum Job {
    VerifyHeaders { event: Box<Event>, reserved_bytes: usize },
    VerifyBodies { peer: PeerId, id: RequestId, bodies: BodyRequest, length: usize, is_valid: bool },
    VerifyPieces { peer: PeerId, id: RequestId, bodies: BodyRequest, content: Content },
    WriteBodies,
    PublishBodies { bodies: BodyRequest, length: usize },
    Commit,
    MaintainStore,
    ExpireDial(ConnectionId),
    WakeConnection(ConnectionId),
    TickConnections,
}

/// Everything that a crash destroys.
#[derive(Debug)]
pub(super) struct Process {
    pub coordinator: Coordinator<MemoryStore>,
    pub budget: Budget,
    pub connection_reservation: Reservation,
    pub context: Arc<Context>,
    pub connections: FxHashMap<ConnectionId, Box<Connection>>,
    pub connection_ids: FxHashMap<PeerId, ConnectionId>,
    pub jobs: Timeline<Job>,
    pub cache: BodyCache,
    pub executor: ExecutorThread,
    /// Verified bodies and their length; the disk is writing the first, and the rest are in height order.
    pub writes: VecDeque<(BodyRequest, usize)>,
    /// When the disk finishes the reads and writes that it has started.
    pub disk_idle_at: Duration,
    /// Whether the committed height may have changed since the last check.
    pub has_committed: bool,
    /// Whether any hostile peer has been connected.
    pub has_met_hostile_peer: bool,
}

impl Process {
    /// Sums the reservations that the driver holds, as opposed to the coordinator.
    pub(super) fn count_reserved_bytes(&self) -> usize {
        let count_job_bytes = |job: &Job| match job {
            Job::VerifyHeaders { reserved_bytes, .. } => *reserved_bytes,
            Job::VerifyBodies { bodies, .. }
            | Job::VerifyPieces { bodies, .. }
            | Job::PublishBodies { bodies, .. } => bodies.reservation.bytes(),
            _ => 0,
        };
        self.connection_reservation.bytes()
            + self.connections.values().map(|it| it.state.count_reserved_bytes()).sum::<usize>()
            + self.jobs.iter().map(count_job_bytes).sum::<usize>()
            + self.writes.iter().map(|(bodies, _)| bodies.reservation.bytes()).sum::<usize>()
            + self.coordinator.count_partial_body_bytes()
            + self.coordinator.get_side_branches().count_reserved_bytes()
            + self.coordinator.count_announcement_bytes()
            + self.cache.count_reserved_bytes()
            + self.executor.count_reserved_bytes()
    }
}

/// A process, with what it needs to run during one step.
pub(super) struct Driver<'a> {
    pub now: Duration,
    pub process: &'a mut Process,
    pub machine: &'a mut Machine,
    pub port: &'a mut Port,
    pub environment: &'a Environment,
}

impl Driver<'_> {
    pub(super) fn read_clocks(&self) -> Now {
        self.machine.read_clocks(self.environment, self.now)
    }

    /// Handles the inputs and jobs up to `end` as one batch, and then ticks.
    pub(super) fn run_step(&mut self, end: Duration) -> Outcome {
        loop {
            let input_time = self.port.inputs.next_time();
            if let Some((time, job)) = self.process.jobs.pop_due(end.min(input_time)) {
                self.now = self.now.max(time);
                self.finish_job(job)?;
            } else if let Some((time, (id, input))) = self.port.inputs.pop_due(end) {
                self.now = self.now.max(time);
                self.handle_input(id, input)?;
            } else {
                break;
            }
        }
        self.now = end;
        self.run_actions()?;
        self.run_executor()?;
        if let Some(free_bytes) = self.process.coordinator.get_cache_headroom() {
            self.process.cache.evict_runs(&self.process.budget, free_bytes);
        }
        let clocks = self.machine.read_clocks(self.environment, end);
        self.machine.safety.record_time(clocks.unix_seconds);
        self.process.coordinator.handle_tick(clocks)?;
        self.run_actions()?;
        self.run_executor()
    }

    pub(super) fn emit(&mut self, event: Event) -> Outcome {
        tracing::trace!("{:.3?} {} <- {}", self.now, self.port.host(), describe_event(&event));
        self.machine.event_count += 1;
        let now = self.read_clocks();
        self.machine.safety.record_time(now.unix_seconds);
        if let Event::Message { message: Message::Signatures(signatures), .. } = &event {
            self.machine.safety.record_signatures(&self.environment.oracle, signatures);
        }
        if let Event::Message { message: Message::LeaseAnswer(answer), .. } = &event {
            self.machine.safety.follower.record_heartbeats(now, &[answer.heartbeat]);
        }
        if let Event::Message { message: Message::Heartbeats(heartbeats), .. } = &event {
            self.machine.safety.follower.record_heartbeats(now, heartbeats);
        }
        Ok(self.process.coordinator.handle_event(now, event)?)
    }

    pub(super) fn reload_config(&mut self) -> Outcome {
        let Config { addresses, anchor, .. } = self.machine.settings.config.clone();
        self.emit(Event::from(Reload::new(addresses, anchor)))
    }

    /// Runs `job` on a worker thread, which takes `duration` and a random scheduling delay.
    pub(super) fn submit_job(&mut self, duration: Duration, job: Job) {
        let jitter = self.machine.settings.worker_jitter.mul_f32(self.machine.rng.random());
        self.process.jobs.push(self.now + duration + jitter, job);
    }

    fn finish_job(&mut self, job: Job) -> Outcome {
        match job {
            Job::VerifyHeaders { event, .. } => {
                if let Event::HeadersVerified { result: Ok(batch), .. }
                | Event::HeaderPartVerified { batch, .. } = &*event
                {
                    self.machine.safety.record_headers(&self.environment.oracle, batch.hashes());
                }
                self.emit(*event)
            }
            Job::VerifyBodies { peer, id, bodies, length, is_valid } => {
                let error = || chainsync_core::BodyError("root mismatch".into());
                let (run, result) = (bodies.run, is_valid.then_some(()).ok_or_else(error));
                if is_valid {
                    super::pieces::record_valid_body(&bodies, length);
                    self.queue_write(bodies, length);
                }
                self.emit(Event::BodiesVerified { peer, request: id, run, result })
            }
            Job::VerifyPieces { peer, id, bodies, content } => {
                self.verify_pieces((peer, id), bodies, &content)
            }
            Job::WriteBodies => {
                if let Some((bodies, length)) = self.process.writes.pop_front() {
                    self.submit_job(Duration::ZERO, Job::PublishBodies { bodies, length });
                }
                self.start_write();
                Ok(())
            }
            Job::PublishBodies { bodies, length } => self.publish_bodies(bodies, length),
            Job::Commit => {
                self.process.coordinator.storage_mut().finish_commit()?;
                self.process.has_committed = true;
                self.emit(Event::Committed)
            }
            Job::MaintainStore => {
                self.process.jobs.push(self.now + FLUSH_INTERVAL, Job::MaintainStore);
                Ok(self.process.coordinator.storage().run_maintenance()?)
            }
            Job::ExpireDial(id) => match self.process.connections.get(&id) {
                Some(connection) if !connection.state.is_ready() => {
                    self.close_connection(id, DisconnectCause::Closed("timed out".into()))
                }
                _ => Ok(()),
            },
            Job::WakeConnection(id) => self.with_connection(id, |_| Ok(())),
            Job::TickConnections => {
                self.process.jobs.push(self.now + TICK_INTERVAL, Job::TickConnections);
                let mut ids = self.process.list_connections().into_iter();
                ids.try_for_each(|id| self.with_connection(id, |it| Ok(it.state.handle_tick()?)))
            }
        }
    }

    /// Queues a read or a write of `length` bytes after the others. Returns its own duration.
    pub(super) fn occupy_disk(&mut self, length: usize) -> Duration {
        let duration = Duration::from_secs_f64(length as f64 / self.machine.settings.disk_rate);
        self.process.disk_idle_at = self.process.disk_idle_at.max(self.now) + duration;
        duration
    }

    fn queue_write(&mut self, bodies: BodyRequest, length: usize) {
        let (writes, height) = (&mut self.process.writes, bodies.run.first_height);
        let later_writes =
            writes.iter().skip(1).rev().take_while(|it| it.0.run.first_height > height);
        writes.insert(writes.len() - later_writes.count(), (bodies, length));
        if writes.len() == 1 {
            self.start_write();
        }
    }

    fn start_write(&mut self) {
        if let Some(&(_, length)) = self.process.writes.front() {
            self.occupy_disk(length);
            self.process.jobs.push(self.process.disk_idle_at, Job::WriteBodies);
        }
    }

    fn publish_bodies(&mut self, bodies: BodyRequest, length: usize) -> Outcome {
        self.run_actions()?;
        let (now, coordinator) = (self.read_clocks(), &mut self.process.coordinator);
        let is_needed = coordinator.handle_bodies_written(now, bodies.run, length);
        let heights = bodies.run.heights();
        tracing::trace!("{:.3?} {} <- Written {heights:?} {is_needed}", self.now, self.port.host());
        if is_needed {
            for (height, record) in heights.zip(bodies.headers.iter()) {
                let block = chainsync_core::BlockId { height, hash: record.hash };
                let length = self.environment.oracle[&block.hash].body_length;
                coordinator.storage_mut().insert_body(block, length);
            }
            self.process.cache.insert(bodies);
        }
        Ok(())
    }

    fn run_actions(&mut self) -> Outcome {
        while let Some(action) = self.process.coordinator.poll_action() {
            tracing::trace!(
                "{:.3?} {} -> {}",
                self.now,
                self.port.host(),
                describe_action(&action)
            );
            match action {
                Action::Dial { peer, address, protocol } => {
                    self.dial(peer, parse_address(&address.to_string()), protocol)?
                }
                Action::Resolve { .. } => {}
                Action::SaveAddresses(addresses) => {
                    self.machine.settings.config.saved_addresses = addresses
                }
                Action::SaveHoldCharges(charges) => {
                    self.machine.settings.config.saved_hold_charges = charges;
                }
                Action::Disconnect { peer } => {
                    if let Some(&id) = self.process.connection_ids.get(&peer) {
                        self.remove_connection(id);
                    }
                }
                Action::Send { peer, message } => {
                    if let Message::Signatures(signatures) = &message {
                        let Environment { oracle, stolen_key, .. } = self.environment;
                        check_signatures(oracle, *stolen_key, signatures)?;
                    }
                    self.send_command(peer, Command::Send(message))?
                }
                Action::RequestHeaders { peer, id, message, request } => {
                    self.send_command(peer, Command::RequestHeaders { id, message, request })?;
                }
                Action::RequestBodies { peer, id, request } => {
                    self.send_command(peer, Command::RequestBodies { id, request })?;
                }
                Action::ReleaseBuffer { peer, id } => {
                    self.send_command(peer, Command::ReleaseBuffer(id))?
                }
                Action::VerifyHeaderPart { peer, id, part } => {
                    self.verify_header_part(peer, id, part)
                }
                Action::Cancel { peer, id } => self.send_command(peer, Command::Cancel(id))?,
                Action::AbortUpload { .. } => unreachable!("no request is reported as blocked"),
                Action::PauseServing { peer, is_paused } => {
                    self.send_command(peer, Command::PauseServing(is_paused))?
                }
                Action::Commit(state) => self.begin_commit(state)?,
                Action::Execute { height, staged_height, epoch } => {
                    self.process.executor.grant(height, staged_height, epoch)
                }
                Action::RestartExecutor => {
                    self.set_executor_running(!self.machine.is_executor_down)?
                }
                Action::Reorg { height } => self.process.cache.truncate(height),
                Action::CheckBodies { heights } => self.check_bodies(heights)?,
                Action::Abort { reason } => require!(false, Contract, "the node exits: {reason}"),
            }
        }
        Ok(())
    }

    fn dial(&mut self, peer: PeerId, target: HostId, protocol: ProtocolKind) -> Outcome {
        if target == self.port.host() {
            return self.emit(Event::Disconnected { peer, cause: DisconnectCause::OwnAddress });
        }
        let socket = self.port.connect(target, protocol);
        self.process.jobs.push(self.now + CONNECT_TIMEOUT, Job::ExpireDial(socket.id));
        self.open_connection(peer, (target, protocol), socket, true)
    }

    fn send_command(&mut self, peer: PeerId, command: Command) -> Outcome {
        let Some(&id) = self.process.connection_ids.get(&peer) else { return Ok(()) };
        if let Command::Send(Message::Subflow(SubflowMessage::Request(count))) = command {
            self.port.set_subflow_count(id, count);
            let message = Message::Subflow(SubflowMessage::MapPayloads(count > 0));
            return self.emit(Event::Message { peer, message });
        }
        let Environment { chain, oracle, .. } = self.environment;
        let run_command = |Connection { state, .. }: &mut Connection| -> Outcome {
            require!(state.is_ready(), Contract, "{command:?} precedes the handshake of {peer:?}");
            if let Command::RequestBodies { request, .. } = &command {
                check_body_request(&**chain, oracle, state.capabilities(), request)?;
            }
            state.handle_command(command);
            Ok(check_request_count(
                state.count_active_requests(),
                state.capabilities().get_max_request_count(),
            )?)
        };
        self.with_connection(id, |connection| Ok(run_command(connection)?))
    }

    /// The only correct exit: an executor attaches to an empty store, and the main log has a block
    /// of an invalid branch at its height.
    /// Follows the advice of the stall `reason`: the operator adds the executor's block as a checkpoint.
    pub(super) fn resolve_divergence(&mut self, reason: &str) -> Outcome {
        let (oracle, position) = (&self.environment.oracle, self.machine.position);
        let hash = self.process.coordinator.storage().find_main_hash(position.durable.height);
        let is_on_invalid_branch = hash.and_then(|hash| oracle.get(&hash)).is_some_and(|facts| {
            !facts.is_honest && oracle.branches[facts.branch_index].find_invalid_height().is_some()
        });
        let is_attaching = position.attached_height == position.durable.height;
        let is_excused =
            is_attaching && is_on_invalid_branch && reason.contains("add a checkpoint");
        require!(is_excused, Contract, "the node stalls: {reason}");
        let checkpoints = &mut self.machine.settings.config.anchor.checkpoints;
        checkpoints.insert(position.durable.height, position.durable.hash);
        self.reload_config()
    }

    fn begin_commit(&mut self, state: CommitState) -> Outcome {
        let Machine { safety, settings, position, .. } = self.machine;
        let store = self.process.coordinator.storage_mut();
        require!(!store.is_committing(), Contract, "{state:?} overlaps the previous commit");
        safety.check_main_log(&settings.config, &self.environment.oracle, store)?;
        safety.check_commit(
            &settings.config,
            &self.environment.oracle,
            store,
            *position,
            &state,
        )?;
        store.begin_commit(state);
        self.submit_job(self.machine.settings.commit_latency, Job::Commit);
        Ok(())
    }
}

fn describe_event(event: &Event) -> String {
    match event {
        Event::HeadersVerified { peer, request, result: Ok(batch) } => {
            let (count, last) = (batch.hashes().len(), batch.hashes().last());
            format!("HeadersVerified {peer:?} {request:?}: {count} up to {last:?}")
        }
        Event::HeaderPartVerified { peer, request, batch } => {
            format!("HeaderPartVerified {peer:?} {request:?}: {}", batch.hashes().len())
        }
        _ => format!("{event:?}"),
    }
}

fn describe_action(action: &Action) -> String {
    let list_heights = |locator: &[BlockReference]| {
        locator.iter().take(4).filter_map(|entry| entry.height).collect::<Vec<_>>()
    };
    match action {
        Action::RequestBodies { peer, id, request } => {
            let (heights, length) = (request.run.heights(), request.max_length);
            format!("RequestBodies {peer:?} {id:?}: {heights:?}, max_length {length}")
        }
        Action::RequestHeaders {
            peer,
            message: Message::GetHeaders { id, locator, stop, max_count },
            ..
        } => {
            let heights = list_heights(locator);
            format!("RequestHeaders {peer:?} {id:?}: {max_count} after {heights:?} until {stop:?}")
        }
        Action::Send { peer, message: Message::GetSkeleton { id, locator, .. } } => {
            format!("GetSkeleton {peer:?} {id:?}: after {:?}", list_heights(locator))
        }
        _ => format!("{action:?}"),
    }
}
