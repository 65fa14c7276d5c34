//! The simulator's command line.

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use chainsync::units::TimeSpan;
use chainsync_sim::chaos::{Profile, Statistics, run_profile_seed, run_seed_without_signers};
use chainsync_sim::scenario::{choose_step, run_scenario};
use chainsync_sim::search::{Search, parse_seeds};
use chainsync_testbed::scenario::Scenario;
use clap::{Args, Parser, Subcommand};
use rayon::prelude::*;
use tracing_subscriber::EnvFilter;

/// Each step may run a node on another thread, so most memory is freed by a thread that did not
/// allocate it. glibc locks an arena for that; see `journal/simulator.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the chainsync coordinator on a virtual clock, network, disk and executor.
#[derive(Debug, Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Print the setup, every fault, every event and every action. RUST_LOG narrows it.
    #[arg(long, global = true)]
    trace: bool,
    /// Worker threads [default: one per core].
    #[arg(long, global = true)]
    threads: Option<usize>,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Run seeds with random faults, and check the promises after every step.
    Chaos {
        /// One seed, or a range such as 0..1000 that excludes its end.
        #[arg(long, value_parser = parse_seeds, default_value = "0..1000")]
        seeds: Range<u64>,
        /// What kind of run each seed draws.
        #[arg(long, value_enum, default_value_t = Profile::Mixed)]
        profile: Profile,
        /// Remove the signers of each seed, as a control in which liars may succeed.
        #[arg(long)]
        without_signers: bool,
    },
    /// Run a testbed scenario, and print its figures.
    Run(RunArguments),
    /// Run random workloads, and print the distribution of their figures and the worst ones.
    Search(Search),
}

#[derive(Debug, Args)]
struct RunArguments {
    /// The scenario file.
    scenario: PathBuf,
    /// Overrides the scenario's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Resolution of the virtual clock [default: 1ms; 10ms above 20 nodes, 20ms above 100].
    #[arg(long, value_parser = parse_step)]
    step: Option<Duration>,
    /// Print heights and rates for each virtual second; in a fleet as min/median/max.
    #[arg(long)]
    progress: bool,
    /// Print the figures as JSON.
    #[arg(long)]
    json: bool,
}

fn parse_step(text: &str) -> anyhow::Result<Duration> {
    let (TimeSpan(step), range) =
        (text.parse()?, Duration::from_micros(100)..=Duration::from_millis(100));
    anyhow::ensure!(range.contains(&step), "expected a duration in {range:?}");
    Ok(step)
}

fn run_scenario_file(arguments: &RunArguments) -> anyhow::Result<bool> {
    let mut scenario = Scenario::read_file(&arguments.scenario)?;
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    let (expected, step) = (scenario.expect, arguments.step.unwrap_or(choose_step(&scenario)));
    let report = run_scenario(scenario, step)?;
    if arguments.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    Ok(report.outcome == expected && report.violation.is_none())
}

fn run_chaos(profile: Profile, seeds: Range<u64>, without_signers: bool) -> bool {
    let run_seed = if without_signers { run_seed_without_signers } else { run_profile_seed };
    let (started_at, seed_count) = (Instant::now(), seeds.end - seeds.start);
    let run_and_report = |seed| {
        run_seed(profile, seed).inspect_err(|violation| println!("seed {seed}: {violation}")).ok()
    };
    let totals = seeds.into_par_iter().filter_map(run_and_report).reduce(
        Statistics::default,
        |mut totals, statistics| {
            totals.add(&statistics);
            totals
        },
    );
    let failure_count = seed_count - totals.seed_count;
    println!(
        "{} seeds passed and {failure_count} failed in {:.1?}",
        totals.seed_count,
        started_at.elapsed()
    );
    println!(
        "{} on a Bitcoin chain, {} with a deep forged best chain, {:.1} simulated hours, \
         {} events, {} blocks committed",
        totals.bitcoin_seed_count,
        totals.exposed_seed_count,
        totals.virtual_time.as_secs_f64() / 3600.0,
        totals.event_count,
        totals.committed_count
    );
    println!("{} faults: {:?}", totals.fault_counts.values().sum::<u64>(), totals.fault_counts);
    if failure_count > 0 {
        println!("replay a seed with the same --profile and: --seeds SEED --trace");
    }
    failure_count == 0
}

fn main() -> anyhow::Result<ExitCode> {
    let arguments = Arguments::parse();
    if arguments.trace
        || matches!(arguments.command, Command::Run(RunArguments { progress: true, .. }))
    {
        let default = if arguments.trace { "trace" } else { "chainsync_sim=info" };
        let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new(default));
        let format = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
        format.with_env_filter(filter).init();
    }
    let thread_count = if arguments.trace { 1 } else { arguments.threads.unwrap_or(0) };
    rayon::ThreadPoolBuilder::new().num_threads(thread_count).build_global()?;
    let has_passed = match arguments.command {
        Command::Chaos { seeds, profile, without_signers } => {
            run_chaos(profile, seeds, without_signers)
        }
        Command::Search(search) => {
            let summary = search.run()?;
            print!("{summary}");
            summary.count_failures() == 0
        }
        Command::Run(arguments) => run_scenario_file(&arguments)?,
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
