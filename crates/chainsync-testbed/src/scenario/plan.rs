//! Everything that a scenario leaves to its seed.

use std::time::Duration;

use chainsync::units::ByteRate;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::format::SIGNER_TARGET;
use super::{Action, Latency, NODE_TARGET, PeerGroup, Scenario};
use crate::chain::signers::SIGNER_COUNT;

/// A process that events can target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    /// Index in [`Plan::peers`].
    Peer(usize),
    /// Index in [`Plan::peer_lists`].
    Node(usize),
}

/// One scripted peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlannedPeer {
    /// The group's name and the index within it, as in `honest-3`.
    pub name: String,
    /// Index in [`Scenario::peers`].
    pub group_index: usize,
    /// Bytes per second, or `None` for no limit.
    pub bandwidth: Option<u64>,
    /// Counts from 0.
    pub site: usize,
    /// The round trip to any node of its site.
    pub latency: Duration,
    /// Seeds the peer's behavior.
    pub seed: u64,
}

/// One node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedNode {
    /// Counts from 0.
    pub site: usize,
    /// Bytes per second, or `None` for no limit.
    pub downlink: Option<u64>,
    /// Bytes per second, or `None` for no limit.
    pub uplink: Option<u64>,
    /// If absent, the node is an archive.
    pub retain_blocks: Option<u64>,
}

/// A scenario with its random choices made. The same scenario and seed give the same plan.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The valid scenario.
    pub scenario: Scenario,
    /// The scripted peers, in the order of their groups.
    pub peers: Vec<PlannedPeer>,
    /// The nodes.
    pub nodes: Vec<PlannedNode>,
    /// For each node, the hosts that it dials, in the order of its config.
    pub peer_lists: Vec<Vec<Host>>,
}

/// Each purpose has its own stream, so that adding an event does not change the peers.
fn create_rng(seed: u64, purpose: &str) -> StdRng {
    StdRng::from_seed(blake3::hash(format!("{seed} {purpose}").as_bytes()).into())
}

impl Plan {
    /// Validates `scenario` and draws from its seed.
    pub fn new(mut scenario: Scenario) -> anyhow::Result<Self> {
        scenario.validate()?;
        scenario.select_signature_relays();
        let groups = scenario.peers.iter().enumerate();
        let peers = groups.flat_map(|(index, group)| draw_peers(&scenario, index, group));
        let (peers, nodes) = (peers.collect(), draw_nodes(&scenario));
        let mut plan = Self { peers, nodes, scenario, peer_lists: Vec::new() };
        plan.draw_peer_lists();
        Ok(plan)
    }

    /// Returns the group of scripted peer `index`.
    pub fn get_group(&self, index: usize) -> &PeerGroup {
        &self.scenario.peers[self.peers[index].group_index]
    }

    /// Numbers the peers from 0, then the nodes.
    pub fn get_host_index(&self, host: Host) -> usize {
        match host {
            Host::Peer(index) => index,
            Host::Node(index) => self.peers.len() + index,
        }
    }

    /// Returns the site of `host`.
    pub fn get_site(&self, host: Host) -> usize {
        match host {
            Host::Peer(index) => self.peers[index].site,
            Host::Node(index) => self.nodes[index].site,
        }
    }

    /// Whether the nodes' configs have a `[sites]` table.
    pub fn has_configured_sites(&self) -> bool {
        self.scenario.sites.count > 1 && self.scenario.sites.in_node_config
    }

    /// Iterates over the hosts in that table.
    pub fn list_site_hosts(&self) -> impl Iterator<Item = Host> {
        self.list_hosts().filter(|host| {
            self.has_configured_sites()
                && (self.scenario.sites.includes_peers || matches!(host, Host::Node(_)))
        })
    }

    /// Returns the name that logs and reports use.
    pub fn format_host(&self, host: Host) -> String {
        match host {
            Host::Peer(index) => self.peers[index].name.clone(),
            Host::Node(index) => format!("{NODE_TARGET}-{index}"),
        }
    }

    /// Whether `host` is a node or a peer that never misbehaves.
    pub fn is_honest(&self, host: Host) -> bool {
        match host {
            Host::Peer(index) => self.get_group(index).is_honest_at(Duration::MAX),
            Host::Node(_) => true,
        }
    }

    /// Iterates over the hosts in the config of `node`: its peer list without the `inbound` peers.
    pub fn list_configured_hosts(&self, node: usize) -> impl Iterator<Item = &Host> {
        let is_inbound =
            |host: &Host| matches!(*host, Host::Peer(index) if self.get_group(index).inbound);
        self.peer_lists[node].iter().filter(move |host| !is_inbound(host))
    }

    /// Whether `node` is a signer. Its index is that of its key.
    pub fn is_signer(&self, node: usize) -> bool {
        self.scenario.node.runs_signers && node < SIGNER_COUNT
    }

    fn is_source(&self, host: Host) -> bool {
        matches!(host, Host::Peer(index) if self.get_group(index).is_source)
    }

    /// Iterates over the configured hosts that `node` also lists in `sources`.
    pub fn list_sources(&self, node: usize) -> impl Iterator<Item = &Host> {
        self.list_configured_hosts(node)
            .filter(move |host| self.is_signer(node) && self.is_source(**host))
    }

    /// Iterates over the peers, then the nodes.
    pub fn list_hosts(&self) -> impl Iterator<Item = Host> + use<> {
        (0..self.peers.len()).map(Host::Peer).chain((0..self.scenario.node.count).map(Host::Node))
    }

