//! The report of a run: a pure function of the plan and of what was observed.

mod assertions;
mod figures;
mod summary;
#[cfg(test)]
mod tests;
mod tip;

use chainsync_core::Bottleneck;
use serde::Serialize;

pub use assertions::Assertions;
pub use figures::Figures;
pub use tip::{Arrival, TipFigures, TrafficSample};

use crate::check::{
    HonestChain, NodeRecord, Sample, Violation, check_link, check_node, compute_percentile,
};
use crate::scenario::{Action, Host, Outcome, Plan, Step};

/// No node can beat the bound; the margin is for the burst of a token bucket.
const MAX_EFFICIENCY: f64 = 1.02;

/// Most points in the time series of one node.
const MAX_SERIES_LENGTH: usize = 1000;

/// What a run observed.
#[derive(Clone, Debug)]
pub struct Observations {
    /// The outcome of all nodes together.
    pub outcome: Outcome,
    /// The steps that were carried out, in order.
    pub steps: Vec<Step>,
    /// What each scripted peer sent.
    pub peers: Vec<PeerTraffic>,
    /// Each node's own outcome and record.
    pub nodes: Vec<(Outcome, NodeRecord)>,
    /// Header and body bytes that a node needs for the outcome `tip`.
    pub needed_bytes: u64,
    /// The length of all honest bodies.
    pub chain_bytes: u64,
    /// In order of time. The last sample is from the end of the run.
    pub traffic: Vec<TrafficSample>,
    /// The disk's direct write rate, if the bound needs it.
    pub disk_rate: Option<u64>,
    /// The time that a node's cores need for the signatures alone, if the chain has any.
    pub signature_seconds: Option<f64>,
    /// Faults that could not be injected.
    pub errors: Vec<String>,
}

/// The report file.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The seed of the run.
    pub seed: u64,
    /// The scenario's expected outcome.
    pub expect: Outcome,
    /// The outcome of all nodes together.
    pub outcome: Outcome,
    /// Each broken promise, with its evidence.
    pub violations: Vec<Violation>,
    /// A message for each key of `[assertions]` that is not met.
    pub failed_assertions: Vec<String>,
    /// Faults of the testbed itself, such as an efficiency above 1.02.
    pub testbed_errors: Vec<String>,
    /// The worst value of each figure. Time, speed and position are those of the least efficient
    /// node that was not killed for good.
    #[serde(flatten)]
    pub worst: Figures,
    /// The disk's direct write rate, if the bound needs it.
    pub disk_bytes_per_second: Option<u64>,
    /// Present if the nodes run the ledger.
    pub ledger: Option<LedgerFigures>,
    /// From the first `start_at` of an honest peer to the next commit.
    pub late_peer_delay_seconds: Option<f64>,
    /// The `elapsed_seconds` of the nodes that were not killed for good.
    pub finish_seconds: Percentiles,
    /// The same over each node's own `limit_seconds`.
    pub finish_ratios: Percentiles,
    /// The most bytes that entered one site from the others, over the length of all honest bodies.
    /// On processes it includes headers and messages.
    pub cross_site_copies: f64,
    /// The mean number of connections that a node opened in a second.
    pub dials_per_second: f64,
    /// Present for a fleet that followed a growing chain.
    pub tip: Option<TipFigures>,
    /// The events as they happened.
    pub steps: Vec<StepReport>,
    /// What each scripted peer sent.
    pub peers: Vec<PeerTraffic>,
    /// Each node's own figures.
    pub nodes: Vec<NodeReport>,
}

/// The figures of a run with signed payments.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LedgerFigures {
    /// The time that a node's cores need for the signatures alone.
    pub signature_seconds: f64,
    /// The most space that any node's `ledger/` took.
    pub peak_disk_bytes: u64,
}

/// The distribution of a figure.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[allow(missing_docs, reason = "the names are the definitions")]
pub struct Percentiles {
    pub min: f64,
    pub p50: f64,
    pub p95: f64,
    pub p99: f64,
    pub max: f64,
}

