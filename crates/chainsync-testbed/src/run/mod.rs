//! Runs a scenario on real processes, sockets and disks.

mod api;
mod archive;
mod audit;
mod cgroup;
mod corruption;
mod full_node;
mod layout;
mod logs;
mod monitor;
mod network;
mod node;
mod preflight;
mod process;
mod progress;
mod sandbox;
mod signature_rate;
mod supervisor;

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result};
use indicatif::{DecimalBytes, HumanCount};
use rayon::prelude::*;

use self::cgroup::Hierarchy;
pub use self::full_node::{SyncFigures, run_litecoind};
use self::layout::Layout;
use self::logs::{print_failed_logs, read_log_tail};
use self::monitor::Monitor;
use self::network::Network;
use self::node::Node;
use self::preflight::{check_free_space, find_node_binary, raise_file_limit};
use self::sandbox::Sandbox;
pub use self::sandbox::{CleanupArguments, run_cleanup};
use self::supervisor::{Conclusion, Supervisor};
use crate::chain::{Backend, BlockTree, Cache};
use crate::check::MEMORY_ALLOWANCE_BYTES;
use crate::report::{Observations, Report};
use crate::scenario::{Host, Plan};
use crate::shaping::read_clock;

/// Where a run keeps its files.
#[derive(Clone, Debug, clap::Args)]
pub struct Directories {
    /// Where to create the run's directory, which is removed afterward [default: $TMPDIR or
    /// /var/tmp]
    #[arg(long = "work-dir", value_name = "DIR")]
    pub work_directory: Option<PathBuf>,
    /// Keeps the logs of all processes in this directory
    #[arg(long = "log-dir", value_name = "DIR")]
    pub log_directory: Option<PathBuf>,
}

/// Runs `plan` and checks the promises. The current executable must be `chainsync-testbed`.
///
/// Progress, and the end of a failed node's log, go to standard error. An error means that the
/// testbed itself failed.
pub fn run_scenario(plan: &Plan, directories: &Directories) -> Result<Report> {
    run_in_sandbox(plan, directories, |layout, hierarchy| {
        let report = Report::build(plan, &observe_run(layout, hierarchy)?, layout.tree);
        print_failed_logs(layout, &report);
        Ok(report)
    })
}

