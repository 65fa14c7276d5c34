//! Runs a testbed scenario on the virtual clock.

mod lost_time;
mod phases;
mod report;
mod setup;

use std::sync::Arc;
use std::time::Duration;

use chainsync_core::SyncState;
use chainsync_testbed::chain::BlockTree;
use chainsync_testbed::check::{LinkSample, find_idle_link};
use chainsync_testbed::report::{Arrival, Percentiles, TipFigures, TrafficSample};
use chainsync_testbed::scenario::{
    Action, Conditions, Host, Outcome, Plan, Scenario, Step, Timeline,
};

pub use self::lost_time::LostTime;
use self::phases::MILESTONE_FRACTIONS;
pub use self::phases::Phases;
pub use self::report::Report;
pub use self::setup::create_setup;
use self::setup::{convert_execution_rate, convert_link_rate};
use crate::check::{Rule, Verdict};
use crate::{Fault, Node, NodeFault, NodeMetrics, NodeSettings, Violation, World};

/// Resolution of events that wait for a height, and of the periods in which a commit is due.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(1);
/// A stall counts as the outcome after this long.
const STALL_DURATION: Duration = Duration::from_secs(10);

/// Returns a step that resolves the round trips of `scenario`, and is coarser for a fleet.
pub fn choose_step(scenario: &Scenario) -> Duration {
    Duration::from_millis(match scenario.node.count {
        ..=20 => 1,
        21..=100 => 10,
        _ => 20,
    })
}

/// Runs `scenario` until its outcome, its timeout or the first violation.
pub fn run_scenario(scenario: Scenario, step: Duration) -> anyhow::Result<Report> {
    let plan = Plan::new(scenario)?;
    let setup = create_setup(&plan, step)?;
    let mut run = Run {
        plan: &plan,
        tree: setup.tree.clone(),
        world: World::new(setup),
        conditions: Conditions::new(&plan),
        timeline: Timeline::new(&plan),
        steps: Vec::new(),
        arrivals: vec![Vec::new(); plan.peer_lists.len()],
        traffic: Vec::new(),
        finish_times: vec![None; plan.peer_lists.len()],
        link_samples: vec![Vec::new(); plan.peer_lists.len()],
        milestone_times: vec![Vec::new(); plan.peer_lists.len()],
    };
    let result = run.run_to_outcome().and_then(|outcome| run.check_links().map(|()| outcome));
    run.traffic.push(run.world.sample_traffic());
    Ok(run.build_report(result))
}

/// One node's time from its first start to the tip, and its two bounds, in seconds.
#[derive(Debug)]
struct Finish {
    node: usize,
    start: f64,
    seconds: f64,
    limit: f64,
    tight_limit: f64,
}

#[derive(Debug)]
struct Run<'a> {
    plan: &'a Plan,
    tree: Arc<BlockTree>,
    world: World,
    conditions: Conditions<'a>,
    timeline: Timeline<'a>,
    steps: Vec<Step>,
    /// For each node, those from the initial tip on.
    arrivals: Vec<Vec<Arrival>>,
    traffic: Vec<TrafficSample>,
    finish_times: Vec<Option<Duration>>,
    /// For each node.
    link_samples: Vec<Vec<LinkSample>>,
    /// When each node first committed each of [`MILESTONE_FRACTIONS`], in seconds.
    milestone_times: Vec<Vec<f64>>,
}

