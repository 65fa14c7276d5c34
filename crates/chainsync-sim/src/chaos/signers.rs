//! The seeds in which three real signers and their followers face liars with unlimited work.
//!
//! Every node lists the liars, which also dial in and replay what signers have said. At most one
//! signer is deceived at a time, which is all that two of three can survive.

use std::sync::Arc;
use std::time::Duration;

use chainsync_core::wire::{self, Heartbeat};
use chainsync_core::{NATIVE_SCHEME, SyncState};
use chainsync_testbed::behavior::{Behavior, Script, ScriptedPeer};
use chainsync_testbed::chain::signers::{SIGNER_COUNT, STOLEN_KEY_INDEX, get_signing_key};
use rand::Rng;
use rand::rngs::SmallRng;

use super::draw::{
    NON_MINING_KINDS, Parameters, RELIABLE_PEER, create_peer, draw_duration, draw_item,
};
use super::forgers::{self, Defense};
use super::{FaultKind, LIVENESS_TIMEOUT, POLL_INTERVAL, Run, SYNCED_TIMEOUT, has_full_throughput};
use crate::check::{Verdict, require};
use crate::{Fault, HostId, NodeFault, Setup, create_address};

/// The first liar, which deceives signers.
const DECEIVER: HostId = 1;
/// The partition of a node that only that liar reaches.
const ECLIPSE_PARTITION: usize = 3;

/// What is wrong with the signers of one seed, besides the faults of any node.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Threat {
    /// One after another has the liar as a source, until it is wiped.
    Deceptions,
    /// The liars have one key, and may deceive its signer too.
    StolenKey,
    /// Their clocks step by any time.
    ClockSteps,
}

pub(super) fn draw_seed(seed: u64, rng: &mut SmallRng) -> anyhow::Result<(Parameters, Setup)> {
    let threat = draw_item(rng, &[Threat::Deceptions, Threat::StolenKey, Threat::ClockSteps]);
    let is_long = threat == Threat::Deceptions && rng.random_bool(0.5);
    let chaos_duration = draw_duration(rng, if is_long { 90.0..=160.0 } else { 5.0..=90.0 });
    let plan = forgers::draw_chain(seed, rng, Defense::RealSigners, chaos_duration);
    let mut parameters = Parameters::draw(rng, plan, chaos_duration)?;
    parameters.draw_signed_anchor(rng);
    parameters.is_contested = false;
    parameters.node_count = SIGNER_COUNT + draw_item(rng, &[1, 1, 2]);
    let peers = draw_peers(rng, &parameters, threat)?;
    let mut setup = parameters.draw_setup(rng, peers.clone());
    assign_roles(rng, &mut setup);
    forgers::plan_eclipses(rng, &mut parameters, &peers);
    let first_follower = peers.len() + SIGNER_COUNT;
    for host in peers.len()..peers.len() + parameters.node_count {
        if host >= first_follower || threat == Threat::ClockSteps {
            parameters.plan_clock_faults(rng, host, None);
        }
        if host >= first_follower && rng.random_bool(0.3) {
            let start = parameters.draw_time(rng);
            let end = start + parameters.draw_time(rng);
            plan_eclipse(&mut parameters, host, start..end);
        }
    }
    if threat != Threat::ClockSteps {
        plan_deceptions(rng, &mut parameters, &setup, threat);
    }
    Ok((parameters, setup))
}

/// Draws the reliable peer, up to two forgers, and a few other liars.
fn draw_peers(
    rng: &mut SmallRng,
    parameters: &Parameters,
    threat: Threat,
) -> anyhow::Result<Vec<Arc<ScriptedPeer>>> {
    let honest =
        Script { protocol: parameters.select_protocol(0), ..Script::new(0, Behavior::Honest {}) };
    let mut scripts = vec![honest];
    for _ in 0..draw_item(rng, &[1, 1, 2]) {
        let behavior = forgers::draw_fork(rng, parameters, Defense::RealSigners, false);
        let script = Script::new(rng.random::<u32>().into(), behavior);
        let protocols = [wire::ProtocolKind::Native, parameters.select_protocol(script.seed)];
        scripts.push(Script {
            protocol: draw_item(rng, &protocols),
            inbound: rng.random(),
            has_fleet_key: rng.random_bool(0.3),
            has_stolen_key: threat == Threat::StolenKey,
            ..script
        });
    }
    for _ in 0..draw_item(rng, &[0, 0, 1, 3]) {
        let kind = draw_item(rng, &NON_MINING_KINDS);
        scripts.push(parameters.draw_script(rng, scripts.len() as u64, kind));
    }
    scripts.into_iter().map(|script| create_peer(&parameters.tree, script)).collect()
}

/// Makes the first nodes signers, whose one source is the reliable peer. A second follower may
/// reach them only through the first.
fn assign_roles(rng: &mut SmallRng, setup: &mut Setup) {
    let (peer_count, node_count) = (setup.peers.len(), setup.nodes.len());
    let format_member = |index| format!("{NATIVE_SCHEME}{}", create_address(peer_count + index));
    let (is_chained, has_fleet_key) = (rng.random(), rng.random_bool(0.8));
    for (index, (settings, _)) in setup.nodes.iter_mut().enumerate() {
        let members = match index.checked_sub(SIGNER_COUNT) {
            None => 0..SIGNER_COUNT + draw_item(rng, &[0, 1]),
            Some(1) if is_chained => SIGNER_COUNT..node_count,
            Some(_) => 0..node_count,
        };
        let config = &mut settings.config;
        config.addresses.truncate(peer_count);
        config.addresses.extend(members.map(format_member));
        if index < SIGNER_COUNT {
            config.signing_key = Some(get_signing_key(index));
            config.sources = vec![config.addresses.remove(RELIABLE_PEER)];
        }
        if !has_fleet_key {
            settings.fleet_keys = Default::default();
        }
    }
}

