//! Starts, extends and ends the leases of unproven claims, and lists those that hold commits.

use super::Coordinator;
use crate::meter::Seconds;
use crate::peer::{MAX_FOLLOWER_LAG, Peer};
use crate::proof::{Clock, Interruption, Pace, Proof};
use crate::tree::Node;
use crate::{LogId, PeerId, Storage, Work};

/// A peer that failed a claim gets no grace for its next one within this time.
const FAILURE_MEMORY: Seconds = 30.0;
/// A peer gets no body request until this long after its claim held commits, because a body would
/// delay the headers of its proof.
const BODY_DELAY: Seconds = 0.01;
/// A reply's length is known, so its pace needs less than the full tolerance.
const REPLY_PACE_FACTOR: f64 = 2.0;
/// A claim with no chain to overtake has no deadline, so it keeps its slot only this often.
const MAX_WAITING_RECONNECTS: u32 = 3;

/// A claim that holds the blocks above `fork_height` that came within the limit after `claimed_at`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hold {
    pub(super) claimed_at: Seconds,
    pub(super) fork_height: u64,
}

#[derive(Debug, Default)]
pub(super) struct State {
    pub(super) clock: Clock,
    /// The work of the best anchored chain when the claims were last compared with it.
    pub(super) best_work: Option<Work>,
    /// The earliest claim that an outbound peer is still proving, well beyond the best chain.
    pub(super) pending_claimed_at: Option<Seconds>,
}

impl State {
    /// Whether the peer's proof holds commits, so that the node must not hinder it.
    pub(super) fn is_holding(&self, peer: &Peer) -> bool {
        self.best_work.is_some()
            && !peer.is_inbound
            && peer.headers.proof.is_some_and(|proof| proof.has_lease(self.clock))
    }
}

impl<S: Storage> Coordinator<S> {
    /// Compares every claim with the best chain, and starts the proof of each new one.
    pub(super) fn update_claims(&mut self) {
        let best_work = self.tree.find_best().map(|best| best.work);
        if best_work < std::mem::replace(&mut self.holds.best_work, best_work) {
            self.reopen_claims();
        }
        let leader = self.tree.find_leader();
        let is_new = |peer: &Peer| {
            let headers = &peer.headers;
            !headers.is_resolved
                && headers.proof.is_none()
                && self.is_worth_proving(&peer.claim, leader)
        };
        let peers = self.peers.iter().filter(|(_, peer)| is_new(peer));
        let (now, clock, version) = (self.now, self.holds.clock, self.tree.version);
        for id in peers.map(|(id, _)| *id).collect::<Vec<_>>() {
            let Peer { headers, link, .. } = self.get_peer_mut(id);
            let has_grace = headers.failed_at.is_none_or(|at| now - at > FAILURE_MEMORY);
            if has_grace || headers.retry_at <= now {
                headers.proof = Some(Proof::new((now, clock), link.round_trip, has_grace, version));
            }
        }
    }

    /// Lets every address contest the chain that wins after the best one has lost work. Until now
    /// the honest peer may have looked like a lagging one, and lost its slot or its grace.
    fn reopen_claims(&mut self) {
        self.holds.clock.start_period();
        self.progress.reset_synced();
        self.dialer.entries.iter_mut().for_each(|entry| entry.claim_failed_at = None);
        for headers in self.peers.values_mut().map(|peer| &mut peer.headers) {
            (headers.failed_at, headers.retry_at) = (None, self.now);
            headers.proof.take_if(|proof| !proof.has_grace);
        }
        self.start_trial();
        self.dialer.start_round(self.now);
    }

    /// Moves the peer's lease to its address, where it outlives the connection.
    pub(super) fn interrupt_proof(&mut self, id: PeerId) {
        if self.peers.get(&id).is_none_or(|peer| peer.is_inbound) {
            return;
        }
        self.update_claims();
        let (peer, clock) = (&self.peers[&id], self.holds.clock);
        let Some(entry) = self.dialer.find_entry(id) else { return };
        let is_kept = |proof: &Proof| {
            self.holds.is_holding(peer)
                || (proof.has_lease(clock) && proof.reconnect_count < MAX_WAITING_RECONNECTS)
        };
        entry.interruption = (peer.headers.proof.filter(is_kept))
            .map(|it| Interruption::new(clock, it, id, peer.claim.work, peer.headers.failed_at));
    }

