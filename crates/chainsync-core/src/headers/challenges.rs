//! Turns the open claims into the challenges that the hold waits for.

use std::net::SocketAddr;
use std::ops::Range;

use super::challengers::Divergence;
use super::session::Session;
use super::{Awaited, Context, HeaderSync, Outcome};
use crate::meter::Seconds;
use crate::peers::{Peer, PeerTable};
use crate::timeouts::SILENCE_TIMEOUT;
use crate::tree::{HeaderNode, Tree};
use crate::wire::{Claim, MAX_HEADER_COUNT};
use crate::{DisconnectCause, PeerId, Storage};

/// A connection is replaced if withdrawn bodies would delay its proof for longer than this, which is
/// twice the credit at the longest round trip.
const MAX_BACKLOG_DURATION: Seconds = 5.0;
/// The first `synced` waits this long for a claim that holds no block, since its proof is short.
const MAX_PENDING_CLAIM_DURATION: Seconds = 5.0;

fn find_divergence<S: Storage>(tree: &Tree<S>, best: Option<HeaderNode>, id: PeerId) -> Divergence {
    let (pin, Some(best)) = (tree.get_pin(id), best) else { return Divergence::default() };
    let common = tree.find_common_ancestor(pin, best);
    // Discarded headers may equal those of the best chain.
    Divergence { common_height: common.id.height, has_forked: common != pin && tree.is_stored(pin) }
}