fn plan_eclipse(parameters: &mut Parameters, host: HostId, time: std::ops::Range<Duration>) {
    for (at, partition) in [(time.start, ECLIPSE_PARTITION), (time.end, 0)] {
        for host in [host, DECEIVER] {
            parameters.plan_fault(at, FaultKind::EclipseNode, host, Fault::SetPartition(partition));
        }
    }
}

/// Gives signers the liar as a source, each until its operator wipes it. The next follows once the
/// heartbeats of the last are no longer fresh for any signer.
fn plan_deceptions(rng: &mut SmallRng, parameters: &mut Parameters, setup: &Setup, threat: Threat) {
    // That wipe would leave the executor on the liar's chain.
    parameters.excluded_kinds.push(FaultKind::WipeKeepingExecutor);
    let (peer_count, max_offset) = (setup.peers.len(), draw_item(rng, &[0, 0, 3, 20]));
    for host in peer_count..peer_count + SIGNER_COUNT {
        let offset = rng.random_range(-max_offset..=max_offset);
        for (at, seconds) in [(Duration::ZERO, offset), (parameters.chaos_duration, 0)] {
            let fault = Fault::Node(NodeFault::SetClockOffset(seconds));
            parameters.plan_fault(at, FaultKind::StepClock, host, fault);
        }
    }
    let gap = Duration::from_secs(Heartbeat::MAX_AGE_SECONDS + 2 * max_offset as u64);
    let mut start = if rng.random() { Duration::ZERO } else { draw_duration(rng, 0.1..=20.0) };
    let mut index = STOLEN_KEY_INDEX;
    while start < parameters.chaos_duration {
        let (host, config) = (peer_count + index, &setup.nodes[index].0.config);
        let end = start + draw_duration(rng, 2.0..=30.0);
        // The reliable peer is no longer among the addresses.
        let mut sources = vec![config.addresses[DECEIVER - 1].clone()];
        sources.extend(config.sources.iter().filter(|_| rng.random_bool(0.3)).cloned());
        let wipe = NodeFault::Wipe { keeps_executor: false };
        let mut faults = vec![(start, NodeFault::SetSources(sources))];
        faults.extend(rng.random_bool(0.7).then(|| (start, wipe.clone())));
        faults.extend([(end, NodeFault::SetSources(config.sources.clone())), (end, wipe)]);
        for (at, fault) in faults {
            parameters.plan_fault(at, FaultKind::DeceiveSigner, host, Fault::Node(fault));
        }
        if rng.random_bool(0.7) {
            plan_eclipse(parameters, host, start..end);
        }
        start = end + gap;
        if threat == Threat::Deceptions {
            index = (index + 1) % SIGNER_COUNT;
        }
    }
}

impl Run {
    /// Runs until all nodes are synced at once. A follower's commit is due once a quorum of signers
    /// has made it, so its 30 s include their agreement and the relaying.
    pub(super) fn run_signed_liveness_phase(&mut self) -> Verdict {
        let start = self.world.now();
        let final_height = self.compute_due_height(start);
        // For each node, since when it has had no reason not to be synced, and its missing bodies.
        let mut finished = vec![(None, 0); self.nodes.len()];
        loop {
            let (now, due_height) = (self.world.now(), self.compute_due_height(self.world.now()));
            let is_synced: Vec<_> = (self.world.nodes().iter())
                .map(|node| {
                    node.get_committed().height >= final_height
                        && node.status().is_some_and(|status| status.state == SyncState::Synced)
                })
                .collect();
            if !is_synced.contains(&false) {
                return Ok(());
            }
            let signers = &self.world.nodes()[..SIGNER_COUNT];
            let mut heights: Vec<_> = signers.iter().map(|it| it.get_committed().height).collect();
            heights.sort_unstable();
            let has_quorum =
                is_synced[..SIGNER_COUNT].iter().filter(|it| **it).count() > SIGNER_COUNT / 2;
            let is_fast = self.nodes.iter().all(|(settings, _)| has_full_throughput(settings));
            for (index, (finished_at, missing_count)) in finished.iter_mut().enumerate() {
                let is_signer = index < SIGNER_COUNT;
                let due_height = match is_signer {
                    true if self.reaches_reliable_peer(index) => due_height,
                    true => 0,
                    false => heights[SIGNER_COUNT / 2],
                };
                let node = &mut self.world.nodes_mut()[index];
                node.set_due_height(due_height);
                let status = node.status();
                let is_in_time = is_synced[index] || !is_fast || now < start + LIVENESS_TIMEOUT;
                require!(
                    is_in_time,
                    Progress,
                    "not synced within {LIVENESS_TIMEOUT:?}: {status:?}"
                );
                let count = status.map_or(0, |it| {
                    let offered_count = it.offered_tip.height.saturating_sub(it.downloaded_height);
                    it.count_backfill_blocks() + if is_signer { 0 } else { offered_count.max(16) }
                });
                let is_waiting = count < std::mem::replace(missing_count, count)
                    || node.get_committed().height + 16 < due_height
                    || node.get_committed().height < final_height
                    || !(is_signer || has_quorum);
                *finished_at =
                    (!is_waiting && !is_synced[index]).then(|| finished_at.unwrap_or(now));
                let is_late = finished_at.is_some_and(|at| now > at + SYNCED_TIMEOUT);
                require!(!is_late, Status, "node {index} is not synced: {status:?}");
            }
            self.world.run_until(now + POLL_INTERVAL)?;
        }
    }
}
