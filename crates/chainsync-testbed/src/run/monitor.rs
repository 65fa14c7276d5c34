//! The two threads that observe a running node.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use chainsync_core::PeerState;
use walkdir::WalkDir;

use super::api::ApiClient;
use super::node::Node;
use super::wait_until;
use crate::check::DiskSettings;
use crate::report::Arrival;
use crate::scenario::Host;

/// Sampling more nodes than this at the full rate would take CPU time from them.
const MAX_SMALL_FLEET: usize = 20;

/// Observes one node until `is_stopped` is set.
#[derive(Clone, Copy, Debug)]
pub(super) struct Monitor<'a> {
    pub(super) node: &'a Node<'a>,
    pub(super) start: Instant,
    pub(super) is_stopped: &'a AtomicBool,
}

impl Monitor<'_> {
    /// Calls `observe` once per period; the second period applies to large fleets.
    fn repeat_until_stopped(&self, periods_ms: [u64; 2], mut observe: impl FnMut(&ApiClient)) {
        let is_large = self.node.layout.plan.scenario.node.count > MAX_SMALL_FLEET;
        let period = Duration::from_millis(periods_ms[usize::from(is_large)]);
        let client = ApiClient::new(self.node.layout.get_api_address(self.node.index));
        while !self.is_stopped.load(Relaxed) {
            let start = Instant::now();
            observe(&client);
            wait_until(period.saturating_sub(start.elapsed()), || self.is_stopped.load(Relaxed));
        }
    }

    /// Samples `/status`. Slower requests have their own thread, so that they delay no sample.
    pub(super) fn sample_status(&self) {
        self.repeat_until_stopped([40, 250], |client| {
            let Some(generation) = self.node.lock_state().get_generation() else { return };
            let status = client.fetch_status();
            let mut state = self.node.lock_state();
            match status {
                Ok(status) => {
                    state.add_sample(generation, self.start.elapsed().as_secs_f64(), status)
                }
                Err(_) => drop(state.update_usage()),
            }
        });
    }

    /// Records when the node offers each new block, which samples would resolve too coarsely.
    pub(super) fn record_arrivals(&self) {
        self.repeat_until_stopped([100, 100], |client| {
            for height in client.subscribe_heights().into_iter().flatten() {
                let arrival = Arrival { time: self.start.elapsed(), height };
                let arrivals = &mut self.node.lock_state().record.arrivals;
                if arrivals.last().is_none_or(|last| last.height != height) {
                    arrivals.push(arrival);
                }
            }
        });
    }

    /// Reads the bans, the disk use and the latest committed body.
    pub(super) fn sample_details(&self) {
        let layout = self.node.layout;
        let hosts = layout.plan.list_hosts().map(|host| (layout.get_address(host, 0).ip(), host));
        let hosts: HashMap<IpAddr, Host> = hosts.collect();
        let mut checked_height = 0;
        self.repeat_until_stopped([500, 2000], |client| {
            self.record_bans(client, &hosts);
            record_disk_use(self.node);
            let (height, generation) = {
                let state = self.node.lock_state();
                (state.get_committed_height(), state.get_generation())
            };
            if height > 0 && std::mem::replace(&mut checked_height, height) != height {
                // A failure may be a kill or pruning. The audit after the run requires success.
                let body = client.observe_body(height);
                let mut state = self.node.lock_state();
                if body.fingerprint.is_ok() && state.get_generation() == generation {
                    state.record.bodies.push(body);
                }
            }
        });
        self.record_bans(&ApiClient::new(layout.get_api_address(self.node.index)), &hosts);
    }

    fn record_bans(&self, client: &ApiClient, hosts: &HashMap<IpAddr, Host>) {
        let plan = self.node.layout.plan;
        let entries = client.fetch_peers().unwrap_or_default();
        let record = &mut self.node.lock_state().record;
        for entry in entries.into_iter().filter(|entry| entry.state == PeerState::Banned) {
            let address = entry.address.trim_start_matches("native://");
            let socket_ip = address.parse::<SocketAddr>().map(|address| address.ip());
            let ip = socket_ip.or(address.parse());
            let Some(host) = ip.ok().and_then(|ip| hosts.get(&ip)) else { continue };
            if plan.is_honest(*host) {
                let cause = format!("banned for {:?}", entry.last_error.unwrap_or_default());
                record.banned_honest_peers.insert(plan.format_host(*host), cause);
            } else {
                record.banned_hostile_peers.insert(plan.format_host(*host));
            }
        }
    }
}

/// Raises the node's peaks of disk use to the space that its files take now, and records its bound.
pub(super) fn record_disk_use(node: &Node<'_>) {
    let (directory, nodes) = (node.layout.get_data_directory(node.index), &node.layout.plan.nodes);
    // A reused segment is renamed, so one pass may find a file twice.
    let (mut inodes, mut bytes, mut store_bytes, mut ledger_bytes) = (HashSet::new(), 0, 0, 0);
    for entry in WalkDir::new(&directory).into_iter().flatten() {
        let Some(file) = entry.metadata().ok().filter(|it| inodes.insert(it.ino())) else {
            continue;
        };
        bytes += file.blocks() * 512;
        if entry.path().starts_with(directory.join(chainsync::Ledger::DIRECTORY_NAME)) {
            ledger_bytes += file.blocks() * 512;
        } else if !entry.path().starts_with(directory.join("spools")) {
            store_bytes += file.blocks() * 512;
        }
    }
    let record = &mut node.lock_state().record;
    record.peak_disk_bytes = record.peak_disk_bytes.max(bytes);
    record.peak_store_bytes = record.peak_store_bytes.max(store_bytes);
    record.peak_ledger_bytes = record.peak_ledger_bytes.max(ledger_bytes);
    record.max_account_count = node.layout.plan.scenario.chain.get_account_count() as u64;
    record.disk_settings = nodes[node.index].retain_blocks.map(|retain_blocks| DiskSettings {
        retain_blocks,
        is_member: nodes.len() > 1,
        has_ledger: node.layout.plan.scenario.chain.has_ledger(),
        header_length: node.layout.tree.rules().chain.header_length() as u64,
    });
}
