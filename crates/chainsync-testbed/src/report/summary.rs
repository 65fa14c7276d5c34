//! The report as text for a terminal.

use std::fmt;

use chainsync_native::TRANSACTION_LENGTH;
use indicatif::{DecimalBytes, HumanCount};

use super::{Figures, LedgerFigures, Percentiles, Report};
use crate::scenario::Outcome;

fn describe_outcome(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::Tip => "reached the tip",
        Outcome::Stall => "stalled",
        Outcome::Timeout => "timed out",
    }
}

impl Report {
    fn list_fleet_rows(&self) -> Vec<(&'static str, String)> {
        let rows = [
            ("Fleet finish", format!("{} s", self.finish_seconds)),
            ("Over own bound", self.finish_ratios.to_string()),
            ("Into one site", format!("at most {:.2} copies of the chain", self.cross_site_copies)),
            ("Dials", format!("{:.2} a second for each node", self.dials_per_second)),
        ];
        let tip = self.tip.iter().map(|tip| ("At the tip", tip.to_string()));
        if self.nodes.len() > 1 { rows.into_iter().chain(tip).collect() } else { Vec::new() }
    }

    fn list_rows(&self) -> Vec<(&'static str, String)> {
        let figures = &self.worst;
        let Figures { elapsed_seconds, limit_seconds, efficiency, cpu_seconds, .. } = figures;
        let Figures { max_commit_gap_seconds, p99_commit_gap_seconds, .. } = figures;
        let outcome = describe_outcome(self.outcome);
        let height = HumanCount(figures.committed_height);
        let goodput = DecimalBytes(figures.goodput_bytes_per_second as u64);
        let [rss, buffered, disk, hostile] = [
            figures.peak_rss_bytes,
            figures.peak_buffered_bytes,
            figures.peak_disk_bytes,
            figures.hostile_bytes,
        ]
        .map(DecimalBytes);
        let first_commit = figures.first_commit_seconds.map(|it| format!("after {it:.2} s"));
        let (hostile_bans, honest_bans) =
            (figures.hostile_peers_banned, figures.honest_peers_banned);
        let mut rows = vec![
            ("Outcome", format!("{outcome} after {elapsed_seconds:.1} s, at height {height}")),
            (
                "Efficiency",
                format!(
                    "{efficiency:.3} (physical bound {limit_seconds:.1} s; {:.3} of the tight bound), {goodput}/s",
                    figures.tight_efficiency
                ),
            ),
            ("First commit", first_commit.unwrap_or("none".into())),
            (
                "Commit gaps",
                format!("longest {max_commit_gap_seconds:.2} s, p99 {p99_commit_gap_seconds:.2} s"),
            ),
            ("Peak memory", format!("{rss} resident, {buffered} buffered")),
            ("CPU and disk", format!("{cpu_seconds:.1} CPU seconds, {disk} on disk")),
            ("Duplicates", format!("{:.2}% of committed bytes", figures.redundant_ratio * 100.0)),
            ("Hostile peers", format!("sent {hostile}; {hostile_bans} banned")),
            (
                "Honest peers",
                format!(
                    "sent {:.2} copies of the chain; {honest_bans} banned",
                    figures.source_egress_ratio
                ),
            ),
        ];
        if let Some(LedgerFigures { signature_seconds, peak_disk_bytes }) = self.ledger {
            let rate =
                HumanCount(figures.goodput_bytes_per_second as u64 / TRANSACTION_LENGTH as u64);
            let text = format!(
                "{rate} signed payments/s (signatures alone: {signature_seconds:.1} s), {} of accounts",
                DecimalBytes(peak_disk_bytes)
            );
            rows.insert(2, ("Ledger", text));
        }
        if figures.restart_count > 0 {
            let Figures { restart_count, max_recovery_seconds, .. } = figures;
            let text = format!("{restart_count}; next commit within {max_recovery_seconds:.2} s");
            rows.push(("Restarts", text));
        }
        if let Some(stall) = &figures.longest_stall {
            let reason = stall.reason.as_deref().unwrap_or_default();
            let (duration, delay) = (stall.duration_seconds, stall.delay_seconds);
            rows.push((
                "Longest stall",
                format!("{duration:.1} s, reported after {delay:.1} s: {reason:?}"),
            ));
        }
        rows
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { min, p50, p95, max, .. } = self;
        write!(formatter, "min {min:.3}, median {p50:.3}, p95 {p95:.3}, max {max:.3}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut rows = self.list_rows();
        rows.extend(self.list_fleet_rows());
        if self.outcome != self.expect {
            rows.push(("Expected", describe_outcome(self.expect).into()));
        }
        for violation in &self.violations {
            let text =
                format!("node-{}: {:?}: {}", violation.node, violation.rule, violation.evidence);
            rows.push(("Violation", text));
        }
        if self.violations.is_empty() {
            rows.push(("Promises", "no violations".into()));
        }
        rows.extend(self.failed_assertions.iter().map(|text| ("Assertion", text.clone())));
        rows.extend(self.testbed_errors.iter().map(|text| ("Testbed error", text.clone())));
        rows.push(("Result", if self.is_success() { "PASS" } else { "FAIL" }.into()));
        rows.iter().try_for_each(|(label, text)| writeln!(formatter, "{label:<14} {text}"))
    }
}