/// Creates the chain and the resources of one run, and removes the latter after `observe`.
fn run_in_sandbox<T>(
    plan: &Plan,
    directories: &Directories,
    observe: impl FnOnce(&Layout<'_>, Option<&Hierarchy>) -> Result<T>,
) -> Result<T> {
    let settings = &plan.scenario.node;
    let testbed_binary = env::current_exe()?;
    let node_binary = find_node_binary(settings.binary.as_deref(), &testbed_binary)?;
    let find_old_binary = || {
        let path = settings.old_binary.as_deref().context("node.old_count needs --old-binary")?;
        find_node_binary(Some(path), &testbed_binary)
    };
    let old_binary = (settings.old_count > 0).then(find_old_binary).transpose()?;
    let hierarchy = settings.cgroup_memory_limit.then(Hierarchy::find).transpose()?;
    // /tmp is often in memory, which suits neither the size of a chain nor a disk measurement.
    let default_directory = || env::var_os("TMPDIR").map_or("/var/tmp".into(), PathBuf::from);
    let work_directory = directories.work_directory.clone().unwrap_or_else(default_directory);
    let sandbox = Sandbox::create(&testbed_binary, &work_directory, |name| {
        let list =
            |it: &Hierarchy| (0..settings.count).map(|node| it.get_path(name, node)).collect();
        hierarchy.as_ref().map_or(Vec::new(), list)
    })?;
    let log_directory = directories.log_directory.as_deref().unwrap_or(sandbox.get_directory());
    fs::create_dir_all(log_directory)
        .with_context(|| format!("cannot create --log-dir {}", log_directory.display()))?;
    raise_file_limit();

    eprintln!("Preparing a chain of {} blocks", HumanCount(plan.scenario.chain.blocks));
    let cache = Cache::default();
    let cache_directory = std::path::absolute(&cache.directory)?;
    let tree =
        BlockTree::open_at_present(plan.scenario.create_chain_plan(), Backend::Cache(cache))?;
    let layout = Layout {
        plan,
        tree: &tree,
        sandbox: &sandbox,
        testbed_binary,
        node_binary,
        old_binary,
        cache_directory,
        log_directory: log_directory.into(),
    };
    layout.write_fleet_key()?;
    observe(&layout, hierarchy.as_ref())
}

fn observe_run(layout: &Layout<'_>, hierarchy: Option<&Hierarchy>) -> Result<Observations> {
    let (plan, tree) = (layout.plan, layout.tree);
    let branch = layout.get_final_branch();
    let chain_bytes = branch.get_total_body_bytes(branch.tip_height());
    let header_bytes = branch.tip_height() * tree.rules().chain.header_length() as u64;
    check_free_space(layout, chain_bytes, header_bytes)?;
    let nodes = create_nodes(layout, hierarchy)?;
    let core_count = plan.scenario.node.cores.unwrap_or(thread::available_parallelism()?.get());
    let (needed_bytes, snapshot_heights) =
        (header_bytes + layout.count_needed_bytes()?, &plan.scenario.chain.snapshot_heights);
    // The peers would otherwise exceed their time to start.
    snapshot_heights.iter().try_for_each(|height| tree.load_snapshot(*height).map(drop))?;
    let measure_signatures = || {
        Ok(signature_rate::measure_signature_seconds(
            branch,
            layout.get_target_height(),
            core_count,
        ))
    };
    let signature_seconds = (plan.scenario.chain.has_ledger() && snapshot_heights.is_empty())
        .then(|| nodes[0].spawn_on_cores(measure_signatures))
        .transpose()?;

    let honest_count = (0..plan.peers.len()).filter(|it| plan.is_honest(Host::Peer(*it))).count();
    eprintln!(
        "Starting {honest_count} honest and {} hostile peers",
        plan.peers.len() - honest_count
    );
    let _archives = archive::start_archives(layout)?;
    let mut network = Network::start(layout)?;
    let measure_disk = || {
        let length = (chain_bytes / 8).clamp(32 << 20, 2 << 30);
        chainsync_store::measure_direct_write_rate(layout.sandbox.get_directory(), length)
    };
    let disk_rate = plan.needs_disk_rate().then(measure_disk).transpose()?;

    eprintln!("Syncing {} on {} node(s)", DecimalBytes(chain_bytes), nodes.len());
    let conclusion = supervise_nodes(layout, &mut network, &nodes)?;
    nodes.par_iter().for_each(Node::stop_process);
    drop(network);
    eprintln!("Checking the stored blocks against the honest chain");
    nodes.iter().try_for_each(audit::audit_store)?;

    let Conclusion { outcome, node_outcomes, steps, peers, traffic, errors } = conclusion;
    Ok(Observations {
        outcome,
        steps,
        peers,
        nodes: node_outcomes.into_iter().zip(nodes.into_iter().map(Node::into_record)).collect(),
        needed_bytes,
        chain_bytes,
        traffic,
        signature_seconds,
        disk_rate: disk_rate.map(|rate| rate as u64),
        errors,
    })
}

fn create_nodes<'a>(
    layout: &'a Layout<'a>,
    hierarchy: Option<&Hierarchy>,
) -> Result<Vec<Node<'a>>> {
    let settings = &layout.plan.scenario.node;
    let cores =
        settings.cores.map(|count| process::reserve_cores(settings.count, count)).transpose()?;
    let create_node = |index: usize| {
        let cgroup = hierarchy.map(|hierarchy| {
            let path = hierarchy.get_path(layout.sandbox.get_name(), index);
            hierarchy.create_cgroup(
                path,
                settings.memory_budget.0
                    + layout.plan.scenario.get_ledger_memory_bytes()
                    + MEMORY_ALLOWANCE_BYTES,
            )
        });
        Ok(Node::new(layout, index, cgroup.transpose()?, cores.as_ref().map(|sets| sets[index])))
    };
    (0..settings.count).map(create_node).collect()
}

/// Runs the measured part, then audits the API while the monitors still sample.
fn supervise_nodes<'a>(
    layout: &'a Layout<'a>,
    network: &mut Network<'a>,
    nodes: &[Node<'a>],
) -> Result<Conclusion> {
    let is_stopped = AtomicBool::new(false);
    let start = Instant::now();
    network.set_start_time(read_clock());
    thread::scope(|scope| {
        for node in nodes {
            let monitor = Monitor { node, start, is_stopped: &is_stopped };
            scope.spawn(move || monitor.sample_status());
            scope.spawn(move || monitor.sample_details());
            if nodes.len() > 1 && layout.plan.scenario.chain.block_interval.is_some() {
                scope.spawn(move || monitor.record_arrivals());
            }
        }
        let conclusion = Supervisor::new(layout, network, nodes, start).run_to_outcome();
        nodes.iter().for_each(Node::resume_process);
        if conclusion.is_ok() {
            nodes.par_iter().for_each(audit::audit_api);
        }
        is_stopped.store(true, Relaxed);
        conclusion
    })
}

/// Polls `is_done` until it holds or `timeout` has passed, and returns its last result.
pub fn wait_until(timeout: Duration, mut is_done: impl FnMut() -> bool) -> bool {
    const POLL_INTERVAL: Duration = Duration::from_millis(50);
    let start = Instant::now();
    while !is_done() {
        match timeout.checked_sub(start.elapsed()) {
            Some(remaining) => thread::sleep(remaining.min(POLL_INTERVAL)),
            None => return false,
        }
    }
    true
}
