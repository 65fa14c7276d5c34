//! The two lower bounds on the time from a node's first start to the tip.
//!
//! Both treat a node as two queues in series: it downloads at the least of its downlink and its
//! peers' bandwidth, and executes what it has downloaded.

use std::time::Duration;

use chainsync_core::wire::{self, MAX_HEADER_COUNT};

use super::{Action, Conditions, Host, PeerGroup, Plan, Step};
use crate::behavior::Behavior;
use crate::chain::{AnchorKind, ProtocolKind};

/// The TCP handshake, the protocol's handshake and the first request.
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 3;

/// What a bound accounts for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Model {
    Rates,
    /// Also downtime, round trips and the memory budget.
    Tight,
}

fn convert_rate(rate: Option<u64>) -> f64 {
    rate.map_or(f64::INFINITY, |rate| rate as f64)
}

impl Plan {
    /// Whether the bound needs the disk's write rate.
    pub fn needs_disk_rate(&self) -> bool {
        self.scenario.node.downlink.is_none() && self.scenario.node.execution_rate.is_none()
    }

    /// Returns the time that `node` needs to download `bytes` at the least of its downlink and the
    /// bandwidth of the peers that serve valid bodies, and to execute them. It follows the rate
    /// changes in `steps`, and ignores outages. `disk_rate` applies while the node has neither a
    /// downlink nor an execution rate. Infinite if a rate stays zero.
    pub fn compute_limit_seconds(
        &self,
        node: usize,
        bytes: u64,
        steps: &[Step],
        disk_rate: Option<u64>,
    ) -> f64 {
        self.integrate_rates(Model::Rates, node, bytes as f64, steps, disk_rate)
    }

    /// Like [`Plan::compute_limit_seconds`], but also accounts for outages, wipes, the handshake,
    /// header requests that must be serial, and at most one memory budget for each round trip.
    pub fn compute_tight_limit_seconds(
        &self,
        node: usize,
        bytes: u64,
        steps: &[Step],
        disk_rate: Option<u64>,
    ) -> f64 {
        let round_trip_count = HANDSHAKE_ROUND_TRIP_COUNT + self.count_serial_header_requests();
        // A peer that serves no valid body may still serve headers.
        let round_trip = self.peers.iter().map(|peer| peer.latency).min().unwrap_or_default();
        let header_seconds = (round_trip * round_trip_count).as_secs_f64();
        self.integrate_rates(Model::Tight, node, bytes as f64, steps, disk_rate).max(header_seconds)
    }

    fn find_min_round_trip(&self) -> Duration {
        let is_useful =
            |peer: &usize| self.get_group(*peer).get_valid_body_limit(Duration::ZERO) != Some(0);
        let peers = (0..self.peers.len()).filter(is_useful);
        peers.map(|peer| self.peers[peer].latency).min().unwrap_or_default()
    }

    /// Without skeletons, a request needs the last hash of the reply before it, or a checkpoint.
    fn count_serial_header_requests(&self) -> u32 {
        let (scenario, anchor_height) = (&self.scenario, self.scenario.get_anchor_height());
        let has_skeletons = scenario.chain.protocol == ProtocolKind::Native
            || scenario.peers.iter().any(|group| group.protocol == wire::ProtocolKind::Native);
        let header_count = match scenario.node.anchor {
            _ if has_skeletons => 0,
            AnchorKind::MinWork => scenario.chain.blocks,
            AnchorKind::Checkpoint => anchor_height.max(scenario.chain.blocks - anchor_height),
            _ => scenario.chain.blocks - anchor_height,
        };
        header_count.div_ceil(MAX_HEADER_COUNT.into()) as u32
    }

    /// Returns the times at which a rate may change, in ascending order from zero.
    pub(crate) fn list_change_times(&self, steps: &[Step]) -> Vec<Duration> {
        let groups = self.scenario.peers.iter();
        let changes = groups.flat_map(|group| [group.honest_until, group.start_at]).flatten();
        let mut times: Vec<Duration> = changes.map(|time| time.0).collect();
        times.extend(steps.iter().map(|step| step.time));
        times.extend([Duration::ZERO, self.find_min_round_trip() * HANDSHAKE_ROUND_TRIP_COUNT]);
        times.sort();
        times.dedup();
        times
    }

    /// Returns when `node` first runs, which is later than zero if an event kills it then.
    pub fn find_start_time(&self, node: usize, steps: &[Step]) -> Duration {
        let (mut conditions, mut start) = (Conditions::new(self), Duration::ZERO);
        for step in steps {
            if step.time > start && !conditions.get(Host::Node(node)).is_down() {
                break;
            }
            start = step.time;
            conditions.apply_step(step);
        }
        start
    }

