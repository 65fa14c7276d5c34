//! `chainsync fleet keygen`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use chainsync::config::create_fleet_key_file;

#[derive(Debug, clap::Args)]
pub(super) struct KeygenArguments {
    /// The file to create, for every node's fleet_key_file
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
}

pub(super) fn generate_key(
    KeygenArguments { output }: &KeygenArguments,
) -> anyhow::Result<ExitCode> {
    create_fleet_key_file(output).with_context(|| format!("cannot create {}", output.display()))?;
    writeln!(
        io::stdout(),
        "wrote {}; copy it to every node, and keep it secret",
        output.display()
    )?;
    Ok(ExitCode::SUCCESS)
}
