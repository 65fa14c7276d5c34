//! Draws the seeds in which liars mine their best forks, and any fault may hide the honest chain.

use std::sync::Arc;
use std::time::Duration;

use chainsync::units::{ByteSize, TimeSpan};
use chainsync_testbed::behavior::{Behavior, Script, ScriptedPeer};
use chainsync_testbed::chain::{
    BodySize, ChainDescription, ChainPlan, Distribution, ProtocolKind, Strategy,
};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use super::FaultKind;
use super::draw::{
    NON_MINING_KINDS, Parameters, draw_duration, draw_item, draw_logarithmic, draw_reorgs,
};
use crate::{Fault, Setup};

/// A chain that runs in real time grows this long beyond the chaos phase.
const LIVENESS_GROWTH: Duration = Duration::from_secs(50);
/// Bounds the time to generate a branch with unlimited work.
const MAX_FORK_LENGTH: u64 = 1500;

/// What keeps forged blocks from being committed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Defense {
    /// The default work rule, against liars with this fraction of the honest work rate.
    WorkRule(f64),
    /// Two of three signers that honest peers speak for, against liars with any work rate and one
    /// stolen key.
    Signers,
    /// The same with signers that are nodes.
    RealSigners,
}

pub(super) fn draw_seed(
    seed: u64,
    rng: &mut SmallRng,
    defense: Defense,
) -> anyhow::Result<(Parameters, Setup)> {
    let chaos_duration = draw_duration(rng, 10.0..=120.0);
    let plan = draw_chain(seed, rng, defense, chaos_duration);
    let mut parameters = Parameters::draw(rng, plan, chaos_duration)?;
    (parameters.is_contested, parameters.node_count) = (false, 1);
    let peers = draw_peers(rng, &parameters, defense)?;
    let mut setup = parameters.draw_setup(rng, peers.clone());
    let settings = &mut setup.nodes[0].0;
    let config = &mut settings.config;
    let mut is_listed = peers.iter().map(|peer| !peer.script().inbound);
    config.addresses.retain(|_| is_listed.next() == Some(true));
    config.addresses.shuffle(rng);
    config.is_serving |= config.addresses.len() < peers.len();
    config.max_peers = config.max_peers.min(draw_item(rng, &[8, 50, 50]));
    let minimum_budget = settings.compute_minimum_budget(&*parameters.tree.rules().chain);
    settings.memory_budget = settings.memory_budget.max(minimum_budget);
    plan_eclipses(rng, &mut parameters, &peers);
    // The work rule reads the clock, and allows for as much error as the chain's timestamps have.
    let drift = parameters.tree.rules().chain.max_future_drift();
    parameters.plan_clock_faults(rng, peers.len(), (defense != Defense::Signers).then_some(drift));
    Ok((parameters, setup))
}

pub(super) fn draw_chain(
    seed: u64,
    rng: &mut SmallRng,
    defense: Defense,
    chaos_duration: Duration,
) -> ChainPlan {
    let has_signers = defense == Defense::Signers;
    let is_native = rng.random_bool(0.65);
    let protocol = if is_native { ProtocolKind::Native } else { ProtocolKind::Bitcoin };
    let mean = ByteSize(draw_logarithmic(rng, 200.0..=20_000.0) as u64);
    let body_size = BodySize { distribution: Distribution::Lognormal, mean, max: None };
    let blocks = draw_logarithmic(rng, 400.0..=3000.0) as u64;
    let mut chain = ChainDescription::new(protocol, blocks, body_size);
    if !matches!(defense, Defense::WorkRule(_)) {
        chain.confirmation_depth = draw_item(rng, &[1, 6, 100, 100]);
    }
    let mut reorgs = Vec::new();
    if is_native && rng.random_bool(0.6) {
        let interval = Some(TimeSpan(Duration::from_secs(1)));
        (chain.target_interval, chain.block_interval) = (interval, interval);
        // Signers are synced only while the chain grows, and followers only after them.
        let growth =
            if defense == Defense::RealSigners { 10 * LIVENESS_GROWTH } else { LIVENESS_GROWTH };
        chain.growth_duration = Some(TimeSpan(chaos_duration + growth));
    } else {
        reorgs = draw_reorgs(rng, &chain, chaos_duration);
    }
    ChainPlan { seed, chain, reorgs, has_signers }
}

