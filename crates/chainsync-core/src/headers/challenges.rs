//! Describes the claims that are being proven, for the hold and for body scheduling.

use std::collections::BTreeMap;

use super::requests::JobKind;
use super::session::Session;
use super::skeleton::STRIDE;
use super::{Context, HeaderSync};
use crate::hold::{Challenge, REPLY_TIMEOUT};
use crate::meter::Seconds;
use crate::peers::{MAX_FOLLOWER_LAG, Peer, PeerTable};
use crate::tree::{HeaderNode, Tree};
use crate::{DisconnectCause, PeerId, Storage};

/// A peer gets no body request until this long after its claim held commits, because a body would
/// delay the headers of its proof.
const BODY_DELAY: Seconds = 0.01;
/// A connection is replaced if withdrawn bodies would delay its proof for longer than this, which is
/// twice the credit at the longest round trip.
const MAX_BACKLOG_DURATION: Seconds = 5.0;
/// With this many peers, one can be spared for headers alone.
const MIN_SPARE_PEER_COUNT: usize = 4;

impl HeaderSync {
    /// Updates what each [`Peer`] says about its chain, and returns the open challenges.
    pub(crate) fn collect_challenges<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
    ) -> Vec<Challenge> {
        let (best, leader, now) =
            (context.tree.find_best(), context.tree.find_leader(), context.now);
        let previous = self.leader.replace(leader).filter(|previous| previous.work < leader.work);
        let growth = previous.map(|previous| previous.id.height.abs_diff(leader.id.height));
        let closed = self.closed_sessions.iter();
        let mut challenges: Vec<_> = closed.filter_map(|it| it.get_challenge(now)).collect();
        let has_spare_peers = self.sessions.len() >= MIN_SPARE_PEER_COUNT;
        let body_tip = match self.prefetch.is_active() {
            true => context.tree.get_download_tip(),
            false => context.tree.get_main_tip(),
        };
        let mut challenger_counts = BTreeMap::new();
        for session in self.sessions.values().filter(|session| session.challenge.is_some()) {
            *challenger_counts.entry(context.tree.get_pin(session.id).log).or_insert(0) += 1;
        }
        for session in self.sessions.values_mut() {
            let count = challenger_counts.get(&context.tree.get_pin(session.id).log);
            session.update_challenge(context, leader, best, growth, count.copied().unwrap_or(1));
            let challenge = session.challenge.filter(|_| best.is_some());
            challenges.extend(challenge);
            let pin = context.tree.get_pin(session.id);
            let Some(peer) = context.peers.get_mut(&session.id) else { continue };
            peer.common_height = context.tree.find_common_ancestor(pin, body_tip).id.height;
            peer.is_proving = challenge.is_some_and(|challenge| challenge.is_on_pace(now));
            let is_probed = !session.has_skeleton()
                && context.tree.is_ancestor(pin, leader)
                && session.jobs.values().all(|job| job.kind == JobKind::Probe);
            peer.owes_headers = !session.is_resolved && !is_probed;
            let is_at_tip = peer.claim.height <= pin.id.height + MAX_FOLLOWER_LAG
                && peer.common_height.saturating_add(self.confirmation_depth) >= leader.id.height;
            // Serial headers are only as fast as this one connection.
            let is_serial = has_spare_peers
                && !session.has_skeleton()
                && session.challenge.is_some()
                && session.jobs.values().any(|job| job.kind == JobKind::Linked);
            if peer.owes_headers && !is_at_tip && (is_serial || (peer.is_proving && pin != leader))
            {
                peer.resume_at = peer.resume_at.max(now + BODY_DELAY);
            }
        }
        // A corrupt record can keep an honest peer's headers from being linked.
        challenges.extend(
            self.repair.as_ref().map(|_| Challenge { progress: 1.0, ..Challenge::new(now) }),
        );
        challenges
    }

    /// Returns the challenge that stands for the dials in progress, soon after the start or the
    /// first connection.
    pub(crate) fn find_dial_challenge(&self, now: Seconds, peers: &PeerTable) -> Option<Challenge> {
        let outbound = peers.values().filter(|peer| !peer.is_inbound);
        let connected_at = outbound.map(|peer| peer.connected_at).reduce(f64::min);
        Some(Challenge::new(connected_at.unwrap_or(self.started_at)))
            .filter(|it| it.is_on_pace(now))
    }

    /// A pause that a challenge survives must not void its reply, which may be half of the proof.
    pub(crate) fn get_min_timeout(&self, id: PeerId) -> Seconds {
        self.iter_requests(id).next().map_or(0.0, |_| REPLY_TIMEOUT)
    }

    /// Replaces each connection on which only withdrawn bodies delay a proof for long. Its
    /// challenge outlives the connection.
    pub(crate) fn reconnect_delayed_peers(&self, peers: &mut PeerTable) {
        let is_blocked = |(id, peer): &(&PeerId, &Peer)| {
            let is_delayed = |id| peer.link.estimate_queue_delay(id) > MAX_BACKLOG_DURATION;
            peer.is_proving
                && peer.link.estimate_cancelled_time() > MAX_BACKLOG_DURATION
                && self.iter_requests(**id).any(is_delayed)
        };
        for id in peers.iter().filter(is_blocked).map(|(id, _)| *id).collect::<Vec<_>>() {
            peers.close(id, DisconnectCause::closed("closed to request headers first"));
        }
    }

    /// Whether an outbound peer is sending headers that could change what may be committed.
    pub(crate) fn is_receiving(&self) -> bool {
        self.sessions.values().any(|session| session.challenge.is_some())
    }

    /// Returns the earliest time since which a peer has been proving a chain well above `height`.
    pub(crate) fn find_pending_claim_time(
        &self,
        peers: &PeerTable,
        height: u64,
    ) -> Option<Seconds> {
        let longer = peers.iter().filter(|(_, it)| it.is_proving && it.claim.height > height + 2);
        longer.map(|(id, _)| self.sessions[id].started_at).reduce(Seconds::min)
    }
}

