//! The virtual clock, and the hosts and network that it drives.

use std::sync::Arc;
use std::time::Duration;

use chainsync_core::wire::{Claim, Message};
use chainsync_core::{Anchor, BlockId, PeerStatus};
use chainsync_testbed::behavior::{Behavior, ScriptedPeer};
use chainsync_testbed::chain::signers::{STOLEN_KEY_INDEX, get_signing_key};
use chainsync_testbed::chain::{BlockTree, Branch};
use chainsync_testbed::report::TrafficSample;
use rayon::prelude::*;

use crate::check::{Verdict, Violation};
use crate::environment::Environment;
use crate::network::{Attachment, HostId, Network, Port, Traffic};
use crate::node::{Node, NodeFault, NodeSettings};
use crate::oracle::Oracle;
use crate::peer::PeerHost;

/// With fewer nodes, handing a step to other threads costs more than running it.
const MIN_PARALLEL_NODE_COUNT: usize = 24;

/// Everything that determines a simulation, except its faults. Hosts are numbered from 0: first
/// the peers, then the nodes.
#[derive(Debug)]
pub struct Setup {
    /// The honest chain.
    pub tree: Arc<BlockTree>,
    /// The scripted peers.
    pub peers: Vec<(Arc<ScriptedPeer>, Attachment)>,
    /// The nodes.
    pub nodes: Vec<(NodeSettings, Attachment)>,
    /// Resolution of the virtual clock. Events within a step form one batch.
    pub step: Duration,
    /// Whether to check status and invariants after every step, instead of 4 times a second.
    pub checks_every_step: bool,
}

/// A change to one host.
#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// Kills the process, or starts it again.
    SetDown(bool),
    /// Kills a node and loses what it has not synced.
    CutPower,
    /// Stops or continues the process.
    SetPaused(bool),
    /// Makes a peer answer every request with `Busy`, on a protocol that has that message.
    SetBusy(bool),
    /// Moves the host to a partition; all start in partition 0. Traffic between partitions is
    /// dropped silently.
    SetPartition(usize),
    /// Sets the bytes per second that the host sends.
    SetUplink(f64),
    /// Sets the bytes per second that the host receives.
    SetDownlink(f64),
    /// Moves a peer to the honest chain as it is after this many reorgs.
    SetReorgCount(usize),
    /// Makes a peer send this claim on every connection, whatever its script says.
    SendClaim(Claim),
    /// The same for any other message.
    SendMessage(Message),
    /// A change inside a node.
    Node(NodeFault),
}

/// A running simulation. Equal setups and faults give equal runs, on any number of threads.
#[derive(Debug)]
pub struct World {
    now: Duration,
    step: Duration,
    environment: Environment,
    network: Network,
    ports: Vec<Port>,
    peers: Vec<PeerHost>,
    paused_peers: Vec<bool>,
    nodes: Vec<Node>,
}

impl World {
    /// Creates the hosts. Nodes start in the first step.
    pub fn new(setup: Setup) -> Self {
        let peers: Vec<_> = setup.peers.iter().map(|(peer, _)| peer.clone()).collect();
        let environment = create_environment(&setup, &peers);
        let create_peer = |(host, peer): (HostId, Arc<ScriptedPeer>)| {
            let is_own_address =
                |address: &String| crate::environment::parse_address(address) == host;
            let is_target = |(_, (settings, _)): &(HostId, &(NodeSettings, Attachment))| {
                settings.config.is_serving
                    && (peer.script().inbound
                        || settings.config.addresses.iter().any(is_own_address))
            };
            let nodes = (setup.peers.len()..).zip(&setup.nodes);
            let targets = nodes.filter(|node| peer.script().is_dialing() && is_target(node));
            PeerHost::new(peer.clone(), targets.map(|(host, _)| host).collect())
        };
        let peer_attachments = setup.peers.iter().map(|(_, attachment)| *attachment);
        let attachments = peer_attachments.chain(setup.nodes.iter().map(|(_, it)| *it));
        let nodes = setup.nodes.iter().map(|(it, _)| Node::new(it.clone(), &environment));
        Self {
            now: Duration::ZERO,
            step: setup.step,
            network: Network::new(setup.step, attachments),
            ports: (0..setup.peers.len() + setup.nodes.len()).map(Port::new).collect(),
            paused_peers: vec![false; peers.len()],
            peers: peers.into_iter().enumerate().map(create_peer).collect(),
            nodes: nodes.collect(),
            environment,
        }
    }

