//! `chainsync anchor export`.

use std::io::{self, Write};
use std::num::NonZeroU64;
use std::process::ExitCode;

use chainsync::config::AnchorTable;
use chainsync::offline::export_anchor;

use super::ConfigArgument;

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Blocks between checkpoints
    #[arg(long, value_name = "BLOCKS", default_value = "2000")]
    interval: NonZeroU64,
}

pub(super) fn print_anchor(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let settings = arguments.config.load_settings()?;
    let chain = &*settings.definition.chain;
    let anchor = export_anchor(chain, &settings.file.data_directory, arguments.interval)?;
    io::stdout().write_all(AnchorTable::from_anchor(&anchor, chain).to_string().as_bytes())?;
    Ok(ExitCode::SUCCESS)
}
