//! The addresses and files of a run, and the spec or config that each process gets.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use chainsync::config::{AnchorTable, BootstrapMode, ConfigFile, SitesTable};
use chainsync::units::{ByteRate, TimeSpan};
use chainsync_core::wire::ProtocolKind;
use serde::Serialize;

use super::sandbox::Sandbox;
use crate::chain::signers::get_secret;
use crate::chain::{BlockTree, Branch, ChainSelector};
use crate::peer::{ListenerSpec, PeerSpec, RelaySpec, RouteSpec, SiteLinkSpec};
use crate::scenario::{Host, Plan, format_site_name};

/// Every host has its own address, so ports are constant. They are below the ephemeral range.
pub(super) const NODE_PORT: u16 = 23_998;
pub(super) const NATIVE_PORT: u16 = 23_997;
pub(super) const API_PORT: u16 = 23_999;
/// Node `n` dials every host on this port plus `n`, which tells the host whose link to shape.
const FIRST_LINK_PORT: u16 = 24_000;

/// Everything about a run that is constant.
#[derive(Clone, Debug)]
pub(super) struct Layout<'a> {
    pub(super) plan: &'a Plan,
    pub(super) tree: &'a BlockTree,
    pub(super) sandbox: &'a Sandbox,
    pub(super) testbed_binary: PathBuf,
    pub(super) node_binary: PathBuf,
    pub(super) old_binary: Option<PathBuf>,
    pub(super) cache_directory: PathBuf,
    pub(super) log_directory: PathBuf,
}

/// Replaces the file at `path` atomically, because a running node may read it.
pub(super) fn write_toml_file(path: PathBuf, value: &impl Serialize) -> Result<PathBuf> {
    let temporary_path = path.with_extension("new");
    fs::write(&temporary_path, toml::to_string(value)?)
        .and_then(|()| fs::rename(&temporary_path, &path))
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}

/// Whether `binary` is of release 0.5.0 or later. Earlier ones refuse the key `member_discovery`.
fn has_member_discovery(binary: &Path) -> bool {
    Command::new(binary).arg("--version").output().is_ok_and(|output| {
        let text = String::from_utf8_lossy(&output.stdout);
        let numbers = text.strip_prefix("chainsync ").unwrap_or_default().split('.');
        numbers.map_while(|number| number.parse::<u32>().ok()).ge([0, 5])
    })
}

