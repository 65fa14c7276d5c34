//! The rate that a node's own honest peers can sustain, whatever the other hosts do.

use std::time::Duration;

use super::{Conditions, Host, Outcome, Plan, Step};

/// Bytes that one connection carries in a round trip with default socket buffers.
const CONNECTION_WINDOW_BYTES: u64 = 3_000_000;

impl Plan {
    /// Returns each time at which that rate may change for `node`, with the bytes per second from
    /// then on. It is zero without a `node.downlink`, because the machine is then the limit.
    pub fn list_supply_rates(&self, node: usize, steps: &[Step]) -> Vec<(f64, f64)> {
        let mut conditions = Conditions::new(self);
        let describe = |time: Duration| {
            steps.iter().filter(|it| it.time == time).for_each(|it| conditions.apply_step(it));
            (time.as_secs_f64(), self.compute_supply_rate(&conditions, node, time))
        };
        self.list_change_times(steps).into_iter().map(describe).collect()
    }

    fn compute_supply_rate(&self, conditions: &Conditions<'_>, node: usize, time: Duration) -> f64 {
        let (scenario, own) = (&self.scenario, conditions.get(Host::Node(node)));
        let Some(downlink) = own.bandwidth.get() else { return 0.0 };
        if scenario.expect != Outcome::Tip || !own.is_online() {
            return 0.0;
        }
        // Every node may want its part of a peer's bandwidth, and of a link between sites.
        let divide = |rate: u64| rate as f64 / self.nodes.len() as f64;
        let window = scenario.tcp.compute_max_window().unwrap_or(CONNECTION_WINDOW_BYTES);
        let (mut peer_rate, mut max_round_trip) = (0.0, 0.0_f64);
        for &host in self.list_configured_hosts(node) {
            let Host::Peer(peer) = host else { continue };
            let group = self.get_group(peer);
            if conditions.is_honest_peer_online(peer, time)
                && conditions.are_sites_connected(Host::Node(node), host)
                && (group.first_height, group.last_height) == (0, None)
            {
                let round_trip =
                    (self.peers[peer].latency + scenario.sites.latency.0).as_secs_f64();
                let bandwidth = conditions.get(host).bandwidth.get().map_or(f64::INFINITY, divide);
                peer_rate += bandwidth.min(window as f64 / round_trip);
                max_round_trip = max_round_trip.max(round_trip);
            }
        }
        // The least budget is four bodies and the header buffers, of which one body is in flight.
        let memory_rate = scenario.node.memory_budget.0 as f64 / 8.0 / max_round_trip;
        let site_rate = scenario.sites.bandwidth.map(|rate| divide(rate.0));
        let execution_rate = own.execution_rate.get().map(|rate| rate as f64);
        let rates = [peer_rate, memory_rate].into_iter().chain(site_rate).chain(execution_rate);
        rates.fold(downlink as f64, f64::min)
    }
}
