//! Draws the chain, the peers and the nodes of one seed.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use chainsync::units::{ByteRate, ByteSize, TimeSpan};
use chainsync_core::{Anchor, Config, NATIVE_SCHEME, wire};
use chainsync_testbed::behavior::{Behavior, Checksums, Script, ScriptedPeer};
use chainsync_testbed::chain::{
    AnchorKind, Backend, BlockTree, BodySize, ChainDescription, ChainPlan, Distribution,
    HeaderFault, ProtocolKind, Reorg,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::FaultKind;
use crate::{Attachment, Fault, HostId, NodeFault, NodeSettings, Setup, create_address};

/// The host of the honest peer that the liveness phase relies on.
pub(super) const RELIABLE_PEER: usize = 0;
/// An adequately fast peer delivers the headers and one body in this time.
const ADEQUATE_SECONDS: f64 = 20.0;
/// Round trips that connecting and asking for those headers may take.
const ROUND_TRIP_ALLOWANCE: f64 = 16.0;
pub(super) const MAX_ROUND_TRIP_SECONDS: f64 = 0.3;
/// What remains of [`ADEQUATE_SECONDS`] for the bytes.
pub(super) const TRANSFER_SECONDS: f64 =
    ADEQUATE_SECONDS - ROUND_TRIP_ALLOWANCE * MAX_ROUND_TRIP_SECONDS;

/// The kinds of [`Parameters::draw_script`] that need no work. The last is honest.
pub(super) const NON_MINING_KINDS: [usize; 15] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 13, 14, 15, 16, 17];
const HOSTILE_KIND_COUNT: usize = 17;
/// The largest error of a wall clock: ten years.
const MAX_CLOCK_ERROR_SECONDS: f64 = 3.2e8;

/// Draws from `range` so that each order of magnitude is equally likely.
pub(super) fn draw_logarithmic(rng: &mut SmallRng, range: RangeInclusive<f64>) -> f64 {
    rng.random_range(range.start().ln()..=range.end().ln()).exp()
}

pub(super) fn draw_duration(rng: &mut SmallRng, seconds: RangeInclusive<f64>) -> Duration {
    Duration::from_millis((1000.0 * draw_logarithmic(rng, seconds)) as u64)
}

pub(super) fn draw_item<T: Copy>(rng: &mut SmallRng, items: &[T]) -> T {
    items[rng.random_range(0..items.len())]
}

pub(super) fn draw_step(rng: &mut SmallRng) -> Duration {
    Duration::from_millis(draw_item(rng, &[2, 5, 10, 10, 20, 20, 20, 20]))
}

/// Creates the peer of `script`, and draws its checksums. An honest one has none if it is of 0.4.0.
pub(super) fn create_peer(
    tree: &Arc<BlockTree>,
    script: Script,
) -> anyhow::Result<Arc<ScriptedPeer>> {
    use Checksums::{Absent, Valid, Wrong};
    let mut rng = SmallRng::seed_from_u64(tree.plan().seed.rotate_left(32) ^ !script.seed);
    let choices =
        if script.behavior.is_honest() { [Valid, Valid, Absent] } else { [Valid, Wrong, Absent] };
    ScriptedPeer::new(tree, Script { checksums: draw_item(&mut rng, &choices), ..script })
}

/// A fault whose time is drawn together with the setup.
#[derive(Clone, Debug)]
pub(super) struct PlannedFault {
    pub at: Duration,
    pub kind: FaultKind,
    pub host: HostId,
    pub fault: Fault,
}

/// What the phases of a seed need beyond its [`Setup`].
#[derive(Debug)]
pub(super) struct Parameters {
    pub tree: Arc<BlockTree>,
    pub chaos_duration: Duration,
    /// Whether liars have forks that pass the work rule. Only the hold stops those, so no fault cuts
    /// off the reliable peer.
    pub is_contested: bool,
    /// Bytes per second at which the reliable peer is adequately fast for one node.
    pub rate: f64,
    pub anchor: Anchor,
    pub planned_faults: Vec<PlannedFault>,
    /// Kinds that would break an assumption of the promises together with `planned_faults`.
    pub excluded_kinds: Vec<FaultKind>,
    /// The highest block that no honest reorg replaces.
    pub stable_height: u64,
    pub has_small_spool: bool,
    pub node_count: usize,
}

