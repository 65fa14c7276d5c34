//! Draws the seeds of the `forks`, `outages`, `compound`, `slowest`, `many-honest` and `full-link`
//! profiles: fast liars with anchored forks race one slow honest peer.
//!
//! The forks pass the work rule, and the node has no signers. The hold must stop them, since the honest
//! proof takes less than 20 s and no outage is longer than 2.5 s.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use chainsync::units::{ByteRate, ByteSize, TimeSpan};
use chainsync_core::Anchor;
use chainsync_core::wire::MAX_HEADER_COUNT;
use chainsync_testbed::behavior::{Behavior, Script, ScriptedPeer};
use chainsync_testbed::chain::{
    AnchorKind, Backend, BlockTree, BodySize, ChainDescription, ChainPlan, Distribution,
    ProtocolKind,
};
use rand::Rng;
use rand::rngs::SmallRng;

use super::FaultKind;
use super::draw::{
    MAX_ROUND_TRIP_SECONDS, Parameters, RELIABLE_PEER, TRANSFER_SECONDS, create_peer,
    draw_duration, draw_item, draw_logarithmic, draw_reorgs, draw_step, is_invalid_block,
};
use crate::{Attachment, Fault, HostId, NodeFault, NodeSettings, Setup};

/// The ranges from which the honest peer's path and outages are drawn.
#[derive(Debug)]
pub(super) struct HonestPeerRanges {
    round_trip_seconds: RangeInclusive<f64>,
    outage_counts: &'static [usize],
    outage_seconds: RangeInclusive<f64>,
    /// The honest peer has connected by this time.
    first_outage_seconds: f64,
    /// What its round trips leave of the promised 20 s for the bytes of its proof.
    transfer_seconds: f64,
}

/// A distant peer, with short outages in half of the seeds.
pub(super) const DISTANT_PEER: HonestPeerRanges = HonestPeerRanges {
    round_trip_seconds: 0.05..=MAX_ROUND_TRIP_SECONDS,
    outage_counts: &[0, 0, 0, 1, 1, 2],
    outage_seconds: 0.02..=2.0 - 3.0 * MAX_ROUND_TRIP_SECONDS,
    first_outage_seconds: 1.0,
    transfer_seconds: TRANSFER_SECONDS,
};
/// A near peer, with an outage that may come before it has sent any header.
pub(super) const NEAR_PEER: HonestPeerRanges = HonestPeerRanges {
    round_trip_seconds: 0.001..=0.03,
    outage_counts: &[1, 1, 2],
    outage_seconds: 1.7..=2.5,
    first_outage_seconds: 0.2,
    transfer_seconds: TRANSFER_SECONDS,
};
/// A peer without outages, which is so near that its bytes may take nearly all of the 20 s.
pub(super) const SLOWEST_PEER: HonestPeerRanges = HonestPeerRanges {
    round_trip_seconds: 0.001..=0.01,
    outage_counts: &[0],
    transfer_seconds: 19.8,
    ..NEAR_PEER
};
/// A peer at any distance, without outages.
const STEADY_PEER: HonestPeerRanges = HonestPeerRanges {
    round_trip_seconds: 0.002..=MAX_ROUND_TRIP_SECONDS,
    outage_counts: &[0],
    ..DISTANT_PEER
};
/// The least time between two outages, so that they do not form a longer one.
const OUTAGE_INTERVAL_SECONDS: f64 = 4.0;
/// The kind of [`Race::draw_script`] whose heavier branch fails execution.
const INVALID_BLOCK_KIND: usize = 8;
/// The faults that touch neither headers nor connections, which half of the compound races leave out.
const UNRELATED_KINDS: [FaultKind; 3] =
    [FaultKind::SlowDisk, FaultKind::CorruptBody, FaultKind::RestartExecutor];

/// The least probability of each complication of a race, such as a slow clock or a small spool.
#[derive(Clone, Copy, Debug)]
pub(super) struct MinProbability(f64);

impl MinProbability {
    /// Each complication has only its own probability.
    pub(super) const NONE: Self = Self(0.0);
    /// The hold's faults have needed three or four complications at once.
    pub(super) const COMPOUND: Self = Self(0.5);

    fn draw_bool(self, rng: &mut SmallRng, probability: f64) -> bool {
        rng.random_bool(probability.max(self.0))
    }

