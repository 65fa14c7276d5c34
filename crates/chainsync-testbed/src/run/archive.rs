//! Honest peers that are real chainsync archives, and the gain that their compression allows.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use chainsync::config::{AnchorTable, ConfigFile};
use chainsync::units::TimeSpan;
use chainsync_core::wire::ProtocolKind;
use rayon::prelude::*;
use walkdir::WalkDir;

use super::layout::{API_PORT, Layout, NATIVE_PORT, NODE_PORT, write_toml_file};
use super::process::Process;
use super::{read_log_tail, wait_until};
use crate::chain::AnchorKind;
use crate::peer::{RelaySpec, RouteSpec};
use crate::scenario::Host;

/// Where the scripted peer listens from which the first archive syncs.
const SOURCE_PORT: u16 = 23_995;
/// Bodies that are compressed to estimate the chain's ratio.
const SAMPLE_COUNT: u64 = 2000;

/// Starts every archive. The first syncs the chain, and the others share its segment files.
pub(super) fn start_archives(layout: &Layout<'_>) -> Result<Vec<Process>> {
    let peers = (0..layout.plan.peers.len()).filter(|peer| layout.plan.get_group(*peer).archive);
    let hosts: Vec<_> = peers.map(Host::Peer).collect();
    let Some((&first, others)) = hosts.split_first() else { return Ok(Vec::new()) };
    eprintln!("Filling {} archive(s)", hosts.len());
    fill_archive(layout, first)?;
    for host in others {
        copy_store(&layout.get_path(first, "data"), &layout.get_path(*host, "data"))?;
    }
    let start_archive = |host: &Host| {
        let mut process = spawn_archive(layout, *host, Vec::new(), &[])?;
        let address = layout.get_address(*host, API_PORT);
        let is_listening = || std::net::TcpStream::connect(address).is_ok();
        wait_until(layout.plan.scenario.timeout.0, || {
            is_listening() || process.poll_exit().is_some()
        });
        ensure!(
            is_listening(),
            "an archive did not start:\n{}",
            read_log_tail(&get_log_path(layout, *host))
        );
        Ok(process)
    };
    hosts.iter().map(start_archive).collect()
}

fn get_log_path(layout: &Layout<'_>, host: Host) -> PathBuf {
    layout.get_log_path(host, "archive.log")
}

fn fill_archive(layout: &Layout<'_>, host: Host) -> Result<()> {
    let address = layout.get_address(host, SOURCE_PORT).to_string();
    let plan_path = write_toml_file(layout.get_path(host, "plan.toml"), layout.tree.plan())?;
    let mut command = Command::new(&layout.testbed_binary);
    command.args(["peer", "--listen", &address, "--plan"]).arg(plan_path);
    let log_path = get_log_path(layout, host);
    let _source = Process(layout.sandbox.spawn_process(command, &log_path)?);
    let mut archive = spawn_archive(layout, host, vec![address], &["--exit-at-tip"])?;
    let mut status = None;
    wait_until(layout.plan.scenario.timeout.0, || {
        status = archive.poll_exit();
        status.is_some()
    });
    let is_filled = status.is_some_and(|status| status.success());
    ensure!(is_filled, "an archive did not reach the tip:\n{}", read_log_tail(&log_path));
    Ok(())
}

fn spawn_archive(
    layout: &Layout<'_>,
    host: Host,
    peers: Vec<String>,
    options: &[&str],
) -> Result<Process> {
    let branch = layout.get_final_branch();
    let anchor = branch.create_anchor(AnchorKind::CheckpointList, branch.tip_height());
    let config = ConfigFile {
        chain: layout.write_chain_spec()?,
        data_directory: layout.get_path(host, "data"),
        peers,
        listen_address: Some(layout.get_address(host, NODE_PORT)),
        native_listen_address: Some(layout.get_address(host, NATIVE_PORT)),
        api_address: Some(layout.get_address(host, API_PORT)),
        anchor: Some(AnchorTable::from_anchor(&anchor, &*layout.tree.rules().chain)),
        ..ConfigFile::default()
    };
    let path = write_toml_file(layout.get_path(host, "archive.toml"), &config)?;
    let mut command = Command::new(&layout.node_binary);
    command.env_clear().arg("run").args(options).arg("--config").arg(path);
    layout.add_fleet_key(&mut command, &layout.node_binary);
    layout.sandbox.spawn_process(command, &get_log_path(layout, host)).map(Process)
}

/// Links the segments instead of copying them: a store that is opened again writes only to new ones.
fn copy_store(source: &Path, destination: &Path) -> Result<()> {
    for entry in WalkDir::new(source) {
        let path = entry?.into_path();
        let relative_path = path.strip_prefix(source)?;
        let target = destination.join(relative_path);
        if path.is_dir() {
            fs::create_dir(target)?;
        } else if relative_path.starts_with("segments") {
            fs::hard_link(&path, target)?;
        } else {
            fs::copy(&path, target)?;
        }
    }
    Ok(())
}

impl Layout<'_> {
    /// Describes the relay that shapes the links to the archive `peer`.
    pub(super) fn create_archive_relay_spec(&self, peer: usize) -> RelaySpec {
        let host = Host::Peer(peer);
        let is_native = self.plan.get_protocol(host) == ProtocolKind::Native;
        let server_address =
            self.get_address(host, if is_native { NATIVE_PORT } else { NODE_PORT });
        let create_route = |client| RouteSpec {
            latency: TimeSpan(self.plan.peers[peer].latency),
            ..self.create_route(client, host, server_address)
        };
        RelaySpec {
            parent_process_id: Some(std::process::id()),
            ready_endpoint: Some(self.get_endpoint_path(host)),
            routes: self.list_clients(host).into_iter().map(create_route).collect(),
        }
    }

    /// Returns the link bytes that one body byte needs at least. Only real nodes compress.
    pub(super) fn measure_compression_ratio(&self) -> f64 {
        let scenario = &self.plan.scenario;
        let has_real_sender = scenario.node.count > 1 || scenario.peers.iter().any(|it| it.archive);
        if scenario.chain.transactions.is_none() || scenario.chain.has_ledger() || !has_real_sender
        {
            return 1.0;
        }
        let branch = self.get_final_branch();
        let step = branch.tip_height().div_ceil(SAMPLE_COUNT) as usize;
        let heights: Vec<_> = (1..=branch.tip_height()).step_by(step).collect();
        let compress_body = |height: &u64| {
            let body = branch.create_body(*height);
            let mut frame = Vec::with_capacity(body.len());
            zstd_safe::compress(&mut frame, &body, chainsync::COMPRESSION_LEVEL)
                .unwrap_or(body.len())
        };
        let frame_bytes: usize = heights.par_iter().map(compress_body).sum();
        let body_bytes: usize = heights.iter().map(|height| branch.get_body_length(*height)).sum();
        frame_bytes as f64 / body_bytes as f64
    }
}
