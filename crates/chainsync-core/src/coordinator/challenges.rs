//! Describes the claims that are being proven as challenges for the hold.

use super::Coordinator;
use crate::hold::{Challenge, REPLY_TIMEOUT};
use crate::meter::Seconds;
use crate::peer::{MAX_FOLLOWER_LAG, Peer};
use crate::tree::Node;
use crate::wire::MAX_HEADER_COUNT;
use crate::{LogId, PeerId, Storage};

/// A peer gets no body request until this long after its claim held commits, because a body would
/// delay the headers of its proof.
const BODY_DELAY: Seconds = 0.01;

impl<S: Storage> Coordinator<S> {
    /// Sets [`Peer::is_proving`]. Returns the challenges, and whether any headers are arriving.
    pub(super) fn collect_challenges(&mut self) -> (Vec<Challenge>, bool) {
        let (best, leader, now) = (self.tree.find_best(), self.tree.find_leader(), self.now);
        let has_grown = self.headers.leader_work < leader.work;
        self.headers.leader_work = leader.work;
        self.headers.interrupted.retain(|_, (until, _)| now < *until);
        let mut challenges: Vec<_> = self.headers.interrupted.values().map(|it| it.1).collect();
        let mut is_receiving = false;
        for id in self.peers.keys().copied().collect::<Vec<_>>() {
            let (peer, pin) = (&self.peers[&id], self.tree.get_pin(id));
            let is_open = !peer.is_inbound
                && !peer.headers.is_resolved
                && !peer.headers.is_polled
                && self.is_worth_proving(&peer.claim, leader);
            // Without skeletons, a pin does not follow the headers that other peers deliver.
            let is_following = self.tree.is_ancestor(pin, leader)
                && (!peer.capabilities.skeletons
                    || leader.id.height - pin.id.height <= MAX_HEADER_COUNT.into());
            let Peer { headers, link, .. } = self.get_peer_mut(id);
            // It has nothing to prove, or this node has left its headers to other peers.
            if !is_open || (headers.jobs.is_empty() && !headers.has_refused) {
                headers.active_at = now;
            }
            if !is_open || (has_grown && is_following) {
                headers.started_at = now;
            }
            let grace_period = REPLY_TIMEOUT + 2.0 * link.round_trip;
            let is_active = is_open && now - headers.active_at < grace_period;
            is_receiving |= is_active;
            let challenge =
                best.filter(|_| is_active).map(|best| self.build_challenge(id, best, grace_period));
            let depth = self.config.confirmation_depth;
            let peer = self.get_peer_mut(id);
            let unanchored = Challenge { grace_period, ..Challenge::new(now) };
            peer.headers.challenge = challenge.or(is_active.then_some(unanchored));
            peer.is_proving = challenge.is_some_and(|challenge| challenge.is_on_pace(now));
            challenges.extend(challenge);
            let is_at_tip = peer.claim.height <= pin.id.height + MAX_FOLLOWER_LAG
                && peer.common_height.saturating_add(depth) >= leader.id.height;
            if peer.is_proving && !is_at_tip && peer.common_height < leader.id.height {
                peer.resume_at = peer.resume_at.max(now + BODY_DELAY);
            }
        }
        (challenges, is_receiving)
    }

    fn build_challenge(&self, id: PeerId, best: Node, grace_period: Seconds) -> Challenge {
        let (peer, pin) = (&self.peers[&id], self.tree.get_pin(id));
        let common = self.tree.find_common_ancestor(pin, best);
        let has_forked = common != pin;
        let received_length: usize =
            peer.headers.jobs.values().map(|job| job.received_length).sum();
        let received_count = (received_length / peer.capabilities.header_stride) as f64;
        // Without skeletons, only a complete reply shows where a longer chain forks.
        let is_locating = !peer.capabilities.skeletons
            && pin.log == LogId::MAIN
            && peer.claim.height > best.id.height;
        let progress = match is_locating && peer.link.received_bytes > 0 {
            true => 1.0,
            false => {
                f64::from(pin.work - common.work) / f64::from(best.work - common.work).max(1.0)
                    + received_count / (best.id.height - common.id.height).max(1) as f64
            }
        };
        let (common_height, started_at) = (common.id.height, peer.headers.started_at);
        Challenge { common_height, has_forked, progress, started_at, grace_period }
    }

    /// Whether a peer has been proving a clearly longer chain since `time` or earlier.
    pub(super) fn is_claim_pending(&self, time: Seconds) -> bool {
        let height = self.tree.get_main_tip().id.height;
        let is_pending = |peer: &Peer| {
            peer.is_proving && peer.claim.height > height + 2 && peer.headers.started_at <= time
        };
        self.peers.values().any(is_pending)
    }

    /// Stands for the dials that may still end, soon after the start or the first connection.
    pub(super) fn find_dial_challenge(&self) -> Option<Challenge> {
        let outbound = self.peers.values().filter(|peer| !peer.is_inbound);
        let connected_at = outbound.map(|peer| peer.connected_at).reduce(f64::min);
        let challenge = Challenge::new(connected_at.unwrap_or(self.started_at));
        (challenge.is_on_pace(self.now) && self.connector.is_dialing()).then_some(challenge)
    }
}
