//! The faults and rates that are in effect, as a pure function of the steps so far.

use std::time::Duration;

use super::{Action, Host, PeerGroup, Plan, Step};
use crate::chain::AnchorKind;

/// A rate, and the events that override it. The latest override that is not undone applies.
#[derive(Clone, Debug, Default)]
pub struct Rate {
    initial: Option<u64>,
    overrides: Vec<(usize, u64)>,
}

impl Rate {
    fn new(initial: Option<u64>) -> Self {
        Self { initial, overrides: Vec::new() }
    }

    /// Returns bytes per second, or `None` if there is no limit.
    pub fn get(&self) -> Option<u64> {
        self.overrides.last().map(|(_, rate)| *rate).or(self.initial)
    }

    fn apply_step(&mut self, step: &Step, rate: u64) {
        if step.is_undo {
            self.overrides.retain(|(occurrence, _)| *occurrence != step.occurrence);
        } else {
            self.overrides.push((step.occurrence, rate));
        }
    }
}

/// The state of one peer or node. Faults are counted, because events may overlap.
#[derive(Clone, Debug, Default)]
pub struct HostCondition {
    kill_count: usize,
    pause_count: usize,
    partition_count: usize,
    site_partition_count: usize,
    /// A peer's bandwidth or a node's downlink.
    pub bandwidth: Rate,
    /// A node's execution rate.
    pub execution_rate: Rate,
    /// The honest branch that a peer serves.
    pub reorg_count: usize,
    /// Whether a node runs `node.old_binary`.
    pub is_old: bool,
}

impl HostCondition {
    /// Whether the process must not exist.
    pub fn is_down(&self) -> bool {
        self.kill_count > 0
    }

    /// Whether the process must be stopped.
    pub fn is_paused(&self) -> bool {
        self.pause_count > 0
    }

    /// Whether all traffic is dropped.
    pub fn is_partitioned(&self) -> bool {
        self.partition_count > 0
    }

    /// Whether traffic between the host's site and the others is dropped.
    pub fn is_site_partitioned(&self) -> bool {
        self.site_partition_count > 0
    }

    /// Whether the host can exchange data.
    pub fn is_online(&self) -> bool {
        let is_cut_off = self.is_partitioned() || self.bandwidth.get() == Some(0);
        !(self.is_down() || self.is_paused() || is_cut_off)
    }
}

/// The state of every peer and node.
#[derive(Clone, Debug)]
pub struct Conditions<'a> {
    plan: &'a Plan,
    hosts: Vec<HostCondition>,
    reorg_count: usize,
}

impl<'a> Conditions<'a> {
    /// Returns the state at the start of a run.
    pub fn new(plan: &'a Plan) -> Self {
        let peers = plan.peers.iter().map(|peer| HostCondition {
            bandwidth: Rate::new(peer.bandwidth),
            ..HostCondition::default()
        });
        let nodes = plan.nodes.iter().enumerate().map(|(index, node)| HostCondition {
            is_old: index < plan.scenario.node.old_count,
            bandwidth: Rate::new(node.downlink),
            execution_rate: Rate::new(plan.scenario.node.execution_rate.map(|rate| rate.0)),
            ..HostCondition::default()
        });
        let hosts = peers.chain(nodes).collect();
        Self { plan, hosts, reorg_count: 0 }
    }

    /// Returns the state of `host`.
    pub fn get(&self, host: Host) -> &HostCondition {
        &self.hosts[self.plan.get_host_index(host)]
    }

    /// Returns the number of reorgs so far, which names the heaviest honest branch.
    pub fn get_reorg_count(&self) -> usize {
        self.reorg_count
    }

    /// Applies `step` to each of its targets.
    pub fn apply_step(&mut self, step: &Step) {
        let event = &self.plan.scenario.events[step.event_index];
        let rate = event.rate.unwrap_or_default().0;
        let update =
            |count: &mut usize| *count = if step.is_undo { *count - 1 } else { *count + 1 };
        self.reorg_count += usize::from(event.action == Action::Reorg);
        for target in &step.targets {
            let host = &mut self.hosts[self.plan.get_host_index(*target)];
            match event.action {
                Action::Kill | Action::Wipe => update(&mut host.kill_count),
                Action::Upgrade => {
                    update(&mut host.kill_count);
                    host.is_old = false;
                }
                Action::Pause => update(&mut host.pause_count),
                Action::Partition if event.parse_target_site().is_some() => {
                    update(&mut host.site_partition_count)
                }
                Action::Partition => update(&mut host.partition_count),
                Action::SetBandwidth => host.bandwidth.apply_step(step, rate),
                Action::SetExecutionRate => host.execution_rate.apply_step(step, rate),
                Action::Reorg => host.reorg_count = self.reorg_count,
                Action::CorruptBodies | Action::CorruptHeaders => {}
            }
        }
    }

    /// Whether no partition of a site separates the two hosts.
    pub fn are_sites_connected(&self, first: Host, second: Host) -> bool {
        self.plan.get_site(first) == self.plan.get_site(second)
            || !(self.get(first).is_site_partitioned() || self.get(second).is_site_partitioned())
    }

    /// Whether scripted peer `index` is reachable and behaves honestly at `elapsed`.
    pub fn is_honest_peer_online(&self, index: usize, elapsed: Duration) -> bool {
        let group = self.plan.get_group(index);
        group.is_honest_at(elapsed)
            && group.start_at.is_none_or(|start| start.0 <= elapsed)
            && self.get(Host::Peer(index)).is_online()
    }

    /// Whether `node` runs, and has a path to an honest peer whose group satisfies `is_match`.
    pub fn can_reach_honest_peer(
        &self,
        node: usize,
        elapsed: Duration,
        is_match: impl Fn(&PeerGroup) -> bool,
    ) -> bool {
        let is_online = |host: Host| {
            self.get(host).is_online() && self.are_sites_connected(Host::Node(node), host)
        };
        self.plan.can_reach_peer(node, is_online, |peer| {
            self.is_honest_peer_online(peer, elapsed)
                && is_online(Host::Peer(peer))
                && is_match(self.plan.get_group(peer))
        })
    }

    /// Whether the node must be able to commit `height`: it runs, its executor is not blocked, and
    /// honest peers that it reaches have the body and the headers that put it within the commit
    /// limit. `honest_tip` is the height of the honest chain at `elapsed`.
    pub fn is_commit_due(
        &self,
        node: usize,
        height: u64,
        honest_tip: u64,
        elapsed: Duration,
    ) -> bool {
        let scenario = &self.plan.scenario;
        let anchor_height = scenario.get_anchor_height();
        let is_checkpointed =
            scenario.node.anchor != AnchorKind::MinWork && height <= anchor_height;
        let depth = if is_checkpointed { 0 } else { scenario.chain.confirmation_depth };
        let required_tip = anchor_height.max(height + depth);

        let can_reach = |first_height: u64, last_height: u64| {
            self.can_reach_honest_peer(node, elapsed, |group| {
                group.first_height <= first_height
                    && group.last_height.unwrap_or(u64::MAX).min(honest_tip) >= last_height
            })
        };
        self.get(Host::Node(node)).execution_rate.get() != Some(0)
            && can_reach(height, height)
            && can_reach(u64::MAX, required_tip)
    }
}
