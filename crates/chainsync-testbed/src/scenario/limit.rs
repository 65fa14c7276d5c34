//! The lower bound on the time to tip.

use std::time::Duration;

use super::{Conditions, Host, PeerGroup, Plan, Step};
use crate::behavior::Behavior;

impl Plan {
    /// Whether the bound needs the disk's write rate.
    pub fn needs_disk_rate(&self) -> bool {
        self.scenario.node.downlink.is_none() && self.scenario.node.execution_rate.is_none()
    }

    /// Returns the time that `node` needs for `bytes` at the least of its downlink, its execution
    /// rate and the bandwidth of the peers that serve valid bodies. It follows the rate changes in
    /// `steps`, and ignores outages. `disk_rate` applies while the node has neither limit of its
    /// own. Infinite if the rate stays zero.
    pub fn compute_limit_seconds(
        &self,
        node: usize,
        bytes: u64,
        steps: &[Step],
        disk_rate: Option<u64>,
    ) -> f64 {
        let behavior_changes = self.scenario.peers.iter().filter_map(|group| group.honest_until);
        let mut times: Vec<Duration> = behavior_changes.map(|time| time.0).collect();
        times.extend(steps.iter().map(|step| step.time).chain([Duration::ZERO]));
        times.sort();
        times.dedup();

        let mut conditions = Conditions::new(self);
        let mut remaining_bytes = bytes as f64;
        for (index, start) in times.iter().enumerate() {
            steps
                .iter()
                .filter(|step| step.time == *start)
                .for_each(|it| conditions.apply_step(it));
            let rate = self.compute_rate(&conditions, node, *start, disk_rate);
            match times.get(index + 1).map(|end| (*end - *start).as_secs_f64() * rate) {
                Some(capacity) if capacity < remaining_bytes => remaining_bytes -= capacity,
                _ => return start.as_secs_f64() + remaining_bytes / rate,
            }
        }
        f64::INFINITY
    }

    fn compute_rate(
        &self,
        conditions: &Conditions<'_>,
        node: usize,
        time: Duration,
        disk_rate: Option<u64>,
    ) -> f64 {
        let to_float = |rate: Option<u64>| rate.map_or(f64::INFINITY, |rate| rate as f64);
        let own = conditions.get(Host::Node(node));
        let own_limit = own.bandwidth.get().into_iter().chain(own.execution_rate.get()).min();
        let peer_rates = (0..self.peers.len()).map(|peer| {
            let bandwidth = to_float(conditions.get(Host::Peer(peer)).bandwidth.get());
            bandwidth.min(to_float(self.get_group(peer).get_valid_body_limit(time)))
        });
        to_float(own_limit.or(disk_rate)).min(peer_rates.sum())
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
            | Behavior::Fork { fork_height: 0, .. }
            | Behavior::CorruptBody { .. }
            | Behavior::BadHeader { .. }
            | Behavior::Flood { .. } => Some(0),
            _ => (self.last_height == Some(0)).then_some(0),
        }
    }
}
