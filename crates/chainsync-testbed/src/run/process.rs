//! A child process and what the operating system reports about it.

use std::process::{Child, ExitStatus};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::wait_until;

/// Resource use of one process since its start.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Usage {
    pub(super) cpu_seconds: f64,
    pub(super) rss_bytes: u64,
    pub(super) peak_rss_bytes: u64,
}

/// A child that is killed when dropped.
#[derive(Debug)]
pub(super) struct Process(pub(super) Child);

impl Process {
    /// Returns the exit status if the process has exited.
    pub(super) fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// Does nothing once the process is reaped, because its id may then belong to another.
    pub(super) fn send_signal(&mut self, signal: Signal) {
        if self.poll_exit().is_none() {
            let _ = kill_process(Pid::from_child(&self.0), signal);
        }
    }

    /// Sends SIGSTOP or SIGCONT. Repeating either has no effect.
    pub(super) fn set_paused(&mut self, is_paused: bool) {
        self.send_signal(if is_paused { Signal::STOP } else { Signal::CONT });
    }

    /// Sends SIGTERM. Returns `None` if the process is still running after `timeout`.
    pub(super) fn terminate(&mut self, timeout: Duration) -> Option<ExitStatus> {
        self.send_signal(Signal::TERM);
        wait_until(timeout, || self.poll_exit().is_some());
        self.poll_exit()
    }

    /// Returns `None` if the process has exited.
    pub(super) fn read_usage(&self) -> Option<Usage> {
        let process = procfs::process::Process::new(self.0.id() as i32).ok()?;
        let (stat, status) = (process.stat().ok()?, process.status().ok()?);
        Some(Usage {
            cpu_seconds: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
            rss_bytes: status.vmrss? * 1024,
            peak_rss_bytes: status.vmhwm? * 1024,
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Returns `cores_per_node` cores for each node, and moves the calling thread, with all that it
/// starts later, to the remaining cores if there are any.
pub(super) fn reserve_cores(node_count: usize, cores_per_node: usize) -> Result<Vec<CpuSet>> {
    let mut remaining = sched_getaffinity(None)?;
    let cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|core| remaining.is_set(*core)).collect();
    ensure!(
        cores_per_node <= cores.len(),
        "node.cores = {cores_per_node} exceeds the {} cores available",
        cores.len()
    );
    let mut sets = vec![CpuSet::new(); node_count];
    for (index, core) in cores.iter().rev().cycle().take(node_count * cores_per_node).enumerate() {
        sets[index / cores_per_node].set(*core);
        remaining.unset(*core);
    }
    if remaining.count() > 0 {
        sched_setaffinity(None, &remaining)?;
    }
    Ok(sets)
}

/// Calls `spawn` with the thread pinned to `cores`. A child inherits that from its first
/// instruction, so it sizes its thread pools for those cores.
pub(super) fn spawn_on_cores<T>(cores: &CpuSet, spawn: impl FnOnce() -> Result<T>) -> Result<T> {
    let previous = sched_getaffinity(None)?;
    sched_setaffinity(None, cores)?;
    let result = spawn();
    sched_setaffinity(None, &previous)?;
    result
}
