//! The life of a peer's claim: made, verified, failed or challenged again.

use super::Coordinator;
use super::bodies::Failure;
use super::repair::ROUND_INTERVAL;
use crate::meter::Seconds;
use crate::peer::HeaderJobKind;
use crate::tree::Node;
use crate::wire::Claim;
use crate::{PeerId, RequestId, Storage};

/// Short enough that a peer which turns honest is used within the progress promise.
const MAX_RETRY_DELAY: Seconds = 8.0;
pub(super) const BUSY_RETRY_DELAY: Seconds = 0.25;

impl<S: Storage> Coordinator<S> {
    /// Whether the claim, if true, would change what can be committed.
    pub(super) fn is_worth_proving(&self, claim: &Claim, leader: Node) -> bool {
        let anchor = &self.tree.anchor;
        let Some(work) = claim.work else { return true };
        if anchor.is_satisfied_by(leader.id.height, leader.work) {
            if self.tree.missing_signed_height.is_some_and(|height| claim.height >= height) {
                return true;
            }
            // Equal work ends a deep fork, because a tie goes to the committed chain.
            let is_deep = self.tree.find_fork(leader).id.height < self.commit.irreversible_height();
            // It also wins if it is the branch whose discarded headers must be sent again.
            let is_discarded =
                || self.tree.find_best().is_some_and(|it| !self.tree.is_extendable(it));
            return work > leader.work || (work == leader.work && (is_deep || is_discarded()));
        }
        anchor.is_satisfied_by(claim.height, work)
            || anchor.find_checkpoint_height(claim.height) > self.tree.get_main_tip().id.height
    }

    pub(super) fn handle_claim(&mut self, id: PeerId, claim: Claim) {
        let Some(previous) = self.peers.get(&id).map(|peer| peer.claim) else { return };
        let was_worth_proving = self.is_worth_proving(&previous, self.tree.find_leader());
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.claim = claim;
        if peer.is_downloading() {
            peer.relayed_at = Some(self.now);
        }
        if (previous.height, previous.hash) != (claim.height, claim.hash) {
            let headers = &mut peer.headers;
            (headers.is_resolved, headers.claimed_at, headers.tree_version) = (false, self.now, 0);
            headers.is_polled = false;
            if !was_worth_proving && !headers.route.is_empty() {
                headers.route.clear();
                headers.retry_at = headers.retry_at.max(self.now + BUSY_RETRY_DELAY);
            }
        }
    }

    /// Marks the claim that the peer had made by `claimed_at` as verified.
    pub(super) fn resolve_claim(&mut self, id: PeerId, claimed_at: Seconds) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let headers = &mut peer.headers;
        headers.route = Default::default();
        (headers.has_more_route, headers.failure_count) = (false, 0);
        if headers.claimed_at <= claimed_at {
            (headers.is_resolved, headers.advanced_at) = (true, self.now);
            // A late reply would move the pin away from the claimed tip, and nothing would move it
            // back.
            self.cancel_header_jobs(id, |_| true);
        }
    }

    /// Stops believing the peer's claim for a while. This is no proof of a lie: an honest peer's
    /// chain may have changed.
    pub(super) fn fail_claim(&mut self, id: PeerId, reason: &str) {
        self.clear_route(id);
        let Some(peer) = self.peers.get_mut(&id) else { return };
        tracing::debug!(peer = id.0, reason, "claim failed");
        let headers = &mut peer.headers;
        // The first retry is immediate: the route may belong to a chain that the peer has left.
        let delay = 0.25 * f64::from((1 << headers.failure_count.min(8)) - 1);
        headers.failure_count += 1;
        (headers.retry_at, headers.has_refused) = (self.now + delay.min(MAX_RETRY_DELAY), true);
    }

    pub(super) fn clear_route(&mut self, id: PeerId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let headers = &mut peer.headers;
        headers.route.clear();
        (headers.has_more_route, headers.is_resolved, headers.tree_version) = (false, false, 0);
        self.cancel_header_jobs(id, |_| true);
    }

    /// Challenges every claim again, after the rules for accepting a chain changed.
    pub(super) fn restart_header_sync(&mut self) {
        for id in self.peers.keys().copied().collect::<Vec<_>>() {
            self.restart_claim(id);
        }
    }

    pub(super) fn restart_claim(&mut self, id: PeerId) {
        self.clear_route(id);
        self.limit.restart_challenges(self.now);
        if let Some(peer) = self.peers.get_mut(&id) {
            // The reply to an earlier request says nothing about the chain that the node has now.
            (peer.headers.retry_at, peer.headers.claimed_at) = (self.now, self.now.next_up());
            peer.headers.is_polled = false;
            (peer.headers.started_at, peer.headers.active_at) = (self.now, self.now);
        }
    }

    /// Starts the proof again after a corrupt record has voided a reply. The same request would
    /// fail again now, and keep the peer from answering a repair.
    pub(super) fn postpone_claim(&mut self, id: PeerId) {
        self.restart_claim(id);
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.headers.retry_at = self.now + ROUND_INTERVAL;
        }
    }

    pub(super) fn fail_header_request(&mut self, id: PeerId, request: RequestId, failure: Failure) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let Some(job) = peer.headers.jobs.remove(&request) else { return };
        peer.headers.has_refused = true;
        if failure == Failure::Busy || job.kind == HeaderJobKind::Repair {
            peer.headers.retry_at = self.now + BUSY_RETRY_DELAY;
        } else {
            self.fail_claim(id, "it did not answer a header request");
        }
        self.peers.cancel_request(id, request);
    }
}