pub(super) fn draw_seed(seed: u64, rng: &mut SmallRng) -> anyhow::Result<(Parameters, Setup)> {
    let chaos_duration = draw_duration(rng, 3.0..=60.0);
    let plan = draw_chain(seed, rng, chaos_duration);
    let mut parameters = Parameters::draw(rng, plan, chaos_duration)?;
    let peers = parameters.draw_scripts(rng)?;
    let setup = parameters.draw_setup(rng, peers);
    if !parameters.is_contested {
        parameters.plan_clock_faults(rng, setup.peers.len(), None);
    }
    Ok((parameters, setup))
}

fn draw_chain(seed: u64, rng: &mut SmallRng, chaos_duration: Duration) -> ChainPlan {
    let protocol = if rng.random_bool(0.7) { ProtocolKind::Native } else { ProtocolKind::Bitcoin };
    let blocks = if rng.random_bool(0.85) { 20.0..=1500.0 } else { 1900.0..=7000.0 };
    let blocks = draw_logarithmic(rng, blocks) as u64;
    let max_mean = if protocol == ProtocolKind::Native { 1e6 } else { 5e5 };
    let distributions =
        [Distribution::Fixed, Distribution::Lognormal, Distribution::Ramp, Distribution::Step];
    let body_size = BodySize {
        distribution: draw_item(rng, &distributions),
        mean: ByteSize(draw_logarithmic(rng, 300.0..=max_mean) as u64),
        max: None,
    };
    let mut chain = ChainDescription::new(protocol, blocks, body_size);
    chain.confirmation_depth = draw_item(rng, &[0, 1, 6, 6, 20, 100, 100]).min(blocks / 2);
    if rng.random_bool(0.3) {
        chain.block_interval = Some(TimeSpan(draw_duration(rng, 0.2..=10.0)));
        chain.growth_duration = Some(TimeSpan(chaos_duration.mul_f64(rng.random_range(0.2..2.0))));
    }
    let reorgs = draw_reorgs(rng, &chain, chaos_duration);
    ChainPlan { seed, chain, reorgs, has_signers: false }
}

pub(super) fn draw_reorgs(
    rng: &mut SmallRng,
    chain: &ChainDescription,
    chaos_duration: Duration,
) -> Vec<Reorg> {
    let reorg_count = if rng.random_bool(0.3) { rng.random_range(1..=3) } else { 0 };
    let mut draw_reorg = |_| Reorg {
        at: TimeSpan(chaos_duration.mul_f64(rng.random())),
        depth: rng.random_range(0..=chain.confirmation_depth),
    };
    let mut reorgs: Vec<_> = (0..reorg_count).map(&mut draw_reorg).collect();
    reorgs.sort_by_key(|reorg| reorg.at.0);
    reorgs
}

fn draw_anchor(rng: &mut SmallRng, tree: &BlockTree, stable_height: u64) -> Anchor {
    let branch = &tree.honest_branches()[0];
    let heights = [stable_height * 9 / 10, stable_height, rng.random_range(1..=stable_height)];
    let height = draw_item(rng, &heights);
    let kinds = [AnchorKind::MinWork, AnchorKind::MinWork, AnchorKind::Checkpoint];
    let kind = if tree.plan().has_signers { AnchorKind::Signed } else { draw_item(rng, &kinds) };
    let mut anchor = branch.create_anchor(kind, height);
    if rng.random_bool(0.3) {
        let stride = draw_item(rng, &[7, 100, 500, 2000]).max(height as usize / 50);
        let heights = (0..=rng.random_range(height / 2..=height)).step_by(stride).skip(1);
        anchor.checkpoints.extend(heights.map(|height| (height, branch.get_hash(height))));
    }
    anchor
}

