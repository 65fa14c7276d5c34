//! Applies the checkers to a running node, and measures it.

use std::time::Duration;

use chainsync_core::wire::MAX_RUN_BYTES;
use chainsync_core::{Counters, Now, Status, SyncState, Work};
use chainsync_testbed::report::Arrival;

use super::Machine;
use super::driver::Process;
use crate::check::{
    ProgressChecker, PruningDeadline, Rule, Verdict, Violation, check_bans, check_disk_usage,
    check_limit, check_memory, check_status, require,
};
use crate::environment::{Environment, parse_address};

/// Time between checks of a node that has not committed, unless every step is checked.
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// Time between the checks that read every stored body or reservation; five times as long unless
/// every step is checked.
const AUDIT_INTERVAL: Duration = Duration::from_millis(200);
/// The coordinator may keep a departed peer's headers for this long.
const QUIESCENCE_DELAY: Duration = Duration::from_secs(11);

/// Measurements over all processes of one node.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct NodeMetrics {
    /// When the committed height first rose.
    pub first_commit_at: Option<Duration>,
    /// When the committed height last rose.
    pub last_commit_at: Duration,
    /// The longest wait for a commit that was due, after the first commit.
    pub max_commit_gap: Duration,
    /// High-water mark of the memory ledger.
    pub peak_buffered_bytes: usize,
    /// Body bytes that honest hosts sent beyond one copy.
    pub redundant_body_bytes: u64,
    /// Bytes of distinct bodies written.
    pub stored_bytes: u64,
    /// Body bytes that were read from the disk for the executor.
    pub read_back_bytes: u64,
    /// The most forged headers that the main log has had, or with signers, that it has received.
    pub max_forged_header_count: u64,
    /// Age of the last header of the main log, at the last check.
    pub tip_age: Duration,
    /// Peers banned.
    pub ban_count: u64,
    /// Requests of peers that it answered with `Busy`.
    pub busy_reply_count: u64,
    /// Events that its coordinators handled.
    pub event_count: u64,
}

#[derive(Debug, Default)]
pub(super) struct Monitor {
    pub metrics: NodeMetrics,
    pub status: Option<Status>,
    pub due_height: u64,
    /// Those that nobody has taken yet, and the last height.
    pub arrivals: Vec<Arrival>,
    offered_height: u64,
    progress: ProgressChecker,
    pruning: PruningDeadline,
    /// The counters of the current process that `metrics` includes.
    counters: Counters,
    spool_bytes: u64,
    header_work: Work,
    changed_at: Duration,
    connected_at: Duration,
    checked_at: Duration,
    audited_at: Duration,
}

impl Monitor {
    pub(super) fn handle_start(&mut self, now: Duration) {
        self.counters = Counters::default();
        self.handle_resume(now);
    }

    /// Restarts the timeouts of the status, and excludes the downtime from the commit gap.
    pub(super) fn handle_resume(&mut self, now: Duration) {
        (self.changed_at, self.connected_at) = (now, now);
        self.progress.restart(now);
    }

    pub(super) fn check(
        &mut self,
        now: Duration,
        environment: &Environment,
        machine: &mut Machine,
        process: &mut Process,
    ) -> Verdict {
        let height = process.coordinator.get_offered_body_height();
        if std::mem::replace(&mut self.offered_height, height) != height {
            self.arrivals.push(Arrival { time: now, height });
        }
        let has_committed = std::mem::take(&mut process.has_committed);
        if !(has_committed
            || environment.checks_every_step
            || now >= self.checked_at + STATUS_INTERVAL)
        {
            return Ok(());
        }
        self.checked_at = now;
        let clocks = machine.read_clocks(environment, now);
        machine.safety.record_time(clocks.unix_seconds);
        let (config, oracle) = (&machine.settings.config, &environment.oracle);
        machine.safety.check_main_log(config, oracle, process.coordinator.storage_mut())?;
        let status = process.coordinator.get_status(clocks);
        self.check_chain(environment, machine, process, clocks, &status)?;
        let config = &machine.settings.config;
        if status.counters.bans > self.counters.bans {
            let peers = process.coordinator.get_peers(clocks);
            check_bans(&peers, |address| environment.is_honest[parse_address(address)])?;
            let is_explained = process.has_met_hostile_peer;
            require!(is_explained, HonestBan, "an inbound peer is banned, but none is hostile");
        }
        self.record_status(now, machine, process, &status);
        // Fetching discarded headers again is progress that no field of the status shows.
        if config.header_spool_quota < environment.spool_allowance {
            let spool_bytes = process.coordinator.storage().count_spool_bytes();
            if spool_bytes > std::mem::replace(&mut self.spool_bytes, spool_bytes) {
                self.changed_at = now;
            }
        }
        let is_executing = !machine.is_executor_down && machine.settings.execution_rate > 0.0;
        let height = status.committed.height;
        let result = self.progress.check(now, height, is_executing && height < self.due_height);
        result.map_err(|Violation { rule, evidence }| {
            let peers = || process.coordinator.get_peers(clocks);
            tracing::debug!("{status:?}\n{:?}", peers());
            Violation { rule, evidence: format!("{evidence}: {:?}", status.stall_reason) }
        })?;
        self.metrics.max_commit_gap = self.progress.max_gap;
        let header = process.coordinator.storage().get_main_header(status.main_tip.height);
        let timestamp = environment.chain.parse_header(header).timestamp;
        let tip_age = clocks.unix_seconds.saturating_sub(timestamp);
        self.metrics.tip_age = Duration::from_secs(tip_age);
        check_status(
            config,
            config.get_max_tip_age(&*environment.chain),
            &status,
            now - self.changed_at,
            Duration::from_secs(tip_age),
        )?;
        self.status = Some(status);
        let factor = if environment.checks_every_step { 1 } else { 5 };
        let is_audit_due = now >= self.audited_at + AUDIT_INTERVAL * factor;
        if is_audit_due || environment.checks_every_step {
            let result = process.coordinator.check_invariants();
            result.map_err(|evidence| Violation { rule: Rule::Invariant, evidence })?;
        }
        if is_audit_due {
            self.audit_resources(now, environment, machine, process)?;
        }
        Ok(())
    }