impl Session {
    /// `growth` is the change in height, if `leader` has gained work since the last call.
    fn update_challenge<S: Storage>(
        &mut self,
        context: &Context<'_, S>,
        leader: HeaderNode,
        best: Option<HeaderNode>,
        growth: Option<u64>,
        challenger_count: u64,
    ) {
        let (now, tree) = (context.now, &*context.tree);
        let (peer, pin) = (&context.peers[&self.id], tree.get_pin(self.id));
        let is_open = !peer.is_inbound
            && !self.is_resolved
            && !self.is_polled
            && context.is_worth_proving(&peer.claim, leader);
        // It has nothing to prove, or this node has left its headers to other peers.
        if !is_open || (self.jobs.is_empty() && !self.has_refused) {
            self.active_at = now;
        }
        if !is_open {
            (self.started_at, self.known_count) = (now, 0);
        }
        // Without a skeleton, a pin does not follow the headers that other peers deliver.
        let max_lag = if self.has_skeleton() { 2 * STRIDE } else { u64::MAX };
        let is_following =
            || tree.is_ancestor(pin, leader) && leader.id.height - pin.id.height <= max_lag;
        // New blocks at the tip do not count, or any claim would last as long as the chain grows.
        if growth.is_some_and(|count| pin == leader || (count > MAX_FOLLOWER_LAG && is_following()))
        {
            self.excused_until = now;
        }
        // Without a skeleton, the reply that locates a fork may consist mostly of known headers.
        let was_locating = self.challenge.is_some_and(|it| !it.has_forked && it.progress >= 1.0);
        if was_locating && !self.has_skeleton() && best.is_some_and(|it| !tree.is_ancestor(pin, it))
        {
            cov_mark::hit!(locator_reply_is_excused);
            self.excused_until = now;
        }
        let grace_period = REPLY_TIMEOUT + 2.0 * peer.link.round_trip;
        let is_active = is_open && now - self.active_at < grace_period;
        self.challenge = is_active.then(|| {
            let measured =
                best.map(|best| self.measure_challenge(tree, peer, best, challenger_count));
            Challenge { grace_period, ..measured.unwrap_or(Challenge::new(now)) }
        });
    }

    fn measure_challenge<S: Storage>(
        &self,
        tree: &Tree<S>,
        peer: &Peer,
        best: HeaderNode,
        challenger_count: u64,
    ) -> Challenge {
        let pin = tree.get_pin(self.id);
        let common = tree.find_common_ancestor(pin, best);
        let (common_height, has_forked) = (common.id.height, common != pin);
        let received_length: usize = self.jobs.values().map(|job| job.received_length).sum();
        // Up to one stride of known headers may precede a fork that is not located yet.
        let known_count = if has_forked { 0 } else { self.known_count.min(STRIDE) };
        let received_count = known_count + (received_length / self.stride) as u64;
        let progress = if !self.has_skeleton() && !has_forked {
            // Only a complete reply shows where its chain forks, which a longer one is given time for.
            f64::from(peer.claim.height > best.id.height && peer.link.received_bytes > 0)
        } else {
            // The challengers on a branch share its headers. Those from other peers show no pace.
            let branch_count = (pin.id.height - common_height).max(1);
            let share = (self.delivered_count * challenger_count) as f64 / branch_count as f64;
            share.min(1.0) * f64::from(pin.work - common.work)
                / f64::from(best.work - common.work).max(1.0)
                + received_count as f64 / (best.id.height - common_height).max(1) as f64
        };
        let is_reached = !self.has_skeleton() && !has_forked && peer.claim.height <= best.id.height;
        let excused_until = if is_reached { Seconds::NEG_INFINITY } else { self.excused_until };
        Challenge {
            common_height,
            // Discarded headers may equal those of the best chain.
            has_forked: has_forked && tree.is_stored(pin),
            progress,
            excused_until,
            ..Challenge::new(self.started_at)
        }
    }
}