impl Parameters {
    /// Generates the chain of `plan`, and draws the anchor and the number of nodes.
    pub(super) fn draw(
        rng: &mut SmallRng,
        plan: ChainPlan,
        chaos_duration: Duration,
    ) -> anyhow::Result<Self> {
        let ChainDescription { blocks, confirmation_depth, .. } = plan.chain;
        let stable_height = if plan.reorgs.is_empty() && !plan.has_signers {
            blocks
        } else {
            blocks - confirmation_depth
        };
        let tree = Arc::new(BlockTree::open(plan, Backend::MemoryWithoutBodies)?);
        let is_contested = rng.random_bool(0.2);
        Ok(Self {
            anchor: draw_anchor(rng, &tree, stable_height),
            tree,
            chaos_duration,
            is_contested,
            rate: 0.0,
            planned_faults: Vec::new(),
            excluded_kinds: Vec::new(),
            stable_height,
            has_small_spool: rng.random_bool(0.2),
            node_count: if is_contested || rng.random_bool(0.8) {
                1
            } else {
                rng.random_range(2..=4)
            },
        })
    }

    /// Replaces the anchor by one that lists the signers, and leaves blocks for them to sign.
    pub(super) fn draw_signed_anchor(&mut self, rng: &mut SmallRng) {
        let ChainDescription { blocks, confirmation_depth, .. } = self.tree.plan().chain;
        self.stable_height = blocks - confirmation_depth;
        let signed = self.tree.honest_branches()[0].create_anchor(AnchorKind::Signed, 1);
        self.anchor =
            Anchor { signers: signed.signers, ..draw_anchor(rng, &self.tree, self.stable_height) };
    }

    /// Draws `rate`, the links of `peers`, and the nodes.
    pub(super) fn draw_setup(
        &mut self,
        rng: &mut SmallRng,
        peers: Vec<Arc<ScriptedPeer>>,
    ) -> Setup {
        self.rate = self.draw_rate(rng, &peers);
        let peers: Vec<_> = (peers.into_iter().enumerate())
            .map(|(host, peer)| (self.draw_attachment(rng, host, &peer), peer))
            .map(|(attachment, peer)| (peer, attachment))
            .collect();
        let nodes = (0..self.node_count).map(|index| {
            let mut node = self.draw_node(rng, peers.len());
            node.0.switches_protocol = self.tree.plan().seed.rotate_right(index as u32) & 1 == 1;
            for (host, address) in node.0.config.addresses.iter_mut().enumerate() {
                let protocol = peers.get(host).map(|(peer, _)| peer.script().protocol);
                if protocol.unwrap_or(self.select_protocol(host as u64))
                    == wire::ProtocolKind::Native
                {
                    address.insert_str(0, NATIVE_SCHEME);
                }
            }
            node
        });
        let nodes = nodes.collect();
        Setup {
            tree: self.tree.clone(),
            peers,
            nodes,
            step: draw_step(rng),
            checks_every_step: true,
        }
    }

    /// Returns what the host with `seed` speaks. On a Bitcoin chain, that is the native protocol for
    /// none, half or all of the hosts. With signers, the reliable peer needs it for their signatures.
    pub(super) fn select_protocol(&self, seed: u64) -> wire::ProtocolKind {
        let plan = self.tree.plan();
        let fraction =
            draw_item(&mut SmallRng::seed_from_u64(plan.seed), &[0.0, 0.0, 0.5, 0.5, 1.0]);
        let is_native = plan.chain.protocol != ProtocolKind::Native
            && ((plan.has_signers && seed == 0)
                || SmallRng::seed_from_u64(!plan.seed ^ seed << 32).random_bool(fraction));
        if is_native { wire::ProtocolKind::Native } else { wire::ProtocolKind::Chain }
    }

    /// Draws a time in the chaos phase.
    pub(super) fn draw_time(&self, rng: &mut SmallRng) -> Duration {
        self.chaos_duration.mul_f64(rng.random())
    }

    pub(super) fn plan_fault(&mut self, at: Duration, kind: FaultKind, host: HostId, fault: Fault) {
        self.planned_faults.push(PlannedFault { at, kind, host, fault });
    }