    /// The virtual time.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// The nodes. Node `index` is the host `peer_count + index`.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// The nodes.
    pub fn nodes_mut(&mut self) -> &mut [Node] {
        &mut self.nodes
    }

    /// Returns the peers of node `index` as its API would.
    pub fn get_peers(&self, index: usize) -> Vec<PeerStatus> {
        self.nodes[index].get_peers(&self.environment)
    }

    /// Bytes of whole body replies from `host` that have arrived.
    pub fn get_sent_body_bytes(&self, host: HostId) -> u64 {
        self.network.get_sent_body_bytes(host)
    }

    /// Returns the header bytes that have arrived from `host`.
    pub fn get_sent_header_bytes(&self, host: HostId) -> u64 {
        self.network.get_sent_header_bytes(host)
    }

    /// Returns all bytes that have arrived at `host`, messages included.
    pub fn get_received_bytes(&self, host: HostId) -> f64 {
        self.get_received_traffic(host).total_bytes
    }

    pub(crate) fn get_received_traffic(&self, host: HostId) -> Traffic {
        self.network.get_received_traffic(host)
    }

    /// Returns the totals of all nodes so far. The bytes are those of bodies.
    pub fn sample_traffic(&self) -> TrafficSample {
        TrafficSample { time: self.now, ..self.network.traffic().clone() }
    }

    /// Applies `fault` to `host` now. A fault that does not apply to that kind of host is ignored.
    pub fn apply_fault(&mut self, host: HostId, fault: Fault) -> Result<(), Violation> {
        tracing::debug!("{:.3?} fault on host {host}: {fault:?}", self.now);
        let (environment, port) = (&self.environment, &mut self.ports[host]);
        let node = host.checked_sub(self.peers.len()).map(|index| &mut self.nodes[index]);
        match (fault, node) {
            (Fault::SetDown(is_down), None) => self.peers[host].set_down(is_down, port),
            (Fault::SetDown(is_down), Some(node)) => {
                node.set_down(is_down, false, environment, port)?
            }
            (Fault::CutPower, Some(node)) => node.set_down(true, true, environment, port)?,
            (Fault::SetPaused(is_paused), node) => {
                self.network.set_paused(host, is_paused);
                match node {
                    Some(node) => node.set_paused(self.now, is_paused),
                    None => self.paused_peers[host] = is_paused,
                }
            }
            (Fault::SetPartition(partition), _) => self.network.set_partition(host, partition),
            (Fault::SetUplink(rate), _) => self.network.set_uplink(host, rate),
            (Fault::SetDownlink(rate), _) => self.network.set_downlink(host, rate),
            (Fault::SetReorgCount(count), None) => self.peers[host].set_reorg_count(count),
            (Fault::SetBusy(is_busy), None) => {
                self.peers[host].set_busy(is_busy && environment.capabilities.answers_every_request)
            }
            (Fault::SendClaim(claim), None) => {
                self.peers[host].send_message(&Message::Claim(claim), port)
            }
            (Fault::SendMessage(message), None) => self.peers[host].send_message(&message, port),
            (Fault::Node(fault), Some(node)) => node.apply_fault(fault, environment, port)?,
            (Fault::CutPower | Fault::Node(_), None)
            | (
                Fault::SetReorgCount(_)
                | Fault::SendClaim(_)
                | Fault::SendMessage(_)
                | Fault::SetBusy(_),
                Some(_),
            ) => {}
        }
        self.network.apply_outputs(self.now, &mut self.ports);
        Ok(())
    }

    /// Runs whole steps until the clock reaches `end`, or until a check fails.
    pub fn run_until(&mut self, end: Duration) -> Result<(), Violation> {
        while self.now < end {
            let idle_time = self.find_next_deadline().min(end).saturating_sub(self.now);
            let step_count = idle_time.as_nanos().div_ceil(self.step.as_nanos()).max(1);
            self.now += self.step * step_count as u32;
            self.network.advance(self.now, &mut self.ports);
            self.run_hosts()?;
            self.network.apply_outputs(self.now, &mut self.ports);
        }
        Ok(())
    }

