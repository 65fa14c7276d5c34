//! How new blocks spread through a fleet, and what the fleet costs meanwhile.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::Percentiles;
use crate::scenario::{Conditions, Host, Plan, Step};

/// The dial rate is the highest mean over this long.
const DIAL_WINDOW: Duration = Duration::from_secs(5);

/// The totals of all nodes since the start of the run.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TrafficSample {
    /// Time since the start of the run.
    pub time: Duration,
    /// For each site, the bytes that entered it from the others.
    pub cross_site_bytes: Vec<u64>,
    /// For each site, the body bytes that its nodes got from its own scripted peers.
    pub local_source_bytes: Vec<u64>,
    /// Connections that the nodes opened.
    pub dial_count: u64,
}

impl TrafficSample {
    /// Returns the most bytes that entered one site from the others.
    pub fn find_max_cross_site_bytes(&self) -> u64 {
        self.cross_site_bytes.iter().copied().max().unwrap_or(0)
    }

    /// Returns the mean dials of each of `node_count` nodes in a second since `earlier`.
    pub fn compute_dial_rate(&self, earlier: &Self, node_count: usize) -> f64 {
        let seconds = (self.time - earlier.time).as_secs_f64().max(f64::MIN_POSITIVE);
        (self.dial_count - earlier.dial_count) as f64 / seconds / node_count as f64
    }

    fn iter_imported_bytes(&self) -> impl Iterator<Item = u64> {
        self.cross_site_bytes.iter().zip(&self.local_source_bytes).map(|it| it.0 + it.1)
    }
}

/// From `time` on, a node offered its clients the bodies up to `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "see the type")]
pub struct Arrival {
    pub time: Duration,
    pub height: u64,
}

/// The figures of the *tip phase*. It starts with the first block that is mined after each node
/// that ran from the start has caught up.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TipFigures {
    /// When the phase starts.
    pub start_seconds: f64,
    /// The blocks that were mined in it.
    pub block_count: usize,
    /// For each block, the time until the last node has it. A node does not count from the time
    /// that it stops or is cut off, alone or with its site, until it has caught up again.
    pub delay_seconds: Percentiles,
    /// Those times in the order of the blocks.
    pub block_delay_seconds: Vec<f64>,
    /// The same for each pair of a block and a node.
    pub node_delay_seconds: Percentiles,
    /// The most bytes that the nodes of one site got from other sites and from scripted
    /// peers, over the length of the blocks. On processes, the former include headers and messages.
    pub site_copies: f64,
    /// The same before the phase, over the length of the earlier blocks.
    pub bootstrap_site_copies: f64,
    /// The highest mean over 5 s of the dials of each node in a second.
    pub max_dials_per_second: f64,
}

/// Returns for each node the periods in which one process of it runs, its site is not cut off, and it
/// has a path to an honest peer.
fn list_online_periods(plan: &Plan, steps: &[Step], end: Duration) -> Vec<Vec<Range<Duration>>> {
    let mut periods = vec![Vec::<Range<Duration>>::new(); plan.nodes.len()];
    let (times, mut conditions) = (plan.list_change_times(steps), Conditions::new(plan));
    for (index, &start) in times.iter().enumerate() {
        let mut stopped_hosts = Vec::new();
        for step in steps.iter().filter(|it| it.time == start) {
            conditions.apply_step(step);
            stopped_hosts.extend(step.targets.iter().filter(|it| conditions.get(**it).is_down()));
        }
        let end = times.get(index + 1).copied().unwrap_or(end);
        for (node, periods) in periods.iter_mut().enumerate() {
            let host = Host::Node(node);
            match periods.last_mut() {
                _ if conditions.get(host).is_site_partitioned() => {}
                _ if !conditions.can_reach_honest_peer(node, start, |_| true) => {}
                Some(last) if last.end == start && !stopped_hosts.contains(&host) => last.end = end,
                _ => periods.push(start..end),
            }
        }
    }
    periods
}

