//! A scenario's own expectations, beyond the promises.

use chainsync::units::TimeSpan;
use serde::Deserialize;

use super::Report;

/// The `[assertions]` table.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Assertions {
    /// Bounds `efficiency`.
    pub min_efficiency: Option<f64>,
    /// Bounds `blocks_per_second`.
    pub min_blocks_per_second: Option<f64>,
    /// Bounds `last_tenth_ratio`.
    pub min_last_tenth_ratio: Option<f64>,
    /// Bounds `hostile_peers_banned`.
    pub min_hostile_peers_banned: Option<f64>,
    /// Bounds `repair_count`.
    pub min_repairs: Option<f64>,
    /// Events that must happen at least once before the last node reaches the tip.
    pub min_event_count: Option<f64>,
    /// Bounds `max_commit_gap_seconds`.
    pub max_commit_gap: Option<TimeSpan>,
    /// Bounds `first_commit_seconds`.
    pub max_first_commit: Option<TimeSpan>,
    /// Bounds `max_recovery_seconds`.
    pub max_recovery: Option<TimeSpan>,
    /// Bounds `late_peer_delay_seconds`.
    pub max_late_peer_delay: Option<TimeSpan>,
    /// Bounds the time from the last progress to the start of `longest_stall`.
    pub max_stall_delay: Option<TimeSpan>,
    /// Bounds the CPU use during `longest_stall`.
    pub max_stalled_cpu_cores: Option<f64>,
    /// Bounds `cpu_seconds_per_gb`.
    pub max_cpu_seconds_per_gb: Option<f64>,
    /// Bounds `redundant_ratio`.
    pub max_redundant_ratio: Option<f64>,
    /// Bounds `source_egress_ratio`.
    pub max_source_egress_ratio: Option<f64>,
    /// Bounds `cross_site_copies`.
    pub max_cross_site_copies: Option<f64>,
    /// Bounds `finish_ratios.p95`.
    pub max_p95_finish_ratio: Option<f64>,
    /// Bounds `finish_ratios.max`.
    pub max_finish_ratio: Option<f64>,
    /// Bounds `tip.delay_seconds.p50`.
    pub max_p50_tip_delay: Option<TimeSpan>,
    /// Bounds `tip.delay_seconds.p99`.
    pub max_p99_tip_delay: Option<TimeSpan>,
    /// Bounds `tip.site_copies`.
    pub max_tip_site_copies: Option<f64>,
    /// Bounds `tip.max_dials_per_second`.
    pub max_tip_dials_per_second: Option<f64>,
    /// The codes that `longest_stall` may have.
    pub stall_codes: Option<Vec<String>>,
}

impl Assertions {
    /// Describes each assertion that `report` fails. A figure that was not measured, such as the
    /// delay of a stall that never happened, fails its assertion.
    pub(super) fn list_failures(&self, report: &Report) -> Vec<String> {
        let (figures, tip) = (&report.worst, report.tip.as_ref());
        let stall = figures.longest_stall.as_ref();
        let seconds = |span: Option<TimeSpan>| span.map(|span| span.0.as_secs_f64());
        // An event after the last node reached the tip has tested nothing.
        let ends = report.nodes.iter().filter(|node| node.outcome == report.outcome);
        let end =
            ends.map(|node| node.start_seconds + node.figures.elapsed_seconds).reduce(f64::max);
        let steps = report.steps.iter().filter(|step| Some(step.seconds) < end);
        let mut events: Vec<usize> = steps.map(|step| step.event_index).collect();
        events.sort_unstable();
        events.dedup();
        let recovery = (figures.restart_count > 0).then_some(figures.max_recovery_seconds);

        let bounds = [
            ("min_efficiency", self.min_efficiency, Some(figures.efficiency)),
            ("min_blocks_per_second", self.min_blocks_per_second, Some(figures.blocks_per_second)),
            ("min_last_tenth_ratio", self.min_last_tenth_ratio, figures.last_tenth_ratio),
            (
                "min_hostile_peers_banned",
                self.min_hostile_peers_banned,
                Some(figures.hostile_peers_banned as f64),
            ),
            ("min_repairs", self.min_repairs, Some(figures.repair_count as f64)),
            ("min_event_count", self.min_event_count, Some(events.len() as f64)),
            ("max_commit_gap", seconds(self.max_commit_gap), Some(figures.max_commit_gap_seconds)),
            ("max_first_commit", seconds(self.max_first_commit), figures.first_commit_seconds),
            ("max_recovery", seconds(self.max_recovery), recovery),
            (
                "max_late_peer_delay",
                seconds(self.max_late_peer_delay),
                report.late_peer_delay_seconds,
            ),
            ("max_stall_delay", seconds(self.max_stall_delay), stall.map(|it| it.delay_seconds)),
            ("max_stalled_cpu_cores", self.max_stalled_cpu_cores, stall.map(|it| it.cpu_cores)),
            ("max_cpu_seconds_per_gb", self.max_cpu_seconds_per_gb, figures.cpu_seconds_per_gb),
            ("max_redundant_ratio", self.max_redundant_ratio, Some(figures.redundant_ratio)),
            (
                "max_source_egress_ratio",
                self.max_source_egress_ratio,
                Some(figures.source_egress_ratio),
            ),
            ("max_cross_site_copies", self.max_cross_site_copies, Some(report.cross_site_copies)),
            ("max_p95_finish_ratio", self.max_p95_finish_ratio, Some(report.finish_ratios.p95)),
            ("max_finish_ratio", self.max_finish_ratio, Some(report.finish_ratios.max)),
            (
                "max_p50_tip_delay",
                seconds(self.max_p50_tip_delay),
                tip.map(|it| it.delay_seconds.p50),
            ),
            (
                "max_p99_tip_delay",
                seconds(self.max_p99_tip_delay),
                tip.map(|it| it.delay_seconds.p99),
            ),
            ("max_tip_site_copies", self.max_tip_site_copies, tip.map(|it| it.site_copies)),
            (
                "max_tip_dials_per_second",
                self.max_tip_dials_per_second,
                tip.map(|it| it.max_dials_per_second),
            ),
        ];
        let mut failures: Vec<String> = bounds
            .into_iter()
            .filter_map(|(key, bound, actual)| check_bound(key, bound?, actual))
            .collect();

        let code = stall.and_then(|stall| stall.code.as_ref());
        if let Some(codes) = &self.stall_codes
            && !code.is_some_and(|code| codes.contains(code))
        {
            failures.push(format!("stall_codes = {codes:?}, but the longest stall has {code:?}"));
        }
        failures
    }
}

/// The prefix of `key` says whether `bound` is a minimum or a maximum.
fn check_bound(key: &str, bound: f64, actual: Option<f64>) -> Option<String> {
    let Some(actual) = actual else {
        return Some(format!("{key} = {bound}, but the run has no such measurement"));
    };
    let is_met = if key.starts_with("min_") { actual >= bound } else { actual <= bound };
    (!is_met).then(|| format!("{key} = {bound}, but the run measured {actual:.3}"))
}