/// Draws the reliable peer, up to three forgers, and a list of up to 1,000 addresses around them.
fn draw_peers(
    rng: &mut SmallRng,
    parameters: &Parameters,
    defense: Defense,
) -> anyhow::Result<Vec<Arc<ScriptedPeer>>> {
    let create_peer = |script: Script| {
        let protocol = parameters.select_protocol(script.seed);
        super::draw::create_peer(&parameters.tree, Script { protocol, ..script })
    };
    let honest = Script::new(0, Behavior::Honest {});
    let mut peers = vec![create_peer(honest)?];
    for index in 0..draw_item(rng, &[1, 2, 3]) {
        let behavior = draw_fork(rng, parameters, defense, index == 0);
        let mut script = Script::new(rng.random::<u32>().into(), behavior);
        script.inbound = rng.random_bool(0.2);
        script.honest_until = rng.random_bool(0.2).then(|| TimeSpan(parameters.draw_time(rng)));
        peers.push(create_peer(script)?);
    }
    let mut fillers = peers[1..].to_vec();
    for _ in 0..draw_item(rng, &[0, 0, 1, 3, 8]) {
        let kind = draw_item(rng, &NON_MINING_KINDS);
        peers.push(create_peer(parameters.draw_script(rng, peers.len() as u64, kind))?);
    }
    fillers.extend([
        create_peer(Script { last_height: Some(0), ..honest })?,
        create_peer(Script { start_at: Some(TimeSpan(Duration::MAX)), ..honest })?,
        create_peer(Script::new(0, Behavior::Silent {}))?,
    ]);
    let max_count = match rng.random_range(0..100) {
        0..3 => 1000,
        3..20 => 100,
        _ => 1,
    };
    let count = rng.random_range(1..=max_count).max(peers.len());
    peers.resize_with(count, || fillers[rng.random_range(0..fillers.len())].clone());
    Ok(peers)
}

pub(super) fn draw_fork(
    rng: &mut SmallRng,
    parameters: &Parameters,
    defense: Defense,
    is_first: bool,
) -> Behavior {
    let min_height = parameters.anchor.last_checkpoint_height().max(1);
    let heights = [min_height, rng.random_range(min_height..=parameters.stable_height)];
    let (mut fork_height, mut strategy) =
        (draw_item(rng, &heights), draw_item(rng, &Strategy::ALL));
    let (work_rate, mut restarts) = match defense {
        Defense::WorkRule(work_rate) => (work_rate, rng.random_bool(0.3)),
        Defense::Signers | Defense::RealSigners => (draw_logarithmic(rng, 0.6..=10.0), false),
    };
    // Against a correct work rule, no strategy does better than this one.
    if is_first && defense != Defense::Signers && rng.random() {
        (fork_height, strategy, restarts) = (min_height, Strategy::Steady, true);
    }
    Behavior::Fork {
        fork_height,
        fork_blocks: Some(MAX_FORK_LENGTH),
        work_rate: Some(work_rate),
        strategy: Some(strategy),
        restarts,
        inflate_claim: rng.random_bool(0.2),
    }
}

/// Takes every peer but the forgers away from the node, from the start or later, for any time.
pub(super) fn plan_eclipses(
    rng: &mut SmallRng,
    parameters: &mut Parameters,
    peers: &[Arc<ScriptedPeer>],
) {
    let outages = [
        (FaultKind::KillPeer, Fault::SetDown as fn(bool) -> Fault),
        (FaultKind::PausePeer, Fault::SetPaused),
        (FaultKind::PartitionPeer, |is_cut| Fault::SetPartition(2 * usize::from(is_cut))),
    ];
    for _ in 0..draw_item(rng, &[0, 1, 1, 1, 2, 3]) {
        let starts = [
            Duration::ZERO,
            Duration::ZERO,
            draw_duration(rng, 0.05..=5.0),
            parameters.draw_time(rng),
        ];
        let (start, (kind, create_fault)) = (draw_item(rng, &starts), draw_item(rng, &outages));
        let end = start + parameters.draw_time(rng).mul_f64(1.5);
        for (host, peer) in peers.iter().enumerate() {
            if !matches!(peer.script().behavior, Behavior::Fork { .. }) {
                parameters.plan_fault(start, kind, host, create_fault(true));
                parameters.plan_fault(end, kind, host, create_fault(false));
            }
        }
    }
}