    /// Whether a complication that has no probability of its own is added.
    fn draw_extra(self, rng: &mut SmallRng) -> bool {
        self.0 > 0.0 && rng.random_bool(self.0)
    }

    fn draw_absence(self, rng: &mut SmallRng, probability: f64) -> bool {
        rng.random_bool(probability.min(1.0 - self.0))
    }
}

/// The peers whose headers compete with the honest proof for a slow downlink.
#[derive(Clone, Copy, Debug)]
pub(super) enum LinkLoad {
    /// 8 to 48 more peers with the whole honest chain.
    HonestPeers,
    /// 4 to 16 more liars, each with its own fork.
    Forks,
}

/// The choices that the chain, the peers and the faults of one seed share.
#[derive(Debug)]
struct Race {
    parameters: Parameters,
    ranges: &'static HonestPeerRanges,
    min_probability: MinProbability,
    /// The time in which the honest peer's uplink carries its proof.
    proof_seconds: f64,
    /// Times at which the honest peer is cut off.
    outage_count: usize,
    /// The least height of a chain that has `min_chain_work`.
    anchor_height: u64,
}

pub(super) fn draw_seed(
    seed: u64,
    rng: &mut SmallRng,
    ranges: &'static HonestPeerRanges,
    min_probability: MinProbability,
) -> anyhow::Result<(Parameters, Setup)> {
    let race = Race::draw(seed, rng, ranges, min_probability, None)?;
    let peers = race.draw_peers(rng)?;
    Ok(draw_setup(rng, race, peers))
}

/// Draws a race in which the node's downlink is little faster than the honest peer's uplink. The
/// downlink stays slow for the chaos phase, which outlasts the hold's deadline.
pub(super) fn draw_loaded_seed(
    seed: u64,
    rng: &mut SmallRng,
    load: LinkLoad,
) -> anyhow::Result<(Parameters, Setup)> {
    let block_counts = match load {
        LinkLoad::HonestPeers => 4000.0..=20_000.0,
        LinkLoad::Forks => 500.0..=7000.0,
    };
    let mut race = Race::draw(seed, rng, &STEADY_PEER, MinProbability::NONE, Some(block_counts))?;
    race.parameters.chaos_duration = draw_duration(rng, 30.0..=60.0);
    let mut peers = race.draw_peers(rng)?;
    let first_added_host = peers.len();
    race.add_load_peers(rng, load, &mut peers)?;
    let downlink = race.compute_proof_rate(&peers) * draw_logarithmic(rng, 2.0..=8.0);
    let (mut parameters, mut setup) = draw_setup(rng, race, peers);
    for (_, attachment) in &mut setup.peers[first_added_host..] {
        attachment.uplink = downlink * draw_logarithmic(rng, 0.3..=100.0);
    }
    let (node_host, end) = (setup.peers.len(), parameters.chaos_duration);
    for (at, rate) in [(Duration::ZERO, downlink), (end, setup.nodes[0].1.downlink)] {
        parameters.plan_fault(at, FaultKind::ThrottleDownlink, node_host, Fault::SetDownlink(rate));
    }
    Ok((parameters, setup))
}

fn draw_setup(
    rng: &mut SmallRng,
    mut race: Race,
    peers: Vec<Arc<ScriptedPeer>>,
) -> (Parameters, Setup) {
    race.parameters.rate = race.parameters.draw_rate(rng, &peers);
    let proof_rate = race.compute_proof_rate(&peers);
    race.parameters.rate = race.parameters.rate.max(proof_rate);
    let attach = |(host, peer): (HostId, Arc<ScriptedPeer>)| {
        let attachment = draw_attachment(rng, host, &peer, proof_rate, race.ranges);
        (peer, attachment)
    };
    let peers: Vec<_> = peers.into_iter().enumerate().map(attach).collect();
    let (mut settings, mut attachment) = race.parameters.draw_node(rng, peers.len());
    attachment.downlink *= draw_logarithmic(rng, 1.0..=300.0);
    race.plan_outages(rng, peers.len());
    race.plan_lies(rng, &peers);
    race.plan_reloads(rng, peers.len(), &mut settings);
    race.plan_late_start(rng, peers.len(), &settings);
    let (tree, nodes) = (race.parameters.tree.clone(), vec![(settings, attachment)]);
    let setup = Setup { tree, peers, nodes, step: draw_step(rng), checks_every_step: true };
    race.plan_slow_clock(rng.clone(), setup.peers.len());
    (race.parameters, setup)
}

