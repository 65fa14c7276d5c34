//! The commands and their arguments.

mod anchor;
mod check;
mod client;
mod console;
mod daemon;
mod format;
mod init;
mod invalid_blocks;
mod logging;
mod progress;
mod rewind;
mod run;
mod status;
mod verify;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use chainsync::config::Settings;
use clap::{Args, Parser, Subcommand};

/// Syncs a blockchain node from untrusted peers within a memory budget.
#[derive(Debug, Parser)]
#[command(name = "chainsync", version)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Write a commented config for an archive or a validator
    Init(init::Arguments),
    /// Sync, follow the tip and serve other nodes
    Run(run::Arguments),
    /// Print the status and peers of a running node, or one table for several nodes
    Status(status::Arguments),
    /// Re-check a stopped node's store from disk
    Verify(ConfigArgument),
    /// Cut a stopped node's store back to a height, undoing the commits above it
    Rewind(rewind::Arguments),
    /// Work with trust anchors
    #[command(subcommand)]
    Anchor(AnchorCommand),
    /// Work with config files
    #[command(subcommand)]
    Config(ConfigCommand),
    /// Work with the marks of blocks that failed execution
    #[command(subcommand)]
    InvalidBlocks(InvalidBlocksCommand),
}

#[derive(Debug, Subcommand)]
enum AnchorCommand {
    /// Print a trust anchor from a node that you trust, running or stopped
    Export(anchor::Arguments),
    /// Write a new signing key to a file, and print its public key
    Keygen(anchor::KeygenArguments),
}

#[derive(Debug, Subcommand)]
enum ConfigCommand {
    /// Validate a config, without using the network or the data directory
    Check(ConfigArgument),
}

#[derive(Debug, Subcommand)]
enum InvalidBlocksCommand {
    /// Make a running node on this host execute the marked blocks again
    Clear(invalid_blocks::Arguments),
}

#[derive(Clone, Debug, Args)]
struct ConfigArgument {
    /// The config file
    #[arg(long = "config", short = 'c', value_name = "FILE")]
    #[arg(env = "CHAINSYNC_CONFIG", default_value = "chainsync.toml")]
    path: PathBuf,
}

impl ConfigArgument {
    fn load_settings(&self) -> anyhow::Result<Settings> {
        ensure!(
            !matches!(self.path.try_exists(), Ok(false)),
            "{} does not exist; create it with `chainsync init`, or pass another --config",
            self.path.display()
        );
        Ok(Settings::load(&self.path, std::env::vars_os())?)
    }
}

impl Arguments {
    pub(crate) fn run_command(self) -> anyhow::Result<ExitCode> {
        match self.command {
            Command::Init(arguments) => init::write_config(&arguments),
            Command::Run(arguments) => run::run_node(&arguments),
            Command::Status(arguments) => status::print_status(&arguments),
            Command::Verify(config) => verify::verify_store(&config),
            Command::Anchor(AnchorCommand::Export(arguments)) => anchor::print_anchor(&arguments),
            Command::Anchor(AnchorCommand::Keygen(arguments)) => anchor::generate_key(&arguments),
            Command::Rewind(arguments) => rewind::rewind_node(&arguments),
            Command::Config(ConfigCommand::Check(config)) => check::check_config(&config),
            Command::InvalidBlocks(InvalidBlocksCommand::Clear(arguments)) => {
                invalid_blocks::clear_marks(&arguments)
            }
        }
    }
}