impl HeaderSync {
    /// Returns the lowest height that the best chain shares with a challenger. `held_heights` goes
    /// from the commit limit to what that would be without the hold. The `dialed` addresses have not
    /// connected yet, and may have any chain.
    pub(crate) fn update_challenges<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        held_heights: Range<u64>,
        dialed: &[SocketAddr],
    ) -> Option<u64> {
        // A proof that this pass has dropped must hold blocks in this pass.
        self.restart_reset_claims(context);
        let (best, leader) = (context.tree.find_best(), context.tree.find_leader());
        let may_hold = |address| !self.charges.is_exhausted(Awaited::Proof(address));
        for closed in &self.closed_sessions {
            let Some(address) = closed.address else { continue };
            match closed.get_open_claim(context.now) {
                Some((claim, expires_at))
                    if may_hold(address) && context.is_worth_proving(&claim, leader) =>
                {
                    self.challengers.renew(address, (closed.id, claim), expires_at);
                }
                _ => self.challengers.withdraw(address),
            }
        }
        for (&id, session) in &mut self.sessions {
            session.update_challenge(context, leader);
            let (peer, pin) = (&context.peers[&id], context.tree.get_pin(id));
            match session.get_challenge_end() {
                _ if peer.is_inbound() => {}
                Some(end) if may_hold(peer.address()) => {
                    self.challengers.renew(peer.address(), (id, peer.claim()), end)
                }
                None if session.is_resolved() && pin.work >= leader.work => {
                    self.challengers.accept_proof(peer.address(), pin.id.height, pin.work);
                }
                _ => self.challengers.withdraw(peer.address()),
            }
        }
        let (tree, is_holding) = (&*context.tree, !held_heights.is_empty());
        let height = self
            .challengers
            .update(context.now, held_heights, |id| find_divergence(tree, best, id));
        let mut dials: Vec<_> = dialed.iter().copied().map(Awaited::Dial).collect();
        dials.retain(|dial| !self.charges.is_exhausted(*dial));
        self.charge_holders(context, best, if is_holding { &dials } else { &[] });
        self.has_anchored_chain = best.is_some();
        self.update_peers(context, leader, is_holding);
        // A corrupt record can keep an honest peer's headers from being linked.
        if self.repair.is_some() || !dials.is_empty() { Some(0) } else { height }
    }

    fn charge_holders<S: Storage>(
        &mut self,
        context: &Context<'_, S>,
        best: Option<HeaderNode>,
        dials: &[Awaited],
    ) {
        let duration = context.now - std::mem::replace(&mut self.charged_at, context.now);
        dials.iter().for_each(|dial| self.charges.charge(*dial, duration, 0.0, 0.0));
        let has_more_work = |claim: Claim, id| match claim.work {
            Some(work) => best.is_none_or(|best| work > best.work),
            None => context.tree.get_pin(id).id.height < claim.height,
        };
        // A peer whose greatest claim is proven or outweighed waits for others, as an honest one
        // does behind a branch that has yet to fail execution.
        let holders = self.challengers.iter_holders().filter(|&(address, id, claim)| {
            self.challengers.is_holding(address) || has_more_work(claim, id)
        });
        for (address, id, claim) in holders {
            let Divergence { common_height, has_forked } = find_divergence(context.tree, best, id);
            // Until its fork is located, the whole proof may be one reply.
            let max_count = if has_forked { u64::MAX } else { MAX_HEADER_COUNT.into() };
            let count = claim.height.saturating_sub(common_height).clamp(1, max_count);
            let new_count = self.sessions.get_mut(&id).map_or(0.0, Session::take_new_header_count);
            let round_trip = context.peers.get(&id).map_or(0.0, |peer| peer.link().round_trip);
            self.charges.charge(
                Awaited::Proof(address),
                duration,
                new_count / count as f64,
                round_trip,
            );
        }
        // Headers that arrive while nothing is held earn nothing for later.
        self.sessions.values_mut().for_each(|session| _ = session.take_new_header_count());
    }

    /// Deducts `delay` from each silence that had not timed out at the start of `times`, which goes
    /// from the last pass to now.
    pub(crate) fn excuse_silences(&mut self, times: Range<Seconds>, delay: Seconds) {
        self.sessions.values_mut().for_each(|it| it.excuse_silence(times.end, delay));
        for closed in self.closed_sessions.iter_mut().filter(|it| it.awaits_reconnect(times.start))
        {
            closed.closed_at = times.end.min(closed.closed_at + delay);
        }
    }

    /// Records a commit that no held block is waiting behind.
    pub(crate) fn end_commit_gap(&mut self) {
        self.charges.clear();
    }

    /// Returns [`crate::Config::saved_hold_charges`], if they are due to be saved.
    pub(crate) fn poll_hold_charges(&mut self, now: Seconds) -> Option<Vec<(Awaited, Seconds)>> {
        self.charges.poll_save(now)
    }

    /// Records that the deadline has released the blocks that were held at the last update.
    pub(crate) fn handle_hold_deadline(&mut self) {
        self.challengers.handle_deadline();
    }

    /// Reports if the corrupt records that a reorg has just dropped were a challenger's headers.
    pub(super) fn report_lost_proofs<S: Storage>(&mut self, tree: &Tree<S>) {
        if self.challengers.iter_protected().any(|(_, id)| tree.reset_peers.contains(&id)) {
            self.outcomes.push_back(Outcome::ProofLost);
        }
    }

    /// Returns the addresses whose proof a disconnect has interrupted, and for which commits wait.
    pub(crate) fn list_interrupted_challengers(&self) -> Vec<SocketAddr> {
        let protected = self.challengers.iter_protected().filter(|_| self.has_anchored_chain);
        protected.filter(|(_, id)| !self.sessions.contains_key(id)).map(|it| it.0).collect()
    }

    /// A silence that a challenge survives must not void its reply, which may be half of the proof.
    pub(crate) fn get_min_timeout(&self, id: PeerId) -> Seconds {
        self.iter_requests(id).next().map_or(0.0, |_| SILENCE_TIMEOUT)
    }

    /// Replaces each connection on which only withdrawn bodies delay a proof for long. Its
    /// challenge outlives the connection.
    pub(crate) fn reconnect_delayed_peers(&self, peers: &mut PeerTable) {
        let is_blocked = |(id, peer): &(&PeerId, &Peer)| {
            let is_delayed = |id| peer.link().estimate_queue_delay(id) > MAX_BACKLOG_DURATION;
            peer.is_challenging()
                && peer.link().estimate_cancelled_time() > MAX_BACKLOG_DURATION
                && self.iter_requests(**id).any(is_delayed)
        };
        for id in peers.iter().filter(is_blocked).map(|(id, _)| *id).collect::<Vec<_>>() {
            peers.close(id, DisconnectCause::closed("closed to request headers first"));
        }
    }

    /// Returns the earliest time at which a peer began to prove a claim that has brought the best
    /// chain up to `height`, and is either still open or ends at its tip.
    pub(crate) fn find_supply_time<S: Storage>(
        &self,
        tree: &Tree<S>,
        height: u64,
    ) -> Option<Seconds> {
        let best = tree.find_best()?;
        let suppliers = self.sessions.values().filter(|session| {
            let common = tree.find_common_ancestor(tree.get_pin(session.id()), best);
            session.is_outbound()
                && (common == best
                    || (common.id.height >= height && session.get_challenge_end().is_some()))
        });
        suppliers.map(|session| session.opened_at()).reduce(Seconds::min)
    }

    /// Returns the earliest time since which a peer has been proving a chain well above `height`.
    pub(crate) fn find_pending_claim_time(
        &self,
        now: Seconds,
        peers: &PeerTable,
        height: u64,
    ) -> Option<Seconds> {
        let longer =
            peers.values().filter(|it| it.is_challenging() && it.claim().height > height + 2);
        let times = longer.filter_map(|peer| self.challengers.get_used_time(peer.address()));
        times.filter(|time| *time < MAX_PENDING_CLAIM_DURATION).reduce(f64::max).map(|it| now - it)
    }
}
