//! Times `litecoind` on a scenario's peers, alone or behind a chainsync sidecar.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{FallocateFlags, fallocate};
use serde::Serialize;

use super::layout::{Layout, NODE_PORT};
use super::network::Network;
use super::node::Node;
use super::process::Process;
use super::{Directories, read_log_tail, run_in_sandbox};
use crate::check::HonestChain;
use crate::litecoind::Litecoind;
use crate::scenario::{Conditions, Host, Plan};
use crate::shaping::read_clock;

const HOST: Host = Host::Node(0);
const RPC_PORT: u16 = 23_996;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// `litecoind` starts a new block file before one exceeds this length.
const BLOCK_FILE_LENGTH: u64 = 128 << 20;

/// How far a client got, and how fast.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct SyncFigures {
    /// False if the run ended at the scenario's `timeout`.
    pub has_reached_tip: bool,
    /// The last committed or connected block.
    pub height: u64,
    /// From the start of the first process to the tip or the timeout.
    pub elapsed_seconds: f64,
    /// Body bytes up to `height`, over `elapsed_seconds`.
    pub goodput_bytes_per_second: f64,
    /// The lower bound on the time to `height`, over `elapsed_seconds`. Absent if the bound is the
    /// disk's rate and that was not measured.
    pub efficiency: Option<f64>,
    /// The longest time without a new block, after the first.
    pub max_gap_seconds: f64,
    /// CPU time of the client's processes together.
    pub cpu_seconds: f64,
}

/// Runs `litecoind` until it has connected the honest tip. With `use_sidecar`, its only peer is a
/// chainsync node that dials the scenario's peers.
pub fn run_litecoind(
    plan: &Plan,
    directories: &Directories,
    use_sidecar: bool,
) -> Result<SyncFigures> {
    run_in_sandbox(plan, directories, |layout, _| observe_litecoind(layout, use_sidecar))
}

fn observe_litecoind(layout: &Layout<'_>, use_sidecar: bool) -> Result<SyncFigures> {
    let branch = layout.get_final_branch();
    let data_directory = layout.get_path(HOST, "litecoind");
    preallocate_block_files(&data_directory, branch.get_total_body_bytes(branch.tip_height()))?;
    let litecoind = Litecoind::new(data_directory, layout.get_address(HOST, RPC_PORT));
    let mut network = Network::start(layout)?;
    let mut plan = layout.plan.clone();
    let table = toml::Value::try_from(litecoind.build_full_node_table())?;
    plan.scenario
        .node
        .config
        .extend([("sidecar".into(), true.into()), ("full_node".into(), table)]);
    let sidecar_layout = Layout { plan: &plan, ..layout.clone() };
    let sidecar = Node::new(&sidecar_layout, 0, None, None);

    let start = Instant::now();
    network.set_start_time(read_clock());
    if use_sidecar {
        sidecar.apply_condition(Conditions::new(layout.plan).get(HOST), 0.0)?;
    }
    let log_path = layout.get_log_path(HOST, "litecoind.log");
    let mut command = litecoind.build_command(&list_peers(layout, use_sidecar), None);
    command.args(list_tuning_options(layout, use_sidecar)?);
    let mut process = Process(layout.sandbox.spawn_process(command, &log_path)?);
    let mut figures = sample_heights(layout, &litecoind, start, || {
        if let Some(status) = process.poll_exit() {
            bail!("litecoind ended with {status}:\n{}", read_log_tail(&log_path));
        }
        let sidecar_log_path = layout.get_log_path(HOST, "log");
        let has_exited = sidecar.lock_state().poll_exit();
        ensure!(!has_exited, "the sidecar ended:\n{}", read_log_tail(&sidecar_log_path));
        network.check_health()
    })?;
    figures.cpu_seconds =
        process.read_usage().unwrap_or_default().cpu_seconds + sidecar.lock_state().update_usage();

    let (actual, expected) =
        (litecoind.fetch_hash(figures.height)?, layout.tree.get_hash(0, figures.height));
    ensure!(
        !figures.has_reached_tip || Some(&actual) == expected.as_ref(),
        "litecoind's tip is {actual}, expected {expected:?}"
    );
    let bytes = branch.get_total_body_bytes(figures.height);
    figures.goodput_bytes_per_second = bytes as f64 / figures.elapsed_seconds;
    figures.efficiency = (!layout.plan.needs_disk_rate())
        .then(|| layout.plan.compute_limit_seconds(0, bytes, &[], None) / figures.elapsed_seconds);
    Ok(figures)
}

/// Allocating pages during the sync halves `litecoind`'s speed on some machines.
fn preallocate_block_files(data_directory: &Path, chain_bytes: u64) -> Result<()> {
    let directory = data_directory.join("regtest/blocks");
    fs::create_dir_all(&directory)?;
    for index in 0..=chain_bytes / BLOCK_FILE_LENGTH {
        let path = directory.join(format!("blk{index:05}.dat"));
        fallocate(File::create(&path)?, FallocateFlags::empty(), 0, BLOCK_FILE_LENGTH)
            .with_context(|| {
                format!("cannot allocate {}; pass another --work-dir", path.display())
            })?;
    }
    Ok(())
}

fn list_peers(layout: &Layout<'_>, use_sidecar: bool) -> Vec<SocketAddr> {
    if use_sidecar {
        return vec![layout.get_address(HOST, NODE_PORT)];
    }
    layout.plan.peer_lists[0].iter().map(|host| layout.get_link_address(0, *host)).collect()
}

/// Returns the options for the fastest initial sync, with the anchor that chainsync gets.
fn list_tuning_options(layout: &Layout<'_>, use_sidecar: bool) -> Result<Vec<String>> {
    let branch = layout.get_final_branch();
    let tip_hash = layout.tree.get_hash(0, branch.tip_height()).context("the chain is empty")?;
    let mut options = ["-blocksonly", "-disablewallet", "-dbcache=4096"].map(String::from).to_vec();
    options.push(format!("-assumevalid={tip_hash}"));
    if !use_sidecar {
        let work = branch.get_total_work(layout.plan.scenario.get_anchor_height());
        options.push(format!("-minimumchainwork={work:#x}"));
    }
    Ok(options)
}

/// Samples the height until the tip or the timeout. An error from `check_health` ends the run.
fn sample_heights(
    layout: &Layout<'_>,
    litecoind: &Litecoind,
    start: Instant,
    mut check_health: impl FnMut() -> Result<()>,
) -> Result<SyncFigures> {
    let mut figures = SyncFigures::default();
    let mut advanced_at = None;
    while !figures.has_reached_tip && start.elapsed() < layout.plan.scenario.timeout.0 {
        std::thread::sleep(SAMPLE_INTERVAL);
        check_health()?;
        // The call fails until the process has loaded its index.
        let height = litecoind.fetch_height().unwrap_or(0);
        let seconds = start.elapsed().as_secs_f64();
        figures.elapsed_seconds = seconds;
        figures.max_gap_seconds =
            figures.max_gap_seconds.max(seconds - advanced_at.unwrap_or(seconds));
        if height > figures.height {
            (figures.height, advanced_at) = (height, Some(seconds));
        }
        figures.has_reached_tip = height == layout.get_final_branch().tip_height();
    }
    Ok(figures)
}
