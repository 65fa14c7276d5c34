//! The loop that injects a scenario's events and waits for its outcome.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::corruption::corrupt_blocks;
use super::layout::Layout;
use super::network::Network;
use super::node::Node;
use super::progress::Progress;
use crate::check::{HonestChain, MAX_COMMIT_GAP_SECONDS, find_tip_time, is_stalled};
use crate::report::{PeerTraffic, TrafficSample};
use crate::scenario::{Action, Conditions, Host, Outcome, Step, Timeline};
use crate::shaping::PeerCounters;

const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// Checks that visit every process or link run this often.
const SLOW_TICK_INTERVAL: Duration = Duration::from_millis(500);

/// How the measured part of a run ended.
#[derive(Debug)]
pub(super) struct Conclusion {
    pub(super) outcome: Outcome,
    pub(super) node_outcomes: Vec<Outcome>,
    pub(super) steps: Vec<Step>,
    pub(super) peers: Vec<PeerTraffic>,
    pub(super) traffic: Vec<TrafficSample>,
    pub(super) errors: Vec<String>,
}

#[derive(Debug)]
pub(super) struct Supervisor<'a, 'b> {
    layout: &'a Layout<'a>,
    network: &'b mut Network<'a>,
    nodes: &'b [Node<'a>],
    start: Instant,
    conditions: Conditions<'a>,
    timeline: Timeline<'a>,
    progress: Progress,
    steps: Vec<Step>,
    traffic: Vec<TrafficSample>,
    errors: Vec<String>,
    /// By peer and node.
    idle_links: HashMap<(usize, usize), IdleLink>,
}

/// Since when a node could have dialed a peer, but has not.
#[derive(Debug, Default)]
struct IdleLink {
    accept_count: u64,
    idle_since: Duration,
}

impl IdleLink {
    /// Returns `idle_since` once that is too long before `elapsed`.
    fn update_state(
        &mut self,
        elapsed: Duration,
        is_reachable: bool,
        counters: PeerCounters,
    ) -> Option<Duration> {
        let PeerCounters { accept_count, open_connection_count, .. } = counters;
        if !is_reachable || open_connection_count > 0 || accept_count != self.accept_count {
            *self = Self { accept_count, idle_since: elapsed };
        }
        // On a busy machine, the previous call can be long before the end of a connection.
        self.idle_since = self.idle_since.max(counters.last_close_offset);
        (elapsed.saturating_sub(self.idle_since).as_secs_f64() > MAX_COMMIT_GAP_SECONDS)
            .then_some(self.idle_since)
    }
}