    /// Steps the wall clock of `node_host` forward by any time, or back by up to `max_lag`. The last
    /// step corrects it.
    pub(super) fn plan_clock_faults(
        &mut self,
        rng: &mut SmallRng,
        node_host: HostId,
        max_lag: Option<Duration>,
    ) {
        let max_lag_seconds = max_lag.map_or(MAX_CLOCK_ERROR_SECONDS, |lag| lag.as_secs_f64());
        let step_count = draw_item(rng, &[0, 0, 0, 0, 0, 2, 2, 4]);
        let mut at = if rng.random() { Duration::ZERO } else { self.draw_time(rng) };
        for remaining_count in (0..step_count).rev() {
            let seconds = match remaining_count {
                0 => 0.0,
                _ if rng.random() => draw_logarithmic(rng, 1.0..=MAX_CLOCK_ERROR_SECONDS),
                _ => -draw_logarithmic(rng, 1.0..=MAX_CLOCK_ERROR_SECONDS).min(max_lag_seconds),
            };
            let fault = Fault::Node(NodeFault::SetClockOffset(seconds as i64));
            self.plan_fault(at, FaultKind::StepClock, node_host, fault);
            at += self.draw_time(rng) / 2;
        }
    }

    fn draw_scripts(&self, rng: &mut SmallRng) -> anyhow::Result<Vec<Arc<ScriptedPeer>>> {
        let max_count = if rng.random_bool(0.9) { 14.0 } else { 50.0 };
        let count = draw_logarithmic(rng, 1.5..=max_count) as usize;
        let honest_fraction = draw_item(rng, &[0.0, 0.3, 0.7]);
        // A few kinds in one seed find more bugs than all kinds in every seed.
        let kinds: Vec<_> = (0..draw_item(rng, &[1, 2, 4, 14]))
            .map(|_| rng.random_range(0..HOSTILE_KIND_COUNT))
            .collect();
        let reliable =
            Script { protocol: self.select_protocol(0), ..Script::new(0, Behavior::Honest {}) };
        let mut peers = vec![create_peer(&self.tree, reliable)?];
        for seed in 1..count as u64 {
            let is_invalid = |peer: &&Arc<ScriptedPeer>| is_invalid_block(peer);
            let kind = match draw_item(rng, &kinds) {
                _ if self.is_contested && seed == 1 => 10,
                _ if rng.random_bool(honest_fraction) => usize::MAX,
                12 if peers.iter().filter(is_invalid).count() >= 2 => 2,
                kind => kind,
            };
            let mut script = self.draw_script(rng, seed, kind);
            let mut peer = create_peer(&self.tree, script)?;
            if !self.is_contested && self.can_forge_commit(&peer) {
                let Behavior::Fork { fork_blocks: Some(fork_blocks), .. } = &mut script.behavior
                else {
                    continue;
                };
                *fork_blocks = self.tree.plan().chain.confirmation_depth;
                if *fork_blocks == 0 {
                    continue;
                }
                peer = create_peer(&self.tree, script)?;
            }
            peers.push(peer);
        }
        Ok(peers)
    }

    /// Whether a node that reaches only `peer` is right to commit a block of its branch.
    fn can_forge_commit(&self, peer: &ScriptedPeer) -> bool {
        let fork_height = match peer.script().behavior {
            Behavior::Fork { fork_height, .. } => fork_height,
            Behavior::LowWork { .. } => 0,
            _ => return false,
        };
        let ChainDescription { blocks, confirmation_depth, .. } = self.tree.plan().chain;
        let Some(branch) = peer.own_branch() else { return false };
        let honest_work = self.tree.honest_branches()[0].get_total_work(blocks);
        let is_served = |height: &u64| branch.get_total_work(*height) < honest_work;
        let tip_height = (0..=branch.tip_height()).rfind(is_served).unwrap_or(0);
        fork_height >= self.anchor.last_checkpoint_height()
            && tip_height > fork_height + confirmation_depth
            && self.anchor.is_satisfied_by(tip_height, branch.get_total_work(tip_height))
    }

