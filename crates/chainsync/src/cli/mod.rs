//! The commands of the `chainsync` binary, which a program for another chain can reuse.

mod agreement;
mod anchor;
mod chain_records;
mod check;
mod client;
mod console;
mod daemon;
mod export;
mod fleet;
mod fleet_status;
mod format;
mod import;
mod init;
mod invalid_blocks;
mod logging;
mod node_list;
mod orders;
mod outliers;
mod owner_check;
mod pinned_tls;
mod progress;
mod rewind;
mod run;
mod site_lookup;
mod status;
mod verify;
mod verify_mirror;

use std::ffi::OsString;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::ensure;
use chainsync::config::{ChainCatalog, ConfigError, Settings, contains_secret};
use clap::{Args, CommandFactory, FromArgMatches, Parser, Subcommand};

const DEFAULT_CONFIG_PATH: &str = "chainsync.toml";

/// Syncs a blockchain node from untrusted peers within a memory budget.
#[derive(Debug, Parser)]
#[command(name = "chainsync", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Write a commented config for an archive or a validator
    Init(Box<init::Arguments>),
    /// Sync, follow the tip and serve other nodes
    Run(run::Arguments),
    /// Print the status and peers of a running node, or one table for several nodes. Exits with 1
    /// if a node is stalled, unreachable or on another chain than the rest
    Status(status::Arguments),
    /// Re-check a stopped node's store from disk, or a mirror
    Verify(verify_mirror::Arguments),
    /// Write or extend a mirror of a running or stopped node's committed blocks
    Export(export::Arguments),
    /// Add the blocks in a full node's files to a stopped node's store
    Import(import::Arguments),
    /// Cut a stopped node's store back to a height, undoing the commits above it
    Rewind(rewind::Arguments),
    /// Work with trust anchors
    #[command(subcommand)]
    Anchor(AnchorCommand),
    /// Send an order to a list of running nodes, or write a fleet key or a token
    #[command(subcommand)]
    Fleet(FleetCommand),
    /// Work with config files
    #[command(subcommand)]
    Config(ConfigCommand),
    /// Work with the marks of blocks that failed execution
    #[command(subcommand)]
    InvalidBlocks(InvalidBlocksCommand),
    /// Work with the records of the chains that a node has verified, running or stopped
    #[command(subcommand)]
    ChainRecords(ChainRecordsCommand),
}

#[derive(Debug, Subcommand)]
enum ChainRecordsCommand {
    /// Print the recorded chains, the heaviest first
    List(chain_records::Arguments),
    /// Stop waiting for a recorded chain. The node may then commit a lighter one, so check first that
    /// the recorded chain is the wrong one
    Remove {
        /// The chain's tip, as the stall reason or `list` prints it
        #[arg(value_parser = chain_records::parse_tip)]
        tip: String,
        #[command(flatten)]
        arguments: chain_records::Arguments,
    },
}

#[derive(Debug, Subcommand)]
enum AnchorCommand {
    /// Print a trust anchor from a node that you trust, running or stopped
    Export(anchor::Arguments),
    /// Write a new signing key to a file, and print its public key
    Keygen(anchor::KeygenArguments),
}

#[derive(Debug, Subcommand)]
enum FleetCommand {
    /// Write a new fleet key to a file
    Keygen(fleet::KeygenArguments),
    /// Write a new API token to a file
    Token(fleet::KeygenArguments),
    #[command(flatten)]
    Order(orders::command::OrderCommand),
}

#[derive(Debug, Subcommand)]
enum ConfigCommand {
    /// Validate a config, without using the network or the data directory
    Check(ConfigArgument),
}

#[derive(Debug, Subcommand)]
enum InvalidBlocksCommand {
    /// Make a running node execute the marked blocks again
    Clear(invalid_blocks::Arguments),
}

#[derive(Clone, Debug, Args)]
struct ConfigArgument {
    /// The config file
    #[arg(long = "config", short = 'c', value_name = "FILE")]
    #[arg(env = "CHAINSYNC_CONFIG", default_value = DEFAULT_CONFIG_PATH)]
    path: PathBuf,
    #[arg(skip = ChainCatalog(Vec::new()))]
    chains: ChainCatalog,
}

impl ConfigArgument {
    fn check_existence(&self) -> anyhow::Result<()> {
        ensure!(
            !matches!(self.path.try_exists(), Ok(false)),
            "{} does not exist; create it with `chainsync init`, pass another --config, or set CHAINSYNC_CHAIN and the other keys as variables",
            self.path.display()
        );
        Ok(())
    }

    /// Returns the settings, with the anchor that the node's orders have extended.
    fn load_settings(&self) -> anyhow::Result<Settings> {
        let settings = self.load_config()?;
        let anchor = orders::stored::StoredOrders::load(&settings)?.extend_anchor(&settings)?;
        Ok(Settings { anchor, ..settings })
    }

    /// Returns the settings without reading the data directory.
    fn load_config(&self) -> anyhow::Result<Settings> {
        let is_environment_only = self.path.as_os_str() == DEFAULT_CONFIG_PATH
            && matches!(self.path.try_exists(), Ok(false))
            && std::env::var_os("CHAINSYNC_CHAIN").is_some();
        let path = if is_environment_only { Path::new("") } else { &self.path };
        if !is_environment_only {
            self.check_existence()?;
        }
        Ok(Settings::load(path, std::env::vars_os(), &self.chains)?)
    }
}