    /// Extends the leases that have new evidence, and returns those that are in force.
    pub(super) fn collect_holds(&mut self) -> Vec<Hold> {
        self.update_claims();
        let (best, clock) = (self.tree.find_best(), self.holds.clock);
        for entry in &mut self.dialer.entries {
            entry.interruption.take_if(|it| !it.proof.has_lease(clock));
        }
        let mut holds: Vec<_> = (self.dialer.entries.iter())
            .filter_map(|entry| entry.interruption)
            .filter(|it| !is_overtaken(it.claimed_work, best))
            .map(|it| self.create_hold(it.peer, &it.proof))
            .collect();
        self.holds.pending_claimed_at = None;
        let proving = self.peers.iter().filter(|(_, peer)| peer.headers.proof.is_some());
        for id in proving.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.update_proof(id, best);
            let peer = &self.peers[&id];
            let proof = peer.headers.proof.filter(|_| self.holds.is_holding(peer));
            let (Some(proof), Some(best)) = (proof, best) else { continue };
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
            // Nor does a proof that starts at the best tip.
            if !is_following && peer.common_height < best.id.height {
                let resume_at = peer.resume_at.max(self.now + BODY_DELAY);
                self.get_peer_mut(id).resume_at = resume_at;
            }
        }
        holds
    }

    fn create_hold(&self, id: PeerId, proof: &Proof) -> Hold {
        let fork_height = self.tree.find_fork(self.tree.get_pin(id)).id.height;
        Hold { claimed_at: proof.claimed_at, fork_height }
    }

    fn update_proof(&mut self, id: PeerId, best: Option<Node>) {
        let (pace, clock) = (best.map(|best| self.compute_pace(id, best)), self.holds.clock);
        let Some(Peer { headers, claim, .. }) = self.peers.get_mut(&id) else { return };
        headers.proof.take_if(|_| is_overtaken(claim.work, best));
        let Some(proof) = &mut headers.proof else { return };
        if headers.jobs.is_empty() && !headers.has_refused {
            match headers.retry_at <= self.now {
                true => proof.record_wait(clock),
                false => proof.record_transfer(clock),
            }
        }
        let is_leading =
            Some(self.tree.get_pin(id)) == best && headers.advanced_at > self.passed_at - 0.1;
        match pace.filter(|_| !is_leading) {
            Some(pace) => proof.extend_lease(clock, &pace),
            None => {
                proof.renewed_at = self.now;
                proof.restart(clock);
            }
        }
    }

    fn compute_pace(&self, id: PeerId, best: Node) -> Pace {
        let (Peer { link, claim, .. }, pin) = (&self.peers[&id], self.tree.get_pin(id));
        let deficit = best.work.saturating_sub(pin.work);
        let density = (self.tree.compute_density(pin))
            .filter(|_| !self.holds.clock.is_initial_period())
            .unwrap_or(f64::from(best.work) / best.id.height as f64);
        let work_per_byte = density / self.capabilities.header_stride as f64;
        // Without skeletons only a complete reply shows where a longer chain forks. Until then the
        // pin may be far below that, and the deficit says nothing about the headers that remain.
        let is_locating =
            !self.capabilities.skeletons && pin.log == LogId::MAIN && claim.height > best.id.height;
        let reply_work = REPLY_PACE_FACTOR * link.get_backlog() * work_per_byte;
        let transfer_deficit =
            f64::from(deficit).min(if is_locating { reply_work } else { f64::MAX });
        Pace { deficit, transfer_deficit, link_rate: link.get_rate(), work_per_byte }
    }
}

fn is_overtaken(claimed_work: Option<Work>, best: Option<Node>) -> bool {
    claimed_work.zip(best).is_some_and(|(work, best)| work <= best.work)
}