impl Run<'_> {
    /// Returns the height that nodes must commit once the honest tip is that of `time`.
    fn compute_target_height(&self, reorg_count: usize, time: Duration) -> u64 {
        let depth = self.plan.scenario.chain.confirmation_depth;
        self.tree.compute_tip_height(reorg_count, time).saturating_sub(depth)
    }

    fn compute_final_height(&self) -> u64 {
        self.compute_target_height(self.tree.plan().reorgs.len(), Duration::MAX)
    }

    fn run_to_outcome(&mut self) -> Verdict<Outcome> {
        let scenario = &self.plan.scenario;
        let (mut unstalled_at, mut logged_at) = (Duration::ZERO, Duration::ZERO);
        while self.world.now() < scenario.timeout.0 {
            let now = self.world.now();
            let heights = self.world.nodes().iter().map(|node| node.get_committed().height);
            let max_height = heights.max().unwrap_or(0);
            while let Some(step) = self.timeline.poll_step(now, max_height) {
                self.apply_step(step)?;
            }
            self.update_nodes();
            let traffic = self.world.get_received_traffic(self.plan.get_host_index(Host::Node(0)));
            tracing::debug!(now = now.as_secs_f64(), ?traffic, "downlink of the first node");
            let is_stalled =
                |node: &Node| node.status().is_some_and(|it| it.state == SyncState::Stalled);
            if self.have_all_finished() && scenario.expect != Outcome::Stall {
                return Ok(Outcome::Tip);
            } else if !self.world.nodes().iter().all(is_stalled) {
                unstalled_at = now;
            } else if scenario.expect == Outcome::Stall && now >= unstalled_at + STALL_DURATION {
                return Ok(Outcome::Stall);
            }
            if now >= logged_at + PROGRESS_LOG_INTERVAL {
                logged_at = now;
                self.log_progress();
                self.sample_links();
                self.traffic.push(self.world.sample_traffic());
            }
            let step_time = self.timeline.get_next_time().unwrap_or(Duration::MAX);
            self.world.run_until(step_time.min(now + POLL_INTERVAL))?;
        }
        Ok(if self.have_all_finished() { Outcome::Tip } else { Outcome::Timeout })
    }

    /// Iterates over the nodes that no event has killed for good.
    fn iter_remaining_nodes(&self) -> impl Iterator<Item = usize> {
        (0..self.plan.nodes.len())
            .filter(|node| !self.timeline.is_killed_for_good(&self.conditions, *node))
    }

    fn have_all_finished(&self) -> bool {
        let mut nodes = self.iter_remaining_nodes().peekable();
        nodes.peek().is_some() && nodes.all(|node| self.finish_times[node].is_some())
    }

    fn sample_links(&mut self) {
        let (branch, seconds) = (&self.tree.honest_branches()[0], self.world.now().as_secs_f64());
        let target_height = self.compute_target_height(0, Duration::ZERO);
        let sum_bytes = |height: u64| branch.get_total_body_bytes(height.min(target_height));
        for (node, samples) in self.world.nodes().iter().zip(&mut self.link_samples) {
            samples.extend(node.status().map(|status| LinkSample {
                seconds,
                received_bytes: status.counters.header_bytes + status.counters.body_bytes,
                height_sum: status.header_height + status.downloaded_height,
                missing_bytes: sum_bytes(target_height) - sum_bytes(status.downloaded_height),
            }));
        }
    }

    fn check_links(&self) -> Verdict {
        for (node, samples) in self.link_samples.iter().enumerate() {
            let supply = self.plan.list_supply_rates(node, &self.steps);
            if let Some(evidence) = find_idle_link(samples, &supply) {
                let evidence = format!("node {node}: {evidence}");
                return Err(Violation { rule: Rule::IdleLink, evidence });
            }
        }
        Ok(())
    }

    fn log_progress(&self) {
        let statuses = || self.world.nodes().iter().filter_map(Node::status);
        let summarize = |select: fn(&chainsync_core::Status) -> f64| {
            let Percentiles { min, p50, max, .. } = Percentiles::compute(statuses().map(select));
            if min < max { format!("{min:.0}/{p50:.0}/{max:.0}") } else { format!("{min:.0}") }
        };
        let Some(first) = statuses().next() else { return };
        tracing::info!(
            "{:.0?}: committed {}, downloaded {}, headers {}, {} Mbit/s, {} peers, limited by {:?}",
            self.world.now(),
            summarize(|status| status.committed.height as f64),
            summarize(|status| status.downloaded_height as f64),
            summarize(|status| status.header_height as f64),
            summarize(|status| status.download_rate * 8e-6),
            summarize(|status| status.peer_count as f64),
            first.bottleneck,
        );
    }

    /// Records which nodes have finished, and which must commit.
    fn update_nodes(&mut self) {
        let (now, reorg_count) = (self.world.now(), self.conditions.get_reorg_count());
        let (final_height, due_height) =
            (self.compute_final_height(), self.compute_target_height(reorg_count, now));
        let honest_tip = self.tree.compute_tip_height(reorg_count, now);
        let expects_tip = self.plan.scenario.expect == Outcome::Tip;
        let branch = self.tree.honest_branches().last().expect("the initial branch always exists");
        let count_bytes =
            |height: u64| branch.get_total_body_bytes(height.min(final_height)) as f64;
        for (index, node) in self.world.nodes_mut().iter_mut().enumerate() {
            let (height, times) = (node.get_committed().height, &mut self.milestone_times[index]);
            let fraction = count_bytes(height) / count_bytes(final_height);
            let count = MILESTONE_FRACTIONS.partition_point(|it| *it <= fraction);
            times.resize(count.max(times.len()), now.as_secs_f64());
            self.finish_times[index] =
                (height >= final_height).then(|| node.metrics().last_commit_at);
            let arrivals = node.take_arrivals().into_iter();
            self.arrivals[index]
                .extend(arrivals.filter(|it| it.height >= self.plan.scenario.chain.blocks));
            let is_due = expects_tip
                && height < due_height
                && self.conditions.is_commit_due(index, height + 1, honest_tip, now);
            node.set_due_height(if is_due { due_height } else { 0 });
        }
    }

    fn apply_step(&mut self, step: Step) -> Verdict {
        self.conditions.apply_step(&step);
        let event = &self.plan.scenario.events[step.event_index];
        for target in &step.targets {
            let (host, condition) =
                (self.plan.get_host_index(*target), self.conditions.get(*target));
            let (rate, heights) =
                (convert_link_rate(condition.bandwidth.get()), event.heights.iter().flatten());
            let faults = match (event.action, target) {
                (Action::Wipe, _) if !step.is_undo => {
                    vec![
                        Fault::SetDown(true),
                        Fault::Node(NodeFault::Wipe { keeps_executor: false }),
                    ]
                }
                (Action::Kill | Action::Wipe | Action::Upgrade, _) => {
                    vec![Fault::SetDown(condition.is_down())]
                }
                (Action::Pause, _) => vec![Fault::SetPaused(condition.is_paused())],
                (Action::Partition, _) => {
                    let partition = match condition.is_site_partitioned() {
                        _ if condition.is_partitioned() => host + 1,
                        true => usize::MAX - self.plan.get_site(*target),
                        false => 0,
                    };
                    vec![Fault::SetPartition(partition)]
                }
                (Action::SetBandwidth, Host::Peer(_)) => vec![Fault::SetUplink(rate)],
                (Action::SetBandwidth, Host::Node(_)) => vec![Fault::SetDownlink(rate)],
                (Action::SetExecutionRate, _) => {
                    let rate = convert_execution_rate(condition.execution_rate.get());
                    vec![Fault::Node(NodeFault::SetExecutionRate(rate))]
                }
                (Action::Reorg, _) => vec![Fault::SetReorgCount(condition.reorg_count)],
                (Action::CorruptBodies, _) => {
                    heights.map(|&height| Fault::Node(NodeFault::CorruptBody { height })).collect()
                }
                (Action::CorruptHeaders, _) => heights
                    .map(|&height| Fault::Node(NodeFault::CorruptHeader { height }))
                    .collect(),
            };
            faults.into_iter().try_for_each(|fault| self.world.apply_fault(host, fault))?;
        }
        self.steps.push(step);
        Ok(())
    }

    /// Returns each remaining node's time and bounds, for `bytes` of headers and bodies.
    fn list_finishes(&self, bytes: u64) -> Vec<Finish> {
        let (plan, disk_rate) = (self.plan, Some(NodeSettings::DEFAULT_DISK_RATE as u64));
        let disk_seconds = bytes as f64 / NodeSettings::DEFAULT_DISK_RATE;
        let describe = |(node, start): (usize, f64)| Finish {
            node,
            start,
            seconds: self.finish_times[node].unwrap_or(self.world.now()).as_secs_f64() - start,
            limit: plan
                .compute_limit_seconds(node, bytes, &self.steps, disk_rate)
                .max(disk_seconds),
            tight_limit: plan
                .compute_tight_limit_seconds(node, bytes, &self.steps, disk_rate)
                .max(disk_seconds),
        };
        let find_start = |node| (node, plan.find_start_time(node, &self.steps).as_secs_f64());
        self.iter_remaining_nodes().map(find_start).map(describe).collect()
    }

    fn compute_tip_figures(&self) -> Option<TipFigures> {
        let arrivals: Vec<_> = self.arrivals.iter().map(Vec::as_slice).collect();
        let sum_bytes = |height| self.tree.honest_branches()[0].get_total_body_bytes(height);
        TipFigures::compute(self.plan, &self.steps, (&arrivals, &self.traffic), sum_bytes)
    }

    fn sum_over_sources(&self, count_bytes: fn(&World, usize) -> u64) -> f64 {
        let sources = (0..self.plan.peers.len()).filter(|it| self.plan.is_honest(Host::Peer(*it)));
        sources.map(|host| count_bytes(&self.world, host) as f64).sum()
    }

    fn build_report(&self, result: Result<Outcome, Violation>) -> Report {
        let (plan, nodes) = (self.plan, self.world.nodes());
        let branch = self.tree.honest_branches().last().expect("the initial branch always exists");
        let body_bytes = branch.get_total_body_bytes(self.compute_final_height());
        let chain_bytes = branch.get_total_body_bytes(branch.tip_height()).max(1) as f64;
        let header_bytes = branch.tip_height() * branch.get_header(0).len() as u64;
        let finishes = self.list_finishes(header_bytes + body_bytes);
        let source_bytes = self.sum_over_sources(World::get_sent_body_bytes);
        let metrics = || nodes.iter().map(Node::metrics);
        let find_max = |select: fn(&NodeMetrics) -> f64| metrics().map(select).fold(0.0, f64::max);
        let find_first_commit =
            |it: &Finish| Some(nodes[it.node].metrics().first_commit_at?.as_secs_f64() - it.start);
        let first_commits: Option<Vec<_>> = finishes.iter().map(find_first_commit).collect();
        let stall_reason = nodes.iter().find_map(|node| node.status()?.stall_reason.as_ref());
        let outcome = result.clone().unwrap_or(Outcome::Timeout);
        // Returns the bound and the efficiency of the least efficient node.
        let score = |select: fn(&Finish) -> f64| {
            let scores = finishes.iter().map(|it| (select(it), select(it) / it.seconds));
            let (limit, efficiency) = scores.min_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
            (limit, if outcome == Outcome::Tip { efficiency } else { 0.0 })
        };
        let (limit_seconds, efficiency) = score(|it| it.limit);
        let (tight_limit_seconds, tight_efficiency) = score(|it| it.tight_limit);
        let finish_seconds = Percentiles::compute(finishes.iter().map(|it| it.seconds));
        let milestones = finishes.iter().filter_map(|finish| {
            let times: [f64; _] = self.milestone_times[finish.node].as_slice().try_into().ok()?;
            Some((finish.limit, times.map(|time| time - finish.start), finish.seconds))
        });
        let traffic = self.world.sample_traffic();
        let lost_time = match &finishes[..] {
            [finish] if outcome == Outcome::Tip => Some(LostTime::compute(
                finish,
                self.world.get_received_traffic(plan.get_host_index(Host::Node(0))),
                (header_bytes as f64, body_bytes as f64),
            )),
            _ => None,
        };
        Report {
            outcome,
            violation: result.err().map(|violation| violation.to_string()),
            elapsed_seconds: finish_seconds.max,
            limit_seconds,
            efficiency,
            tight_limit_seconds,
            tight_efficiency,
            first_commit_seconds: first_commits.into_iter().flatten().reduce(f64::max),
            max_commit_gap_seconds: find_max(|it| it.max_commit_gap.as_secs_f64()),
            redundant_ratio: find_max(|it| it.redundant_body_bytes as f64)
                .max(source_bytes / nodes.len() as f64 - chain_bytes)
                / body_bytes.max(1) as f64,
            source_egress_ratio: source_bytes / chain_bytes,
            source_header_copies: self.sum_over_sources(World::get_sent_header_bytes)
                / header_bytes.max(1) as f64,
            cross_site_copies: traffic.find_max_cross_site_bytes() as f64 / chain_bytes,
            dials_per_second: traffic.compute_dial_rate(&TrafficSample::default(), nodes.len()),
            tip: self.compute_tip_figures(),
            finish_ratios: Percentiles::compute(finishes.iter().map(|it| it.seconds / it.limit)),
            finish_seconds,
            phases: Phases::compute(&milestones.collect::<Vec<_>>()),
            lost_time,
            peak_buffered_bytes: metrics().map(|it| it.peak_buffered_bytes).max().unwrap_or(0),
            committed_height: finishes
                .iter()
                .map(|it| nodes[it.node].get_committed().height)
                .min()
                .unwrap_or(0),
            stall_reason: stall_reason.map(ToString::to_string),
            busy_reply_count: metrics().map(|it| it.busy_reply_count).sum(),
            ban_count: metrics().map(|it| it.ban_count).sum(),
            event_count: metrics().map(|it| it.event_count).sum(),
        }
    }
}
