//! `chainsync verify`.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use chainsync::NodeError;
use chainsync::offline::{Damage, Verification, VerificationReport, check_disputes};
use chainsync_core::CommitState;
use crossbeam_channel::RecvTimeoutError;

use super::ConfigArgument;
use super::format::{escape_text, format_rate, format_size};
use super::progress::create_bar;

const BAR_INTERVAL: Duration = Duration::from_millis(200);
const LOG_INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn verify_store(config: &ConfigArgument) -> anyhow::Result<ExitCode> {
    let settings = config.load_settings()?;
    anyhow::ensure!(!settings.anchor.is_empty(), NodeError::EmptyAnchor);
    let chain = &*settings.definition.chain;
    let verification = Verification::open(chain, &settings.anchor, &settings.file.data_directory)?;
    let start = Instant::now();
    let report = run_with_progress(&verification, settings.memory_budget(), start);
    let committed = verification.commit_state().committed;
    let mut output = io::stdout();
    writeln!(output, "checked {}", describe_progress(&report, start))?;
    for Damage { height, cause } in report.damage.iter().chain(&report.read_error) {
        writeln!(output, "height {height}: {}", escape_text(cause))?;
    }
    let retain_blocks = settings.file.retain_blocks;
    if let Some(failure) = describe_failure(&report, verification.commit_state(), retain_blocks) {
        writeln!(output, "{failure}")?;
        return Ok(ExitCode::FAILURE);
    }
    let hash = chain.format_hash(&committed.hash);
    writeln!(output, "OK: committed height {}, hash {hash}", committed.height)?;
    Ok(ExitCode::SUCCESS)
}

/// Returns the most serious reason for which the store does not pass.
fn describe_failure(
    report: &VerificationReport,
    state: &CommitState,
    retain_blocks: Option<u64>,
) -> Option<String> {
    let required_height =
        state.committed.height.saturating_sub(retain_blocks.unwrap_or(u64::MAX)) + 1;
    Some(if report.damage_count > 0 {
        format!("DAMAGED: {} failed checks, {} listed", report.damage_count, report.damage.len())
    } else if report.read_error_count > 0 {
        format!(
            "UNREADABLE: {} reads failed, and all that was read is intact; check the permissions \
             and the disk, and verify again",
            report.read_error_count
        )
    } else if let Err(dispute) = check_disputes(state) {
        format!("DISPUTED: the store is intact, but {dispute}")
    } else if report.is_unanchored {
        let mark = state.invalid_blocks.iter().find(|block| block.height > state.committed.height);
        let cause = mark.map_or("predates the anchor".into(), |block| {
            format!("was cut at the invalid block at height {}", block.height)
        });
        format!(
            "UNANCHORED: the store is intact, but its headers reach neither a checkpoint at or \
             above the committed block nor min_chain_work; it {cause} or is on another chain"
        )
    } else if required_height < state.first_body_height {
        format!(
            "INCOMPLETE: the store is intact, but its bodies are complete only from height {}, and \
             retain_blocks requires them from height {required_height}; run the node to fetch them",
            state.first_body_height
        )
    } else {
        return None;
    })
}

fn run_with_progress(
    verification: &Verification<'_>,
    memory_budget: usize,
    start: Instant,
) -> VerificationReport {
    let state = verification.commit_state();
    let bar = create_bar().with_prefix("verifying");
    bar.set_length((state.committed.height + 1).saturating_sub(state.first_body_height));
    let interval = if bar.is_hidden() { LOG_INTERVAL } else { BAR_INTERVAL };
    let (finished_sender, finished) = crossbeam_channel::bounded::<()>(0);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while finished.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                let report = verification.get_report();
                bar.set_position(report.body_count);
                bar.set_message(describe_progress(&report, start));
                if bar.is_hidden() {
                    writeln!(io::stderr(), "verifying: {}", bar.message()).ok();
                }
            }
            bar.finish_and_clear();
        });
        let _finished_sender = finished_sender;
        verification.run(memory_budget)
    })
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