    fn integrate_rates(
        &self,
        model: Model,
        node: usize,
        bytes: f64,
        steps: &[Step],
        disk_rate: Option<u64>,
    ) -> f64 {
        let (times, node_start) =
            (self.list_change_times(steps), self.find_start_time(node, steps));
        let mut conditions = Conditions::new(self);
        let (mut undownloaded, mut unexecuted) = (bytes, bytes);
        for (index, start) in times.iter().enumerate() {
            for step in steps.iter().filter(|step| step.time == *start) {
                conditions.apply_step(step);
                let is_wipe = self.scenario.events[step.event_index].action == Action::Wipe;
                if model == Model::Tight && is_wipe && step.targets.contains(&Host::Node(node)) {
                    (undownloaded, unexecuted) = (bytes, bytes);
                }
            }
            if *start < node_start {
                continue;
            }
            let own = conditions.get(Host::Node(node));
            let is_stopped = model == Model::Tight && (own.is_down() || own.is_paused());
            let disk_rate = disk_rate.filter(|_| own.bandwidth.get().is_none());
            let execution_rate =
                if is_stopped { 0.0 } else { convert_rate(own.execution_rate.get().or(disk_rate)) };
            let download_rate = self.compute_download_rate(model, &conditions, node, *start);
            // `max` skips the NaN of a finished download at a rate of zero.
            let remaining_seconds = (undownloaded / download_rate).max(unexecuted / execution_rate);
            match times.get(index + 1).map(|end| (*end - *start).as_secs_f64()) {
                Some(seconds) if seconds < remaining_seconds => {
                    undownloaded = (undownloaded - seconds * download_rate).max(0.0);
                    unexecuted = (unexecuted - seconds * execution_rate).max(undownloaded);
                }
                _ => return (*start - node_start).as_secs_f64() + remaining_seconds,
            }
        }
        f64::INFINITY
    }

    fn compute_download_rate(
        &self,
        model: Model,
        conditions: &Conditions<'_>,
        node: usize,
        time: Duration,
    ) -> f64 {
        let (own, is_tight) = (conditions.get(Host::Node(node)), model == Model::Tight);
        let is_connected = time >= self.find_min_round_trip() * HANDSHAKE_ROUND_TRIP_COUNT;
        if is_tight && !(is_connected && own.is_online()) {
            return 0.0;
        }
        let is_online = |peer: &usize| {
            conditions.get(Host::Peer(*peer)).is_online()
                && conditions.are_sites_connected(Host::Node(node), Host::Peer(*peer))
                && self.get_group(*peer).start_at.is_none_or(|start| start.0 <= time)
        };
        let mut peers: Vec<_> =
            (0..self.peers.len()).filter(|it| !is_tight || is_online(it)).collect();
        peers.sort_by_key(|peer| self.peers[*peer].latency);
        // The nodes of a fleet request different bodies, each with its own budget.
        let total_budget = self.scenario.node.memory_budget.0 as f64 * self.nodes.len() as f64;
        let (mut budget, mut total_rate) = (if is_tight { total_budget } else { f64::MAX }, 0.0);
        for peer in peers {
            let round_trip = self.peers[peer].latency.as_secs_f64();
            let rate = convert_rate(conditions.get(Host::Peer(peer)).bandwidth.get())
                .min(convert_rate(self.get_group(peer).get_valid_body_limit(time)))
                .min(budget / round_trip);
            budget = (budget - rate * round_trip).max(0.0);
            total_rate += rate;
        }
        let site_rate = self.scenario.sites.bandwidth.filter(|_| self.nodes[node].site > 0);
        let link_rate = own.bandwidth.get().into_iter().chain(site_rate.map(|rate| rate.0)).min();
        convert_rate(link_rate).min(total_rate)
    }
}

impl PeerGroup {
    /// Whether the bound counts the group's bandwidth as zero once its behavior has started.
    pub fn is_excluded_from_limit(&self) -> bool {
        self.get_valid_body_limit(Duration::MAX) == Some(0)
    }

    /// Returns the rate of valid bodies that the behavior allows, if it limits that rate.
    fn get_valid_body_limit(&self, time: Duration) -> Option<u64> {
        match self.behavior {
            _ if self.is_honest_at(time) => None,
            Behavior::Drip { drip_rate } => Some(drip_rate.0),
            // These send no honest body, or prove their misbehavior.
            Behavior::Silent { .. }
            | Behavior::Stall { .. }
            | Behavior::LowWork { .. }
            | Behavior::Fork { fork_height: 0, work_rate: None, .. }
            | Behavior::Spam { .. }
            | Behavior::Tarpit { .. }
            | Behavior::FakeMember { .. }
            | Behavior::CorruptBody { .. }
            | Behavior::BadHeader { .. }
            | Behavior::Flood { .. } => Some(0),
            _ => (self.last_height == Some(0)).then_some(0),
        }
    }
}
