//! `chainsync fleet keygen` and `chainsync fleet token`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use chainsync::config::{create_fleet_key_file, create_token_file};

#[derive(Debug, clap::Args)]
pub(super) struct KeygenArguments {
    /// The file to create
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
}

pub(super) fn generate_key(arguments: &KeygenArguments) -> anyhow::Result<ExitCode> {
    write_secret(&arguments.output, create_fleet_key_file)
}

pub(super) fn generate_token(arguments: &KeygenArguments) -> anyhow::Result<ExitCode> {
    write_secret(&arguments.output, create_token_file)
}

fn write_secret(path: &Path, create_file: fn(&Path) -> io::Result<()>) -> anyhow::Result<ExitCode> {
    create_file(path).with_context(|| format!("cannot create {}", path.display()))?;
    writeln!(io::stdout(), "wrote {}; copy it to every node, and keep it secret", path.display())?;
    Ok(ExitCode::SUCCESS)
}