fn draw_chain(
    seed: u64,
    rng: &mut SmallRng,
    duration: Duration,
    block_counts: Option<RangeInclusive<f64>>,
) -> ChainPlan {
    let protocol = if rng.random_bool(0.6) { ProtocolKind::Native } else { ProtocolKind::Bitcoin };
    let blocks = if rng.random_bool(0.6) { 200.0..=2000.0 } else { 2000.0..=7000.0 };
    let blocks = block_counts.unwrap_or(blocks);
    let mean = ByteSize(draw_logarithmic(rng, 200.0..=5000.0) as u64);
    let body_size = BodySize { distribution: Distribution::Fixed, mean, max: None };
    let mut chain =
        ChainDescription::new(protocol, draw_logarithmic(rng, blocks) as u64, body_size);
    chain.confirmation_depth = draw_item(rng, &[0, 1, 6, 6, 20, 40]);
    if rng.random_bool(0.35) {
        chain.block_interval = Some(TimeSpan(draw_duration(rng, 0.2..=5.0)));
        chain.growth_duration = Some(TimeSpan(duration));
    }
    let reorgs = draw_reorgs(rng, &chain, duration);
    ChainPlan { seed, chain, reorgs, has_signers: false }
}

fn draw_attachment(
    rng: &mut SmallRng,
    host: HostId,
    peer: &ScriptedPeer,
    proof_rate: f64,
    ranges: &HonestPeerRanges,
) -> Attachment {
    let (factors, round_trips) = match peer.script().behavior {
        _ if host == RELIABLE_PEER => (1.0..=1.0, ranges.round_trip_seconds.clone()),
        Behavior::Fork { .. } if host == 1 => (2.0..=1000.0, 0.002..=0.05),
        Behavior::Fork { .. } | Behavior::LowWork { .. } => (0.3..=1000.0, 0.002..=0.1),
        Behavior::InvalidBlock { .. } => (1.0..=1000.0, 0.002..=0.1),
        // A peer with a part of the honest chain, or with none, cannot end the race.
        _ if peer.script().last_height.is_some() => (0.1..=1000.0, 0.002..=0.3),
        _ => (0.05..=4.0, 0.002..=0.3),
    };
    let uplink = proof_rate * draw_logarithmic(rng, factors);
    Attachment { downlink: 1e8, ..Attachment::new(uplink, draw_duration(rng, round_trips)) }
}

impl Race {
    fn draw(
        seed: u64,
        rng: &mut SmallRng,
        ranges: &'static HonestPeerRanges,
        min_probability: MinProbability,
        block_counts: Option<RangeInclusive<f64>>,
    ) -> anyhow::Result<Self> {
        let outage_count = draw_item(rng, ranges.outage_counts);
        let max_seconds = ranges.transfer_seconds - 2.0 * outage_count as f64;
        let proof_seconds = max_seconds * rng.random_range(0.2..1.3_f64).min(1.0);
        let chaos_duration =
            Duration::from_secs_f64(proof_seconds + 4.0 * (1 + outage_count) as f64);
        // An early liveness phase puts the whole race under the progress promise.
        let is_early = outage_count == 0 && seed.is_multiple_of(4);
        let chaos_duration = if is_early { Duration::from_millis(500) } else { chaos_duration };
        let plan = draw_chain(seed, rng, chaos_duration, block_counts);
        let stable_height = plan.chain.blocks - plan.chain.confirmation_depth;
        let tree = Arc::new(BlockTree::open(plan, Backend::MemoryWithoutBodies)?);
        let anchor_height = rng.random_range(1..=stable_height * 9 / 10);
        let branch = &tree.honest_branches()[0];
        let mut anchor: Anchor = branch.create_anchor(AnchorKind::MinWork, anchor_height);
        if rng.random_bool(0.25) {
            let stride = draw_item(rng, &[50, 500, 2000]);
            let heights = (0..=rng.random_range(0..=anchor_height / 2)).step_by(stride).skip(1);
            anchor.checkpoints.extend(heights.map(|height| (height, branch.get_hash(height))));
        }
        let parameters = Parameters {
            tree,
            chaos_duration,
            is_contested: true,
            rate: 0.0,
            anchor,
            planned_faults: Vec::new(),
            excluded_kinds: match min_probability.draw_extra(rng) {
                true => UNRELATED_KINDS.into(),
                false => Vec::new(),
            },
            stable_height,
            has_small_spool: min_probability.draw_bool(rng, 0.25),
            node_count: 1,
        };
        Ok(Self { parameters, ranges, min_probability, proof_seconds, outage_count, anchor_height })
    }

