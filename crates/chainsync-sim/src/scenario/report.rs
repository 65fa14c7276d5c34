//! The figures of one simulated scenario.

use std::fmt;

use chainsync_testbed::scenario::Outcome;
use serde::Serialize;

/// Percentiles over nodes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[allow(missing_docs, reason = "the fields are named after their percentile")]
pub struct Percentiles {
    pub min: f64,
    pub p50: f64,
    pub p95: f64,
    pub max: f64,
}

impl Percentiles {
    /// Uses the nearest rank. `values` must not be empty.
    pub(super) fn compute(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_by(f64::total_cmp);
        let select = |percent: usize| values[(values.len() * percent).div_ceil(100).max(1) - 1];
        Self { min: select(0), p50: select(50), p95: select(95), max: select(100) }
    }
}

/// The fields mean what they mean in the testbed's report. In a fleet each is the worst node's.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[allow(missing_docs, reason = "docs/testbed.md defines the fields")]
pub struct Report {
    pub outcome: Outcome,
    /// The broken rule that ended the run.
    pub violation: Option<String>,
    pub elapsed_seconds: f64,
    pub limit_seconds: f64,
    pub efficiency: f64,
    pub first_commit_seconds: Option<f64>,
    pub max_commit_gap_seconds: f64,
    pub redundant_ratio: f64,
    pub source_egress_ratio: f64,
    pub finish_seconds: Percentiles,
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
        let Percentiles { min, p50, p95, max } = self.finish_seconds;
        let describe_finish = |(name, seconds): (&str, f64)| {
            format!("{name} {seconds:.1} s ({:.2}x)", seconds / limit_seconds)
        };
        let finish_times = [("min", min), ("p50", p50), ("p95", p95), ("max", max)];
        let outcome =
            format!("{:?} at height {committed_height} after {elapsed_seconds:.2} s", self.outcome);
        let rows = [
            ("Outcome", Some(outcome)),
            ("Violation", self.violation.clone()),
            ("Stall reason", self.stall_reason.clone()),
            ("Efficiency", Some(format!("{efficiency:.3} (bound {limit_seconds:.2} s)"))),
            ("First commit", self.first_commit_seconds.map(|seconds| format!("{seconds:.2} s"))),
            ("Longest gap", Some(format!("{:.2} s", self.max_commit_gap_seconds))),
            ("Redundant ratio", Some(format!("{:.4}", self.redundant_ratio))),
            ("Source egress", Some(format!("{:.2} copies", self.source_egress_ratio))),
            ("Finish times", (min < max).then(|| finish_times.map(describe_finish).join(", "))),
            ("Peak buffered", Some(format!("{:.1} MB", self.peak_buffered_bytes as f64 / 1e6))),
            ("Busy replies", Some(self.busy_reply_count.to_string())),
            ("Bans", Some(self.ban_count.to_string())),
            ("Events", Some(self.event_count.to_string())),
        ];
        let mut rows = rows.into_iter().filter_map(|(name, value)| Some((name, value?)));
        rows.try_for_each(|(name, value)| writeln!(formatter, "{name:<16} {value}"))
    }
}
