//! Seeded runs: a chaos phase with random faults, then a liveness phase with one honest peer.

mod draw;
mod faults;
mod forgers;
mod forks;
mod signers;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::{Config, PeerState, StallReason, SyncState};
use chainsync_testbed::behavior::ScriptedPeer;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::draw::{Parameters, PlannedFault, RELIABLE_PEER, draw_duration, is_invalid_block};
pub use self::faults::FaultKind;
use self::faults::{Injection, Target, draw_injection};
use self::forgers::Defense;
use self::forks::{DISTANT_PEER, LinkLoad, MinProbability, NEAR_PEER, SLOWEST_PEER};
use crate::check::{Verdict, require};
use crate::timeline::Timeline;
use crate::{
    Attachment, Fault, HostId, Node, NodeFault, NodeSettings, Rule, Setup, Violation, World,
    create_address,
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A node must report `synced` within this time of its last commit or backfilled body.
const SYNCED_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the liveness phase. The reliable peer transfers the whole chain in 40 s.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(900);
/// A synced node must look for other peers once its tip is this many block intervals old.
const OVERDUE_INTERVAL_COUNT: u32 = 5;
/// Long enough for the coordinator to drop what departed peers left.
const DRAIN_DURATION: Duration = Duration::from_secs(12);

/// What kind of run a seed draws.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// Any chain, peers and faults.
    Mixed,
    /// Fast liars with anchored forks race one slow honest peer.
    Forks,
    /// The same race, with a near honest peer that has outages.
    Outages,
    /// Either race with more faults. Half have a slow clock, a small spool, an invalid branch or a reload.
    Compound,
    /// The first race, with a near honest peer whose proof takes up to the promised 20 s.
    Slowest,
    /// The first race without outages, on a slow downlink that up to 48 more honest peers share.
    ManyHonest,
    /// The same with up to 16 more liars instead, whose distinct forks fill the downlink.
    FullLink,
    /// Liars mine with a quarter of the honest work rate, and any fault may hide the honest chain.
    QuarterRate,
    /// The same with a third, at which the work rule is expected to fail for rare seeds.
    ThirdRate,
    /// The same with half, as a control in which liars often succeed.
    HalfRate,
    /// The same with unlimited work and one stolen key, against a follower of ideal signers.
    Follower,
    /// The same against real signers and followers, which are wiped, eclipsed and deceived.
    Signers,
}

/// What seeds exercised.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Seeds that ran.
    pub seed_count: u64,
    /// Those on a Bitcoin chain.
    pub bitcoin_seed_count: u64,
    /// Those in which a node's best chain had more than `confirmation_depth` forged headers.
    pub exposed_seed_count: u64,
    /// Simulated time.
    pub virtual_time: Duration,
    /// Events that coordinators handled.
    pub event_count: u64,
    /// Final committed heights, summed over nodes.
    pub committed_count: u64,
    /// Injected faults.
    pub fault_counts: BTreeMap<FaultKind, u64>,
}

impl Statistics {
    /// Adds `other` to these totals.
    pub fn add(&mut self, other: &Self) {
        self.seed_count += other.seed_count;
        self.bitcoin_seed_count += other.bitcoin_seed_count;
        self.exposed_seed_count += other.exposed_seed_count;
        self.virtual_time += other.virtual_time;
        self.event_count += other.event_count;
        self.committed_count += other.committed_count;
        for (kind, count) in &other.fault_counts {
            *self.fault_counts.entry(*kind).or_default() += count;
        }
    }
}

/// Runs one seed of [`Profile::Mixed`].
pub fn run_seed(seed: u64) -> Result<Statistics, Violation> {
    run_profile_seed(Profile::Mixed, seed)
}

/// Runs one seed. The same profile, seed and code give the same result.
pub fn run_profile_seed(profile: Profile, seed: u64) -> Result<Statistics, Violation> {
    run_changed_seed(profile, seed, |_| {})
}

/// Runs one seed, after `change` has been applied to what it draws.
pub fn run_changed_seed(
    profile: Profile,
    seed: u64,
    change: fn(&mut Setup),
) -> Result<Statistics, Violation> {
    catch_panic(|| Run::new(profile, seed, change)?.run_phases())
}