    /// Checks which blocks the node has committed, selected and offered.
    fn check_chain(
        &mut self,
        environment: &Environment,
        machine: &mut Machine,
        process: &Process,
        clocks: Now,
        status: &Status,
    ) -> Verdict {
        let (config, oracle) = (&machine.settings.config, &environment.oracle);
        let is_liar = |address: &String| !environment.is_honest[parse_address(address)];
        machine.safety.has_lying_source |=
            config.signing_key.is_some() && config.sources.iter().any(is_liar);
        machine.safety.check_report(oracle, process.coordinator.storage(), status.committed)?;
        if !machine.safety.has_lying_source {
            // No peer but a source may steer a signer, even above its commit limit.
            let height = if config.signing_key.is_some() {
                status.main_tip.height
            } else {
                status.commit_limit
            };
            check_limit(oracle, process.coordinator.storage(), height)?;
        }
        if status.signers.is_follower() {
            let follower = &mut machine.safety.follower;
            follower.check(clocks, &config.anchor, oracle, status)?;
        }
        let forged_count = match config.anchor.signers.is_empty() {
            true => oracle.count_forged_blocks(&status.main_tip.hash),
            false => machine.safety.count_forged_headers(oracle),
        };
        self.metrics.max_forged_header_count =
            self.metrics.max_forged_header_count.max(forged_count);
        Ok(())
    }

    fn record_status(
        &mut self,
        now: Duration,
        machine: &Machine,
        process: &Process,
        status: &Status,
    ) {
        let summarize = |status: &Status| {
            let heights = [
                status.executed_height,
                status.downloaded_height,
                status.header_height,
                status.main_tip.height,
            ];
            (
                status.committed,
                status.state == SyncState::Synced,
                heights,
                status.counters.stored_bytes,
            )
        };
        if self.status.as_ref().is_none_or(|previous| previous.state != status.state) {
            tracing::debug!("{now:.3?} state {:?} {:?}", status.state, status.stall_reason);
        }
        if self.status.as_ref().map(summarize) != Some(summarize(status)) {
            self.changed_at = now;
        }
        // A heavier branch may replace the leading one at the same height.
        let work = process.coordinator.get_header_work();
        if work > std::mem::replace(&mut self.header_work, work) {
            self.changed_at = now;
        }
        let metrics = &mut self.metrics;
        if status.committed.height > self.status.as_ref().map_or(0, |it| it.committed.height) {
            metrics.first_commit_at.get_or_insert(now);
            metrics.last_commit_at = now;
        }
        let previous = std::mem::replace(&mut self.counters, status.counters);
        metrics.redundant_body_bytes = machine.redundant_body_bytes;
        metrics.stored_bytes += status.counters.stored_bytes - previous.stored_bytes;
        metrics.ban_count += status.counters.bans - previous.bans;
        metrics.peak_buffered_bytes = metrics.peak_buffered_bytes.max(process.budget.peak());
        metrics.event_count = machine.event_count;
        metrics.read_back_bytes = machine.read_back_bytes;
        metrics.busy_reply_count =
            machine.busy_reply_count + process.context.uplink.get_busy_reply_count();
    }

    fn audit_resources(
        &mut self,
        now: Duration,
        environment: &Environment,
        machine: &Machine,
        process: &Process,
    ) -> Verdict {
        self.audited_at = now;
        if process.connections.values().any(|connection| connection.state.is_ready()) {
            self.connected_at = now;
        }
        let is_quiescent = now >= self.connected_at + QUIESCENCE_DELAY;
        check_memory(&process.budget, process.count_reserved_bytes(), is_quiescent)?;
        let store = process.coordinator.storage();
        // The next run is exempt from the quota.
        let staging_allowance = environment.chain.max_body_length().max(MAX_RUN_BYTES) as u64;
        let allowances = (staging_allowance, environment.spool_allowance);
        let durable_height = self.pruning.update(store, machine.position.durable.height);
        let heights = (machine.position.max_executed_height, durable_height);
        check_disk_usage(&machine.settings.config, store, heights, allowances)
    }
}