    fn draw_time(&self, rng: &mut SmallRng) -> Duration {
        Duration::from_secs_f64(self.proof_seconds * rng.random::<f64>())
    }

    fn draw_peers(&self, rng: &mut SmallRng) -> anyhow::Result<Vec<Arc<ScriptedPeer>>> {
        let tree = &self.parameters.tree;
        let mut peers = vec![create_peer(tree, Script::new(0, Behavior::Honest {}))?];
        for seed in 1..=draw_item(rng, &[1, 1, 2, 3]) {
            let mut script = Script::new(seed, self.draw_fork(rng));
            script.start_at = rng.random_bool(0.15).then(|| TimeSpan(2 * self.draw_time(rng)));
            script.honest_until = rng.random_bool(0.15).then(|| TimeSpan(self.draw_time(rng) / 8));
            peers.push(create_peer(tree, script)?);
        }
        if self.min_probability.draw_extra(rng) {
            let script = self.draw_script(rng, peers.len() as u64, INVALID_BLOCK_KIND);
            peers.push(create_peer(tree, script)?);
        }
        let kinds: Vec<_> =
            (0..draw_item(rng, &[1, 2, 4])).map(|_| rng.random_range(0..9)).collect();
        for _ in 0..draw_item(rng, &[0, 0, 1, 1, 2, 3, 5, 8, 30]) {
            let mined_count = peers.iter().filter(|peer| peer.own_branch().is_some()).count();
            let kind = draw_item(rng, &kinds);
            let is_limited = mined_count >= 6 || peers.iter().any(|peer| is_invalid_block(peer));
            let kind = if kind >= 7 && is_limited { 0 } else { kind };
            peers.push(create_peer(tree, self.draw_script(rng, peers.len() as u64, kind))?);
        }
        Ok(peers)
    }

    /// In half of the seeds, the added honest peers start during the proof, so that a fork leads.
    fn add_load_peers(
        &self,
        rng: &mut SmallRng,
        load: LinkLoad,
        peers: &mut Vec<Arc<ScriptedPeer>>,
    ) -> anyhow::Result<()> {
        let (counts, start_at) = match load {
            LinkLoad::HonestPeers => {
                (8..=48, rng.random_bool(0.5).then(|| TimeSpan(self.draw_time(rng) / 2)))
            }
            LinkLoad::Forks => (4..=16, None),
        };
        for _ in 0..rng.random_range(counts) {
            let behavior = match load {
                LinkLoad::HonestPeers => Behavior::Honest {},
                LinkLoad::Forks => self.draw_fork(rng),
            };
            let script = Script { start_at, ..Script::new(peers.len() as u64, behavior) };
            peers.push(create_peer(&self.parameters.tree, script)?);
        }
        Ok(())
    }

    /// Draws a fork that reaches the anchor's height and is deeper than `confirmation_depth`.
    fn draw_fork(&self, rng: &mut SmallRng) -> Behavior {
        let ChainDescription { blocks, confirmation_depth, .. } = self.parameters.tree.plan().chain;
        let min_height = self.parameters.anchor.last_checkpoint_height();
        let max_height = self.parameters.stable_height - 2;
        let depth = draw_logarithmic(rng, 1.0..=(max_height - min_height) as f64) as u64;
        let heights = [min_height, max_height - depth, rng.random_range(min_height..=max_height)];
        let fork_height = draw_item(rng, &heights);
        let min_tip_height = self.anchor_height.max(fork_height + confirmation_depth + 1);
        let tip_heights = [blocks - 1, rng.random_range(min_tip_height..blocks), min_tip_height];
        let fork_blocks = draw_item(rng, &tip_heights) - fork_height;
        Behavior::create_fork(fork_height, fork_blocks, rng.random_bool(0.3))
    }

