//! A simulated node: the real coordinator, with a model of the daemon around it.

mod cache;
mod connection;
mod disk;
mod driver;
mod executor;
mod monitor;
mod pieces;
mod server;
mod settings;
mod store;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use chainsync_core::connection::{Context, TICK_INTERVAL};
use chainsync_core::wire::ProtocolKind;
use chainsync_core::wire::members::MemberAddress;
use chainsync_core::{
    BlockId, Budget, Coordinator, DisconnectCause, Event, Now, PeerStatus, Reload, StallReason,
    StartError, Status, StorageError,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rangemap::RangeInclusiveSet;

use self::driver::{Driver, FLUSH_INTERVAL, Halt, Job, Outcome, Process};
pub(crate) use self::executor::ExecutorPosition;
use self::monitor::Monitor;
pub use self::monitor::NodeMetrics;
pub use self::settings::{NodeFault, NodeSettings};
pub(crate) use self::store::MemoryStore;
use crate::check::{Rule, SafetyChecker, Verdict, Violation};
use crate::environment::{Environment, create_address};
use crate::network::{Frame, Input, Port};
use crate::timeline::Timeline;

const REOPEN_DELAY: Duration = Duration::from_millis(250);

/// What outlives a process, except the store.
#[derive(Debug)]
struct Machine {
    settings: NodeSettings,
    rng: SmallRng,
    position: ExecutorPosition,
    is_executor_down: bool,
    /// Makes the executor reject the next block, even a valid one.
    rejects_next_block: bool,
    safety: SafetyChecker,
    event_count: u64,
    read_back_bytes: u64,
    /// Of the processes that have ended.
    busy_reply_count: u64,
    /// The heights whose body an honest host has sent.
    received_heights: RangeInclusiveSet<u64>,
    /// The pieces that honest peers have sent, by height.
    received_pieces: rustc_hash::FxHashMap<u64, u128>,
    redundant_body_bytes: u64,
}

impl Machine {
    fn read_clocks(&self, environment: &Environment, now: Duration) -> Now {
        let now = environment.read_clocks(now);
        Now {
            unix_seconds: now.unix_seconds.saturating_add_signed(self.settings.clock_offset),
            ..now
        }
    }
}

#[derive(Debug)]
enum State {
    /// No process runs until `start_at`.
    Stopped {
        store: Box<MemoryStore>,
        start_at: Duration,
    },
    Running(Box<Process>),
}

/// One machine with a data directory, an executor and at most one process.
#[derive(Debug)]
pub struct Node {
    machine: Machine,
    state: State,
    monitor: Monitor,
    is_paused: bool,
    /// The time up to which the node has run.
    now: Duration,
}

impl Node {
    pub(crate) fn new(settings: NodeSettings, environment: &Environment) -> Self {
        let store = MemoryStore::new(&*environment.chain, settings.config.seed);
        let machine = Machine {
            rng: SmallRng::seed_from_u64(!settings.config.seed),
            settings,
            position: ExecutorPosition::at_genesis(store.get_main_tip()),
            is_executor_down: false,
            rejects_next_block: false,
            safety: SafetyChecker::default(),
            event_count: 0,
            read_back_bytes: 0,
            busy_reply_count: 0,
            received_heights: RangeInclusiveSet::new(),
            received_pieces: Default::default(),
            redundant_body_bytes: 0,
        };
        let state = State::Stopped { store: store.into(), start_at: Duration::ZERO };
        Self { machine, state, monitor: Monitor::default(), is_paused: false, now: Duration::ZERO }
    }

    /// The settings, as faults have changed them.
    pub fn settings(&self) -> &NodeSettings {
        &self.machine.settings
    }

    /// What has been measured so far.
    pub fn metrics(&self) -> &NodeMetrics {
        &self.monitor.metrics
    }

    /// The status at the last check, unless the node has never started.
    pub fn status(&self) -> Option<&Status> {
        self.monitor.status.as_ref()
    }

    /// The last committed block that the node reported.
    pub fn get_committed(&self) -> BlockId {
        self.status().map(|status| status.committed).unwrap_or_default()
    }

    /// Whether a process exists and is not paused.
    pub fn is_running(&self) -> bool {
        matches!(self.state, State::Running(_)) && !self.is_paused
    }

    /// Makes a commit due while the committed height is below `height` and the node can run.
    pub fn set_due_height(&mut self, height: u64) {
        self.monitor.due_height = height;
    }

    pub(crate) fn take_arrivals(&mut self) -> Vec<chainsync_testbed::report::Arrival> {
        std::mem::take(&mut self.monitor.arrivals)
    }

    pub(crate) fn get_executor_height(&self) -> u64 {
        self.machine.position.durable.height
    }

    pub(crate) fn get_peers(&self, environment: &Environment) -> Vec<PeerStatus> {
        let State::Running(process) = &self.state else { return Vec::new() };
        process.coordinator.get_peers(self.machine.read_clocks(environment, self.now))
    }

    pub(crate) fn next_deadline(&self, port: &Port) -> Duration {
        match &self.state {
            _ if self.is_paused => Duration::MAX,
            State::Stopped { start_at, .. } => port.inputs.next_time().min(*start_at),
            State::Running(process) => (port.inputs.next_time())
                .min(process.jobs.next_time())
                .min(process.coordinator.next_deadline())
                .min(process.executor.next_deadline()),
        }
    }

    /// Runs the node up to `now`, and checks it.
    pub(crate) fn run_step(
        &mut self,
        now: Duration,
        environment: &Environment,
        port: &mut Port,
    ) -> Verdict {
        if let State::Stopped { start_at, .. } = self.state {
            while let Some((_, (id, input))) = port.inputs.pop_due(now) {
                if matches!(input, Input::Frame(Frame::Open { .. })) {
                    port.reset(id);
                }
            }
            if now < start_at {
                return Ok(());
            }
            self.start_process(now, environment, port)?;
        }
        self.drive(environment, port, |driver| driver.run_step(now))?;
        self.now = now;
        self.check_process(environment)?;
        let BlockId { height, .. } = self.machine.position.durable;
        match self.status().and_then(|status| status.stall_reason.as_ref()) {
            Some(StallReason::Executor { detail, .. })
                if detail.contains("not the chain's block")
                    && !(detail.contains("add a checkpoint")
                        && self.settings().config.anchor.checkpoints.contains_key(&height)) =>
            {
                let detail = detail.clone();
                self.drive(environment, port, |driver| driver.resolve_divergence(&detail))
            }
            _ => Ok(()),
        }
    }

    fn check_process(&mut self, environment: &Environment) -> Verdict {
        let State::Running(process) = &mut self.state else { return Ok(()) };
        self.monitor.check(self.now, environment, &mut self.machine, process)
    }

    /// Runs `operation` if a process exists.
    fn drive(
        &mut self,
        environment: &Environment,
        port: &mut Port,
        operation: impl FnOnce(&mut Driver<'_>) -> Outcome,
    ) -> Verdict {
        let State::Running(process) = &mut self.state else { return Ok(()) };
        let (now, machine) = (self.now, &mut self.machine);
        match operation(&mut Driver { now, process, machine, port, environment }) {
            Ok(()) => Ok(()),
            Err(halt) => self.handle_halt(halt, now, environment, port),
        }
    }

    fn handle_halt(
        &mut self,
        halt: Halt,
        now: Duration,
        environment: &Environment,
        port: &mut Port,
    ) -> Verdict {
        match halt {
            Halt::Violation(violation) => Err(violation),
            Halt::StorageFault => self.stop_process(environment, port, false, now + REOPEN_DELAY),
        }
    }

    fn start_process(
        &mut self,
        now: Duration,
        environment: &Environment,
        port: &mut Port,
    ) -> Verdict {
        let State::Stopped { store, .. } = &mut self.state else { return Ok(()) };
        let settings = &self.machine.settings;
        let mut config = settings.config.clone();
        config.seed = self.machine.rng.random();
        config.nonce_secret = SmallRng::seed_from_u64(config.seed).random();
        config.has_fleet_key = !settings.fleet_keys.is_empty();
        let (address, protocol) = (create_address(port.host()), ProtocolKind::Native);
        config.member_address = config.is_serving.then_some(MemberAddress { address, protocol });
        let budget = Budget::new(settings.memory_budget);
        let recovered = match store.recover(&*environment.chain) {
            Ok(recovered) => recovered,
            Err(error) => return self.handle_halt(error.into(), now, environment, port),
        };
        let reject = |evidence| Violation { rule: Rule::Contract, evidence };
        let connection_reservation =
            (budget.try_reserve(settings.compute_connection_bytes(), 0))
                .ok_or_else(|| reject("memory_budget does not cover the connections".into()))?;
        let coordinator = Coordinator::new(
            config,
            environment.chain.clone(),
            budget.clone(),
            // A start that fails drops this one.
            MemoryStore::clone(store),
            recovered,
            self.machine.read_clocks(environment, now),
        );
        if let Err(StartError::Storage(StorageError::Io(error))) = coordinator {
            store.adopt_truncation();
            return self.handle_halt(error.into(), now, environment, port);
        }
        let context = Context::new(environment.chain.clone(), budget.clone(), None);
        let mut jobs = Timeline::default();
        jobs.push(now + TICK_INTERVAL, Job::TickConnections);
        jobs.push(now + FLUSH_INTERVAL, Job::MaintainStore);
        self.state = State::Running(Box::new(Process {
            coordinator: coordinator.map_err(|error| reject(format!("cannot start: {error}")))?,
            context: Arc::new(context),
            budget,
            connection_reservation,
            connections: Default::default(),
            connection_ids: Default::default(),
            jobs,
            cache: Default::default(),
            executor: Default::default(),
            writes: Default::default(),
            disk_idle_at: now,
            has_committed: true,
            has_met_hostile_peer: false,
        }));
        self.now = now;
        self.machine.safety.follower = Default::default();
        self.monitor.handle_start(now);
        self.check_process(environment)?;
        let is_running = !self.machine.is_executor_down;
        self.drive(environment, port, |driver| driver.set_executor_running(is_running))
    }

    fn stop_process(
        &mut self,
        environment: &Environment,
        port: &mut Port,
        is_power_loss: bool,
        start_at: Duration,
    ) -> Verdict {
        let mut store = match &mut self.state {
            State::Stopped { store, .. } => std::mem::take(&mut **store),
            State::Running(process) => {
                process.list_connections().into_iter().for_each(|id| port.reset(id));
                self.machine.busy_reply_count += process.context.uplink.get_busy_reply_count();
                std::mem::take(process.coordinator.storage_mut())
            }
        };
        let Machine { safety, settings, rng, .. } = &mut self.machine;
        safety.check_main_log(&settings.config, &environment.oracle, &mut store)?;
        store.crash(is_power_loss, rng);
        self.state = State::Stopped { store: store.into(), start_at };
        Ok(())
    }

    fn store_mut(&mut self) -> &mut MemoryStore {
        match &mut self.state {
            State::Stopped { store, .. } => store,
            State::Running(process) => process.coordinator.storage_mut(),
        }
    }

    pub(crate) fn set_down(
        &mut self,
        is_down: bool,
        is_power_loss: bool,
        environment: &Environment,
        port: &mut Port,
    ) -> Verdict {
        match &mut self.state {
            _ if is_down => {
                return self.stop_process(environment, port, is_power_loss, Duration::MAX);
            }
            State::Stopped { start_at, .. } => *start_at = Duration::ZERO,
            State::Running(_) => {}
        }
        Ok(())
    }

    pub(crate) fn set_paused(&mut self, now: Duration, is_paused: bool) {
        if std::mem::replace(&mut self.is_paused, is_paused) && !is_paused {
            self.now = now;
            self.monitor.handle_resume(now);
        }
    }

    pub(crate) fn apply_fault(
        &mut self,
        fault: NodeFault,
        environment: &Environment,
        port: &mut Port,
    ) -> Verdict {
        let (machine, mut rng) =
            (&mut self.machine, SmallRng::seed_from_u64(self.now.as_nanos() as u64));
        match fault {
            NodeFault::SetExecutionRate(rate) => machine.settings.execution_rate = rate,
            NodeFault::SetDiskRate(rate) => machine.settings.disk_rate = rate,
            NodeFault::SetCommitLatency(latency) => machine.settings.commit_latency = latency,
            NodeFault::SetClockOffset(seconds) => machine.settings.clock_offset = seconds,
            NodeFault::SetExecutorDown(is_down) => {
                if std::mem::replace(&mut machine.is_executor_down, is_down) != is_down {
                    self.drive(environment, port, |it| it.set_executor_running(!is_down))?;
                }
            }
            NodeFault::ResetExecutor => {
                machine.position.durable = environment.oracle.branches[0].get_id(0);
                let is_running = !machine.is_executor_down;
                self.drive(environment, port, |it| it.set_executor_running(is_running))?;
            }
            NodeFault::RejectNextBlock => machine.rejects_next_block = true,
            NodeFault::ClearInvalidBlocks => {
                machine.rejects_next_block = false;
                self.drive(environment, port, |it| it.emit(Event::ClearInvalidBlocks))?;
            }
            NodeFault::ResetConnections => self.drive(environment, port, |driver| {
                let cause = DisconnectCause::Closed("reset".into());
                let ids = driver.process.list_connections();
                ids.into_iter().try_for_each(|id| driver.close_connection(id, cause.clone()))
            })?,
            NodeFault::SetAddresses(addresses) => {
                machine.settings.config.addresses = addresses;
                self.drive(environment, port, |driver| driver.reload_config())?;
            }
            NodeFault::SetSources(sources) => {
                machine.settings.config.sources.clone_from(&sources);
                self.drive(environment, port, |it| {
                    it.emit(Event::from(Reload::from_sources(sources)))
                })?;
            }
            NodeFault::AddCheckpoint(BlockId { height, hash }) => {
                machine.settings.config.anchor.checkpoints.insert(height, hash);
                self.drive(environment, port, |driver| driver.reload_config())?;
            }
            NodeFault::CorruptBody { height } => self.store_mut().corrupt_body(height),
            NodeFault::CorruptHeader { height } => self.store_mut().corrupt_header(height),
            NodeFault::CorruptSpool => self.store_mut().corrupt_spool(&mut rng),
            NodeFault::CorruptSpoolSuffixes { first_index } => {
                self.store_mut().corrupt_spool_suffixes(first_index);
            }
            NodeFault::SetDiskFull(is_full) => self.store_mut().set_disk_full(is_full),
            NodeFault::Wipe { keeps_executor } => self.wipe(keeps_executor, environment, port)?,
        }
        Ok(())
    }

    fn wipe(
        &mut self,
        keeps_executor: bool,
        environment: &Environment,
        port: &mut Port,
    ) -> Verdict {
        let start_at = match self.state {
            State::Stopped { start_at, .. } => start_at,
            State::Running(_) => Duration::ZERO,
        };
        self.stop_process(environment, port, false, start_at)?;
        self.machine.settings.config.saved_addresses.clear();
        let store = MemoryStore::new(&*environment.chain, self.machine.rng.random());
        let position = &mut self.machine.position;
        if keeps_executor {
            position.attached_height = position.durable.height;
        } else {
            *position = ExecutorPosition::at_genesis(store.get_main_tip());
        }
        (self.machine.safety, self.monitor.status) = (SafetyChecker::default(), None);
        self.machine.settings.config.saved_hold_charges.clear();
        *self.store_mut() = store;
        Ok(())
    }
}
