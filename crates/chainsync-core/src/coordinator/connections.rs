//! The life of a connection: dialing, progress, timeouts, rotation and removal.

use std::collections::VecDeque;

use super::Coordinator;
use super::bodies::Failure;
use crate::link::Link;
use crate::meter::Seconds;
use crate::peer::Peer;
use crate::tree::Result;
use crate::wire::{Claim, PayloadKind};
use crate::{Action, DisconnectCause, PeerId, PeerState, RequestId, Run, Storage};

/// A disconnected peer's unproven headers are kept this long, so that it can resume its proof.
const ORPHAN_PIN_DURATION: Seconds = 30.0;
const MAX_ORPHAN_PINS: usize = 64;
/// The accepting side of a handshake cannot measure the round trip. This is lowered by replies.
const INBOUND_ROUND_TRIP: Seconds = 0.15;
/// A connection without a cancel message is closed if its replies would take longer than this,
/// which is twice the credit at the longest round trip.
const MAX_BACKLOG_DURATION: Seconds = 5.0;
/// A slow peer may have a few requests that take long, and must be able to finish them.
const MIN_OVERLOAD_REQUEST_COUNT: usize = 8;
/// While commits advance, a peer is replaced after being useless for this long.
const SLOW_ROTATION_AGE: Seconds = 20.0;
/// Without commits for this long, every peer that was useless for as long is replaced.
const FAST_ROTATION_AGE: Seconds = 4.0;

/// At the tip, one peer is replaced whenever none has been new or useful for this long.
const IDLE_ROTATION_AGE: Seconds = 10.0;
/// If no peer takes the head block for this long, other blocks no longer make a peer useful.
const HEAD_ROTATION_AGE: Seconds = 10.0;
/// The slowest peer is replaced while the headers up to the anchor would take longer than this.
const MAX_ANCHOR_TIME: Seconds = 25.0;

#[derive(Debug, Default)]
pub(super) struct State {
    pub(super) has_requests: bool,
    orphan_pins: VecDeque<(PeerId, Seconds)>,
    dialed_at: Option<Seconds>,
    /// A time, the slowest peer then, and the part of the way to the anchor that it had covered.
    anchor_sample: Option<(Seconds, PeerId, f64)>,
}

impl<S: Storage> Coordinator<S> {
    pub(super) fn handle_connected(&mut self, id: PeerId, claim: Claim, round_trip: Seconds) {
        let is_inbound = self.dialer.inbound.contains_key(&id);
        let share = self.get_header_share(is_inbound);
        let share = share.create_share(share.limit() / 2);
        let entry = self.dialer.find_entry(id).filter(|e| e.state == PeerState::Connecting);
        if self.peers.contains_key(&id) || (entry.is_none() && !is_inbound) {
            return;
        }
        let round_trip = if is_inbound { round_trip.max(INBOUND_ROUND_TRIP) } else { round_trip };

        let mut peer =
            Peer::new(self.now, is_inbound, Link::new(self.now, round_trip), claim, share);
        if let Some(entry) = entry {
            entry.state = PeerState::Connected;
            peer.headers.proof = entry.get_interrupted_proof(self.now);
            entry.set_interrupted_proof(self.now, None);
            (peer.headers.failed_at, peer.refusals) = (entry.claim_failed_at, entry.refusals);
        }
        self.peers.insert(id, peer);
        self.handle_claim(id, claim);
        self.announce_to_new_peer(id);
    }

    /// Closes a connection. Only [`DisconnectCause::Violation`] bans the peer.
    pub(super) fn disconnect(&mut self, id: PeerId, cause: &DisconnectCause) {
        self.actions.push_back(Action::Disconnect { peer: id });
        self.remove_peer(id, cause);
    }

    /// Closes a connection for a scheduling `reason`, unless that would end a hold on commits.
    pub(super) fn close_unless_holding(&mut self, id: PeerId, reason: &str) {
        if !self.peers[&id].headers.is_holding {
            self.disconnect(id, &DisconnectCause::Closed(reason.into()));
        }
    }

