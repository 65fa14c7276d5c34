//! `chainsync-testbed compare`.

use std::fs::File;
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::chain::ProtocolKind;
use crate::run::{Directories, SyncFigures, run_litecoind, run_scenario};
use crate::scenario::{Outcome, Plan, Scenario};

/// What syncs from the scenario's peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Client {
    /// chainsync alone
    Chainsync,
    /// litecoind alone
    Litecoind,
    /// litecoind with a chainsync sidecar as its only peer
    Sidecar,
}

/// Arguments of the `compare` command.
#[derive(Debug, clap::Args)]
pub struct CompareArguments {
    /// Scenario files with chain.protocol = "litecoin", one node and no events
    #[arg(required = true)]
    scenarios: Vec<PathBuf>,
    /// The seeds to run each scenario with
    #[arg(long, value_name = "N", value_delimiter = ',', default_value = "1,2,3")]
    seeds: Vec<u64>,
    /// The clients to time
    #[arg(long, value_delimiter = ',', default_value = "chainsync,litecoind,sidecar")]
    clients: Vec<Client>,
    /// Concurrent runs of scenarios that set node.downlink. Other scenarios always run alone
    #[arg(long, value_name = "N", default_value = "1")]
    jobs: NonZeroUsize,
    /// Writes the results to this file, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    #[command(flatten)]
    directories: Directories,
}

#[derive(Debug)]
struct Run {
    name: String,
    client: Client,
    plan: Plan,
}

#[derive(Debug, Serialize)]
struct Row<'a> {
    scenario: &'a str,
    client: Client,
    seed: u64,
    #[serde(flatten)]
    figures: SyncFigures,
}

impl CompareArguments {
    /// Times every client on every scenario and seed, and prints a table.
    pub fn run(&self) -> Result<()> {
        let runs = self.list_runs()?;
        let create_file = |path: &Path| {
            File::create(path).with_context(|| format!("cannot create --report {}", path.display()))
        };
        let report_file = self.report.as_deref().map(create_file).transpose()?;

        let mut results: Vec<Option<Result<Row<'_>>>> = runs.iter().map(|_| None).collect();
        let (shaped, unshaped): (Vec<_>, Vec<_>) = (runs.iter().zip(&mut results))
            .partition(|(run, _)| run.plan.scenario.node.downlink.is_some());
        for (run, result) in unshaped {
            *result = Some(self.measure_run(run));
        }
        let queue = parking_lot::Mutex::new(shaped.into_iter());
        let take_run = || queue.lock().next();
        std::thread::scope(|scope| {
            for _ in 0..self.jobs.get() {
                scope.spawn(|| {
                    while let Some((run, result)) = take_run() {
                        *result = Some(self.measure_run(run));
                    }
                });
            }
        });

        // A failed run must not discard the results of the others.
        let (mut rows, mut failure_count) = (Vec::new(), 0);
        for result in results.into_iter().flatten() {
            match result {
                Ok(row) => rows.push(row),
                Err(error) => {
                    eprintln!("error: {error:#}");
                    failure_count += 1;
                }
            }
        }
        if let Some(file) = report_file {
            serde_json::to_writer_pretty(file, &rows).context("cannot write the report")?;
        }
        write_table(&mut std::io::stdout(), &rows)?;
        ensure!(failure_count == 0, "{failure_count} of {} runs failed", runs.len());
        Ok(())
    }

    /// Orders the runs so that the clients alternate.
    fn list_runs(&self) -> Result<Vec<Run>> {
        let mut runs = Vec::new();
        for path in &self.scenarios {
            let name = path.file_stem().unwrap_or_default().display().to_string();
            let scenario = Scenario::read_file(path)?;
            for seed in &self.seeds {
                let plan = create_plan(Scenario { seed: *seed, ..scenario.clone() })
                    .with_context(|| path.display().to_string())?;
                let create_run = |client: &Client| Run {
                    name: name.clone(),
                    client: *client,
                    plan: plan.clone(),
                };
                runs.extend(self.clients.iter().map(create_run));
            }
        }
        Ok(runs)
    }

    fn measure_run<'a>(&self, run: &'a Run) -> Result<Row<'a>> {
        let Run { name, client, plan } = run;
        let seed = plan.scenario.seed;
        let label = format!("{name}-{client:?}-{seed}").to_lowercase();
        let mut directories = self.directories.clone();
        directories.log_directory = directories.log_directory.map(|parent| parent.join(&label));
        let result = match client {
            Client::Chainsync => run_chainsync(plan, &directories),
            Client::Litecoind => run_litecoind(plan, &directories, false),
            Client::Sidecar => run_litecoind(plan, &directories, true),
        };
        let figures = result.with_context(|| label.clone())?;
        eprintln!("{label}: height {} after {:.1} s", figures.height, figures.elapsed_seconds);
        Ok(Row { scenario: name, client: *client, seed, figures })
    }
}

fn create_plan(mut scenario: Scenario) -> Result<Plan> {
    let Scenario { chain, node, events, .. } = &mut scenario;
    ensure!(chain.protocol == ProtocolKind::Litecoin, r#"set chain.protocol to "litecoin""#);
    ensure!(node.count == 1, "node.count is {}; set it to 1", node.count);
    ensure!(events.is_empty(), "compare injects no events; remove them");
    Plan::new(scenario)
}

fn run_chainsync(plan: &Plan, directories: &Directories) -> Result<SyncFigures> {
    let report = run_scenario(plan, directories)?;
    ensure!(report.violations.is_empty() && report.testbed_errors.is_empty(), "\n{report}");
    let figures = report.worst;
    Ok(SyncFigures {
        has_reached_tip: report.outcome == Outcome::Tip,
        height: figures.committed_height,
        elapsed_seconds: figures.elapsed_seconds,
        goodput_bytes_per_second: figures.goodput_bytes_per_second,
        efficiency: Some(figures.efficiency),
        max_gap_seconds: figures.max_commit_gap_seconds,
        cpu_seconds: figures.cpu_seconds,
    })
}

/// Writes a Markdown table. A sidecar's speedup is its goodput over that of `litecoind` alone.
fn write_table(output: &mut impl Write, rows: &[Row<'_>]) -> Result<()> {
    let columns = "Scenario | Seed | Client | Time | Height | Goodput | Efficiency | Longest gap \
                   | CPU | Speedup";
    writeln!(output, "| {columns} |\n|{}", " --- |".repeat(columns.split('|').count()))?;
    for Row { scenario, client, seed, figures } in rows {
        let is_baseline = |it: &&Row<'_>| {
            (it.scenario, it.seed, it.client) == (scenario, *seed, Client::Litecoind)
        };
        let baseline = rows.iter().find(is_baseline).filter(|_| *client == Client::Sidecar);
        let goodput = figures.goodput_bytes_per_second;
        let speedup = baseline.map(|it| goodput / it.figures.goodput_bytes_per_second);
        writeln!(
            output,
            "| {scenario} | {seed} | {} | {:.1} s{} | {} | {:.0} MB/s | {} | {:.1} s | {:.0} s | {} |",
            format!("{client:?}").to_lowercase(),
            figures.elapsed_seconds,
            if figures.has_reached_tip { "" } else { " (timeout)" },
            figures.height,
            goodput / 1e6,
            figures.efficiency.map_or(String::new(), |value| format!("{value:.3}")),
            figures.max_gap_seconds,
            figures.cpu_seconds,
            speedup.map_or(String::new(), |value| format!("{value:.1}")),
        )?;
    }
    Ok(())
}