impl<'a, 'b> Supervisor<'a, 'b> {
    pub(super) fn new(
        layout: &'a Layout<'a>,
        network: &'b mut Network<'a>,
        nodes: &'b [Node<'a>],
        start: Instant,
    ) -> Self {
        Self {
            layout,
            network,
            nodes,
            start,
            conditions: Conditions::new(layout.plan),
            timeline: Timeline::new(layout.plan),
            progress: Progress::new(layout.get_target_height()),
            steps: Vec::new(),
            traffic: Vec::new(),
            errors: Vec::new(),
            idle_links: HashMap::new(),
        }
    }

    /// Starts the nodes and runs until the outcome, the timeout or a node's exit.
    pub(super) fn run_to_outcome(mut self) -> Result<Conclusion> {
        let scenario = &self.layout.plan.scenario;
        self.inject_events(Duration::ZERO)?;
        for node in self.nodes {
            node.apply_condition(
                self.conditions.get(Host::Node(node.index)),
                self.start.elapsed().as_secs_f64(),
            )?;
        }
        let (mut previous, mut next_slow_tick) = (Duration::ZERO, Duration::ZERO);
        loop {
            std::thread::sleep(TICK_INTERVAL);
            let elapsed = self.start.elapsed();
            self.record_exclusions(previous, elapsed);
            previous = elapsed;
            if elapsed >= next_slow_tick {
                next_slow_tick = elapsed + SLOW_TICK_INTERVAL;
                self.network.check_health()?;
                self.traffic.push(self.network.sample_traffic(self.start.elapsed()));
                self.record_abandoned_peers(elapsed);
                self.show_progress(elapsed);
            }
            let has_exit = self.nodes.iter().any(|node| node.lock_state().poll_exit());
            let outcome = self.decide_outcome();
            // A node that is expected to reach the tip may stall on the way.
            // One commit may pass both an event's height and the tip; the event still happens.
            let is_final = (outcome == Outcome::Tip || outcome == scenario.expect)
                && !self.timeline.has_due_height_event(self.get_highest_committed_height());
            if is_final || has_exit || elapsed >= scenario.timeout.0 {
                return Ok(self.build_conclusion(outcome, elapsed));
            }
            self.inject_events(elapsed)?;
        }
    }

    fn get_highest_committed_height(&self) -> u64 {
        self.nodes.iter().map(|node| node.lock_state().get_committed_height()).max().unwrap_or(0)
    }

    fn inject_events(&mut self, elapsed: Duration) -> Result<()> {
        let highest = self.get_highest_committed_height();
        while let Some(step) = self.timeline.poll_step(elapsed, highest) {
            self.conditions.apply_step(&step);
            self.print_step(&step);
            for host in &step.targets {
                self.network.apply_condition(*host, self.conditions.get(*host))?;
                if let Host::Node(index) = host {
                    self.apply_step_to_node(&step, &self.nodes[*index])?;
                }
            }
            self.steps.push(step);
        }
        self.nodes.iter().try_for_each(|node| {
            node.update_execution_rate(
                self.conditions.get(Host::Node(node.index)).execution_rate.get(),
            )
        })
    }

    fn apply_step_to_node(&mut self, step: &Step, node: &Node<'_>) -> Result<()> {
        let condition = self.conditions.get(Host::Node(node.index));
        node.apply_condition(condition, self.start.elapsed().as_secs_f64())?;
        let event = &self.layout.plan.scenario.events[step.event_index];
        if let Some(heights) = &event.heights {
            let branch = &self.layout.tree.honest_branches()[self.conditions.get_reorg_count()];
            let directory = self.layout.get_data_directory(node.index);
            if let Err(error) = corrupt_blocks(&directory, branch, event.action, heights) {
                self.errors.push(format!("events[{}]: {error:#}", step.event_index));
            }
        }
        if event.action == Action::Wipe && !step.is_undo { node.wipe_data() } else { Ok(()) }
    }

    fn print_step(&self, step: &Step) {
        let event = &self.layout.plan.scenario.events[step.event_index];
        let (action, count, target) = (event.action, step.targets.len(), &event.target);
        let prefix = if step.is_undo { "end of " } else { "" };
        self.progress
            .print_line(step.time, &format!("{prefix}{action:?} on {count} of {target:?}"));
    }

    /// Excludes the time since the previous tick for each node that owed no commit in it.
    fn record_exclusions(&self, previous: Duration, elapsed: Duration) {
        let tree = self.layout.tree;
        let branch = self.conditions.get_reorg_count();
        let honest_tip = tree.compute_tip_height(branch, previous);
        for node in self.nodes {
            let mut state = node.lock_state();
            let last = state.get_current_samples().last();
            // Commits are irreversible, so a reorg below them leaves nothing to commit.
            let is_on_branch = last.is_none_or(|it| tree.has_committed_block(branch, &it.status));
            let height = state.get_committed_height().saturating_add(1);
            if !(is_on_branch
                && self.conditions.is_commit_due(node.index, height, honest_tip, previous))
            {
                state.record.exclude_interval(previous.as_secs_f64()..elapsed.as_secs_f64());
            }
        }
    }

    /// Counts a reachable honest peer as banned once a node with a free slot stops dialing it.
    fn record_abandoned_peers(&mut self, elapsed: Duration) {
        let plan = self.layout.plan;
        if plan.scenario.node.config.contains_key("max_peers") {
            return;
        }
        for peer in (0..plan.peers.len()).filter(|peer| plan.is_honest(Host::Peer(*peer))) {
            let is_peer_online = self.conditions.is_honest_peer_online(peer, elapsed);
            for (node, counters) in self.network.read_links(peer) {
                let is_reachable = is_peer_online
                    && self.conditions.get(Host::Node(node)).is_online()
                    && self.conditions.are_sites_connected(Host::Node(node), Host::Peer(peer));
                let link = self.idle_links.entry((peer, node)).or_default();
                if let Some(idle_since) = link.update_state(elapsed, is_reachable, counters) {
                    let cause = format!("not dialed since {:.1} s", idle_since.as_secs_f64());
                    let banned = &mut self.nodes[node].lock_state().record.banned_honest_peers;
                    banned.entry(plan.peers[peer].name.clone()).or_insert(cause);
                }
            }
        }
    }

    fn show_progress(&mut self, elapsed: Duration) {
        let samples =
            self.nodes.iter().filter_map(|it| it.lock_state().record.samples.last().cloned());
        if let Some(sample) = samples.min_by_key(|sample| sample.status.committed_height) {
            let bytes = self.layout.tree.sum_body_bytes(0, sample.status.committed_height);
            self.progress.show_status(elapsed, &sample.status, bytes.unwrap_or(0));
        }
    }

    /// Returns the node's outcome if the run ended now, and when it reached the tip.
    fn decide_node_outcome(&self, node: &Node<'_>) -> (Outcome, Option<f64>) {
        let state = node.lock_state();
        let samples = state.get_current_samples();
        let mut tip_time =
            find_tip_time(samples, self.layout.tree, self.layout.get_target_height());
        // A start from a snapshot ends with readiness, which also needs the retained bodies.
        if !self.layout.plan.scenario.chain.snapshot_heights.is_empty() {
            let ready =
                samples.iter().filter(|it| it.status.state == chainsync_core::SyncState::Synced);
            tip_time = tip_time.and_then(|time| ready.map(|it| it.seconds).find(|it| *it >= time));
        }
        match tip_time {
            Some(seconds) => (Outcome::Tip, Some(seconds)),
            None if state.is_responsive() && is_stalled(samples) => (Outcome::Stall, None),
            None => (Outcome::Timeout, None),
        }
    }

    /// Returns the outcome that all nodes share, except those that an event killed for good.
    fn decide_outcome(&self) -> Outcome {
        let is_remaining =
            |node: &&Node<'_>| !self.timeline.is_killed_for_good(&self.conditions, node.index);
        let mut outcomes =
            self.nodes.iter().filter(is_remaining).map(|it| self.decide_node_outcome(it).0);
        let first = outcomes.next().unwrap_or(Outcome::Timeout);
        if outcomes.all(|outcome| outcome == first) { first } else { Outcome::Timeout }
    }

    fn build_conclusion(mut self, outcome: Outcome, elapsed: Duration) -> Conclusion {
        self.traffic.push(self.network.sample_traffic(self.start.elapsed()));
        let conclude_node = |node: &Node<'_>| {
            let (outcome, tip_time) = self.decide_node_outcome(node);
            let mut state = node.lock_state();
            state.record.end_seconds = tip_time.unwrap_or(elapsed.as_secs_f64());
            state.record.is_killed_for_good =
                self.timeline.is_killed_for_good(&self.conditions, node.index);
            state.record.cpu_seconds = state.update_usage();
            self.network.record_traffic(node.index, &mut state.record);
            outcome
        };
        let node_outcomes = self.nodes.iter().map(conclude_node).collect();
        Conclusion {
            outcome,
            node_outcomes,
            steps: self.steps,
            peers: self.network.sum_traffic(),
            traffic: self.traffic,
            errors: self.errors,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 7802. The connection is open at 10 s, and the next reading is at 50 s.
    #[test]
    fn link_is_abandoned_30_seconds_after_its_last_close() {
        let seconds = Duration::from_secs;
        for (close_seconds, expected_seconds) in [(19, Some(19)), (21, None), (51, None)] {
            let mut link = IdleLink::default();
            let mut counters =
                PeerCounters { accept_count: 1, open_connection_count: 1, ..Default::default() };
            assert_eq!(link.update_state(seconds(10), true, counters), None);
            (counters.open_connection_count, counters.last_close_offset) =
                (0, seconds(close_seconds));
            let idle_since = link.update_state(seconds(50), true, counters);
            assert_eq!(idle_since, expected_seconds.map(seconds));
        }
        let idle_since = IdleLink::default().update_state(seconds(31), true, Default::default());
        assert_eq!(idle_since, Some(Duration::ZERO));
    }
}
