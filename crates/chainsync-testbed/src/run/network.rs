//! The scripted peers, the relays between nodes, and the links of all hosts.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, bail};

use super::layout::{Layout, write_toml_file};
use super::process::Process;
use super::{read_log_tail, wait_until};
use crate::check::NodeRecord;
use crate::report::{PeerTraffic, TrafficSample};
use crate::scenario::{Conditions, Host, HostCondition, PlannedPeer};
use crate::shaping::{Endpoint, PeerCounters};

/// A scripted peer, or the relay in front of a node.
#[derive(Debug)]
struct Server {
    host: Host,
    command_name: &'static str,
    spec_path: PathBuf,
    log_path: PathBuf,
    process: Option<Process>,
}

/// Everything outside the nodes.
#[derive(Debug)]
pub(super) struct Network<'a> {
    layout: &'a Layout<'a>,
    /// By host index.
    endpoints: Vec<Endpoint>,
    /// The peers by index, then the relays.
    servers: Vec<Server>,
    /// For each peer, the node of each listener.
    clients: Vec<Vec<usize>>,
    /// The link from each site to each other site.
    site_links: Vec<([usize; 2], Endpoint)>,
    partitioned_sites: Vec<bool>,
}

impl<'a> Network<'a> {
    /// Starts every peer and relay, and waits until they listen.
    pub(super) fn start(layout: &'a Layout<'a>) -> Result<Self> {
        let plan = layout.plan;
        let clients = (0..plan.peers.len()).map(|peer| layout.list_clients(Host::Peer(peer)));
        let sites = &plan.scenario.sites;
        let pairs =
            (0..sites.count).flat_map(|source| (0..sites.count).map(move |it| [source, it]));
        let create_site_link = |[source, target]: [usize; 2]| {
            let endpoint = Endpoint::create(&layout.get_site_link_path(source, target), 0)?;
            endpoint.uplink().set_rate(sites.bandwidth.map(|rate| rate.0));
            Ok(([source, target], endpoint))
        };
        let site_links = pairs.filter(|[source, target]| source != target).map(create_site_link);
        let mut network = Self {
            layout,
            endpoints: Vec::new(),
            servers: Vec::new(),
            clients: clients.collect(),
            site_links: site_links.collect::<Result<_>>()?,
            partitioned_sites: vec![false; sites.count],
        };
        for host in plan.list_hosts() {
            network.add_host(host)?;
        }
        let conditions = Conditions::new(plan);
        for host in plan.list_hosts() {
            network.apply_condition(host, conditions.get(host))?;
        }
        for relay in &mut network.servers[plan.peers.len()..] {
            relay.start(layout)?;
        }
        // A hostile peer first generates its own branch, which has no useful time limit.
        wait_until(Duration::MAX, || network.check_health().is_err() || network.is_ready());
        network.check_health()?;
        Ok(network)
    }

    fn add_host(&mut self, host: Host) -> Result<()> {
        let layout = self.layout;
        let path = layout.get_endpoint_path(host);
        let (command_name, spec_path) = match host {
            Host::Peer(index) => {
                self.endpoints.push(Endpoint::create(&path, self.clients[index].len())?);
                let spec_path = layout.get_path(host, "toml");
                if layout.plan.get_group(index).archive {
                    ("relay", write_toml_file(spec_path, &layout.create_archive_relay_spec(index))?)
                } else {
                    ("peer", write_toml_file(spec_path, &layout.create_peer_spec(index))?)
                }
            }
            Host::Node(index) => {
                let endpoint = Endpoint::create_for_node(
                    &path,
                    layout.get_final_branch().tip_height() as usize + 1,
                )?;
                endpoint.uplink().set_rate(layout.plan.nodes[index].uplink);
                for link in [endpoint.uplink(), endpoint.downlink()] {
                    link.set_link_count(2 * layout.plan.nodes.len() as u32);
                }
                endpoint.set_max_window(layout.plan.scenario.tcp.compute_max_window());
                self.endpoints.push(endpoint);
                let spec = layout.create_relay_spec(index);
                if spec.routes.is_empty() {
                    return Ok(());
                }
                ("relay", write_toml_file(layout.get_path(host, "relay.toml"), &spec)?)
            }
        };
        let log_path = layout.get_log_path(host, &format!("{command_name}.log"));
        let server = Server { host, command_name, spec_path, log_path, process: None };
        self.servers.push(server);
        Ok(())
    }

    fn get_endpoint(&self, host: Host) -> &Endpoint {
        &self.endpoints[self.layout.plan.get_host_index(host)]
    }

    fn is_ready(&self) -> bool {
        self.servers.iter().all(|server| {
            let endpoint = self.get_endpoint(server.host);
            server.process.as_ref().is_none_or(|process| endpoint.is_ready(process.0.id()))
        })
    }