    /// Whether `node` dials a peer that satisfies `is_match`, directly or through other nodes.
    /// Every node on the path, the first included, must satisfy `is_usable`.
    pub fn can_reach_peer(
        &self,
        node: usize,
        is_usable: impl Fn(Host) -> bool,
        is_match: impl Fn(usize) -> bool,
    ) -> bool {
        let mut is_visited = vec![false; self.peer_lists.len()];
        let mut stack = vec![node];
        while let Some(node) = stack.pop() {
            if std::mem::replace(&mut is_visited[node], true) || !is_usable(Host::Node(node)) {
                continue;
            }
            for host in &self.peer_lists[node] {
                match *host {
                    Host::Peer(peer) if is_match(peer) => return true,
                    Host::Peer(_) => {}
                    Host::Node(other) => stack.push(other),
                }
            }
        }
        false
    }

    fn draw_peer_lists(&mut self) {
        let mut rng = create_rng(self.scenario.seed, "peer lists");
        let settings = &self.scenario.node;
        for node in 0..settings.count {
            let is_known = |host: &Host| match *host {
                Host::Peer(_) => settings.followers_list_peers || self.is_signer(node),
                Host::Node(other) => {
                    other != node && settings.seed_count.is_none_or(|it| other < it)
                }
            };
            let mut hosts: Vec<Host> = self.list_hosts().filter(is_known).collect();
            hosts.shuffle(&mut rng);
            let unlisted =
                hosts.split_off(settings.peer_count.unwrap_or(usize::MAX).min(hosts.len()));
            // A signer lists every source and the other signers.
            hosts.extend(unlisted.into_iter().filter(|host| {
                let is_signer = matches!(*host, Host::Node(other) if self.is_signer(other));
                self.is_signer(node) && (is_signer || self.is_source(*host))
            }));
            self.peer_lists.push(hosts);
        }
        let is_honest = |peer: &usize| self.is_honest(Host::Peer(*peer));
        let honest_peers: Vec<usize> = (0..self.peers.len()).filter(is_honest).collect();
        for node in 0..settings.count {
            // The replaced entry led to no honest peer, so no other node loses its path.
            if !self.can_reach_peer(node, |_| true, |peer| honest_peers.contains(&peer))
                && let Some(peer) = honest_peers.choose(&mut rng)
                && let Some(entry) = self.peer_lists[node].last_mut()
            {
                *entry = Host::Peer(*peer);
                self.peer_lists[node].shuffle(&mut rng);
            }
        }
        if !settings.shuffle_peers {
            self.peer_lists.iter_mut().for_each(|hosts| hosts.sort());
        }
    }

    /// Draws the members that one repetition of an event acts on.
    pub(super) fn draw_targets(&self, event_index: usize, repetition: u32) -> Vec<Host> {
        let event = &self.scenario.events[event_index];
        let is_member = |host: &Host| match *host {
            _ if let Some(site) = event.parse_target_site() => self.get_site(*host) == site,
            Host::Peer(index) => self.get_group(index).name == event.target,
            Host::Node(index) if event.target == SIGNER_TARGET => self.is_signer(index),
            Host::Node(_) => event.target == NODE_TARGET,
        };
        let mut members: Vec<Host> = self.list_hosts().filter(is_member).collect();
        if event.action == Action::Upgrade {
            let mut batches = members.chunks(event.count.unwrap_or(usize::MAX));
            return batches.nth(repetition as usize).unwrap_or_default().to_vec();
        }
        members
            .shuffle(&mut create_rng(self.scenario.seed, &format!("{event_index} {repetition}")));
        members.truncate(event.count.unwrap_or(usize::MAX));
        members.sort();
        members
    }
}

fn draw_nodes(scenario: &Scenario) -> Vec<PlannedNode> {
    let (settings, mut rng) = (&scenario.node, create_rng(scenario.seed, "nodes"));
    let mut draw_rate = |min: Option<ByteRate>, max: Option<ByteRate>| {
        max.map(|max| rng.random_range(min.unwrap_or(max).0..=max.0))
    };
    let pruned_count = settings.pruned_count.unwrap_or(settings.count);
    let draw_node = |index: usize| PlannedNode {
        site: index % scenario.sites.count,
        downlink: draw_rate(settings.min_downlink, settings.downlink),
        uplink: match settings.min_uplink_count {
            None => draw_rate(settings.min_uplink, settings.uplink),
            Some(count) => {
                let min_uplink = settings.min_uplink.filter(|_| settings.count - index <= count);
                min_uplink.or(settings.uplink).map(|rate| rate.0)
            }
        },
        retain_blocks: settings.retain_blocks.filter(|_| index < pruned_count),
    };
    (0..settings.count).map(draw_node).collect()
}

fn draw_peers(scenario: &Scenario, group_index: usize, group: &PeerGroup) -> Vec<PlannedPeer> {
    let mut rng = create_rng(scenario.seed, &format!("group {group_index}"));
    let compute_weight = |index: usize| (index as f64 + 1.0).powf(-group.bandwidth_skew);
    let total_weight: f64 = (0..group.count).map(compute_weight).sum();
    let shared_seed = group.collude.then(|| rng.random::<u32>());
    let draw_peer = |index: usize| {
        let split =
            |total: u64| (total as f64 * compute_weight(index) / total_weight).round() as u64;
        let share = group.total_bandwidth.map(|total| split(total.0));
        let Latency { minimum, maximum } = group.latency;
        PlannedPeer {
            name: format!("{}-{index}", group.name),
            group_index,
            bandwidth: group.bandwidth.map(|rate| rate.0).or(share),
            site: if group.in_all_sites { index % scenario.sites.count } else { 0 },
            latency: rng.random_range(minimum..=maximum),
            seed: shared_seed.unwrap_or_else(|| rng.random()).into(),
        }
    };
    (0..group.count).map(draw_peer).collect()
}