    pub(super) fn draw_script(&self, rng: &mut SmallRng, seed: u64, kind: usize) -> Script {
        let mut script = Script::new(seed, self.draw_behavior(rng, kind));
        script.protocol = self.select_protocol(seed);
        let blocks = self.tree.plan().chain.blocks;
        let draw_time = |rng: &mut SmallRng| TimeSpan(self.draw_time(rng));
        script.start_at = rng.random_bool(0.15).then(|| draw_time(rng));
        if !script.behavior.is_honest() {
            script.honest_until = rng.random_bool(0.25).then(|| draw_time(rng));
        }
        if !matches!(script.behavior, Behavior::InvalidBlock { .. }) {
            script.first_height = rng.random_bool(0.15).then(|| rng.random_range(0..=blocks));
            script.last_height = rng.random_bool(0.15).then(|| rng.random_range(0..=blocks));
        }
        script
    }

    fn draw_behavior(&self, rng: &mut SmallRng, kind: usize) -> Behavior {
        let ChainDescription { blocks, protocol, .. } = self.tree.plan().chain;
        let probability = draw_item(rng, &[0.02, 0.02, 0.2, 1.0]);
        let depth = draw_logarithmic(rng, 1.0..=self.stable_height as f64 + 1.0) as u64 - 1;
        let fork_heights = [self.stable_height - depth, rng.random_range(0..=self.stable_height)];
        let fork_height = draw_item(rng, &fork_heights);
        let fork_blocks =
            1 + ((blocks - fork_height + 8) as f64 * rng.random_range(0.0..1.3)) as u64;
        let faults =
            [HeaderFault::Pow, HeaderFault::Link, HeaderFault::Difficulty, HeaderFault::Timestamp];
        match kind {
            0 => {
                let heights = [blocks + 1, 2 * blocks, 1 << 40, i64::MAX as u64 - 100_000];
                Behavior::FakeTip { claimed_height: Some(draw_item(rng, &heights)) }
            }
            1 => Behavior::Silent {},
            2 => Behavior::Stall {},
            3 => Behavior::Drip { drip_rate: ByteRate(draw_logarithmic(rng, 100.0..=1e5) as u64) },
            4 if fork_blocks.is_multiple_of(2) => Behavior::LateReply {},
            4 => Behavior::Withhold { probability },
            5 => Behavior::HoldHead {},
            6 => Behavior::NotFound { probability },
            7 => Behavior::CorruptBody { probability, is_transient: false },
            8 if fork_blocks.is_multiple_of(2) => Behavior::BreakOff { stalls: probability > 0.1 },
            8 => Behavior::Truncate { probability },
            9 => {
                let height = Some(rng.random_range(1..=blocks));
                Behavior::BadHeader { height, fault: draw_item(rng, &faults) }
            }
            11 if protocol == ProtocolKind::Native => {
                let fork_blocks = Some(rng.random_range(1..=3 * blocks));
                Behavior::LowWork {
                    fork_blocks,
                    inflate_claim: fork_blocks.is_some_and(|count| count % 2 == 0),
                }
            }
            10 | 11 => Behavior::create_fork(fork_height, fork_blocks, rng.random()),
            12 => Behavior::InvalidBlock { fork_height, fork_blocks },
            13 => Behavior::Flood {},
            14 if fork_blocks.is_multiple_of(3) => Behavior::RepeatHeaders {},
            14 if fork_blocks % 3 == 1 => {
                Behavior::Announce { announce_rate: ByteRate((1e5 * probability) as u64 + 1) }
            }
            14 => Behavior::Spam {},
            15 => Behavior::Tarpit {},
            16 => Behavior::FakeMember {
                announces_ahead: rng.random(),
                forged_importer_count: draw_item(rng, &[0, 1, 16]),
            },
            _ => Behavior::Honest {},
        }
    }

    /// Draws a rate that is adequate, and that moves the whole chain in at most 40 s.
    pub(super) fn draw_rate(&self, rng: &mut SmallRng, peers: &[Arc<ScriptedPeer>]) -> f64 {
        let (branch, rules) = (&self.tree.honest_branches()[0], self.tree.rules());
        // A heavier branch must be fetched and executed before the honest one may win.
        let invalid_branches = peers.iter().filter(|peer| is_invalid_block(peer));
        let branches = invalid_branches.filter_map(|peer| peer.own_branch()).chain([branch]);
        let stride = rules.protocol.capabilities().header_stride as u64;
        let fetch_count = if self.has_small_spool { 2 } else { 1 };
        let max_length = rules.chain.max_body_length() as u64;
        let bytes: u64 =
            branches.map(|it| it.tip_height() * stride * fetch_count + max_length).sum();
        let total_bytes = branch.get_total_body_bytes(branch.tip_height()) as f64;
        (bytes as f64 / TRANSFER_SECONDS).max(total_bytes / draw_logarithmic(rng, 1.0..=40.0))
    }