    pub(super) fn remove_peer(&mut self, id: PeerId, cause: &DisconnectCause) {
        let mut was_useful = false;
        if let Some(peer) = self.peers.remove(&id) {
            was_useful = peer.useful_at > peer.connected_at;
            self.forget_body_requests(id, &peer);
            self.connections.orphan_pins.push_back((id, self.now));
            if let Some(entry) = self.dialer.find_entry(id) {
                // Reconnecting must not earn a bare claim another delay.
                let has_open_claim = peer.headers.proof.is_some() && !was_useful;
                entry.claim_failed_at =
                    has_open_claim.then_some(self.now).or(peer.headers.failed_at);
                entry.refusals = peer.refusals;
                // One reset of an honest connection must not make a lighter fork irreversible.
                let is_on_fork = self.tree.get_pin(id).id.height > peer.common_height;
                let proof = peer.headers.proof.filter(|_| peer.headers.is_holding && is_on_fork);
                let proof = proof.map(|proof| proof.exempt_up_to(peer.common_height));
                entry.set_interrupted_proof(self.now, proof);
            }
        }
        let banned = self.dialer.handle_disconnect(self.now, id, cause, was_useful, &mut self.rng);
        if let (Some(address), DisconnectCause::Violation(reason)) = (banned, cause) {
            self.counters.bans += 1;
            tracing::info!(?address, ?reason, "banned a peer");
        }
    }