impl TipFigures {
    /// `arrivals` has those of each node, and `sum_bytes` maps a height to the body bytes up to it.
    /// Returns `None` for a lone node, if the chain has reorgs, or if no block was mined in the phase.
    pub fn compute(
        plan: &Plan,
        steps: &[Step],
        (arrivals, traffic): (&[&[Arrival]], &[TrafficSample]),
        sum_bytes: impl Fn(u64) -> u64,
    ) -> Option<Self> {
        let (chain, last) = (&plan.scenario.chain, traffic.last()?);
        let interval = chain.block_interval?.0;
        if plan.nodes.len() < 2 || !plan.scenario.create_chain_plan().reorgs.is_empty() {
            return None;
        }
        let get_tip_height = |time| chain.blocks + chain.count_grown_blocks(time);
        let get_mining_time = |height: u64| interval * (height - chain.blocks) as u32;
        let (mut first_height, last_height) = (chain.blocks + 1, get_tip_height(last.time));
        let mut delays = Vec::new();
        for (periods, arrivals) in list_online_periods(plan, steps, last.time).iter().zip(arrivals)
        {
            for period in periods {
                let arrivals = &arrivals[..arrivals.partition_point(|it| it.time <= period.end)];
                let is_at_tip =
                    |it: &&Arrival| it.time >= period.start && it.height >= get_tip_height(it.time);
                let Some(caught_up) = arrivals.iter().find(is_at_tip) else { continue };
                if period.start.is_zero() {
                    first_height = first_height.max(caught_up.height + 1);
                }
                for height in caught_up.height + 1..=get_tip_height(period.end) {
                    let arrival = arrivals.iter().find(|it| it.height >= height);
                    let time = arrival.map_or(period.end, |it| it.time);
                    delays.push((height, time.saturating_sub(get_mining_time(height))));
                }
            }
        }
        delays.retain(|(height, _)| *height >= first_height);
        delays.sort_unstable();
        let last_delays = delays.chunk_by(|left, right| left.0 == right.0).filter_map(<[_]>::last);
        let start = get_mining_time(delays.first()?.0);
        let traffic = &traffic[traffic.partition_point(|it| it.time <= start).checked_sub(1)?..];
        let imports = last.iter_imported_bytes().zip(traffic[0].iter_imported_bytes());
        let earlier_bytes = sum_bytes(get_tip_height(start) - 1);
        let dial_rates = traffic.iter().filter_map(|earlier| {
            let later = traffic.iter().find(|it| it.time >= earlier.time + DIAL_WINDOW)?;
            Some(later.compute_dial_rate(earlier, plan.nodes.len()))
        });
        Some(Self {
            start_seconds: start.as_secs_f64(),
            block_count: last_delays.clone().count(),
            delay_seconds: Percentiles::compute(last_delays.clone().map(|it| it.1.as_secs_f64())),
            block_delay_seconds: last_delays.map(|it| it.1.as_secs_f64()).collect(),
            node_delay_seconds: Percentiles::compute(delays.iter().map(|it| it.1.as_secs_f64())),
            site_copies: imports.map(|(end, start)| end - start).max()? as f64
                / (sum_bytes(last_height) - earlier_bytes).max(1) as f64,
            bootstrap_site_copies: traffic[0].iter_imported_bytes().max()? as f64
                / earlier_bytes.max(1) as f64,
            max_dials_per_second: dial_rates
                .fold(last.compute_dial_rate(&traffic[0], plan.nodes.len()), f64::max),
        })
    }
}

impl fmt::Display for TipFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { start_seconds, block_count, site_copies, bootstrap_site_copies, .. } = self;
        let Self { delay_seconds: last, node_delay_seconds: each, .. } = self;
        write!(
            formatter,
            "{block_count} blocks from {start_seconds:.0} s: on all nodes after {:.2} s (p99 {:.2}), \
             on each after {:.2} s (p99 {:.2}); {site_copies:.2} copies into a site \
             ({bootstrap_site_copies:.2} before); up to {:.2} dials/s",
            last.p50, last.p99, each.p50, each.p99, self.max_dials_per_second
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::list_steps;

    /// Two nodes catch up by 1.5 s. Blocks 11 to 14 of 100 bytes are mined each second from 1 s on.
    fn compute_figures(events: &str, late_arrivals: &[(u64, u64)]) -> TipFigures {
        let text = format!(
            "peers = [{{ behavior = 'honest' }}]\nnode.count = 2\nevents = [{events}]
            chain = {{ blocks = 10, confirmation_depth = 1, block_interval = '1s', \
                       growth_duration = '4s', body_size = {{ distribution = 'fixed', mean = '1kB' }} }}"
        );
        let plan = Plan::new(toml::from_str(&text).unwrap()).unwrap();
        let arrivals =
            [&[(500, 10), (1100, 11), (2100, 12), (3100, 13), (4100, 14)], late_arrivals].map(
                |pairs| {
                    let create =
                        |&(time, height)| Arrival { time: Duration::from_millis(time), height };
                    Vec::from_iter(pairs.iter().map(create))
                },
            );
        let traffic = [(0, 0, 0), (2, 2200, 50), (10, 2650, 66)].map(|(seconds, bytes, count)| {
            TrafficSample {
                time: Duration::from_secs(seconds),
                cross_site_bytes: vec![bytes / 2],
                local_source_bytes: vec![bytes / 2],
                dial_count: count,
            }
        });
        let observed = (&[&arrivals[0][..], &arrivals[1]][..], &traffic[..]);
        TipFigures::compute(&plan, &list_steps(&plan, 10), observed, |it| 100 * it).unwrap()
    }

    #[test]
    fn phase_starts_once_all_nodes_have_caught_up() {
        let figures = compute_figures("", &[(1200, 10), (1500, 11), (2250, 12), (4500, 14)]);
        assert_eq!((figures.start_seconds, figures.block_count), (2.0, 3));
        assert_eq!((figures.delay_seconds.p50, figures.delay_seconds.p99), (0.5, 1.5));
        assert_eq!(figures.node_delay_seconds.p50, 0.1);
        assert_eq!((figures.site_copies, figures.bootstrap_site_copies), (1.5, 2.0));
        assert_eq!(figures.max_dials_per_second, 1.0);
    }

    #[test]
    fn block_that_never_arrives_counts_until_the_end_of_the_run() {
        let figures = compute_figures("", &[(1500, 11), (2250, 12), (3250, 13)]);
        assert_eq!(figures.delay_seconds.max, 6.0);
    }

    #[test]
    fn node_does_not_count_between_a_fault_and_catching_up() {
        let event = "{ at = '2500ms', action = 'wipe', target = 'node' }";
        let figures = compute_figures(event, &[(1500, 11), (2250, 12), (3900, 13), (4200, 14)]);
        assert_eq!((figures.block_count, figures.delay_seconds.max), (2, 0.25));
    }
}
