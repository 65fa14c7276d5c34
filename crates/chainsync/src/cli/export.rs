//! `chainsync export`.

use std::ffi::{OsStr, OsString};
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Context;
use chainsync::Anchor;
use chainsync::config::AnchorTable;
use chainsync::offline::{ExportOptions, ExportReport, MirrorExport, RestoreDefect};
use chainsync_mirror::Location;
use rustix::io::Errno;

use super::ConfigArgument;
use super::format::{format_rate, format_size};
use super::orders::stored::StoredOrders;
use super::progress::run_with_progress;

/// The exit status if the mirror is valid, but is no backup by itself.
pub(super) const INCOMPLETE_STATUS: u8 = 3;

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    pub(super) config: ConfigArgument,
    /// The mirror to write or extend: a directory, or s3://BUCKET/PREFIX with the keys in
    /// AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
    // Not a `Location`, because a usage error would quote any credentials in it.
    #[arg(long, short, value_name = "DIRECTORY_OR_URL")]
    output: OsString,
}

/// Parses the value of the option `name`, which is a directory or a URL.
pub(super) fn parse_location(name: &str, value: &OsStr) -> anyhow::Result<Location> {
    let location = match value.to_str().filter(|text| text.contains(":/")) {
        Some(url) => url.parse(),
        None => Location::from_directory(value.as_ref()),
    };
    location.with_context(|| format!("{name} is invalid"))
}

pub(super) fn export_mirror(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let location = parse_location("--output", &arguments.output)?;
    let settings = arguments.config.load_config()?;
    let options = ExportOptions {
        memory_budget: settings.memory_budget(),
        // An archive that lacks old bodies is still fetching them.
        allows_pruned_start: settings.file.retain_blocks.is_some(),
        ..ExportOptions::default()
    };
    let chain = &settings.definition.chain;
    let export = MirrorExport::new(chain.clone(), settings.get_store_paths(), options)
        .anchor(StoredOrders::load_applied_anchor(&settings)?)
        .confirmation_depth(settings.build_config(Vec::new()).confirmation_depth)
        .restore_config(settings.anchor.clone(), settings.file.retain_blocks);
    let start = Instant::now();
    let get_progress = || {
        let report = export.get_report();
        (report.written_height, report.committed.height, describe_progress(&report, start))
    };
    let print_checkpoints = |anchor: &Anchor| {
        let checkpoints = AnchorTable::from_anchor(anchor, &**chain).checkpoints;
        let lines = checkpoints.iter().map(|it| format!("checkpoint for a restore: {it}\n"));
        io::stdout().write_all(String::from_iter(lines).as_bytes())?;
        // If the output is a file, the lines must outlast a power cut. Any other cannot be synced.
        match rustix::fs::fsync(io::stdout()) {
            Err(Errno::INVAL | Errno::ROFS) => Ok(()),
            result => Ok(result?),
        }
    };
    let run_export = || export.run_and_save_checkpoints(&location, print_checkpoints);
    let report = run_with_progress("exporting", get_progress, run_export)
        .with_context(|| format!("cannot export to {location}"))?;
    let ExportReport { written_height: height, first_body_height, committed, .. } = report;
    let mut output = io::stdout();
    writeln!(output, "{}", describe_progress(&report, start))?;
    if height > committed.height {
        writeln!(
            output,
            "the node is behind the mirror, at height {}, so it names no checkpoint",
            committed.height
        )?;
    }
    if let count @ 1.. = report.unsigned_count {
        writeln!(
            output,
            "left out {count} committed blocks, which no checkpoint or quorum's signature covers"
        )?;
    }
    let mut content = describe_mirror(height, first_body_height, report.snapshot_height);
    if report.is_restorable() && report.needs_checkpoints {
        content += "; a restore needs the printed checkpoints";
    }
    print_verdict(&content, report.defect)
}

pub(super) fn describe_mirror(
    height: u64,
    first_body_height: u64,
    snapshot_height: Option<u64>,
) -> String {
    let snapshot = snapshot_height.map(|it| format!(", and a snapshot at height {it}"));
    let bootstrap = if first_body_height > 1 { ", for bootstrap = \"snapshot\"" } else { "" };
    format!(
        "the mirror has the headers up to height {height}, with bodies from height \
         {first_body_height}{}",
        snapshot.map(|it| it + bootstrap).unwrap_or_default()
    )
}

pub(super) fn print_verdict(
    content: &str,
    defect: Option<RestoreDefect>,
) -> anyhow::Result<ExitCode> {
    let Some(defect) = defect else {
        writeln!(io::stdout(), "OK: {content}")?;
        return Ok(ExitCode::SUCCESS);
    };
    writeln!(
        io::stdout(),
        "INCOMPLETE: {content}. It can supply blocks, but cannot restore this node by itself: {defect}"
    )?;
    Ok(ExitCode::from(INCOMPLETE_STATUS))
}

fn describe_progress(report: &ExportReport, start: Instant) -> String {
    let count = report.written_height - report.start_height;
    let (size, seconds) = (format_size(report.written_bytes), start.elapsed().as_secs_f64());
    let rate = format_rate(report.written_bytes as f64 / seconds);
    format!("added {count} blocks, wrote {size} in {seconds:.2} s, {rate}")
}