    pub(super) fn handle_progress(
        &mut self,
        id: PeerId,
        request: RequestId,
        received: usize,
        length: usize,
    ) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let delivery = peer.link.handle_progress(self.now, request, received, length);
        self.download_meter.add(self.now, delivery.new_bytes as f64);
        peer.headers.proof.iter_mut().for_each(|proof| proof.received_bytes += delivery.new_bytes);
        match delivery.kind {
            Some(PayloadKind::Headers) => self.counters.header_bytes += delivery.new_bytes as u64,
            _ => self.counters.body_bytes += delivery.new_bytes as u64,
        }
        for skipped in delivery.skipped {
            self.fail_request(id, skipped, Failure::Missing);
        }
    }

    pub(super) fn handle_refusal(&mut self, id: PeerId, request: RequestId, is_busy: bool) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.link.remove(request);
            self.fail_request(id, request, if is_busy { Failure::Busy } else { Failure::Missing });
        }
    }

    fn fail_request(&mut self, id: PeerId, request: RequestId, failure: Failure) {
        self.has_pending_work = true;
        self.fail_header_request(id, request, failure);
        self.fail_body_request(id, request, failure);
    }

    /// Frees a request's memory. Its bytes still occupy the link if the protocol has no cancel.
    pub(super) fn cancel_request(&mut self, id: PeerId, request: RequestId) {
        if let Some(peer) = self.peers.get_mut(&id) {
            if self.capabilities.answers_every_request {
                peer.link.remove_unstarted(request);
            }
            self.actions.push_back(Action::Cancel { peer: id, id: request });
        }
    }

    pub(super) fn handle_pause(&mut self, duration: Seconds) {
        for peer in self.peers.values_mut() {
            peer.link.active_at = self.now;
            peer.useful_at += duration;
            peer.headers.proof.iter_mut().for_each(|proof| proof.handle_pause(duration));
        }
        self.dialer.handle_pause(self.now, duration);
        self.progress.handle_pause(duration);
        self.bodies.head_since += duration;
    }

    pub(super) fn maintain_connections(&mut self) -> Result<()> {
        let mut timeouts = Vec::new();
        for (id, peer) in &mut self.peers {
            timeouts.extend(peer.link.poll_timeout(self.now).into_iter().map(|r| (*id, r)));
        }
        for (id, request) in timeouts {
            self.fail_request(id, request, Failure::Timeout);
        }
        self.connections.has_requests = self.peers.values().any(|p| p.link.get_request_count() > 0);
        while let Some(&(id, since)) = self.connections.orphan_pins.front()
            && (self.now - since > ORPHAN_PIN_DURATION
                || self.connections.orphan_pins.len() > MAX_ORPHAN_PINS)
        {
            self.connections.orphan_pins.pop_front();
            self.tree.remove_pin(id);
        }
        if self.connections.dialed_at.is_none_or(|at| self.now - at >= 0.05) {
            self.connections.dialed_at = Some(self.now);
            self.close_overloaded_connections();
            self.rotate_peers();
            for (peer, address) in self.dialer.poll_dials(self.now, self.config.max_peers) {
                self.actions.push_back(Action::Dial { peer, address });
            }
        }
        Ok(())
    }

    /// Without a cancel message, only closing the connection stops replies. This is needed when
    /// bodies turn out far longer, or a peer far slower, than when the requests were sent.
    fn close_overloaded_connections(&mut self) {
        let is_overloaded = |link: &Link| {
            let backlog = link.get_request_count() as f64 * self.window.mean_length;
            !self.capabilities.answers_every_request
                && link.get_request_count() >= MIN_OVERLOAD_REQUEST_COUNT
                && backlog > MAX_BACKLOG_DURATION * link.get_rate()
        };
        let overloaded = self.peers.iter().filter(|(_, peer)| is_overloaded(&peer.link));
        for id in overloaded.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close_unless_holding(id, "closed to cancel its requests");
        }
    }

    /// Replaces useless outbound peers while other addresses are waiting for a slot.
    fn rotate_peers(&mut self) {
        let active_count = self.dialer.count_active_addresses();
        if active_count < self.config.max_peers {
            return;
        }
        let is_starved = self.get_starvation_time() > FAST_ROTATION_AGE;
        let head = self.window.get_head(self.commit.get_consumed_height());
        let is_head_unavailable = self.get_starvation_time() > HEAD_ROTATION_AGE
            && head.is_some_and(|head| head.is_queued());
        let is_useless = |peer: &Peer| {
            let idle_time = self.now - peer.useful_at;
            if is_head_unavailable && peer.headers.is_resolved {
                self.now - peer.connected_at > FAST_ROTATION_AGE
            } else if is_starved {
                // A peer that is sending may be the one slow honest peer, so it gets longer.
                let is_sending = self.now - peer.link.active_at < 1.0;
                idle_time > if is_sending { SLOW_ROTATION_AGE } else { FAST_ROTATION_AGE }
            } else {
                let has_failed = peer.failure_count + peer.headers.failure_count > 1;
                has_failed && idle_time > SLOW_ROTATION_AGE
            }
        };
        let useless = self.peers.iter().filter(|(_, peer)| !peer.is_inbound && is_useless(peer));
        let mut replaced: Vec<_> = useless.map(|(id, _)| *id).collect();
        if replaced.is_empty() {
            replaced.extend(self.poll_slow_header_peer().or_else(|| self.find_oldest_idle_peer()));
        }
        replaced.truncate(self.dialer.count_spare_addresses(self.now));
        for id in replaced {
            self.close_unless_holding(id, "replaced by another peer");
        }
    }

    /// Returns the oldest outbound peer while none has anything new. They may all be withholding
    /// the newest blocks, and then only another address can show it.
    fn find_oldest_idle_peer(&self) -> Option<PeerId> {
        let outbound = || self.peers.iter().filter(|(_, peer)| !peer.is_inbound);
        let is_idle = outbound().all(|(_, peer)| {
            self.now - peer.useful_at > IDLE_ROTATION_AGE && peer.body_requests.is_empty()
        });
        let is_above_limit = |head: Run| head.first_height > self.limit.unheld_height;
        let is_at_tip =
            self.get_head_run().is_none_or(is_above_limit) && self.tree.find_best().is_some();
        outbound().next().filter(|_| is_idle && is_at_tip).map(|(id, _)| *id)
    }

    /// Returns the slowest outbound peer if the anchor is too far at the recent pace. A trickle of
    /// headers is useful, so such peers could otherwise fill every slot.
    fn poll_slow_header_peer(&mut self) -> Option<PeerId> {
        let get_fraction = |id| self.compute_anchor_fraction(self.tree.get_pin(id));
        let sample = self.connections.anchor_sample;
        // A pace needs a complete reply, which is worth waiting for once every address was tried.
        let is_incomplete = |(at, id, earlier): (Seconds, PeerId, f64)| {
            let has_advanced = get_fraction(id) != earlier || !self.peers.contains_key(&id);
            let is_ready = has_advanced || self.dialer.has_untried_address();
            self.now - at < if is_ready { FAST_ROTATION_AGE } else { SLOW_ROTATION_AGE }
        };
        let main_tip = self.tree.get_main_tip();
        let is_anchored = self.tree.anchor.is_satisfied_by(main_tip.id.height, main_tip.work);
        if is_anchored || sample.is_some_and(is_incomplete) {
            return None;
        }
        let slow_peer = sample.filter(|&(at, id, earlier)| {
            let (duration, fraction) = (self.now - at, get_fraction(id));
            // A pin moves back when discarded headers must be sent again, which shows no pace.
            self.peers.contains_key(&id)
                && fraction >= earlier
                && (1.0 - fraction) * duration > (fraction - earlier) * MAX_ANCHOR_TIME
        });
        let peers = self.peers.iter().filter(|(_, peer)| !peer.is_inbound);
        let peers = peers.filter(|(_, peer)| peer.link.received_bytes > 0);
        let slowest = peers.min_by(|a, b| a.1.link.get_rate().total_cmp(&b.1.link.get_rate()));
        let next = slowest.filter(|_| slow_peer.is_none());
        self.connections.anchor_sample = next.map(|(id, _)| (self.now, *id, get_fraction(*id)));
        slow_peer.map(|(_, id, _)| id)
    }
}