    /// Draws a peer that interferes with the honest proof.
    fn draw_script(&self, rng: &mut SmallRng, seed: u64, kind: usize) -> Script {
        let ChainDescription { blocks, protocol, .. } = self.parameters.tree.plan().chain;
        let prefix_height = Some(rng.random_range(0..blocks));
        let hostile_at = Some(TimeSpan(self.draw_time(rng) / 2));
        let drip_rate = ByteRate(draw_logarithmic(rng, 50.0..=5000.0) as u64);
        let (behavior, last_height, honest_until) = match kind {
            1 => (Behavior::FakeTip { claimed_height: None }, prefix_height, None),
            2 => (Behavior::Silent {}, None, None),
            3 => (Behavior::Silent {}, None, hostile_at),
            4 => (Behavior::Drip { drip_rate }, None, hostile_at.filter(|_| rng.random())),
            5 => (Behavior::Stall {}, prefix_height, None),
            6 => (Behavior::Honest {}, prefix_height, None),
            7 if protocol == ProtocolKind::Native => {
                let fork_blocks = Some(rng.random_range(1..=2 * blocks));
                (Behavior::LowWork { fork_blocks, inflate_claim: rng.random() }, None, None)
            }
            INVALID_BLOCK_KIND => {
                let fork_height = rng.random_range(0..=self.parameters.stable_height);
                let fork_blocks = blocks - fork_height + rng.random_range(1..=8);
                (Behavior::InvalidBlock { fork_height, fork_blocks }, None, None)
            }
            _ => (Behavior::FakeTip { claimed_height: None }, Some(0), None),
        };
        Script { last_height, honest_until, ..Script::new(seed, behavior) }
    }

    /// Returns the uplink that carries the honest headers in `proof_seconds`. Each outage may void
    /// one reply.
    fn compute_proof_rate(&self, peers: &[Arc<ScriptedPeer>]) -> f64 {
        let tree = &self.parameters.tree;
        let height = tree.honest_branches().iter().map(|it| it.tip_height()).max().unwrap_or(0);
        let fetch_count = 1 + u64::from(self.parameters.has_small_spool);
        // The branch that fails execution may have displaced the honest headers once.
        let fetch_count = fetch_count + u64::from(peers.iter().any(|peer| is_invalid_block(peer)));
        let lost_count = self.outage_count as u64 * height.min(MAX_HEADER_COUNT.into());
        let stride = tree.rules().protocol.capabilities().header_stride as u64;
        let body_length = tree.plan().chain.compute_max_body_length();
        ((height * fetch_count + lost_count) * stride + body_length) as f64 / self.proof_seconds
    }

    fn plan_outages(&mut self, rng: &mut SmallRng, node_host: HostId) {
        let mut at = Duration::from_secs_f64(self.ranges.first_outage_seconds);
        let interrupts_handshake = self.min_probability.draw_extra(rng);
        for index in 0..self.outage_count {
            at += self.draw_time(rng).mul_f64(rng.random::<f64>() / self.outage_count as f64);
            if index == 0 && interrupts_handshake {
                at =
                    Duration::from_secs_f64(self.ranges.first_outage_seconds * rng.random::<f64>());
            }
            let end = at + draw_duration(rng, self.ranges.outage_seconds.clone());
            let outages = [
                (FaultKind::KillPeer, Fault::SetDown as fn(bool) -> Fault),
                (FaultKind::PausePeer, Fault::SetPaused),
                (FaultKind::PartitionPeer, |is_cut| Fault::SetPartition(is_cut.into())),
                (FaultKind::BusyPeer, Fault::SetBusy),
            ];
            if let Some((kind, create_fault)) = outages.get(rng.random_range(0..=outages.len())) {
                self.parameters.plan_fault(at, *kind, RELIABLE_PEER, create_fault(true));
                self.parameters.plan_fault(end, *kind, RELIABLE_PEER, create_fault(false));
            } else {
                let fault = Fault::Node(NodeFault::ResetConnections);
                self.parameters.plan_fault(at, FaultKind::ResetConnections, node_host, fault);
            }
            at += Duration::from_secs_f64(OUTAGE_INTERVAL_SECONDS);
        }
    }

