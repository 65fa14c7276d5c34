//! `chainsync verify --mirror`.

use std::ffi::{OsStr, OsString};
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, ensure};
use chainsync::NodeError;
use chainsync::offline::{MirrorReport, MirrorVerification};

use super::ConfigArgument;
use super::export::{describe_mirror, parse_location, print_verdict};
use super::format::{escape_text, format_rate, format_size};
use super::orders::stored::StoredOrders;
use super::progress::run_with_progress;

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    pub(super) config: ConfigArgument,
    /// Read every byte of this mirror instead, and check that it restores a node with this config.
    /// The node may be running
    // Not a `Location`, because a usage error would quote any credentials in it.
    #[arg(long, value_name = "DIRECTORY_OR_URL")]
    pub(super) mirror: Option<OsString>,
}

pub(super) fn verify_mirror(config: &ConfigArgument, mirror: &OsStr) -> anyhow::Result<ExitCode> {
    let (location, settings) = (parse_location("--mirror", mirror)?, config.load_config()?);
    ensure!(!settings.anchor.is_empty(), NodeError::EmptyAnchor);
    let orders = StoredOrders::read_file(&settings).context(
        "cannot tell which orders a restore gets; to verify without them, set \
         CHAINSYNC_DATA_DIRECTORY to a path that does not exist",
    )?;
    let (chain, anchor) = (settings.definition.chain.clone(), orders.extend_anchor(&settings)?);
    let verification = MirrorVerification::new(chain, anchor, settings.file.retain_blocks)
        .restore_anchor(settings.anchor.clone());
    let start = Instant::now();
    let get_progress = || {
        let report = verification.get_report();
        (report.read_bytes, report.total_bytes, describe_progress(&report, start))
    };
    let run_checks = || verification.run(&location, settings.memory_budget());
    let report = run_with_progress("verifying", get_progress, run_checks)
        .with_context(|| format!("cannot verify {location}"))?;
    let mut output = io::stdout();
    writeln!(output, "{}", describe_progress(&report, start))?;
    for failure in &report.failures {
        writeln!(output, "{}", escape_text(failure))?;
    }
    if !report.failures.is_empty() {
        writeln!(output, "DAMAGED: the mirror's files above are corrupt, missing or unreadable")?;
        return Ok(ExitCode::FAILURE);
    }
    let MirrorReport { tip, first_body_height, snapshot_height, defect, .. } = report;
    print_verdict(&describe_mirror(tip.height, first_body_height, snapshot_height), defect)
}

fn describe_progress(report: &MirrorReport, start: Instant) -> String {
    let seconds = start.elapsed().as_secs_f64();
    let rate = format_rate(report.read_bytes as f64 / seconds);
    format!("read {} in {seconds:.2} s, {rate}", format_size(report.read_bytes))
}
