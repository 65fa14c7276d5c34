//! The figures of one simulated scenario.

use std::fmt;

use chainsync_testbed::report::{Percentiles, TipFigures};
use chainsync_testbed::scenario::Outcome;
use serde::Serialize;

use super::{LostTime, Phases};

/// The fields mean what they mean in the testbed's report. In a fleet each is the worst node's.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[allow(missing_docs, reason = "see the testbed's `Figures`")]
pub struct Report {
    pub outcome: Outcome,
    /// The broken rule that ended the run.
    pub violation: Option<String>,
    pub elapsed_seconds: f64,
    pub limit_seconds: f64,
    pub efficiency: f64,
    pub tight_limit_seconds: f64,
    pub tight_efficiency: f64,
    pub first_commit_seconds: Option<f64>,
    pub max_commit_gap_seconds: f64,
    pub redundant_ratio: f64,
    pub source_egress_ratio: f64,
    /// The same for the headers.
    pub source_header_copies: f64,
    pub finish_seconds: Percentiles,
    pub finish_ratios: Percentiles,
    pub phases: Option<Phases>,
    pub lost_time: Option<LostTime>,
    pub cross_site_copies: f64,
    pub dials_per_second: f64,
    pub tip: Option<TipFigures>,
    pub peak_buffered_bytes: usize,
    pub committed_height: u64,
    pub stall_reason: Option<String>,
    /// Totals over all nodes.
    pub busy_reply_count: u64,
    pub ban_count: u64,
    pub event_count: u64,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { elapsed_seconds, limit_seconds, efficiency, committed_height, .. } = self;
        let Self { tight_limit_seconds, tight_efficiency, cross_site_copies, .. } = self;
        let is_fleet = self.finish_seconds.min < self.finish_seconds.max || self.tip.is_some();
        let outcome =
            format!("{:?} at height {committed_height} after {elapsed_seconds:.2} s", self.outcome);
        let rows = [
            ("Outcome", Some(outcome)),
            ("Violation", self.violation.clone()),
            ("Stall reason", self.stall_reason.clone()),
            ("Efficiency", Some(format!("{efficiency:.3} (bound {limit_seconds:.2} s)"))),
            (
                "Tight efficiency",
                Some(format!("{tight_efficiency:.3} (bound {tight_limit_seconds:.2} s)")),
            ),
            ("Phases", self.phases.map(|phases| phases.to_string())),
            ("Lost time", self.lost_time.map(|time| time.to_string())),
            ("First commit", self.first_commit_seconds.map(|seconds| format!("{seconds:.2} s"))),
            ("Longest gap", Some(format!("{:.2} s", self.max_commit_gap_seconds))),
            ("Redundant ratio", Some(format!("{:.4}", self.redundant_ratio))),
            ("Source headers", Some(format!("{:.2} copies", self.source_header_copies))),
            ("Source egress", Some(format!("{:.2} copies", self.source_egress_ratio))),
            ("Into one site", is_fleet.then(|| format!("{cross_site_copies:.2} copies"))),
            ("Finish times", is_fleet.then(|| format!("{} s", self.finish_seconds))),
            ("Over own bound", is_fleet.then(|| self.finish_ratios.to_string())),
            (
                "Dials",
                is_fleet.then(|| format!("{:.2} a second for each node", self.dials_per_second)),
            ),
            ("At the tip", self.tip.as_ref().map(ToString::to_string)),
            ("Peak buffered", Some(format!("{:.1} MB", self.peak_buffered_bytes as f64 / 1e6))),
            ("Busy replies", Some(self.busy_reply_count.to_string())),
            ("Bans", Some(self.ban_count.to_string())),
            ("Events", Some(self.event_count.to_string())),
        ];
        let mut rows = rows.into_iter().filter_map(|(name, value)| Some((name, value?)));
        rows.try_for_each(|(name, value)| writeln!(formatter, "{name:<16} {value}"))
    }
}
