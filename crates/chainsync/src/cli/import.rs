//! `chainsync import`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use chainsync::offline::{BlockFiles, Damage, FileImport, ImportReport};
use chainsync::{Anchor, NodeError};

use super::ConfigArgument;
use super::format::{format_rate, format_size};
use super::orders::stored::StoredOrders;
use super::progress::run_with_progress;

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    pub(super) config: ConfigArgument,
    /// The full node's `blocks` directory, which has the blk*.dat files
    #[arg(long, value_name = "DIRECTORY")]
    block_files: PathBuf,
}

pub(super) fn import_files(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let settings = arguments.config.load_config()?;
    let anchor = StoredOrders::load_applied_anchor(&settings)?;
    let (chain, name) = (&*settings.definition.chain, &settings.definition.name);
    let magic = settings.definition.block_file_magic.with_context(|| {
        format!("chain {name:?} has no block files; only the Bitcoin-family chains do")
    })?;
    ensure!(!anchor.is_empty(), NodeError::EmptyAnchor);
    ensure!(
        settings.file.signing_key_file.is_none(),
        "signing_key_file is set, and a signer takes its chain only from its sources; import into \
         another node, and add that to peers"
    );
    let files = BlockFiles::open(&arguments.block_files, magic)?;
    let import = FileImport::open(chain, &anchor, settings.get_store_paths(), files)?;
    let start = Instant::now();
    let get_progress = || {
        let report = import.get_report();
        (report.body_height, report.header_height, describe_progress(&report, start))
    };
    let report =
        run_with_progress("importing", get_progress, || import.run(settings.memory_budget()))?;
    writeln!(io::stdout(), "{}", describe_progress(&report, start))?;
    if let Some(Damage { height, cause }) = report.first_invalid {
        bail!(
            "invalid blocks left out: {}, the first at height {height}: {cause}; the others are \
             stored, and `chainsync run` fetches the rest from peers",
            report.invalid_count
        );
    }
    let height = report.header_height;
    ensure!(
        report.unlinked_count == 0,
        "the headers are stored up to height {height}, and {} newer blocks are left out, because the \
         files lack one of their ancestors or they are ahead of the clock; import again once the \
         full node has synced, or `chainsync run` fetches them from peers",
        report.unlinked_count
    );
    let next_run = describe_next_run(&report, &anchor);
    writeln!(io::stdout(), "OK: headers up to height {height}; `chainsync run` {next_run}")?;
    Ok(ExitCode::SUCCESS)
}

fn describe_next_run(report: &ImportReport, anchor: &Anchor) -> String {
    let rule = match anchor.signers.is_empty() {
        true => "the work rule accepts, which needs recent blocks above them",
        false => "the signers have signed, which needs a peer or a mirror",
    };
    let mut text = match anchor.last_checkpoint_height() {
        0 => format!("commits the blocks that {rule}"),
        height => format!(
            "commits the blocks up to the checkpoint at height {height}, and the later ones that {rule}"
        ),
    };
    if let Some(height) = report.first_missing_height {
        text += &format!("; it needs a peer with the body at height {height}");
    }
    if let Some(height) = report.rival_fork_height {
        text += &format!(
            "; above height {height} it waits for a heavier chain, which `chainsync chain-records \
             list` shows"
        );
    }
    text
}

fn describe_progress(report: &ImportReport, start: Instant) -> String {
    let ImportReport { found_count, body_count, body_bytes, .. } = *report;
    let (size, seconds) = (format_size(body_bytes), start.elapsed().as_secs_f64());
    let rate = format_rate(body_bytes as f64 / seconds);
    format!("found {found_count} blocks, stored {body_count} ({size}) in {seconds:.2} s, {rate}")
}
