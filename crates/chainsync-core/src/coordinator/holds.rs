//! Finds the unproven claims that hold commits.

use super::Coordinator;
use crate::meter::Seconds;
use crate::peer::{MAX_FOLLOWER_LAG, Peer};
use crate::proof::{PROOF_DURATION, Proof, REPLY_TIMEOUT};
use crate::tree::Node;
use crate::{LogId, PeerId, RequestId, Storage};

/// A peer that failed a claim gets no grace for its next one within this time.
const FAILURE_MEMORY: Seconds = 30.0;
/// A peer gets no body request until this long after its claim held commits, because a body would
/// delay the headers of its proof.
const BODY_DELAY: Seconds = 0.01;
/// After the initial period, a claim holds for at most this long without new work. Bytes and
/// reconnects cost a liar nothing, and this adds to the 20 s of an honest peer's header sync.
const MAX_DELIVERY_INTERVAL: Seconds = 8.0;
/// A reply's length is known, so its pace needs less than the full tolerance.
const REPLY_PACE_FACTOR: f64 = 2.0;

/// A claim that holds the blocks above `fork_height` that came within the limit after `claimed_at`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hold {
    pub(super) claimed_at: Seconds,
    pub(super) fork_height: u64,
}

#[derive(Debug, Default)]
pub(super) struct State {
    /// The start of the initial period: [`PROOF_DURATION`] from a round of dials, or from a local
    /// restart of a proof. An honest peer's proof falls within it, whatever its first headers are.
    pub(super) period_started_at: Seconds,
    /// The earliest claim that an outbound peer is still proving, well beyond the best chain.
    pub(super) pending_claimed_at: Option<Seconds>,
    pub(super) collected_at: Seconds,
}

impl<S: Storage> Coordinator<S> {
    /// Starts the clock of each new claim, also while its peer can get no request.
    pub(super) fn start_proofs(&mut self, leader: Node) {
        let is_new = |peer: &Peer| {
            let headers = &peer.headers;
            !headers.is_resolved
                && headers.proof.is_none()
                && self.is_worth_proving(&peer.claim, leader)
        };
        let peers = self.peers.iter().filter(|(_, peer)| is_new(peer));
        let (now, version) = (self.now, self.tree.version);
        for id in peers.map(|(id, _)| *id).collect::<Vec<_>>() {
            let headers = &mut self.get_peer_mut(id).headers;
            let has_grace = headers.failed_at.is_none_or(|at| now - at > FAILURE_MEMORY);
            if has_grace || headers.retry_at <= now {
                headers.proof = Some(Proof::new(now, has_grace, version));
            }
        }
    }

    /// Lets every address contest the chain that wins after the node has cut the best one. Until
    /// now the honest peer may have looked like a lagging one, and lost its slot or its grace.
    pub(super) fn reopen_claims(&mut self) {
        self.holds.period_started_at = self.now;
        self.progress.reset_synced();
        self.dialer.entries.iter_mut().for_each(|entry| entry.claim_failed_at = None);
        for headers in self.peers.values_mut().map(|peer| &mut peer.headers) {
            (headers.failed_at, headers.retry_at) = (None, self.now);
            headers.proof.take_if(|proof| !proof.has_grace);
        }
        self.dial_spare_addresses();
    }

