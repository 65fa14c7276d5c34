//! `chainsync export`.

use std::ffi::OsString;
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Context;
use chainsync::Anchor;
use chainsync::config::AnchorTable;
use chainsync::offline::{ExportOptions, ExportReport, MirrorExport};
use chainsync_mirror::Location;

use super::ConfigArgument;
use super::format::{format_rate, format_size};
use super::progress::run_with_progress;

/// The exit status if the mirror is valid, but is no backup by itself.
const INCOMPLETE_STATUS: u8 = 3;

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

pub(super) fn export_mirror(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let location = match arguments.output.to_str().filter(|text| text.contains(":/")) {
        Some(url) => url.parse(),
        None => Location::from_directory(arguments.output.as_ref()),
    };
    let location = location.context("--output is invalid")?;
    let settings = arguments.config.load_settings()?;
    let options = ExportOptions {
        memory_budget: settings.memory_budget(),
        // An archive that lacks old bodies is still fetching them.
        allows_pruned_start: settings.file.retain_blocks.is_some(),
        ..ExportOptions::default()
    };
    let chain = &settings.definition.chain;
    let export = MirrorExport::new(chain.clone(), settings.get_store_paths(), options);
    let (export, start) = (export.anchor(settings.anchor.clone()), Instant::now());
    let get_progress = || {
        let report = export.get_report();
        (report.written_height, report.committed.height, describe_progress(&report, start))
    };
    let report = run_with_progress("exporting", get_progress, || export.run(&location))
        .with_context(|| format!("cannot export to {location}"))?;
    let ExportReport { written_height: height, first_body_height, committed, .. } = report;
    let mut output = io::stdout();
    writeln!(output, "{}", describe_progress(&report, start))?;
    if height > committed.height {
        writeln!(output, "the node is behind the mirror, at height {}", committed.height)?;
    }
    if let count @ 1.. = report.unsigned_count {
        writeln!(
            output,
            "left out {count} committed blocks, for which the node has no quorum's signatures"
        )?;
    }
    // With signers, only their signatures vouch for a commit, and the mirror has those.
    if settings.anchor.signers.is_empty() && committed.height > 0 {
        let mut anchor = Anchor::default();
        anchor.checkpoints.insert(committed.height, committed.hash);
        if let Some(snapshot) = report.own_snapshot {
            anchor.checkpoints.insert(snapshot.block.height, snapshot.block.hash);
            anchor.snapshots.insert(snapshot.block.height, snapshot.manifest_hash);
        }
        for checkpoint in AnchorTable::from_anchor(&anchor, &**chain).checkpoints {
            writeln!(output, "checkpoint for a restore: {checkpoint}")?;
        }
    }
    let snapshot = report.snapshot_height.map(|it| format!(", and a snapshot at height {it}"));
    let content = format!(
        "the mirror has the headers up to height {height}, with bodies from height \
         {first_body_height}{}",
        snapshot.unwrap_or_default()
    );
    if report.is_restorable() {
        writeln!(output, "OK: {content}")?;
        return Ok(ExitCode::SUCCESS);
    }
    writeln!(
        output,
        "INCOMPLETE: {content}. It can supply blocks, but cannot restore a node by itself: that needs a \
         trusted snapshot at height {} or above. Set snapshot_interval and export again once there is \
         one, or export from an archive to a new location",
        first_body_height - 1
    )?;
    Ok(ExitCode::from(INCOMPLETE_STATUS))
}

fn describe_progress(report: &ExportReport, start: Instant) -> String {
    let count = report.written_height - report.start_height;
    let (size, seconds) = (format_size(report.written_bytes), start.elapsed().as_secs_f64());
    let rate = format_rate(report.written_bytes as f64 / seconds);
    format!("added {count} blocks, wrote {size} in {seconds:.2} s, {rate}")
}
