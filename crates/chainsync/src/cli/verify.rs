//! `chainsync verify`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use chainsync::offline::{
    Damage, OfflineError, Verification, VerificationReport, verify_received_snapshots,
    verify_snapshots,
};
use chainsync::{Ledger, NodeError};
use chainsync_store::{IoFault, OpenError};

use super::ConfigArgument;
use super::format::{escape_text, format_rate, format_size};
use super::progress::run_with_progress;

pub(super) fn verify_store(config: &ConfigArgument) -> anyhow::Result<ExitCode> {
    let settings = config.load_settings()?;
    anyhow::ensure!(!settings.anchor.is_empty(), NodeError::EmptyAnchor);
    let chain = &*settings.definition.chain;
    let anchor = super::orders::stored::StoredOrders::load(&settings)?.extend_anchor(&settings)?;
    let verification = match Verification::open(chain, &anchor, settings.get_store_paths()) {
        Err(OfflineError::Open(OpenError::Io(error)))
            if IoFault::classify(&error) == IoFault::Absent =>
        {
            let error = escape_text(&error.to_string());
            writeln!(
                io::stdout(),
                "DAMAGED: {error}; run the node with an archive among its peers or mirrors"
            )?;
            return Ok(ExitCode::FAILURE);
        }
        result => result?,
    };
    let start = Instant::now();
    let state = verification.commit_state();
    let body_count = (state.committed.height + 1).saturating_sub(state.first_body_height);
    let get_progress = || {
        let report = verification.get_report();
        (report.body_count, body_count, describe_progress(&report, start))
    };
    let report =
        run_with_progress("verifying", get_progress, || verification.run(settings.memory_budget()));
    let committed = verification.commit_state().committed;
    let mut output = io::stdout();
    writeln!(output, "checked {}", describe_progress(&report, start))?;
    for Damage { height, cause } in report.damage.iter().chain(&report.read_error) {
        writeln!(output, "height {height}: {}", escape_text(cause))?;
    }
    if let Err(error) = verification.schedule_repairs() {
        writeln!(
            output,
            "warning: cannot record the damage, so a node must find it again: {error}"
        )?;
    }
    let retain_blocks = settings.file.retain_blocks;
    let mut failures = list_failures(&report, &verification, retain_blocks);
    let directory = &settings.file.data_directory;
    let received = verify_received_snapshots(chain, directory);
    for (path, result) in verify_snapshots(directory).into_iter().chain(received) {
        let path = escape_text(&path.display().to_string());
        match result {
            Ok(()) => writeln!(output, "checked {path}")?,
            Err(error) => failures.push(format!("DAMAGED SNAPSHOT: {path}: {error}; delete it")),
        }
    }
    if let Err(error) = Ledger::verify_state(&settings.file.data_directory) {
        failures.push(match IoFault::classify(&error) {
            IoFault::Corrupt => format!(
                "DAMAGED LEDGER: {error}; restore ledger/ from a copy of this store, or delete it to \
                 execute again from genesis"
            ),
            _ => format!("UNREADABLE LEDGER: {error}; check the permissions and the disk"),
        });
    }
    failures.extend(list_unreadable_paths(directory).into_iter().map(|(path, error)| {
        let path = escape_text(&path.display().to_string());
        format!("UNREADABLE: {path}: {error}; check the permissions and the filesystem")
    }));
    if !failures.is_empty() {
        writeln!(output, "{}", failures.join("\n"))?;
        return Ok(ExitCode::FAILURE);
    }
    let hash = chain.format_hash(&committed.hash);
    writeln!(output, "OK: committed height {}, hash {hash}", committed.height)?;
    Ok(ExitCode::SUCCESS)
}

/// Returns the first path in each directory of the node whose metadata cannot be read. The other checks
/// skip caches and obsolete files, which a start opens or removes.
fn list_unreadable_paths(data_directory: &Path) -> Vec<(PathBuf, io::Error)> {
    let check_directory = |path: PathBuf| {
        let entries = path.read_dir().and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let entries = entries.map_err(|error| (path, error))?;
        entries
            .iter()
            .try_for_each(|it| it.metadata().map(drop).map_err(|error| (it.path(), error)))
    };
    let paths =
        ["", "spools", "snapshots", "ledger", "ledger/tables"].map(|it| data_directory.join(it));
    let errors = paths.into_iter().filter_map(|path| check_directory(path).err());
    errors.filter(|(_, error)| IoFault::classify(error) != IoFault::Absent).collect()
}

/// Returns every reason for which the store does not pass, the most serious first.
fn list_failures(
    report: &VerificationReport,
    verification: &Verification<'_>,
    retain_blocks: Option<u64>,
) -> Vec<String> {
    let VerificationReport { damage_count, read_error_count, .. } = *report;
    let state = verification.commit_state();
    let prefix =
        if damage_count + read_error_count == 0 { "the store is intact, but " } else { "" };
    let mut failures = Vec::new();
    if damage_count > 0 {
        failures
            .push(format!("DAMAGED: {damage_count} failed checks, {} listed", report.damage.len()));
    }
    if read_error_count > 0 {
        let suffix = if damage_count == 0 { ", and all that was read is intact" } else { "" };
        failures.push(format!(
            "UNREADABLE: {read_error_count} reads failed{suffix}; check the permissions and the \
             disk, and verify again"
        ));
    }
    if let Err(dispute) = verification.check_disputes() {
        failures.push(format!("DISPUTED: {prefix}{dispute}"));
    }
    if let Some(height) = verification.find_contradicted_import() {
        failures.push(format!(
            "CONTRADICTED SNAPSHOT: the executor's state descends from a snapshot at height {height} \
             that the anchor or a quorum contradicts; remove that state and snapshots/, and run the node"
        ));
    }
    // A damaged or unreadable header may be the one that reaches the anchor.
    if report.is_unanchored && damage_count + read_error_count == 0 {
        let mark = state.invalid_blocks.iter().find(|block| block.height > state.committed.height);
        let cause = mark.map_or("predates the anchor".into(), |block| {
            format!("was cut at the invalid block at height {}", block.height)
        });
        failures.push(format!(
            "UNANCHORED: {prefix}its headers reach neither a checkpoint at or above the committed \
             block nor min_chain_work; it {cause} or is on another chain"
        ));
    }
    let required_height =
        state.committed.height.saturating_sub(retain_blocks.unwrap_or(u64::MAX)) + 1;
    if required_height < state.first_body_height {
        failures.push(format!(
            "INCOMPLETE: {prefix}its bodies are complete only from height {}, and retain_blocks \
             requires them from height {required_height}; run the node to fetch them",
            state.first_body_height
        ));
    }
    failures
}

fn describe_progress(report: &VerificationReport, start: Instant) -> String {
    let seconds = start.elapsed().as_secs_f64();
    format!(
        "{} headers and {} bodies ({}) in {seconds:.2} s, {}",
        report.header_count,
        report.body_count,
        format_size(report.body_bytes),
        format_rate(report.body_bytes as f64 / seconds),
    )
}