    /// Advances the clock of every proof, and returns those that hold commits.
    pub(super) fn collect_holds(&mut self) -> Vec<Hold> {
        // A corrupt record can keep replies from being linked, which is no peer's fault.
        let elapsed = self.now - std::mem::replace(&mut self.holds.collected_at, self.now);
        if self.header_repair.is_some() {
            let proofs = self.peers.values_mut().filter_map(|peer| peer.headers.proof.as_mut());
            proofs.for_each(|proof| proof.extend_deadline(self.now, elapsed));
            self.holds.period_started_at = (self.holds.period_started_at + elapsed).min(self.now);
        }
        let best = self.tree.find_best();
        let mut holds: Vec<_> = (self.dialer.entries.iter())
            .filter_map(|entry| entry.get_interruption(self.now))
            .filter(|it| it.claimed_work.zip(best).is_none_or(|(work, best)| work > best.work))
            .filter(|it| !self.is_overdue(&it.proof))
            .map(|it| self.create_hold(it.peer, &it.proof))
            .collect();
        self.holds.pending_claimed_at = None;
        for id in self.peers.keys().copied().collect::<Vec<_>>() {
            self.update_proof(id, best);
            let peer = &self.peers[&id];
            let (Some(proof), Some(best)) = (peer.headers.proof, best) else { continue };
            if peer.is_inbound || self.is_overdue(&proof) || !self.is_on_pace(id, &proof, best) {
                continue;
            }
            holds.push(self.create_hold(id, &proof));
            if peer.claim.height > best.id.height + 2 {
                let earliest = self.holds.pending_claimed_at.get_or_insert(proof.claimed_at);
                *earliest = earliest.min(proof.claimed_at);
            }
            // A peer that only extends a fast-growing tip is always proving, and holds nothing.
            let is_following = peer.claim.height
                <= self.tree.get_pin(id).id.height + MAX_FOLLOWER_LAG
                && peer.common_height.saturating_add(self.config.confirmation_depth)
                    >= best.id.height;
            let now = self.now;
            let peer = self.get_peer_mut(id);
            peer.headers.is_holding = true;
            if !is_following {
                peer.resume_at = peer.resume_at.max(now + BODY_DELAY);
            }
        }
        holds
    }

    fn is_initial_period(&self) -> bool {
        self.now - self.holds.period_started_at < PROOF_DURATION
    }

    fn is_overdue(&self, proof: &Proof) -> bool {
        !self.is_initial_period() && self.now - proof.delivered_at > MAX_DELIVERY_INTERVAL
    }

    fn create_hold(&self, id: PeerId, proof: &Proof) -> Hold {
        let fork_height = self.tree.find_fork(self.tree.get_pin(id)).id.height;
        Hold { claimed_at: proof.claimed_at, fork_height }
    }

    fn update_proof(&mut self, id: PeerId, best: Option<Node>) {
        let Some(peer) = self.peers.get_mut(&id).filter(|peer| !peer.is_inbound) else { return };
        let (headers, link) = (&mut peer.headers, &peer.link);
        headers.is_holding = false;
        headers
            .proof
            .take_if(|_| peer.claim.work.zip(best).is_some_and(|(it, best)| it <= best.work));
        let Some(proof) = &mut headers.proof else { return };
        let is_leading =
            |best| self.tree.get_pin(id) == best && headers.advanced_at > self.passed_at - 0.1;
        if best.is_none_or(is_leading) {
            proof.renew(self.now);
        }
        let is_delivering = |id: &RequestId| link.is_delivering(self.now, *id, REPLY_TIMEOUT);
        if headers.jobs.keys().any(is_delivering) {
            proof.record_transfer(link.active_at);
        }
    }

    /// Whether the peer delivers work, or the bytes of headers, fast enough to overtake `best`.
    fn is_on_pace(&self, id: PeerId, proof: &Proof, best: Node) -> bool {
        let (link, pin) = (&self.peers[&id].link, self.tree.get_pin(id));
        let deficit = best.work.saturating_sub(pin.work);
        let best_density = f64::from(best.work) / best.id.height as f64;
        let own_density = self.tree.compute_density(pin).filter(|_| !self.is_initial_period());
        let density = own_density.unwrap_or(best_density);
        let stride = self.capabilities.header_stride as f64;
        // Without skeletons only a complete reply shows where a longer chain forks. Until then the
        // pin may be far below that, and the deficit says nothing about the headers that remain.
        let is_locating = !self.capabilities.skeletons
            && pin.log == LogId::MAIN
            && self.peers[&id].claim.height > best.id.height;
        let reply_work = REPLY_PACE_FACTOR * link.get_backlog() / stride * density;
        let remaining_work =
            f64::from(deficit).min(if is_locating { reply_work } else { f64::MAX });
        let header_rate = proof.limit_rate(self.now, link.get_rate()) / stride;
        proof.is_holding(self.now, link.round_trip, deficit)
            || proof.is_holding_in_transfer(
                self.now,
                link.round_trip,
                header_rate * density,
                remaining_work,
            )
    }
}