    /// Fails if a peer or relay has exited by itself.
    pub(super) fn check_health(&mut self) -> Result<()> {
        for server in &mut self.servers {
            if let Some(status) = server.process.as_mut().and_then(Process::poll_exit) {
                let (kind, name) = (server.command_name, self.layout.plan.format_host(server.host));
                bail!("{kind} {name:?} ended with {status}:\n{}", read_log_tail(&server.log_path));
            }
        }
        Ok(())
    }

    /// Sets the origin of `start_at`, `honest_until` and the chain's growth.
    pub(super) fn set_start_time(&self, time: Duration) {
        self.endpoints.iter().for_each(|endpoint| endpoint.set_start_time(time));
    }

    /// Brings the host's link, and a peer's process, into `condition`.
    pub(super) fn apply_condition(&mut self, host: Host, condition: &HostCondition) -> Result<()> {
        self.partitioned_sites[self.layout.plan.get_site(host)] = condition.is_site_partitioned();
        for (sites, link) in &self.site_links {
            link.set_partitioned(sites.iter().any(|site| self.partitioned_sites[*site]));
        }
        let endpoint = self.get_endpoint(host);
        endpoint.set_partitioned(condition.is_partitioned());
        let Host::Peer(index) = host else {
            endpoint.downlink().set_rate(condition.bandwidth.get());
            return Ok(());
        };
        endpoint.uplink().set_rate(condition.bandwidth.get());
        endpoint.set_reorg_count(condition.reorg_count);

        let peer = &mut self.servers[index];
        if condition.is_down() || self.clients[index].is_empty() {
            peer.process = None;
        } else if peer.process.is_none() {
            peer.start(self.layout)?;
        }
        if let Some(process) = &mut peer.process {
            process.set_paused(condition.is_paused());
        }
        Ok(())
    }

    /// Iterates over the nodes that dial `peer`, with the counters of their links.
    pub(super) fn read_links(&self, peer: usize) -> impl Iterator<Item = (usize, PeerCounters)> {
        self.clients[peer].iter().copied().zip(self.endpoints[peer].read_counters())
    }

    /// Returns what each peer sent to all nodes together.
    pub(super) fn sum_traffic(&self) -> Vec<PeerTraffic> {
        let sum_links = |(index, peer): (usize, &PlannedPeer)| PeerTraffic {
            name: peer.name.clone(),
            sent_bytes: self.read_links(index).map(|(_, it)| it.sent_bytes).sum(),
            sent_body_bytes: self.read_links(index).map(|(_, it)| it.sent_body_bytes).sum(),
            accept_count: self.read_links(index).map(|(_, it)| it.accept_count).sum(),
        };
        self.layout.plan.peers.iter().enumerate().map(sum_links).collect()
    }

    /// Returns the totals of all nodes, which are those at `time` since the start.
    pub(super) fn sample_traffic(&self, time: Duration) -> TrafficSample {
        let (plan, zeros) = (self.layout.plan, vec![0; self.partitioned_sites.len()]);
        let mut sample = TrafficSample {
            time,
            cross_site_bytes: zeros.clone(),
            local_source_bytes: zeros,
            dial_count: self.endpoints.iter().map(Endpoint::get_dial_count).sum(),
        };
        for ([_, target], link) in &self.site_links {
            sample.cross_site_bytes[*target] += link.uplink().get_charged_bytes();
        }
        for (index, peer) in plan.peers.iter().enumerate() {
            for (node, counters) in self.read_links(index) {
                sample.dial_count += counters.accept_count;
                if plan.nodes[node].site == peer.site {
                    sample.local_source_bytes[peer.site] += counters.sent_body_bytes;
                }
            }
        }
        sample
    }

    /// Adds what the peers sent to `node` to its record.
    pub(super) fn record_traffic(&self, node: usize, record: &mut NodeRecord) {
        let branches = self.layout.tree.honest_branches();
        let sent_bytes_by_height = self.get_endpoint(Host::Node(node)).read_body_bytes_by_height();
        for (height, sent_bytes) in (0..).zip(sent_bytes_by_height) {
            // After a reorg, one height has several honest bodies.
            let mut owners: Vec<_> =
                branches.iter().filter(|it| height <= it.tip_height()).collect();
            owners.dedup_by_key(|branch| branch.get_hash(height));
            let copy_bytes: usize = owners.iter().map(|it| it.get_body_length(height)).sum();
            record.redundant_body_bytes += sent_bytes.saturating_sub(copy_bytes as u64);
        }
        for peer in 0..self.clients.len() {
            for (_, counters) in self.read_links(peer).filter(|(client, _)| *client == node) {
                if self.layout.plan.is_honest(Host::Peer(peer)) {
                    record.honest_body_bytes += counters.sent_body_bytes;
                } else {
                    record.hostile_bytes += counters.sent_bytes;
                }
            }
        }
    }
}

impl Server {
    fn start(&mut self, layout: &Layout<'_>) -> Result<()> {
        let mut command = Command::new(&layout.testbed_binary);
        command.args([self.command_name, "--spec"]).arg(&self.spec_path);
        self.process = Some(Process(layout.sandbox.spawn_process(command, &self.log_path)?));
        Ok(())
    }
}
