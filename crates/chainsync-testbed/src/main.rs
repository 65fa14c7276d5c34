//! The `chainsync-testbed` command.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use chainsync_testbed::chain::ProtocolKind;
use chainsync_testbed::commands::{
    CompareArguments, ExportArguments, GenerateArguments, PeerArguments, RelayArguments,
};
use chainsync_testbed::run::{CleanupArguments, Directories, run_cleanup, run_scenario};
use chainsync_testbed::scenario::{Plan, Scenario};
use clap::Parser;

const DEMO_SCENARIO: &str = include_str!("demo.toml");

/// Generates chains, runs scripted peers, and checks chainsync's promises on real processes.
#[derive(Debug, Parser)]
#[command(name = "chainsync-testbed", version)]
enum Command {
    /// Runs a scenario and checks the promises. Exits with 0 if it passes, 1 if it fails, and 2
    /// if it cannot be run
    Run {
        /// The scenario file
        scenario: PathBuf,
        #[command(flatten)]
        options: RunOptions,
    },
    /// Syncs and executes 3 million signed payments from 34 honest and 16 hostile peers
    Demo(RunOptions),
    /// Times chainsync, litecoind, and litecoind behind a chainsync sidecar on the same peers
    Compare(CompareArguments),
    /// Builds a synthetic chain, its chain spec and its anchors
    Generate(GenerateArguments),
    /// Writes a scenario's chain, node config and peers to files, for a run on several hosts
    Export(ExportArguments),
    /// Runs one shaped, scripted peer
    Peer(PeerArguments),
    /// Carries shaped links between nodes
    Relay(RelayArguments),
    #[command(hide = true)]
    Cleanup(CleanupArguments),
}

#[derive(Debug, clap::Args)]
struct RunOptions {
    /// Writes the JSON report to this file
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Replaces the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Replaces the scenario's chain.protocol. On Bitcoin and Litecoin, bodies are capped at 1 MB
    /// and a low-work peer serves a short fork from genesis
    #[arg(long)]
    protocol: Option<ProtocolKind>,
    /// Replaces the scenario's node.binary [default: chainsync beside this program or on PATH]
    #[arg(long, value_name = "FILE")]
    node_binary: Option<PathBuf>,
    /// The `chainsync` of an earlier release, for the scenario's node.old_count nodes
    #[arg(long, value_name = "FILE")]
    old_binary: Option<PathBuf>,
    #[command(flatten)]
    directories: Directories,
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Run { scenario: path, options } => Scenario::read_file(&path)
            .and_then(|scenario| run_and_report(scenario, &path.display().to_string(), options)),
        Command::Demo(options) => toml::from_str(DEMO_SCENARIO)
            .map_err(anyhow::Error::from)
            .and_then(|scenario| run_and_report(scenario, "demo", options)),
        Command::Compare(arguments) => arguments.run().map(|()| ExitCode::SUCCESS),
        Command::Generate(arguments) => arguments.run().map(|()| ExitCode::SUCCESS),
        Command::Export(arguments) => arguments.run().map(|()| ExitCode::SUCCESS),
        Command::Peer(arguments) => arguments.run().map(|()| ExitCode::SUCCESS),
        Command::Relay(arguments) => arguments.run().map(|()| ExitCode::SUCCESS),
        Command::Cleanup(arguments) => run_cleanup(&arguments).map(|()| ExitCode::SUCCESS),
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn run_and_report(mut scenario: Scenario, name: &str, options: RunOptions) -> Result<ExitCode> {
    scenario.seed = options.seed.unwrap_or(scenario.seed);
    scenario.node.binary = options.node_binary.or(scenario.node.binary);
    scenario.node.old_binary = options.old_binary.or(scenario.node.old_binary);
    if let Some(protocol) = options.protocol {
        scenario.convert_protocol(protocol);
    }
    let plan = Plan::new(scenario).context(name.to_owned())?;
    // A path that cannot be written must fail before a long run, not after it.
    let create_file = |path: &Path| {
        File::create(path).with_context(|| format!("cannot create --report {}", path.display()))
    };
    let report_file = options.report.as_deref().map(create_file).transpose()?;
    let report = run_scenario(&plan, &options.directories)?;
    if let Some(mut writer) = report_file.map(BufWriter::new) {
        serde_json::to_writer_pretty(&mut writer, &report)?;
        writeln!(writer).and_then(|()| writer.flush()).context("cannot write the report")?;
    }
    write!(std::io::stdout(), "\n{report}")?;
    Ok(if report.is_success() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
