//! Turns the open claims into the challenges that the hold waits for.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;

use super::challengers::Divergence;
use super::contest::{ConflictingWork, Evidence};
use super::session::Session;
use super::{Awaited, Context, HeaderSync, Outcome};
use crate::connection::TICK_INTERVAL;
use crate::hold::{Challenges, HoldState};
use crate::meter::Seconds;
use crate::peers::{Peer, PeerTable};
use crate::timeouts::{HOLD_DURATION, PROOF_CREDIT, PROOF_DURATION};
use crate::tree::{HeaderNode, Tree};
use crate::wire::{Claim, MAX_HEADER_COUNT};
use crate::{BlockId, DisconnectCause, LogId, PeerId, Storage, Work};

/// A connection is replaced if withdrawn bodies would delay its proof for longer than this, which is
/// twice the credit at the longest round trip.
const MAX_BACKLOG_DURATION: Seconds = 5.0;
/// The first `synced` waits this long for a claim that holds no block.
const MAX_PENDING_CLAIM_DURATION: Seconds = PROOF_DURATION;

/// Compares the chains of peers with the best one, during one pass.
struct Comparison<'a, S> {
    tree: &'a Tree<S>,
    best: Option<HeaderNode>,
    leader: HeaderNode,
    /// Of the connected challengers.
    link_shares: BTreeMap<PeerId, f64>,
    min_rate: f64,
    failed_peers: BTreeSet<PeerId>,
    claimed_heights: BTreeMap<PeerId, u64>,
    fork_works: BTreeMap<(BlockId, LogId), Option<Work>>,
}

impl<S: Storage> Comparison<'_, S> {
    fn find_divergence(&self, id: PeerId) -> Divergence {
        let (pin, tip) = (self.tree.get_pin(id), self.best.unwrap_or(self.leader));
        let common = self.tree.find_common_ancestor(pin, tip);
        let header_count =
            self.fork_works.get(&(common.id, pin.log)).copied().flatten().map_or(0.0, |unit| {
                let count = f64::from(pin.work.saturating_sub(common.work)) / f64::from(unit);
                count.min((pin.id.height - common.id.height) as f64)
            });
        let claimed_height = self.claimed_heights.get(&id).copied().unwrap_or(0).max(pin.id.height);
        let end_height = tip.id.height.max(claimed_height);
        let work = (common != pin && common.work < tip.work).then_some(ConflictingWork {
            fork: common.work,
            pin: pin.work,
            tip: tip.work,
            claimed_length: (claimed_height - common.id.height) as f64
                * self.tree.chain().header_length() as f64,
            header_fraction: header_count / (end_height - common.id.height) as f64,
            length: (pin.id.height - common.id.height) as f64
                * self.tree.chain().header_length() as f64,
        });
        let link_share = self.link_shares.get(&id).copied().unwrap_or(1.0);
        Divergence {
            common_height: self.best.map_or(0, |_| common.id.height),
            // Discarded headers may equal those of the best chain.
            has_forked: self.best.is_some() && common != pin && self.tree.is_stored(pin),
            is_leading: pin == tip,
            evidence: Evidence {
                work,
                link_share,
                min_rate: self.min_rate,
                has_failed: self.failed_peers.contains(&id),
            },
        }
    }
}

/// Whether `claim` has less work than `other`, or a lower height where claims have no work.
fn is_lighter(claim: Claim, other: Option<&Claim>) -> bool {
    other.is_some_and(|other| match claim.work.zip(other.work) {
        Some((work, other_work)) => work < other_work,
        None => claim.height < other.height,
    })
}