impl Percentiles {
    /// Each is zero if there are no `values`.
    pub fn compute(values: impl Iterator<Item = f64>) -> Self {
        let values: Vec<_> = values.collect();
        let select = |fraction| compute_percentile(values.iter().copied(), fraction).unwrap_or(0.0);
        Self {
            min: select(0.0),
            p50: select(0.5),
            p95: select(0.95),
            p99: select(0.99),
            max: select(1.0),
        }
    }
}

/// An entry of `steps`.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "see `Step`")]
pub struct StepReport {
    pub seconds: f64,
    pub event_index: usize,
    pub action: Action,
    pub is_undo: bool,
    pub targets: Vec<String>,
}

/// An entry of `peers`: the totals over all nodes.
#[derive(Clone, Debug, Default, Serialize)]
#[allow(missing_docs, reason = "see `PeerCounters`")]
pub struct PeerTraffic {
    pub name: String,
    pub sent_bytes: u64,
    pub sent_body_bytes: u64,
    pub accept_count: u64,
}

/// An entry of `nodes`.
#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    /// This node's outcome.
    pub outcome: Outcome,
    /// When its first process started.
    pub start_seconds: f64,
    /// Its measurements.
    #[serde(flatten)]
    pub figures: Figures,
    /// Its samples, thinned to at most 1,000.
    pub series: Vec<SeriesPoint>,
}

/// One point of a node's time series.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "see `Sample`")]
pub struct SeriesPoint {
    pub seconds: f64,
    pub committed_height: u64,
    pub downloaded_height: u64,
    pub header_height: u64,
    pub rss_bytes: u64,
    pub buffered_bytes: u64,
    pub cpu_seconds: f64,
    pub bottleneck: Bottleneck,
}

impl Report {
    /// Checks the promises and the scenario's assertions, and computes the figures.
    pub fn build(plan: &Plan, observations: &Observations, chain: &dyn HonestChain) -> Self {
        let Observations { steps, needed_bytes, chain_bytes, disk_rate, .. } = observations;
        let records = || observations.nodes.iter().map(|(_, record)| record);
        let build_node = |(index, (outcome, record)): (usize, &(Outcome, NodeRecord))| {
            let limits = [Plan::compute_limit_seconds, Plan::compute_tight_limit_seconds]
                .map(|compute| compute(plan, index, *needed_bytes, steps, *disk_rate))
                .map(|seconds| seconds.max(observations.signature_seconds.unwrap_or(0.0)));
            let figures =
                Figures::compute(record, chain, *chain_bytes, limits, *outcome == Outcome::Tip);
            NodeReport {
                outcome: *outcome,
                start_seconds: record.start_seconds,
                figures,
                series: build_series(&record.samples),
            }
        };
        let nodes: Vec<NodeReport> =
            observations.nodes.iter().enumerate().map(build_node).collect();
        let figures = nodes.iter().zip(records()).map(|(node, record)| (&node.figures, record));
        let remaining = figures.clone().filter(|it| !it.1.is_killed_for_good).map(|it| it.0);
        let summarize =
            |select: fn(&Figures) -> f64| Percentiles::compute(remaining.clone().map(select));
        let worst = remaining.clone().cloned().reduce(Figures::merge_worst).unwrap_or_default();
        let killed = figures.filter(|it| it.1.is_killed_for_good).map(|it| it.0.clone());
        let traffic = observations.traffic.last().cloned().unwrap_or_default();
        let arrivals: Vec<_> = records().map(|record| &record.arrivals[..]).collect();
        let sum_bytes = |height| chain.sum_body_bytes(0, height).unwrap_or(0);
        let description = &plan.scenario.chain;
        let target_height = description.blocks.saturating_sub(description.confirmation_depth);
        let checks = records().enumerate().map(|(index, record)| {
            let supply = plan.list_supply_rates(index, steps);
            let idle_link = check_link(index, record, chain, target_height, &supply);
            check_node(index, record, chain).into_iter().chain(idle_link)
        });
        let mut report = Self {
            seed: plan.scenario.seed,
            expect: plan.scenario.expect,
            outcome: observations.outcome,
            violations: checks.flatten().collect(),
            failed_assertions: Vec::new(),
            testbed_errors: observations.errors.clone(),
            worst: killed.fold(worst, Figures::merge_resources),
            disk_bytes_per_second: *disk_rate,
            ledger: observations.signature_seconds.map(|signature_seconds| LedgerFigures {
                signature_seconds,
                peak_disk_bytes: records().map(|it| it.peak_ledger_bytes).max().unwrap_or(0),
            }),
            late_peer_delay_seconds: measure_late_peer_delay(plan, records()),
            finish_seconds: summarize(|it| it.elapsed_seconds),
            finish_ratios: summarize(|it| it.elapsed_seconds / it.limit_seconds),
            cross_site_copies: traffic.find_max_cross_site_bytes() as f64
                / (*chain_bytes).max(1) as f64,
            dials_per_second: traffic.compute_dial_rate(&TrafficSample::default(), nodes.len()),
            tip: TipFigures::compute(plan, steps, (&arrivals, &observations.traffic), sum_bytes),
            steps: steps.iter().map(|step| describe_step(plan, step)).collect(),
            peers: observations.peers.clone(),
            nodes,
        };
        report.failed_assertions = plan.scenario.assertions.list_failures(&report);
        report.testbed_errors.extend(report.find_impossible_efficiency(plan, *needed_bytes));
        report
    }

