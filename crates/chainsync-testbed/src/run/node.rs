//! The life cycle of one node under test.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::{Mutex, MutexGuard};
use rustix::process::Signal;
use rustix::thread::CpuSet;

use super::cgroup::Cgroup;
use super::layout::Layout;
use super::process::{Process, spawn_on_cores};
use crate::check::{NodeRecord, NodeStatus, Sample};
use crate::scenario::{Host, HostCondition};

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);

/// One node. The supervisor controls its process while the monitor's threads observe it.
#[derive(Debug)]
pub(super) struct Node<'a> {
    pub(super) layout: &'a Layout<'a>,
    pub(super) index: usize,
    cgroup: Option<Cgroup>,
    cores: Option<CpuSet>,
    state: Mutex<NodeState>,
}

/// What changes during the run.
#[derive(Debug, Default)]
pub(super) struct NodeState {
    pub(super) record: NodeRecord,
    process: Option<Process>,
    /// Whether the latest process runs `node.old_binary`.
    pub(super) is_old: bool,
    start_count: usize,
    wipe_count: usize,
    /// CPU time of the processes before the current one.
    previous_cpu_seconds: f64,
    cpu_seconds: f64,
    rss_bytes: u64,
    /// The rate in the config that the process has read.
    execution_rate: Option<u64>,
}

impl NodeState {
    /// Identifies the running process by its restart and wipe counts.
    pub(super) fn get_generation(&self) -> Option<(usize, usize)> {
        self.process.as_ref().map(|_| (self.start_count - 1, self.wipe_count))
    }

    /// Returns the samples since the latest wipe.
    pub(super) fn get_current_samples(&self) -> &[Sample] {
        let samples = &self.record.samples;
        &samples[samples.partition_point(|sample| sample.wipe_count < self.wipe_count)..]
    }

    /// Returns the last height that the node reported for its current data directory.
    pub(super) fn get_committed_height(&self) -> u64 {
        self.get_current_samples().last().map_or(0, |sample| sample.status.committed_height)
    }

    /// Whether the running process has answered `/status`, and so handles signals.
    pub(super) fn is_responsive(&self) -> bool {
        let last = self.record.samples.last().map(|it| (it.restart_count, it.wipe_count));
        last.is_some() && last == self.get_generation()
    }

    /// Reads the process accounting, and returns the CPU time so far.
    pub(super) fn update_usage(&mut self) -> f64 {
        if let Some(usage) = self.process.as_ref().and_then(Process::read_usage) {
            self.cpu_seconds = self.previous_cpu_seconds + usage.cpu_seconds;
            self.rss_bytes = usage.rss_bytes;
            self.record.peak_rss_bytes = self.record.peak_rss_bytes.max(usage.peak_rss_bytes);
        }
        self.cpu_seconds
    }

    /// Records a reply to a request that was sent to the process `generation`. The reply is
    /// dropped if a later process may have sent it.
    pub(super) fn add_sample(
        &mut self,
        generation: (usize, usize),
        seconds: f64,
        status: NodeStatus,
    ) {
        let (restart_count, wipe_count) = generation;
        if restart_count + 1 == self.start_count {
            let (cpu_seconds, rss_bytes) = (self.update_usage(), self.rss_bytes);
            let sample =
                Sample { seconds, restart_count, wipe_count, rss_bytes, cpu_seconds, status };
            self.record.samples.push(sample);
        }
    }

    /// Records an exit that no event caused, and returns whether there was one.
    pub(super) fn poll_exit(&mut self) -> bool {
        if let Some(status) = self.process.as_mut().and_then(Process::poll_exit) {
            self.record.unexpected_exit = Some(format!("the node ended by itself with {status}"));
            self.process = None;
        }
        self.record.unexpected_exit.is_some()
    }

    fn take_process(&mut self) -> Option<Process> {
        self.poll_exit();
        self.previous_cpu_seconds = self.update_usage();
        self.process.take()
    }
}