    fn find_next_deadline(&self) -> Duration {
        let deadline = self.network.next_deadline();
        if deadline <= self.now {
            return deadline;
        }
        let (peer_ports, node_ports) = self.ports.split_at(self.peers.len());
        let peers = self.peers.iter().zip(peer_ports).zip(&self.paused_peers);
        let peers = peers
            .filter(|(_, is_paused)| !**is_paused)
            .map(|((it, port), _)| it.next_deadline(port));
        let nodes = self.nodes.iter().zip(node_ports).map(|(node, port)| node.next_deadline(port));
        peers.chain(nodes).fold(deadline, Duration::min)
    }

    fn run_hosts(&mut self) -> Verdict {
        let (now, environment, peer_count) = (self.now, &self.environment, self.peers.len());
        let (peer_ports, node_ports) = self.ports.split_at_mut(peer_count);
        let run_peer = |((peer, port), is_paused): ((&mut PeerHost, &mut Port), &bool)| {
            if !is_paused && peer.next_deadline(port) <= now {
                peer.run_step(now, environment, port);
            }
        };
        let run_node = |(node, port): (&mut Node, &mut Port)| {
            let is_due = node.next_deadline(port) <= now;
            let Violation { rule, evidence } =
                is_due.then(|| node.run_step(now, environment, port))?.err()?;
            Some(Violation {
                rule,
                evidence: format!("host {} at {now:?}: {evidence}", port.host()),
            })
        };
        let violation = if self.nodes.len() < MIN_PARALLEL_NODE_COUNT {
            self.peers.iter_mut().zip(peer_ports).zip(&self.paused_peers).for_each(run_peer);
            self.nodes.iter_mut().zip(node_ports).find_map(run_node)
        } else {
            let peers = self.peers.par_iter_mut().zip(peer_ports).zip(&self.paused_peers);
            let nodes = self.nodes.par_iter_mut().zip(node_ports);
            rayon::join(|| peers.for_each(run_peer), || nodes.find_map_first(run_node)).1
        };
        violation.map_or(Ok(()), Err)
    }
}

fn create_environment(setup: &Setup, peers: &[Arc<ScriptedPeer>]) -> Environment {
    let (rules, mut oracle) = (setup.tree.rules(), Oracle::default());
    let honest_branches = setup.tree.honest_branches().iter();
    let mut selectable_count: usize =
        honest_branches.map(|it| oracle.insert_branch(it, true)).sum();
    let meets_anchor = |branch: &Branch, anchor: &Anchor| {
        let is_on_branch = |(&height, &hash)| branch.contains_block(BlockId { height, hash });
        branch.get_total_work(branch.tip_height()) >= anchor.min_chain_work
            && anchor.checkpoints.iter().all(is_on_branch)
    };
    let valid_peers =
        peers.iter().filter(|it| !matches!(it.script().behavior, Behavior::BadHeader { .. }));
    for branch in valid_peers.filter_map(|peer| peer.own_branch()) {
        let count = oracle.insert_branch(branch, false);
        if setup.nodes.iter().any(|(settings, _)| meets_anchor(branch, &settings.config.anchor)) {
            selectable_count += count;
        }
    }
    let is_honest = peers.iter().map(|peer| peer.script().behavior.is_honest());
    Environment {
        chain: rules.chain.clone(),
        protocol: rules.protocol.clone(),
        native_protocol: rules.native_protocol.clone(),
        capabilities: rules.protocol.capabilities(),
        oracle,
        unix_origin: setup.tree.get_tip_time(),
        is_honest: is_honest.chain(setup.nodes.iter().map(|_| true)).collect(),
        stolen_key: (peers.iter().any(|peer| peer.has_stolen_key()))
            .then(|| get_signing_key(STOLEN_KEY_INDEX).public_key()),
        spool_allowance: (2 * selectable_count * rules.chain.header_length()) as u64,
        checks_every_step: setup.checks_every_step,
    }
}