/// Runs one seed without any signers that it would have, which may let its liars forge a commit.
pub fn run_seed_without_signers(profile: Profile, seed: u64) -> Result<Statistics, Violation> {
    run_changed_seed(profile, seed, |setup| {
        for (NodeSettings { config, .. }, _) in &mut setup.nodes {
            (config.anchor.signers, config.signing_key) = Default::default();
        }
    })
}

/// Runs `operation`, and converts its panic to a violation.
pub(crate) fn catch_panic<T>(operation: impl FnOnce() -> Verdict<T>) -> Verdict<T> {
    catch_unwind(AssertUnwindSafe(operation)).unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let evidence = text.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default().into();
        Err(Violation { rule: Rule::Panic, evidence })
    })
}

#[derive(Debug)]
struct Run {
    rng: SmallRng,
    parameters: Parameters,
    /// About half the number of random faults.
    fault_scale: RangeInclusive<f64>,
    peers: Vec<Arc<ScriptedPeer>>,
    peer_attachments: Vec<Attachment>,
    nodes: Vec<(NodeSettings, Attachment)>,
    world: World,
    /// Planned faults, undos and reorgs.
    scheduled: Timeline<(HostId, Fault)>,
    statistics: Statistics,
}

impl Run {
    fn new(profile: Profile, seed: u64, change: fn(&mut Setup)) -> Verdict<Self> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let draw = match profile {
            Profile::Mixed => draw::draw_seed(seed, &mut rng),
            Profile::Forks => forks::draw_seed(seed, &mut rng, &DISTANT_PEER, MinProbability::NONE),
            Profile::Outages => forks::draw_seed(seed, &mut rng, &NEAR_PEER, MinProbability::NONE),
            Profile::Slowest => {
                forks::draw_seed(seed, &mut rng, &SLOWEST_PEER, MinProbability::NONE)
            }
            Profile::ManyHonest => forks::draw_loaded_seed(seed, &mut rng, LinkLoad::HonestPeers),
            Profile::FullLink => forks::draw_loaded_seed(seed, &mut rng, LinkLoad::Forks),
            Profile::Compound => {
                let ranges = if rng.random() { &DISTANT_PEER } else { &NEAR_PEER };
                forks::draw_seed(seed, &mut rng, ranges, MinProbability::COMPOUND)
            }
            Profile::QuarterRate => forgers::draw_seed(seed, &mut rng, Defense::WorkRule(0.25)),
            Profile::ThirdRate => forgers::draw_seed(seed, &mut rng, Defense::WorkRule(1.0 / 3.0)),
            Profile::HalfRate => forgers::draw_seed(seed, &mut rng, Defense::WorkRule(0.5)),
            Profile::Follower => forgers::draw_seed(seed, &mut rng, Defense::Signers),
            Profile::Signers => signers::draw_seed(seed, &mut rng),
        };
        let (parameters, mut setup) = draw
            .map_err(|error| Violation { rule: Rule::Contract, evidence: format!("{error:#}") })?;
        change(&mut setup);
        tracing::debug!("{:?}\n{parameters:?}\nstep {:?}", setup.tree.plan(), setup.step);
        for (host, (peer, attachment)) in setup.peers.iter().enumerate() {
            tracing::debug!("host {host}: {:?} {attachment:?}", peer.script());
        }
        for (host, node) in (setup.peers.len()..).zip(&setup.nodes) {
            tracing::debug!("host {host}: {node:?}");
        }
        let (peers, peer_attachments) = setup.peers.iter().cloned().unzip();
        let is_bitcoin = !setup.tree.rules().protocol.capabilities().skeletons;
        let bitcoin_seed_count = is_bitcoin.into();
        Ok(Self {
            rng,
            parameters,
            fault_scale: if profile == Profile::Compound { 5.0..=100.0 } else { 1.0..=30.0 },
            peers,
            peer_attachments,
            nodes: setup.nodes.clone(),
            world: World::new(setup),
            scheduled: Timeline::default(),
            statistics: Statistics { seed_count: 1, bitcoin_seed_count, ..Statistics::default() },
        })
    }

    fn run_phases(mut self) -> Verdict<Statistics> {
        self.run_chaos_phase()?;
        self.restore_one_peer()?;
        match self.nodes[0].0.config.signing_key {
            Some(_) => self.run_signed_liveness_phase()?,
            None => self.run_liveness_phase()?,
        }
        for host in 0..self.peers.len() + self.nodes.len() {
            self.world.apply_fault(host, Fault::SetPartition(host))?;
            self.world.apply_fault(host, Fault::Node(NodeFault::ResetConnections))?;
        }
        self.world.run_until(self.world.now() + DRAIN_DURATION)?;
        self.statistics.virtual_time = self.world.now();
        for node in self.world.nodes() {
            let depth = node.settings().config.confirmation_depth;
            self.statistics.exposed_seed_count |=
                u64::from(node.metrics().max_forged_header_count > depth);
            self.statistics.event_count += node.metrics().event_count;
            self.statistics.committed_count += node.get_committed().height;
        }
        Ok(self.statistics)
    }

    fn run_chaos_phase(&mut self) -> Verdict {
        for (reorg_count, reorg) in (1..).zip(&self.parameters.tree.plan().reorgs) {
            *self.statistics.fault_counts.entry(FaultKind::Reorg).or_default() += 1;
            for host in 0..self.peers.len() {
                self.scheduled.push(reorg.at.0, (host, Fault::SetReorgCount(reorg_count)));
            }
        }
        for PlannedFault { at, kind, host, fault } in self.parameters.planned_faults.clone() {
            *self.statistics.fault_counts.entry(kind).or_default() += 1;
            self.scheduled.push(at, (host, fault));
        }
        let probability = self.rng.random_range(0.05..0.6);
        let is_allowed = |kind: &FaultKind| {
            (!self.parameters.is_contested || !kind.hides_honest_chain())
                && !self.parameters.excluded_kinds.contains(kind)
        };
        let kinds = FaultKind::DRAWN.into_iter().filter(is_allowed);
        let kinds: Vec<_> = kinds.filter(|_| self.rng.random_bool(probability)).collect();
        let end = self.parameters.chaos_duration;
        let max_gap = end.div_f64(draw::draw_logarithmic(&mut self.rng, self.fault_scale.clone()));
        let mut fault_at = max_gap.mul_f64(self.rng.random());
        while self.world.now() < end {
            self.world.run_until(end.min(fault_at).min(self.scheduled.next_time()))?;
            while let Some((_, (host, fault))) = self.scheduled.pop_due(self.world.now()) {
                self.world.apply_fault(host, fault)?;
            }
            if fault_at <= self.world.now() {
                fault_at += max_gap.mul_f64(self.rng.random());
                kinds.choose(&mut self.rng).map_or(Ok(()), |kind| self.inject_fault(*kind))?;
            }
        }
        Ok(())
    }

    fn inject_fault(&mut self, kind: FaultKind) -> Verdict {
        let index = self.rng.random_range(0..self.nodes.len());
        let (settings, attachment) = (&self.nodes[index].0, self.nodes[index].1);
        let committed_height = self.world.nodes()[index].get_committed().height;
        let target =
            Target { host: self.peers.len() + index, settings, attachment, committed_height };
        let (parameters, peers) = (&self.parameters, &self.peer_attachments);
        let injection = draw_injection(&mut self.rng, kind, parameters, peers, &target);
        let Some(Injection { host, fault, undo }) = injection else { return Ok(()) };
        *self.statistics.fault_counts.entry(kind).or_default() += 1;
        let undo_at = self.world.now() + draw_duration(&mut self.rng, 0.02..=20.0);
        undo.into_iter().for_each(|undo| self.scheduled.push(undo_at, (host, undo)));
        self.world.apply_fault(host, fault)
    }

    /// Repairs the nodes and the reliable peer, and stops most other honest peers. Liars stay as
    /// they are, except that a heavier branch must be available: a node stalls without its bodies.
    fn restore_one_peer(&mut self) -> Verdict {
        let is_needed = |host: HostId| {
            host == RELIABLE_PEER || self.peers.get(host).is_none_or(|peer| is_invalid_block(peer))
        };
        while let Some((_, (host, fault))) = self.scheduled.pop_due(Duration::MAX / 2) {
            if is_needed(host) || matches!(fault, Fault::SetReorgCount(_)) {
                self.world.apply_fault(host, fault)?;
            }
        }
        let keeps_honest_peers = self.rng.random_bool(0.2);
        for (host, peer) in self.peers.iter().enumerate() {
            if is_needed(host) {
                let uplink = self.parameters.compute_adequate_uplink();
                let uplink = uplink.max(self.peer_attachments[host].uplink);
                self.world.apply_fault(host, Fault::SetUplink(uplink))?;
            } else if peer.script().behavior.is_honest() && !keeps_honest_peers {
                self.world.apply_fault(host, Fault::SetDown(true))?;
            }
        }
        // A node that was down missed the operator's last command.
        self.world.run_until(self.world.now() + POLL_INTERVAL)?;
        if self.statistics.fault_counts.contains_key(&FaultKind::RejectValidBlock) {
            for host in (self.peers.len()..).take(self.nodes.len()) {
                self.world.apply_fault(host, Fault::Node(NodeFault::ClearInvalidBlocks))?;
            }
        }
        tracing::debug!("{:.3?} liveness phase", self.world.now());
        Ok(())
    }

    fn compute_due_height(&self, time: Duration) -> u64 {
        let (tree, anchor) = (&self.parameters.tree, &self.parameters.anchor);
        let tip_height = tree.compute_tip_height(tree.plan().reorgs.len(), time);
        (tip_height - tree.plan().chain.confirmation_depth).max(anchor.last_checkpoint_height())
    }

    /// Whether the progress promise counts the reliable peer as reachable. It does not while the node
    /// is synced without being connected to it, and its tip is not overdue.
    fn reaches_reliable_peer(&self, index: usize) -> bool {
        let node = &self.world.nodes()[index];
        let overdue_age =
            self.parameters.tree.rules().chain.block_interval() * OVERDUE_INTERVAL_COUNT;
        let address = create_address(RELIABLE_PEER).to_string();
        node.status().is_none_or(|status| status.state != SyncState::Synced)
            || node.metrics().tip_age >= overdue_age
            || (self.world.get_peers(index).iter())
                .any(|peer| peer.address.ends_with(&address) && peer.state == PeerState::Connected)
    }

    /// Runs until every node is synced.
    fn run_liveness_phase(&mut self) -> Verdict {
        let (start, final_height) = (self.world.now(), self.compute_due_height(Duration::MAX));
        let mut finished_at = vec![None; self.nodes.len()];
        let mut backfill_counts = vec![0; self.nodes.len()];
        let mut is_synced = vec![false; self.nodes.len()];
        while is_synced.contains(&false) {
            let (now, due_height) = (self.world.now(), self.compute_due_height(self.world.now()));
            for index in 0..self.nodes.len() {
                self.stop_wall_clock(index)?;
                self.resolve_deep_fork(index)?;
                self.resolve_advanced_executor(index, final_height)?;
                let is_commit_due = self.reaches_reliable_peer(index);
                let node = &mut self.world.nodes_mut()[index];
                node.set_due_height(if is_commit_due { due_height } else { 0 });
                // With a long block interval, the tip does not become overdue during a run.
                is_synced[index] |= !is_commit_due && now > start + 2 * SYNCED_TIMEOUT;
                let status = node.status();
                require!(
                    is_synced[index]
                        || now < start + LIVENESS_TIMEOUT
                        || !has_full_throughput(node.settings()),
                    Progress,
                    "not synced within {LIVENESS_TIMEOUT:?}: {status:?}"
                );
                if node.get_committed().height >= final_height {
                    is_synced[index] |= status.is_some_and(|it| it.state == SyncState::Synced);
                    let backfill_count = status.map_or(0, |it| it.count_backfill_blocks());
                    if backfill_count
                        < std::mem::replace(&mut backfill_counts[index], backfill_count)
                    {
                        finished_at[index] = None;
                    }
                    let is_late = now > *finished_at[index].get_or_insert(now) + SYNCED_TIMEOUT;
                    require!(is_synced[index] || !is_late, Status, "not synced: {status:?}");
                }
            }
            self.world.run_until(now + POLL_INTERVAL)?;
        }
        Ok(())
    }

    /// Keeps the honest tip recent after the generated chain has ended, as further blocks would.
    fn stop_wall_clock(&mut self, index: usize) -> Verdict {
        let (tree, config) = (&self.parameters.tree, &self.nodes[index].0.config);
        // A follower ignores the age of its tip, and needs the time that its signers' clocks have.
        if !config.anchor.signers.is_empty() {
            return Ok(());
        }
        let growth_duration = tree.plan().chain.growth_duration.unwrap_or_default().0;
        let stop_at = growth_duration + config.get_max_tip_age(&*tree.rules().chain) / 2;
        let Some(excess) = self.world.now().checked_sub(stop_at) else { return Ok(()) };
        let fault = Fault::Node(NodeFault::SetClockOffset(-(excess.as_secs() as i64)));
        self.world.apply_fault(self.peers.len() + index, fault)
    }

    /// Acts as the operator of a wiped node whose executor is above `final_height`, which the honest
    /// chain will never confirm. A heavier branch had confirmed it. The remedy is a checkpoint.
    fn resolve_advanced_executor(&mut self, index: usize, final_height: u64) -> Verdict {
        let node: &Node = &self.world.nodes()[index];
        let stall_reason = node.status().and_then(|status| status.stall_reason.as_ref());
        let height = node.get_executor_height();
        let is_waiting = matches!(stall_reason, Some(StallReason::Executor { detail, .. })
            if detail.contains("above the commit limit"));
        let was_wiped = self.statistics.fault_counts.contains_key(&FaultKind::WipeKeepingExecutor);
        if !is_waiting || !was_wiped || height <= final_height {
            return Ok(());
        }
        let tree = &self.parameters.tree;
        let checkpoint = tree.honest_branches()[tree.plan().reorgs.len()].get_id(height);
        let fault = Fault::Node(NodeFault::AddCheckpoint(checkpoint));
        self.world.apply_fault(self.peers.len() + index, fault)
    }

    /// Acts as the operator of a node that rightly stalls: a branch with more work than the honest
    /// chain forks below its committed height. The remedy is a checkpoint above the fork.
    fn resolve_deep_fork(&mut self, index: usize) -> Verdict {
        let node: &Node = &self.world.nodes()[index];
        let stall_reason = node.status().and_then(|status| status.stall_reason.as_ref());
        let Some(&StallReason::DeepFork { fork_height, .. }) = stall_reason else { return Ok(()) };
        let tree = &self.parameters.tree;
        let reorg_count = tree.plan().reorgs.len();
        let honest = &tree.honest_branches()[reorg_count];
        let honest_work =
            honest.get_total_work(tree.compute_tip_height(reorg_count, self.world.now()));
        let mut branches = self.peers.iter().filter_map(|peer| peer.own_branch());
        let main_tip = node.status().map(|status| status.main_tip).unwrap_or_default();
        // A node that is on that branch itself would refuse the checkpoint.
        let is_justified = branches.any(|branch| {
            branch.find_invalid_height() == Some(fork_height + 1)
                && !branch.contains_block(main_tip)
                && branch.get_total_work(branch.tip_height()) > honest_work
        });
        if !is_justified {
            return Ok(());
        }
        let fault = NodeFault::AddCheckpoint(honest.get_id(fork_height + 1));
        self.world.apply_fault(self.peers.len() + index, Fault::Node(fault))
    }
}

/// Whether `settings` let a node use the reliable peer's rate. A small `staging_quota` allows only
/// a few bodies per round trip, and without a slot for each address a slower peer may keep its own.
fn has_full_throughput(NodeSettings { config, .. }: &NodeSettings) -> bool {
    let default = Config::new(config.anchor.clone(), Vec::new());
    config.staging_quota >= default.staging_quota && config.max_peers >= config.count_listed_peers()
}