    /// Cuts the node off from the start, so that its first dials fail and the liars are back first.
    fn plan_late_start(&mut self, rng: &mut SmallRng, node_host: HostId, settings: &NodeSettings) {
        if self.outage_count > 0 || settings.config.max_peers < node_host || rng.random_bool(0.7) {
            return;
        }
        let end = self.parameters.chaos_duration.mul_f64(rng.random_range(0.0..0.5));
        if rng.random() {
            self.parameters.plan_fault(
                Duration::ZERO,
                FaultKind::PartitionNode,
                node_host,
                Fault::SetPartition(2),
            );
            self.parameters.plan_fault(
                end,
                FaultKind::PartitionNode,
                node_host,
                Fault::SetPartition(0),
            );
            return;
        }
        for host in 0..node_host {
            self.parameters.plan_fault(
                Duration::ZERO,
                FaultKind::KillPeer,
                host,
                Fault::SetDown(true),
            );
            self.parameters.plan_fault(end, FaultKind::KillPeer, host, Fault::SetDown(false));
        }
        // These would bring a liar back before the honest peer.
        self.parameters.excluded_kinds.push(FaultKind::KillPeer);
    }

    /// Sets the node's clock back by any time, from the start until some time in the chaos phase or
    /// its end. A part of the honest chain is then ahead of the clock.
    fn plan_slow_clock(&mut self, mut rng: SmallRng, node_host: HostId) {
        if self.min_probability.draw_absence(&mut rng, 0.8) {
            return;
        }
        let chain = &self.parameters.tree.rules().chain;
        let block_count = self.parameters.tree.plan().chain.blocks as f64;
        let lag =
            chain.block_interval().mul_f64(draw_logarithmic(&mut rng, 1.0..=2.0 * block_count));
        let ends = [self.parameters.chaos_duration, self.parameters.draw_time(&mut rng)];
        for (at, seconds) in [(Duration::ZERO, lag.as_secs()), (draw_item(&mut rng, &ends), 0)] {
            let fault = Fault::Node(NodeFault::SetClockOffset(-(seconds as i64)));
            self.parameters.plan_fault(at, FaultKind::StepClock, node_host, fault);
        }
    }

    /// Makes liars claim the honest tip, whatever they serve.
    fn plan_lies(&mut self, rng: &mut SmallRng, peers: &[(Arc<ScriptedPeer>, Attachment)]) {
        for _ in 0..draw_item(rng, &[0, 0, 1, 4, 16]) {
            let (at, host) = (self.draw_time(rng), rng.random_range(1..peers.len()));
            // A node rightly stalls if the only source of a heavier branch withdraws it.
            if is_invalid_block(&peers[host].0) {
                continue;
            }
            let fault = Fault::SendClaim(peers[RELIABLE_PEER].0.create_claim(at));
            self.parameters.plan_fault(at, FaultKind::ClaimHonestTip, host, fault);
        }
    }

    fn plan_reloads(&mut self, rng: &mut SmallRng, node_host: HostId, settings: &mut NodeSettings) {
        if self.min_probability.draw_bool(rng, 0.2) {
            let height = rng.random_range(1..=self.anchor_height.div_ceil(4));
            let checkpoint = self.parameters.tree.honest_branches()[0].get_id(height);
            let fault = Fault::Node(NodeFault::AddCheckpoint(checkpoint));
            self.parameters.plan_fault(
                self.draw_time(rng),
                FaultKind::AddCheckpoint,
                node_host,
                fault,
            );
        }
        // A reload adds addresses beyond `max_peers`, unless the node starts with them.
        if node_host > 2 && self.min_probability.draw_bool(rng, 0.3) {
            let config = &mut settings.config;
            config.max_peers = rng.random_range(node_host.div_ceil(2).max(2)..node_host);
            let addresses = config.addresses.clone();
            if !self.min_probability.draw_extra(rng) {
                config.addresses.truncate(config.max_peers);
            }
            let at = Duration::from_millis(100) + self.draw_time(rng) / 4;
            let fault = Fault::Node(NodeFault::SetAddresses(addresses));
            self.parameters.plan_fault(at, FaultKind::AddAddresses, node_host, fault);
        }
    }
}
