//! `chainsync anchor export` and `chainsync anchor keygen`.

use std::io::{self, Write};
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use chainsync::Anchor;
use chainsync::config::{AnchorTable, create_complete_file, create_key_file};
use chainsync::offline::export_signed_anchor;

use super::ConfigArgument;

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    pub(super) config: ConfigArgument,
    /// Blocks between checkpoints
    #[arg(long, value_name = "BLOCKS", default_value = "2000")]
    interval: NonZeroU64,
    /// A new file to write the anchor to, instead of printing it
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub(super) fn print_anchor(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let settings = arguments.config.load_settings()?;
    let chain = &*settings.definition.chain;
    let anchor = export_signed_anchor(
        chain,
        &settings.anchor,
        &settings.file.data_directory,
        arguments.interval,
    )?;
    let Anchor { signers, signer_quorum, .. } = settings.anchor;
    let anchor = Anchor { signers, signer_quorum, ..anchor };
    let text = AnchorTable::from_anchor(&anchor, chain).to_string();
    match &arguments.output {
        // The node's own anchor is not replaced, since it may have higher checkpoints.
        Some(path) => create_complete_file(path, &text, 0o666)
            .with_context(|| format!("cannot create {}", path.display()))?,
        None => io::stdout().write_all(text.as_bytes())?,
    }
    Ok(ExitCode::SUCCESS)
}

#[derive(Debug, clap::Args)]
pub(super) struct KeygenArguments {
    /// The file to create, for a signer's signing_key_file
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
}

pub(super) fn generate_key(
    KeygenArguments { output }: &KeygenArguments,
) -> anyhow::Result<ExitCode> {
    let key =
        create_key_file(output).with_context(|| format!("cannot create {}", output.display()))?;
    writeln!(io::stdout(), "{key}")?;
    Ok(ExitCode::SUCCESS)
}