impl HeaderSync {
    /// Returns what the hold must wait for. The peers of `dials` have not connected yet, and may
    /// have any chain.
    pub(crate) fn update_challenges<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        hold: &HoldState,
        mut dials: Vec<Awaited>,
    ) -> Challenges {
        // A proof that this pass has dropped must hold blocks in this pass.
        self.restart_reset_claims(context);
        let (best, leader) = (context.tree.find_best(), context.tree.find_leader());
        self.renew_challengers(context, leader);
        let (tree, is_holding) = (&*context.tree, !hold.held_heights.is_empty());
        let duration = context.now - std::mem::replace(&mut self.charged_at, context.now);
        let link_shares = self.measure_link_shares(context, best.unwrap_or(leader), duration);
        if best.is_none() {
            self.challengers.handle_checkpoint(hold.base_height);
        }
        let closed = self
            .closed_sessions
            .iter()
            .filter_map(|it| Some((it.id, it.get_open_claim(context.now)?.0.height)));
        let claimed_heights = context
            .peers
            .iter()
            .map(|(id, peer)| (*id, peer.claim().height))
            .chain(closed)
            .collect();
        let failed = self.sessions.values().filter(|it| it.has_failed());
        let comparison = Comparison {
            failed_peers: failed.map(Session::id).collect(),
            claimed_heights,
            tree,
            best,
            leader,
            link_shares,
            min_rate: self.link_share.compute_min_rate(),
            fork_works: self.read_fork_works(tree, best.unwrap_or(leader)),
        };
        let height =
            self.challengers.update(context.now, hold, |id| comparison.find_divergence(id));
        let height = height.into_iter().chain(self.await_polls(context, hold, duration)).min();
        dials.retain(|dial| !self.charges.is_exhausted(*dial));
        for dial in dials.iter().filter(|_| is_holding) {
            self.charges.charge(*dial, duration, 0.0, 0.0);
        }
        let waited_height = self.await_rival(context, hold, duration);
        self.charge_holders(context, &comparison, duration);
        self.fork_works = comparison.fork_works;
        self.has_anchored_chain = best.is_some();
        self.update_peers(context, leader, is_holding);
        if let Some(best) = best {
            self.request_header_parts(context);
            self.replace_outdated_replies(context, best, hold.contest_deadline);
        }
        Challenges {
            // A corrupt record can keep an honest peer's headers from being linked.
            height: if self.repair.is_some() || !dials.is_empty() { Some(0) } else { height },
            contest_height: self.challengers.find_contest_height(hold.contest_deadline),
            waited_height,
        }
    }

    /// Charges `duration` while blocks wait without a challenge. Returns [`Challenges::waited_height`].
    fn await_rival<S: Storage>(
        &mut self,
        context: &Context<'_, S>,
        hold: &HoldState,
        duration: Seconds,
    ) -> u64 {
        let Some(deadline) = hold.support_deadline else { return 0 };
        let is_waiting = |it: &BlockId| {
            it.height > hold.base_height && matches!(context.tree.is_on_main(*it), Ok(true))
        };
        let block = self.charges.find_waiting_block().filter(is_waiting);
        // The work rule takes several passes to reach that height. An ordinary reorg stays above it.
        let height =
            hold.best_height.saturating_sub(self.confirmation_depth).max(hold.held_heights.end);
        let block = block.or_else(|| context.tree.read_main_id(height).ok());
        // A block that must age inherits no part of a running wait.
        let remaining_time = if hold.has_min_age { HOLD_DURATION } else { deadline - context.now };
        self.charges.charge_support(block, duration, remaining_time);
        if self.charges.is_exhausted(Awaited::WorkRate) {
            return u64::MAX;
        }
        block.filter(|it| self.charges.is_exhausted(Awaited::Rival(*it))).map_or(0, |it| it.height)
    }

    /// Polls each source that may have a chain which it has not announced, and that lacks a held block.
    /// Returns the height above which blocks wait for a reply, and charges `duration` for that wait.
    fn await_polls<S: Storage>(
        &mut self,
        context: &Context<'_, S>,
        hold: &HoldState,
        duration: Seconds,
    ) -> Option<u64> {
        if hold.held_heights.is_empty() {
            return None;
        }
        let heights = self.sessions.values_mut().filter_map(|session| {
            let peer = &context.peers[&session.id()];
            let awaited = Awaited::Proof(peer.address());
            if self.charges.is_exhausted(awaited) {
                return None;
            }
            let height = session.await_poll(context, hold.held_heights.end)?;
            self.charges.charge(awaited, duration, 0.0, peer.link().round_trip);
            Some(height)
        });
        heights.min()
    }

    fn renew_challengers<S: Storage>(&mut self, context: &Context<'_, S>, leader: HeaderNode) {
        // A node that has just started claims less than it has. So a lighter claim on a later
        // connection counts as silence, until the interrupted one expires.
        let mut interrupted_claims = BTreeMap::new();
        let may_hold = |address| !self.charges.is_exhausted(Awaited::Proof(address));
        for closed in &self.closed_sessions {
            let Some(address) = closed.address else { continue };
            match closed.get_open_claim(context.now) {
                Some((claim, expires_at))
                    if may_hold(address) && context.is_worth_proving(&claim, leader) =>
                {
                    self.challengers.renew(address, (closed.id, claim), expires_at);
                    interrupted_claims.insert(address, claim);
                }
                _ if is_lighter(closed.claim, interrupted_claims.get(&address)) => {}
                _ => {
                    self.challengers.withdraw(address);
                    interrupted_claims.remove(&address);
                }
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
                None if is_lighter(peer.claim(), interrupted_claims.get(&peer.address())) => {}
                None if session.is_resolved() && pin.work >= leader.work => {
                    self.challengers.accept_proof(peer.address(), pin.id.height, pin.work);
                }
                _ => self.challengers.withdraw(peer.address()),
            }
        }
    }

    /// Returns the next [`HeaderSync::fork_works`], and reads only the new ones.
    fn read_fork_works<S: Storage>(
        &self,
        tree: &Tree<S>,
        tip: HeaderNode,
    ) -> BTreeMap<(BlockId, LogId), Option<Work>> {
        let open = self.sessions.values().filter(|it| it.get_challenge_end().is_some());
        let ids = open.map(Session::id).chain(self.closed_sessions.iter().map(|it| it.id));
        let mut works = BTreeMap::new();
        for pin in ids.map(|id| tree.get_pin(id)).filter(|pin| !tree.is_ancestor(*pin, tip)) {
            let fork = tree.find_common_ancestor(pin, tip);
            // Genesis need not have the difficulty at which mining starts.
            let read_work = || {
                [pin, tip].into_iter().find_map(|node| {
                    tree.read_header_work(tree.read_ancestor(node, fork.id.height.max(1)).ok()??)
                })
            };
            let key = (fork.id, pin.log);
            works
                .entry(key)
                .or_insert_with(|| self.fork_works.get(&key).copied().unwrap_or_else(read_work));
        }
        works
    }

    /// Returns the link share of each challenger. On a branch that conflicts with `tip`, peers leave
    /// headers to each other, so all have the share of the fastest and the progress of the branch.
    fn measure_link_shares<S: Storage>(
        &mut self,
        context: &Context<'_, S>,
        tip: HeaderNode,
        duration: Seconds,
    ) -> BTreeMap<PeerId, f64> {
        let (now, tree) = (context.now, &*context.tree);
        let transfer_count =
            context.peers.values().filter(|it| it.link().has_recent_payload(now)).count();
        self.link_share.record_traffic(now, duration * context.download_rate, transfer_count);
        let (mut branch_rates, mut challengers) = (BTreeMap::new(), Vec::new());
        let mut sent_counts = BTreeMap::<_, f64>::new();
        for session in self.sessions.values().filter(|it| it.get_challenge_end().is_some()) {
            let (pin, rate) = (tree.get_pin(session.id()), session.get_header_rate(now));
            let log = (!tree.is_ancestor(pin, tip)).then_some(pin.log);
            *sent_counts.entry(log).or_default() += session.get_new_header_count();
            if let Some(log) = log {
                let branch_rate = branch_rates.entry(log).or_insert(rate);
                *branch_rate = rate.max(*branch_rate);
            }
            challengers.push((session.id(), log, rate));
        }
        for (id, log, _) in &challengers {
            if let Some(session) = self.sessions.get_mut(id) {
                session.record_branch_tip(log.map(|log| tree.get_tip(log)), sent_counts[log]);
            }
        }
        let rates = challengers
            .into_iter()
            .map(|(id, log, rate)| (id, log.map_or(rate, |it| branch_rates[&it])));
        rates.map(|(id, rate)| (id, self.link_share.compute_share(rate))).collect()
    }

    fn charge_holders<S: Storage>(
        &mut self,
        context: &Context<'_, S>,
        comparison: &Comparison<'_, S>,
        duration: Seconds,
    ) {
        let best = comparison.best;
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
            let Divergence { common_height, has_forked, evidence, .. } =
                comparison.find_divergence(id);
            // Until its fork is located, the whole proof may be one reply. A lower claim must not
            // make single headers worth that, and one that the pin has passed says nothing.
            let best_height = best.map_or(0, |best| best.id.height);
            let is_outdated = claim.height <= context.tree.get_pin(id).id.height;
            let reply_height = common_height + u64::from(MAX_HEADER_COUNT);
            let height = claim.height.max(if is_outdated {
                best_height
            } else {
                best_height.min(reply_height)
            });
            let height = if has_forked { height } else { height.min(reply_height) };
            let count = height.saturating_sub(common_height).max(1);
            let new_count = self.sessions.get_mut(&id).map_or(0.0, Session::take_new_header_count);
            let header_time = PROOF_CREDIT / count as f64 / evidence.link_share;
            let refund =
                self.sessions.get_mut(&id).map_or(0.0, |it| it.take_refund(duration, header_time));
            let round_trip = context.peers.get(&id).map_or(0.0, |peer| peer.link().round_trip);
            self.charges.charge(
                Awaited::Proof(address),
                duration,
                new_count / count as f64 + refund / PROOF_CREDIT,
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

    /// Deducts `delay` from the silence of the connection `id`.
    pub(crate) fn excuse_silence(&mut self, now: Seconds, id: PeerId, delay: Seconds) {
        self.sessions.entry(id).and_modify(|session| session.excuse_silence(now, delay));
    }

    /// Applies an [`crate::Event::Unresponsive`] of the connection or dial `id` to `address`.
    pub(crate) fn record_unresponsive(
        &mut self,
        now: Seconds,
        id: PeerId,
        address: Option<SocketAddr>,
    ) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.record_unresponsive(now);
        } else if let Some(closed) =
            self.closed_sessions.iter_mut().rfind(|it| it.address == address)
            && closed.awaits_reconnect(self.charged_at)
        {
            closed.record_unresponsive();
        }
    }

    /// Returns the peers that are leaving a ping unanswered. Their claims may be outdated.
    pub(crate) fn list_unresponsive_peers(&self, now: Seconds) -> Vec<PeerId> {
        let max_age = 2.0 * TICK_INTERVAL.as_secs_f64();
        self.sessions
            .values()
            .filter(|it| now - it.unresponsive_at() < max_age)
            .map(Session::id)
            .collect()
    }

    /// See [`Session::record_blocked_request`].
    pub(crate) fn record_blocked_request(&mut self, now: Seconds, id: PeerId) -> bool {
        self.sessions.get_mut(&id).is_some_and(|session| session.record_blocked_request(now))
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
        if self.challengers.has_challenger(&tree.reset_peers) {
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
        let session = self.sessions.get(&id).filter(|it| !it.jobs().is_empty());
        session.map_or(0.0, Session::get_max_silence)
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
        let time = times.filter(|time| *time < MAX_PENDING_CLAIM_DURATION).reduce(f64::max)?;
        // `time` is a sum, whose rounding must not move the start after the pass that it was in.
        Some(now - time - 1e-6)
    }
}