impl Layout<'_> {
    /// Returns the honest chain after all growth and reorgs.
    pub(super) fn get_final_branch(&self) -> &Branch {
        &self.tree.honest_branches()[self.tree.plan().reorgs.len()]
    }

    /// Returns the height on the final branch that the outcome `tip` needs.
    pub(super) fn get_target_height(&self) -> u64 {
        self.get_final_branch()
            .tip_height()
            .saturating_sub(self.plan.scenario.chain.confirmation_depth)
    }

    /// Returns the bytes that a node needs beside the headers. From a snapshot, those are its chunks,
    /// the retained bodies and all later ones, since the node must also be ready.
    pub(super) fn count_needed_bytes(&self) -> Result<u64> {
        let (scenario, branch) = (&self.plan.scenario, self.get_final_branch());
        let Some(&height) = scenario.chain.snapshot_heights.last() else {
            let body_bytes = branch.get_total_body_bytes(self.get_target_height());
            return Ok((body_bytes as f64 * self.measure_compression_ratio()) as u64);
        };
        let retained_count = scenario.node.retain_blocks.unwrap_or(u64::MAX);
        let first_height = height.min(self.get_target_height().saturating_sub(retained_count)) + 1;
        let body_bytes = branch.sum_body_lengths(first_height..=branch.tip_height()) as u64;
        Ok(self.tree.load_snapshot(height)?.count_bytes() + body_bytes)
    }

    /// Returns the path of the host's file with `extension` in the run's directory.
    pub(super) fn get_path(&self, host: Host, extension: &str) -> PathBuf {
        self.sandbox.get_directory().join(format!("{}.{extension}", self.format_file_stem(host)))
    }

    pub(super) fn get_endpoint_path(&self, host: Host) -> PathBuf {
        self.get_path(host, "endpoint")
    }

    /// Returns the endpoint file of the link from the site `source` to the site `target`.
    pub(super) fn get_site_link_path(&self, source: usize, target: usize) -> PathBuf {
        self.sandbox.get_directory().join(format!("site-{source}-{target}.endpoint"))
    }

    /// Returns the links from `source` to `target` and back, if they are in different sites.
    fn find_site_links(&self, source: Host, target: Host) -> Option<[PathBuf; 2]> {
        let [source, target] = [source, target].map(|host| self.plan.get_site(host));
        let paths =
            [self.get_site_link_path(source, target), self.get_site_link_path(target, source)];
        (source != target).then_some(paths)
    }

    pub(super) fn get_data_directory(&self, node: usize) -> PathBuf {
        self.get_path(Host::Node(node), "data")
    }

    pub(super) fn get_config_path(&self, node: usize) -> PathBuf {
        self.get_path(Host::Node(node), "toml")
    }

    pub(super) fn get_log_path(&self, host: Host, extension: &str) -> PathBuf {
        self.log_directory.join(format!("{}.{extension}", self.format_file_stem(host)))
    }

    /// A group's name may be any text, so it is not part of a file name.
    fn format_file_stem(&self, host: Host) -> String {
        match host {
            Host::Peer(index) => format!("peer-{index}"),
            Host::Node(_) => self.plan.format_host(host),
        }
    }

    pub(super) fn get_address(&self, host: Host, port: u16) -> SocketAddr {
        (self.sandbox.get_host_address(self.plan.get_host_index(host)), port).into()
    }

    pub(super) fn get_api_address(&self, node: usize) -> SocketAddr {
        self.get_address(Host::Node(node), API_PORT)
    }

    /// Returns the listener of `node` for the protocol of `client`.
    fn get_listen_address(&self, node: usize, client: Host) -> SocketAddr {
        let is_native = self.plan.get_protocol(client) == ProtocolKind::Native;
        self.get_address(Host::Node(node), if is_native { NATIVE_PORT } else { NODE_PORT })
    }

    pub(super) fn get_link_address(&self, node: usize, server: Host) -> SocketAddr {
        self.get_address(server, FIRST_LINK_PORT + node as u16)
    }

    /// Returns the nodes that dial `server`, in the order of its listeners.
    pub(super) fn list_clients(&self, server: Host) -> Vec<usize> {
        let lists = &self.plan.peer_lists;
        (0..lists.len()).filter(|node| lists[*node].contains(&server)).collect()
    }

    pub(super) fn create_peer_spec(&self, index: usize) -> PeerSpec {
        let (host, peer) = (Host::Peer(index), &self.plan.peers[index]);
        let create_listener = |node: usize| ListenerSpec {
            address: self.get_link_address(node, host),
            node_endpoint: Some(self.get_endpoint_path(Host::Node(node))),
            node_address: Some(self.get_listen_address(node, host)),
            site_link: self.find_site_links(host, Host::Node(node)).map(|[endpoint, _]| {
                SiteLinkSpec { endpoint, latency: self.plan.scenario.sites.latency }
            }),
        };
        PeerSpec {
            parent_process_id: Some(std::process::id()),
            endpoint: self.get_endpoint_path(host),
            cache_directory: self.cache_directory.clone(),
            latency: TimeSpan(peer.latency),
            plan: self.tree.plan().clone(),
            script: self.plan.get_group(index).create_script(peer.seed),
            listeners: self.list_clients(host).into_iter().map(create_listener).collect(),
        }
    }

    /// Describes the link from the node `client` to `server`, which listens at `server_address`.
    pub(super) fn create_route(
        &self,
        client: usize,
        server: Host,
        server_address: SocketAddr,
    ) -> RouteSpec {
        RouteSpec {
            listen_address: self.get_link_address(client, server),
            server_address,
            client_ip: self.get_address(Host::Node(client), 0).ip(),
            client_endpoint: self.get_endpoint_path(Host::Node(client)),
            server_endpoint: self.get_endpoint_path(server),
            site_links: self.find_site_links(Host::Node(client), server),
            latency: match self.plan.nodes[client].site == self.plan.get_site(server) {
                true => self.plan.scenario.node.latency,
                false => self.plan.scenario.sites.latency,
            },
        }
    }

    /// Describes the relay that carries the links from other nodes to `node`.
    pub(super) fn create_relay_spec(&self, node: usize) -> RelaySpec {
        let server = Host::Node(node);
        let create_route = |client: usize| {
            self.create_route(client, server, self.get_listen_address(node, Host::Node(client)))
        };
        RelaySpec {
            parent_process_id: Some(std::process::id()),
            ready_endpoint: Some(self.get_endpoint_path(server)),
            routes: self.list_clients(server).into_iter().map(create_route).collect(),
        }
    }

    fn create_sites_table(&self) -> SitesTable {
        let mut table = SitesTable::default();
        for host in self.plan.list_site_hosts() {
            let entries = table.0.entry(format_site_name(self.plan.get_site(host))).or_default();
            entries.push(self.get_address(host, 0).ip().to_string());
        }
        table
    }

    /// Writes the chain's spec if it has one, and returns the value of the `chain` key.
    pub(super) fn write_chain_spec(&self) -> Result<String> {
        Ok(match &self.tree.rules().selector {
            ChainSelector::Preset(name) => name.to_string(),
            ChainSelector::SpecFile(text) => {
                let path = self.sandbox.get_directory().join("chain.toml");
                if !path.exists() {
                    fs::write(&path, text)?;
                }
                path.to_str().context("--work-dir must be valid UTF-8")?.into()
            }
        })
    }

    /// Gives `command` the fleet key, unless `binary` is from a release that has none. The addresses
    /// that members name would bypass the shaped links, so the node dials only listed ones.
    pub(super) fn add_fleet_key(&self, command: &mut Command, binary: &Path) {
        let probe = Command::new(binary).args(["fleet", "--help"]).output();
        if probe.is_ok_and(|output| output.status.success()) {
            command.env("CHAINSYNC_FLEET_KEY_FILE", self.get_fleet_key_path());
        }
        if has_member_discovery(binary) {
            command.env("CHAINSYNC_MEMBER_DISCOVERY", "false");
        }
    }

    fn get_fleet_key_path(&self) -> PathBuf {
        self.sandbox.get_directory().join("fleet.key")
    }

    pub(super) fn write_fleet_key(&self) -> Result<()> {
        Ok(crate::write_fleet_key(&self.get_fleet_key_path())?)
    }

    /// Writes a signer's key in the format that every release reads, and returns its path.
    fn write_signing_key(&self, node: usize) -> Result<PathBuf> {
        let path = self.get_path(Host::Node(node), "key");
        crate::write_secret_file(&path, &hex::encode(get_secret(node)))?;
        Ok(path)
    }

    /// Gives `command` the `sources` of a signer.
    pub(super) fn add_sources(&self, command: &mut Command, node: usize) {
        let format_address =
            |host: &Host| self.plan.format_peer_address(*host, self.get_link_address(node, *host));
        let sources: Vec<_> = self.plan.list_sources(node).map(format_address).collect();
        if !sources.is_empty() {
            command.env("CHAINSYNC_SOURCES", sources.join(","));
        }
    }

    /// Writes the node's config, and the chain spec that it names.
    pub(super) fn write_node_config(&self, node: usize, execution_rate: Option<u64>) -> Result<()> {
        let scenario = &self.plan.scenario;
        let chain = self.write_chain_spec()?;
        let branch = &self.tree.honest_branches()[0];
        let anchor = branch.create_anchor(scenario.node.anchor, scenario.get_anchor_height());
        let hosts = &self.plan.peer_lists[node];
        let mut config = toml::Table::try_from(ConfigFile {
            chain,
            data_directory: self.get_data_directory(node),
            memory_budget: Some(scenario.node.memory_budget),
            ledger_memory: scenario.node.ledger_memory,
            peers: self
                .plan
                .list_configured_hosts(node)
                .map(|host| {
                    self.plan.format_peer_address(*host, self.get_link_address(node, *host))
                })
                .collect(),
            listen_address: Some(self.get_address(Host::Node(node), NODE_PORT))
                .filter(|_| scenario.node.listens),
            native_listen_address: self
                .plan
                .list_hosts()
                .filter(|host| scenario.node.listens && *host != Host::Node(node))
                .map(|host| self.get_listen_address(node, host))
                .find(|address| address.port() == NATIVE_PORT),
            api_address: Some(self.get_api_address(node)),
            retain_blocks: self.plan.nodes[node].retain_blocks,
            confirmation_depth: Some(scenario.chain.confirmation_depth),
            max_peers: Some(hosts.len()),
            bootstrap: (!scenario.chain.snapshot_heights.is_empty())
                .then_some(BootstrapMode::Snapshot),
            execution_rate: execution_rate.map(ByteRate),
            anchor: Some(AnchorTable::from_anchor(&anchor, &*self.tree.rules().chain)),
            signing_key_file: self
                .plan
                .is_signer(node)
                .then(|| self.write_signing_key(node))
                .transpose()?,
            sites: self.create_sites_table(),
            ..ConfigFile::default()
        })?;
        // The binary of another commit may not know every switch.
        config.remove("policy");
        config.extend(scenario.node.config.clone());
        write_toml_file(self.get_config_path(node), &config).map(drop)
    }
}