impl<'a> Node<'a> {
    pub(super) fn new(
        layout: &'a Layout<'a>,
        index: usize,
        cgroup: Option<Cgroup>,
        cores: Option<CpuSet>,
    ) -> Self {
        let memory_budget_bytes = layout.plan.scenario.node.memory_budget.0;
        let ledger_memory_bytes = layout.plan.scenario.get_ledger_memory_bytes();
        let record =
            NodeRecord { memory_budget_bytes, ledger_memory_bytes, ..NodeRecord::default() };
        let state = Mutex::new(NodeState { record, ..NodeState::default() });
        Self { layout, index, cgroup, cores, state }
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, NodeState> {
        self.state.lock()
    }

    /// Returns `chainsync SUBCOMMAND --config FILE`, without the variables that override the file.
    pub(super) fn build_command(
        &self,
        subcommand: &str,
        is_old: bool,
        cgroup: Option<&Cgroup>,
    ) -> Command {
        let binary =
            self.layout.old_binary.as_ref().filter(|_| is_old).unwrap_or(&self.layout.node_binary);
        let mut command =
            cgroup.map_or_else(|| Command::new(binary), |it| it.build_command(binary));
        command.args([subcommand, "--config"]).arg(self.layout.get_config_path(self.index));
        for (name, _) in std::env::vars_os() {
            if name.as_encoded_bytes().starts_with(b"CHAINSYNC_") {
                command.env_remove(name);
            }
        }
        self.layout.add_sources(&mut command, self.index);
        if self.layout.plan.scenario.node.has_fleet_key {
            self.layout.add_fleet_key(&mut command, binary);
        }
        command
    }

    /// Kills, starts, stops or resumes the process as `condition` requires.
    pub(super) fn apply_condition(&self, condition: &HostCondition, seconds: f64) -> Result<()> {
        if condition.is_down() {
            // The drop waits for the exit, so it must not hold the lock.
            let process = self.lock_state().take_process();
            drop(process);
            return Ok(());
        }
        let mut state = self.lock_state();
        if state.process.is_none() && state.record.unexpected_exit.is_none() {
            state.execution_rate = condition.execution_rate.get();
            self.layout.write_node_config(self.index, state.execution_rate)?;
            state.is_old = condition.is_old;
            state.process = Some(self.spawn_process(condition.is_old)?);
            state.start_count += 1;
            if state.start_count > 1 {
                state.record.restart_times.push(seconds);
            } else {
                state.record.start_seconds = seconds;
            }
        }
        if let Some(process) = &mut state.process {
            process.set_paused(condition.is_paused());
        }
        Ok(())
    }

    fn spawn_process(&self, is_old: bool) -> Result<Process> {
        let command = self.build_command("run", is_old, self.cgroup.as_ref());
        let log_path = self.layout.get_log_path(Host::Node(self.index), "log");
        self.spawn_on_cores(|| self.layout.sandbox.spawn_process(command, &log_path).map(Process))
    }

    /// The threads and processes that `spawn` starts run on this node's cores.
    pub(super) fn spawn_on_cores<T>(&self, spawn: impl FnOnce() -> Result<T>) -> Result<T> {
        match &self.cores {
            Some(cores) => spawn_on_cores(cores, spawn),
            None => spawn(),
        }
    }

    /// Makes the node reload its config if `rate` is new. Call it until that has happened, because
    /// SIGHUP would kill a process that is still starting.
    pub(super) fn update_execution_rate(&self, rate: Option<u64>) -> Result<()> {
        let mut state = self.lock_state();
        if state.execution_rate != rate && state.is_responsive() {
            self.layout.write_node_config(self.index, rate)?;
            state.execution_rate = rate;
            state.process.iter_mut().for_each(|process| process.send_signal(Signal::HUP));
        }
        Ok(())
    }

    /// Deletes the data directory of a node that is down.
    pub(super) fn wipe_data(&self) -> Result<()> {
        self.lock_state().wipe_count += 1;
        let path = self.layout.get_data_directory(self.index);
        if path.exists() {
            fs::remove_dir_all(&path).with_context(|| format!("cannot wipe {}", path.display()))?;
        }
        Ok(())
    }

    /// Ends a pause, so that the node can be audited.
    pub(super) fn resume_process(&self) {
        self.lock_state().process.iter_mut().for_each(|process| process.set_paused(false));
    }

    /// Stops the node with SIGTERM, and records a failure to exit cleanly.
    pub(super) fn stop_process(&self) {
        let mut state = self.lock_state();
        let is_starting = !state.is_responsive();
        if let Some(mut process) = state.take_process() {
            state.record.unexpected_exit = match process.terminate(SHUTDOWN_TIMEOUT) {
                Some(status) if status.success() => None,
                Some(status) if is_starting && status.signal() == Some(Signal::TERM.as_raw()) => {
                    None
                }
                Some(status) => Some(format!("SIGTERM ended the node with {status}")),
                None => Some(format!("the node still ran {SHUTDOWN_TIMEOUT:?} after SIGTERM")),
            };
        }
        state.record.peak_cgroup_bytes = self.cgroup.as_ref().and_then(Cgroup::read_peak_bytes);
    }

    pub(super) fn into_record(self) -> NodeRecord {
        self.state.into_inner().record
    }
}