    /// Whether the outcome is the expected one and nothing else went wrong.
    pub fn is_success(&self) -> bool {
        self.outcome == self.expect
            && self.violations.is_empty()
            && self.failed_assertions.is_empty()
            && self.testbed_errors.is_empty()
    }

    /// A correct node beats the bound if it gets valid bodies from a provable liar before the proof.
    fn find_impossible_efficiency(&self, plan: &Plan, needed_bytes: u64) -> Option<String> {
        let is_excluded = |index: &usize| plan.get_group(*index).is_excluded_from_limit();
        let excluded = (0..self.peers.len()).filter(is_excluded);
        let excluded_bytes: u64 = excluded.map(|index| self.peers[index].sent_body_bytes).sum();
        let counted_share = 1.0 - excluded_bytes as f64 / needed_bytes as f64;
        let best = self.nodes.iter().map(|node| node.figures.efficiency).fold(0.0, f64::max);
        (best * counted_share > MAX_EFFICIENCY).then(|| {
            format!("efficiency {best:.3} exceeds {MAX_EFFICIENCY}, so limit_seconds is no bound")
        })
    }
}

fn describe_step(plan: &Plan, step: &Step) -> StepReport {
    StepReport {
        seconds: step.time.as_secs_f64(),
        event_index: step.event_index,
        action: plan.scenario.events[step.event_index].action,
        is_undo: step.is_undo,
        targets: step.targets.iter().map(|host| plan.format_host(*host)).collect(),
    }
}

/// Returns the longest time from the first `start_at` of an honest peer to a node's next commit.
fn measure_late_peer_delay<'a>(
    plan: &Plan,
    mut records: impl Iterator<Item = &'a NodeRecord>,
) -> Option<f64> {
    let honest_peers = (0..plan.peers.len()).filter(|peer| plan.is_honest(Host::Peer(*peer)));
    let start = honest_peers.filter_map(|peer| plan.get_group(peer).start_at).min()?;
    records.try_fold(0.0, |longest, record| {
        Some(record.measure_time_to_commit(start.0.as_secs_f64())?.max(longest))
    })
}

/// Keeps evenly spaced samples, the last one included.
fn build_series(samples: &[Sample]) -> Vec<SeriesPoint> {
    let stride = samples.len().div_ceil(MAX_SERIES_LENGTH).max(1);
    let build_point =
        |Sample { seconds, rss_bytes, cpu_seconds, status, .. }: &Sample| SeriesPoint {
            seconds: (seconds * 1000.0).round() / 1000.0,
            committed_height: status.committed_height,
            downloaded_height: status.downloaded_height,
            header_height: status.header_height,
            rss_bytes: *rss_bytes,
            buffered_bytes: status.buffered_bytes,
            cpu_seconds: *cpu_seconds,
            bottleneck: status.bottleneck,
        };
    samples.chunks(stride).filter_map(<[Sample]>::last).map(build_point).collect()
}
