//! The distribution of a search's figures, and its worst workloads.

use std::fmt;
use std::path::PathBuf;

use chainsync_testbed::check::compute_percentile;
use chainsync_testbed::scenario::Outcome;
use serde::Deserialize;

use crate::scenario::Report;

/// The fields that the reports of the simulator and the testbed share.
#[derive(Debug, Deserialize)]
pub(super) struct Figures {
    outcome: Outcome,
    violations: Vec<serde_json::Value>,
    efficiency: f64,
    tight_efficiency: f64,
    max_commit_gap_seconds: f64,
    redundant_ratio: f64,
    source_egress_ratio: f64,
    cross_site_copies: f64,
}

impl From<Report> for Figures {
    fn from(report: Report) -> Self {
        Self {
            outcome: report.outcome,
            violations: report.violation.into_iter().map(Into::into).collect(),
            efficiency: report.efficiency,
            tight_efficiency: report.tight_efficiency,
            max_commit_gap_seconds: report.max_commit_gap_seconds,
            redundant_ratio: report.redundant_ratio,
            source_egress_ratio: report.source_egress_ratio,
            cross_site_copies: report.cross_site_copies,
        }
    }
}

impl Figures {
    const NAMES: [&str; 6] =
        ["efficiency", "tight", "gap (s)", "redundant", "source", "cross-site"];

    fn list_values(&self) -> [f64; 6] {
        [
            self.efficiency,
            self.tight_efficiency,
            self.max_commit_gap_seconds,
            self.redundant_ratio,
            self.source_egress_ratio,
            self.cross_site_copies,
        ]
    }

    fn has_passed(&self) -> bool {
        self.outcome == Outcome::Tip && self.violations.is_empty()
    }
}

/// One workload and its result.
#[derive(Debug)]
pub(super) struct Trial {
    pub path: PathBuf,
    pub description: String,
    pub figures: Figures,
}

/// The result of a search.
#[derive(Debug)]
pub struct Summary {
    /// Failures first, then by ascending efficiency.
    trials: Vec<Trial>,
    listed_count: usize,
}

impl Summary {
    pub(super) fn new(mut trials: Vec<Trial>, worst_count: usize) -> Self {
        // The bits of a non-negative float have its order.
        trials.sort_by_cached_key(|Trial { figures, path, .. }| {
            (figures.has_passed(), figures.efficiency.to_bits(), path.clone())
        });
        let failure_count = trials.partition_point(|trial| !trial.figures.has_passed());
        Self { listed_count: trials.len().min(failure_count.saturating_add(worst_count)), trials }
    }

    /// Counts the workloads that broke a promise or did not reach the tip.
    pub fn count_failures(&self) -> usize {
        self.trials.partition_point(|trial| !trial.figures.has_passed())
    }

    /// Returns the highest tight efficiency. Above 1, the bound is wrong.
    pub fn find_max_tight_efficiency(&self) -> f64 {
        self.trials.iter().map(|trial| trial.figures.tight_efficiency).fold(0.0, f64::max)
    }

    pub(super) fn get_unlisted_trials(&self) -> &[Trial] {
        &self.trials[self.listed_count..]
    }
}

fn format_row(values: [f64; 6]) -> String {
    values.map(|value| format!("{value:>11.3}")).concat()
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{} workloads, {} failed", self.trials.len(), self.count_failures())?;
        writeln!(
            formatter,
            "{:6}{}",
            "",
            Figures::NAMES.map(|name| format!("{name:>11}")).concat()
        )?;
        let percentiles =
            [("min", 0.0), ("p1", 0.01), ("p10", 0.1), ("median", 0.5), ("p90", 0.9), ("max", 1.0)];
        for (name, fraction) in percentiles {
            let values = std::array::from_fn(|column| {
                let values = self.trials.iter().map(|trial| trial.figures.list_values()[column]);
                compute_percentile(values, fraction).unwrap_or(0.0)
            });
            writeln!(formatter, "{name:6}{}", format_row(values))?;
        }
        for Trial { path, description, figures } in &self.trials[..self.listed_count] {
            let verdict = if figures.has_passed() { "" } else { "FAILED" };
            writeln!(formatter, "\n{}: {description}", path.display())?;
            writeln!(formatter, "{verdict:6}{}", format_row(figures.list_values()))?;
            if let Some(violation) = figures.violations.first() {
                writeln!(formatter, "{violation}")?;
            }
        }
        Ok(())
    }
}
