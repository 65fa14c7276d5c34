//! Draws workloads by seed, runs them, and finds the worst.

mod draw;
mod fleet;
mod operator;
mod single;
mod slow;
mod summary;

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chainsync::units::{ByteRate, TimeSpan};
use chainsync_testbed::scenario::Scenario;
use rayon::prelude::*;

use self::draw::Draw;
pub use self::summary::Summary;
use self::summary::{Figures, Trial};
use crate::scenario::{choose_step, run_scenario};

/// What a seed draws.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Workload {
    /// One node and 1 to 200 honest peers.
    Single,
    /// The same with up to half as many liars, which give no useful bytes.
    Hostile,
    /// 4 to 60 nodes in 1 to 4 sites, with archives, liars and faults.
    Fleet,
    /// One node with its defaults and an exported anchor, 3 to 50 honest peers that can fill its
    /// link, and half as many liars.
    Operator,
    /// The same with native peers on long paths, where buffers or loss limit each connection.
    Distant,
    /// One barely adequate honest peer on a link that is little faster, and up to 128 liars.
    Slow,
}

/// The parameters of one search.
#[derive(Clone, Debug, clap::Args)]
pub struct Search {
    /// One seed, or a range such as 0..100 that excludes its end.
    #[arg(long, value_parser = parse_seeds, default_value = "0..100")]
    pub seeds: Range<u64>,
    /// What each seed draws.
    #[arg(long, value_enum, default_value_t = Workload::Single)]
    pub workload: Workload,
    /// Each chain is sized so that its sync takes about this long at the physical limit.
    #[arg(long, value_name = "DURATION", default_value = "65s")]
    pub bound: TimeSpan,
    /// The fastest link of the operator workload. Lower it for a machine that runs --processes.
    #[arg(long, value_name = "RATE", default_value = "25Gbit/s")]
    pub max_downlink: ByteRate,
    /// Run on real processes with the chainsync-testbed beside this program. --threads sets how
    /// many run at once.
    #[arg(long)]
    pub processes: bool,
    /// How many of the least efficient workloads to keep, besides every failure.
    #[arg(long, value_name = "COUNT", default_value_t = 10)]
    pub worst: usize,
    /// Where to write their scenario files.
    #[arg(long = "output", value_name = "DIR", default_value = "target/search")]
    pub output_directory: PathBuf,
}

/// Parses one seed, or a range that excludes its end.
pub fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let parse = |text: &str| {
        text.trim().parse::<u64>().context("expected a seed such as 7, or a range such as 0..1000")
    };
    let seeds = match text.split_once("..") {
        Some((start, end)) => parse(start)?..parse(end)?,
        None => parse(text)?..parse(text)?.saturating_add(1),
    };
    ensure!(!seeds.is_empty(), "the range is empty; its end must exceed its start");
    Ok(seeds)
}

impl Search {
    /// Runs every seed, and keeps the scenario files of the failures and the worst workloads.
    pub fn run(&self) -> Result<Summary> {
        let range = Duration::from_secs(1)..=Duration::from_secs(3600);
        ensure!(range.contains(&self.bound.0), "--bound is {}; set it in {range:?}", self.bound);
        ensure!(
            self.max_downlink.0 as f64 >= operator::MIN_DOWNLINK,
            "--max-downlink is {}; set it to at least 100Mbit/s",
            self.max_downlink
        );
        let directory = &self.output_directory;
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create --output {}", directory.display()))?;
        let run_seed = |seed| self.run_seed(seed).with_context(|| format!("seed {seed}"));
        let trials = self.seeds.clone().par_bridge().map(run_seed).collect::<Result<_>>()?;
        let summary = Summary::new(trials, self.worst);
        summary.get_unlisted_trials().iter().try_for_each(|trial| fs::remove_file(&trial.path))?;
        Ok(summary)
    }

    fn run_seed(&self, seed: u64) -> Result<Trial> {
        let mut draw = Draw::new(seed, self.bound.0.as_secs_f64());
        let (name, (description, tables)) = match self.workload {
            Workload::Single => ("single", single::draw_workload(&mut draw, false)),
            Workload::Hostile => ("hostile", single::draw_workload(&mut draw, true)),
            Workload::Slow => ("slow", slow::draw_workload(&mut draw)),
            Workload::Fleet => ("fleet", fleet::draw_workload(&mut draw)),
            Workload::Operator => {
                ("operator", operator::draw_workload(&mut draw, self.max_downlink.0 as f64, false))
            }
            Workload::Distant => {
                ("distant", operator::draw_workload(&mut draw, self.max_downlink.0 as f64, true))
            }
        };
        let timeout = TimeSpan(5 * self.bound.0 + Duration::from_secs(60));
        let path = self.output_directory.join(format!("{name}_{seed}.toml"));
        fs::write(
            &path,
            format!("# {description}\nseed = {seed}\ntimeout = \"{timeout}\"\n{tables}"),
        )?;
        let figures = if self.processes { run_processes(&path)? } else { run_simulator(&path)? };
        Ok(Trial { path, description, figures })
    }
}

fn run_simulator(path: &Path) -> Result<Figures> {
    let scenario = Scenario::read_file(path)?;
    let step = choose_step(&scenario).max(Duration::from_millis(2));
    // A pool of its own keeps a fleet's steps from waiting for other seeds' jobs.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    // A worker that waits for another pool steals the search's jobs, which `par_bridge` then drops.
    let run = || pool.install(|| run_scenario(scenario, step));
    let result = std::thread::scope(|scope| scope.spawn(run).join());
    Ok(result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?.into())
}

fn run_processes(path: &Path) -> Result<Figures> {
    let binary = std::env::current_exe()?.with_file_name("chainsync-testbed");
    let report_path = path.with_extension("json");
    let output =
        (Command::new(&binary).arg("run").arg(path).arg("--report").arg(&report_path).output())
            .with_context(|| format!("cannot start {}", binary.display()))?;
    let has_report = matches!(output.status.code(), Some(0 | 1));
    ensure!(has_report, "the testbed failed: {}", String::from_utf8_lossy(&output.stderr));
    let figures = serde_json::from_slice(&fs::read(&report_path)?)?;
    fs::remove_file(report_path)?;
    Ok(figures)
}