/// Runs the command line `arguments`, which start with the program's name, and prints any error.
/// Configs may name the `chains`. A usage error or `--help` exits the process.
pub fn run_command(
    arguments: impl IntoIterator<Item = impl Into<OsString> + Clone>,
    chains: &ChainCatalog,
) -> ExitCode {
    let arguments: Vec<OsString> = arguments.into_iter().map(Into::into).collect();
    if let Some(name) = find_secret_input(&arguments) {
        writeln!(io::stderr(), "error: {}", ConfigError::Secret { name }).ok();
        return ExitCode::FAILURE;
    }
    let chain_help = format!("The path of a chain spec, or a preset: {}", chains.format_names());
    let matches = Arguments::command()
        .mut_subcommand("init", |init| init.mut_arg("chain", |chain| chain.help(chain_help)))
        .get_matches_from(arguments);
    let mut arguments = Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    if let Some(config) = arguments.find_config() {
        config.chains.clone_from(chains);
    }
    arguments.dispatch_command().unwrap_or_else(|error| {
        // A reader that closed the pipe, such as `head`, needs no message.
        let kind = error.downcast_ref::<io::Error>().map(io::Error::kind);
        if kind != Some(io::ErrorKind::BrokenPipe) {
            writeln!(io::stderr(), "error: {error:#}").ok();
        }
        ExitCode::FAILURE
    })
}

/// Names an input of the argument parser that has a secret key, which its errors would quote.
fn find_secret_input(arguments: &[OsString]) -> Option<String> {
    let variables = [
        "CHAINSYNC_CONFIG",
        "CHAINSYNC_API_ADDRESS",
        "CHAINSYNC_TOKEN_FILE",
        "CHAINSYNC_CA_FILE",
        "CHAINSYNC_NODES_FILE",
    ]
    .map(|name| (name.to_owned(), std::env::var_os(name).unwrap_or_default()));
    let names = (0..).map(|index| format!("argument {index}"));
    let mut inputs = names.zip(arguments.iter().cloned()).chain(variables);
    inputs.find(|(_, text)| contains_secret(&text.to_string_lossy())).map(|(name, _)| name)
}

impl Arguments {
    fn find_config(&mut self) -> Option<&mut ConfigArgument> {
        match &mut self.command {
            Command::Init(arguments) => Some(&mut arguments.config),
            Command::ChainRecords(
                ChainRecordsCommand::List(arguments)
                | ChainRecordsCommand::Remove { arguments, .. },
            ) => Some(&mut arguments.config),
            Command::Run(run::Arguments { config, .. })
            | Command::Verify(verify_mirror::Arguments { config, .. })
            | Command::Export(export::Arguments { config, .. })
            | Command::Import(import::Arguments { config, .. })
            | Command::Anchor(AnchorCommand::Export(anchor::Arguments { config, .. }))
            | Command::Rewind(rewind::Arguments { config, .. })
            | Command::Config(ConfigCommand::Check(config)) => Some(config),
            Command::Status(_)
            | Command::Anchor(AnchorCommand::Keygen(_))
            | Command::Fleet(_)
            | Command::InvalidBlocks(_) => None,
        }
    }

    fn dispatch_command(self) -> anyhow::Result<ExitCode> {
        match self.command {
            Command::Init(arguments) => init::write_config(&arguments),
            Command::Run(arguments) => run::run_node(&arguments),
            Command::Status(arguments) => status::print_status(&arguments),
            Command::Export(arguments) => export::export_mirror(&arguments),
            Command::Import(arguments) => import::import_files(&arguments),
            Command::Verify(verify_mirror::Arguments { config, mirror }) => match mirror {
                Some(mirror) => verify_mirror::verify_mirror(&config, &mirror),
                None => verify::verify_store(&config),
            },
            Command::Anchor(AnchorCommand::Export(arguments)) => anchor::print_anchor(&arguments),
            Command::Anchor(AnchorCommand::Keygen(arguments)) => anchor::generate_key(&arguments),
            Command::Fleet(FleetCommand::Keygen(arguments)) => fleet::generate_key(&arguments),
            Command::Fleet(FleetCommand::Token(arguments)) => fleet::generate_token(&arguments),
            Command::Fleet(FleetCommand::Order(command)) => orders::command::send_to_nodes(command),
            Command::Rewind(arguments) => rewind::rewind_node(&arguments),
            Command::Config(ConfigCommand::Check(config)) => check::check_config(&config),
            Command::InvalidBlocks(InvalidBlocksCommand::Clear(arguments)) => {
                invalid_blocks::clear_marks(&arguments)
            }
            Command::ChainRecords(ChainRecordsCommand::List(arguments)) => {
                chain_records::list_records(&arguments)
            }
            Command::ChainRecords(ChainRecordsCommand::Remove { tip, arguments }) => {
                chain_records::remove_record(&arguments, &tip)
            }
        }
    }
}