    /// Returns the uplink at which a peer is adequately fast for all nodes at once.
    pub(super) fn compute_adequate_uplink(&self) -> f64 {
        self.rate * self.node_count as f64
    }

    /// Returns the downlink at which the fair share of each of `host_count` hosts is adequate.
    pub(super) fn compute_adequate_downlink(&self, host_count: usize) -> f64 {
        self.rate * 2.0 * host_count as f64
    }

    fn draw_attachment(&self, rng: &mut SmallRng, host: usize, peer: &ScriptedPeer) -> Attachment {
        let rate = match peer.script().behavior {
            _ if host == RELIABLE_PEER => self.compute_adequate_uplink(),
            Behavior::Flood {} | Behavior::Spam {} => {
                (self.rate * draw_logarithmic(rng, 0.1..=10.0)).min(1e6)
            }
            Behavior::Honest {} => self.rate * draw_logarithmic(rng, 0.01..=3.0),
            _ => self.rate * draw_logarithmic(rng, 0.03..=100.0),
        };
        let round_trip = draw_duration(rng, 0.002..=MAX_ROUND_TRIP_SECONDS);
        Attachment { downlink: 1e8, ..Attachment::new(rate, round_trip) }
    }

    pub(super) fn draw_node(
        &self,
        rng: &mut SmallRng,
        peer_count: usize,
    ) -> (NodeSettings, Attachment) {
        let (chain, host_count) = (&*self.tree.rules().chain, peer_count + self.node_count);
        let listed_count = if self.node_count > 1 { host_count } else { peer_count };
        let addresses = (0..listed_count).map(|host| create_address(host).to_string()).collect();
        let mut config = Config::new(self.anchor.clone(), addresses);
        config.confirmation_depth = self.tree.plan().chain.confirmation_depth;
        config.is_serving = self.node_count > 1 || rng.random_bool(0.3);
        config.retain_blocks = rng.random_bool(0.3).then(|| draw_item(rng, &[0, 1, 10, 300]));
        config.seed = rng.random();
        config.max_peers = config.max_peers.max(listed_count);
        if !self.is_contested && rng.random_bool(0.15) {
            config.max_peers = rng.random_range(listed_count.div_ceil(2)..=listed_count);
        }
        if rng.random_bool(0.3) {
            config.staging_quota = chain.max_body_length() as u64 * draw_item(rng, &[2, 8, 64]);
        }
        if self.has_small_spool {
            config.header_spool_quota = draw_item(rng, &[0, 20_000, 200_000]);
        }
        let mut settings = NodeSettings::new(config);
        let factor = draw_item(rng, &[1, 1, 2, 8, 100]);
        settings.memory_budget = settings.compute_minimum_budget(chain) * factor;
        settings.execution_rate = self.rate * draw_logarithmic(rng, 3.0..=1000.0);
        settings.disk_rate = self.rate * draw_logarithmic(rng, 30.0..=1000.0);
        settings.persist_interval = draw_duration(rng, 0.0005..=2.0);
        settings.commit_latency = draw_duration(rng, 0.001..=0.2);
        settings.worker_jitter = draw_duration(rng, 0.0005..=0.05);
        let downlink = self.compute_adequate_downlink(host_count);
        let uplink = (self.rate * draw_logarithmic(rng, 0.3..=10.0)).max(1e6);
        let mesh_round_trip = Some(draw_duration(rng, 0.002..=0.1));
        (
            settings,
            Attachment { downlink, mesh_round_trip, ..Attachment::new(uplink, Duration::ZERO) },
        )
    }
}

pub(super) fn is_invalid_block(peer: &ScriptedPeer) -> bool {
    matches!(peer.script().behavior, Behavior::InvalidBlock { .. })
}
