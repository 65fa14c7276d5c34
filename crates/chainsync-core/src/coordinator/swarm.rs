//! The relay policy for a node that syncs together with others.
//!
//! A *relay* is a peer that is itself downloading; any other peer is a *source*. Sources are asked
//! only for what no relay holds, at random so that nodes fetch different blocks. Relays are asked
//! mostly for rare blocks, so that every node soon has something that its neighbors lack. See
//! `journal/relay-policy.md`.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Coordinator;
use super::assignment::{Candidate, Outcome};
use crate::meter::Seconds;
use crate::peer::Peer;
use crate::tree::Result;
use crate::{PeerId, Storage};

/// A peer counts as a relay for this long after it showed that it is downloading.
const RELAY_MEMORY: Seconds = 20.0;
/// A peer that only refuses for this long is no relay, whatever it announces.
const MAX_RELAY_REFUSAL_TIME: Seconds = 3.0;
/// Least number of relays that send at once. More flows make each block take longer for each hop;
/// fewer leave the link idle between requests.
const MIN_FLOW_COUNT: usize = 8;
/// A fast link gets more flows, as long as a typical run still arrives within this time.
const TRANSFER_TIME: Seconds = 0.12;
/// A relay below this part of the download rate takes no flow.
const MIN_FLOW_FRACTION: f64 = 0.02;
/// Runs from which a choice is drawn. More make duplicates from sources rarer, and the first
/// commit later.
const CHOICE_COUNT: usize = 128;
/// Part of the requests to relays that ask for the lowest run instead of a rare one.
const LOWEST_RUN_FRACTION: f64 = 0.3;
/// The rarest of this many random runs is chosen.
const SAMPLE_COUNT: usize = 4;
/// Above 1, which biases the random choice from a source toward runs with less laxity.
const RANK_EXPONENT: f64 = 1.5;
/// How much later than due a run may be expected to arrive.
const SLACK: Seconds = 3.0;
/// A peer that has nothing to offer is not examined again for this long.
const RECHECK_DELAY: Seconds = 0.1;

impl<S: Storage> Coordinator<S> {
    pub(super) fn is_relay(&self, peer: &Peer) -> bool {
        peer.relayed_at.is_some_and(|at| self.now - at < RELAY_MEMORY)
            && peer.get_refusal_time() < MAX_RELAY_REFUSAL_TIME
    }

    pub(super) fn is_proven_source(&self, peer: &Peer) -> bool {
        !self.is_relay(peer) && peer.is_reliable()
    }

    /// Whether relays outnumber sources, so that the sources must be shared.
    pub(super) fn is_in_swarm(&self) -> bool {
        // Anybody can connect and claim to be downloading.
        let is_credible = |peer: &&Peer| !peer.is_inbound || peer.verified_bytes > 0;
        let relays = self.peers.values().filter(|peer| self.is_relay(peer));
        let relay_count = relays.filter(is_credible).count();
        let source_count = self.peers.values().filter(|peer| self.is_proven_source(peer)).count();
        self.config.is_serving && relay_count > source_count.max(1)
    }

    /// Whether a relay's transfer takes one of the few flows that share the downlink.
    pub(super) fn is_flowing(&self, peer: &Peer) -> bool {
        peer.is_sending_bodies(self.now)
            && peer.link.get_rate() > MIN_FLOW_FRACTION * self.bodies.peak_rate
    }

    pub(super) fn assign_in_swarm(
        &mut self,
        mut ids: Vec<PeerId>,
        candidates: &mut [Candidate],
    ) -> Result<()> {
        ids.shuffle(&mut self.rng);
        let relays = self.peers.values().filter(|peer| self.is_relay(peer));
        let mut flow_count = relays.filter(|peer| self.is_flowing(peer)).count();
        // Relays that announce blocks and then do not deliver must not keep the sources idle.
        let sources = self.peers.values().filter(|peer| self.is_proven_source(peer));
        let source_rate: f64 = sources.map(|peer| peer.link.get_rate()).sum();
        let are_relays_slow = source_rate > 2.0 * self.bodies.peak_rate;
        let affordable_count =
            self.bodies.peak_rate * TRANSFER_TIME / self.window.mean_length.max(250e3);
        let max_flow_count = MIN_FLOW_COUNT.max(affordable_count as usize);
        for id in ids {
            let peer = &self.peers[&id];
            let (is_relay, was_flowing) = (self.is_relay(peer), self.is_flowing(peer));
            if is_relay && flow_count - usize::from(was_flowing) >= max_flow_count {
                continue;
            }
            let outcome = self.fill_credit(id, candidates, |this, candidates| {
                let index = if is_relay {
                    this.choose_from_relay(id, candidates)
                } else {
                    let index = this.choose_from_source(id, candidates);
                    index.or_else(|| are_relays_slow.then(|| this.choose_run(id, candidates))?)
                };
                if index.is_none() {
                    this.peers.get_mut(&id).expect("the peer is connected").resume_at =
                        this.now + RECHECK_DELAY;
                }
                index
            })?;
            if outcome == Outcome::OutOfMemory {
                break;
            }
            flow_count +=
                usize::from(is_relay && !was_flowing && self.is_flowing(&self.peers[&id]));
        }
        Ok(())
    }

    /// Indices of the runs that the peer holds and can deliver without holding up commits.
    fn iter_timely_runs(
        &self,
        id: PeerId,
        candidates: &[Candidate],
    ) -> impl Iterator<Item = usize> {
        let peer = &self.peers[&id];
        let estimate =
            |peer: &Peer| peer.estimate_new_arrival(self.now, 2.0 * self.window.mean_length);
        // If every source is slow, one of them must still get the lowest runs.
        let sources = self.peers.values().filter(|peer| self.is_proven_source(peer));
        let best_arrival = sources.map(estimate).min_by(f64::total_cmp);
        let slack = SLACK + best_arrival.filter(|_| !self.is_relay(peer)).unwrap_or(0.0);
        let arrival = estimate(peer);
        let first_index = candidates.partition_point(|candidate| candidate.due + slack < arrival);
        (first_index..candidates.len())
            .filter(move |index| self.is_available(id, peer, &candidates[*index]))
    }

    /// The relays that recently failed no request.
    fn collect_relays(&self) -> Vec<&Peer> {
        self.peers.values().filter(|peer| self.is_relay(peer) && peer.failure_count == 0).collect()
    }

    fn choose_from_relay(&mut self, id: PeerId, candidates: &[Candidate]) -> Option<usize> {
        if self.rng.random_bool(LOWEST_RUN_FRACTION) {
            return self.iter_timely_runs(id, candidates).next();
        }
        let indices: Vec<_> = self.iter_timely_runs(id, candidates).take(CHOICE_COUNT).collect();
        let sample = indices.choose_multiple(&mut self.rng, SAMPLE_COUNT);
        let relays = self.collect_relays();
        let count_holders =
            |index: &usize| relays.iter().filter(|r| r.holds(candidates[*index].run)).count();
        sample.copied().min_by_key(count_holders)
    }

    fn choose_from_source(&mut self, id: PeerId, candidates: &[Candidate]) -> Option<usize> {
        let rank = self.rng.random::<f64>().powf(RANK_EXPONENT);
        let relays = self.collect_relays();
        let is_unrelayed =
            |index: &usize| !relays.iter().any(|relay| relay.holds(candidates[*index].run));
        let unrelayed = self.iter_timely_runs(id, candidates).filter(is_unrelayed);
        let mut indices: Vec<_> = unrelayed.take(CHOICE_COUNT).collect();
        // A large run must start early: a shared source may take many seconds to send it.
        let rate = self.peers[&id].link.get_rate();
        let get_laxity = |index: &usize| candidates[*index].due - candidates[*index].length / rate;
        indices.sort_by(|left, right| get_laxity(left).total_cmp(&get_laxity(right)));
        indices.get((rank * indices.len() as f64) as usize).copied()
    }
}
