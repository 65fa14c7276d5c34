//! The life of a connection: dialing, progress, timeouts and removal.

use std::net::SocketAddr;

use super::Coordinator;
use crate::bodies::Failure;
use crate::hold::REPLY_TIMEOUT;
use crate::link::Link;
use crate::meter::Seconds;
use crate::peer::Peer;
use crate::peers::{Demand, History, SyncPosition, TipTimer};
use crate::tree::Result;
use crate::wire::{Claim, Message, PayloadKind};
use crate::{Bottleneck, ConnectionInfo, DisconnectCause, Now, PeerId, RequestId, Storage};

/// The accepting side of a handshake cannot measure the round trip. This is lowered by replies.
const INBOUND_ROUND_TRIP: Seconds = 0.15;
/// A connection is closed if replies that cannot be cancelled would take longer than this, which
/// is twice the credit at the longest round trip.
const MAX_BACKLOG_DURATION: Seconds = 5.0;

#[derive(Debug, Default)]
pub(super) struct State {
    pub(super) has_requests: bool,
    tip_timer: TipTimer,
}

impl<S: Storage> Coordinator<S> {
    /// Admits an inbound connection, or returns `None` if the driver must close it.
    /// [`crate::Event::Connected`] or [`crate::Event::Disconnected`] follows.
    pub fn handle_inbound(
        &mut self,
        now: Now,
        address: SocketAddr,
        is_sidecar: bool,
    ) -> Option<PeerId> {
        self.set_time(now);
        let id = self.connector.admit_inbound(self.now, address, is_sidecar, &mut self.peers);
        self.remove_closed_peers();
        id
    }

    pub(super) fn handle_connected(
        &mut self,
        id: PeerId,
        claim: Claim,
        round_trip: Seconds,
        info: ConnectionInfo,
    ) {
        let is_new = !self.peers.contains_key(&id);
        let Some(remote) = self.connector.handle_handshake(id, round_trip).filter(|_| is_new)
        else {
            return;
        };
        let round_trip =
            if remote.is_inbound { round_trip.max(INBOUND_ROUND_TRIP) } else { round_trip };
        let link = Link::new(self.now, round_trip);
        let peer = Peer::new(self.now, remote, info.capabilities, link, claim);
        self.bodies.add_peer(id, remote.history.map(|it| it.deliveries).unwrap_or_default());
        if remote.is_discovered {
            self.peers.send(id, Message::GetAddresses);
        }
        self.peers.insert(id, peer);
        let previous_id = remote.history.map(|history| history.peer);
        self.run_header_step(|headers, context| headers.add_peer(context, id, previous_id));
        self.handle_claim(id, claim);
        self.announcer.add_peer(id, &mut self.peers);
    }

    /// Closes a connection. Only [`DisconnectCause::Violation`] bans the peer.
    pub(super) fn disconnect(&mut self, id: PeerId, cause: &DisconnectCause) {
        self.peers.close(id, cause.clone());
        self.remove_closed_peers();
    }

    pub(super) fn remove_closed_peers(&mut self) {
        while let Some((id, cause)) = self.peers.poll_close() {
            self.remove_peer(id, &cause);
        }
    }

    /// Closes a connection for a scheduling `reason`, unless that would hinder a proof that holds
    /// commits.
    pub(super) fn close_unless_holding(&mut self, id: PeerId, reason: &str) {
        if !self.peers[&id].is_proving {
            self.disconnect(id, &DisconnectCause::Closed(reason.into()));
        }
    }

    pub(super) fn remove_peer(&mut self, id: PeerId, cause: &DisconnectCause) {
        let mut was_useful = false;
        if let Some(peer) = self.peers.remove(&id) {
            was_useful = peer.useful_at > peer.connected_at;
            let deliveries = self.bodies.remove_peer(self.now, id);
            self.headers.remove_peer(self.now, id, cause);
            self.connector.set_history(History { peer: id, deliveries });
        }
        let banned =
            self.connector.handle_disconnect(self.now, id, cause, was_useful, &mut self.peers);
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
        self.bodies.handle_progress(self.now, id, &delivery);
        if delivery.new_bytes > 0 {
            self.headers.handle_progress(self.now, id, request, received);
        }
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
        let is_busy = failure == Failure::Busy;
        self.run_header_step(|headers, context| {
            headers.fail_request(context, id, request, is_busy)
        });
        let has_failed =
            self.bodies.handle_failure(self.now, &mut self.peers, (id, request), failure);
        self.counters.failed_requests += u64::from(has_failed && !is_busy);
    }

    pub(super) fn maintain_connections(&mut self) -> Result<()> {
        let mut timeouts = Vec::new();
        for (id, peer) in self.peers.iter_mut() {
            // A pause that a proof survives must not void its reply, which may be half of it.
            if self.headers.iter_requests(*id).next().is_none()
                || peer.link.get_silence(self.now) > REPLY_TIMEOUT
            {
                timeouts.extend(peer.link.poll_timeout(self.now).into_iter().map(|r| (*id, r)));
            }
        }
        for (id, request) in timeouts {
            self.fail_request(id, request, Failure::Timeout);
        }
        self.connections.has_requests = self.peers.values().any(|p| p.link.get_request_count() > 0);
        if self.connector.is_due(self.now) {
            self.reconnect_delayed_proofs();
            let position = self.get_sync_position();
            self.connector.maintain_connections(self.now, &self.config, position, &mut self.peers);
        }
        Ok(())
    }

    fn get_sync_position(&mut self) -> SyncPosition {
        let tip = self.tree.get_main_tip().id;
        let (tip_age, interval) =
            (self.get_tip_age() as f64, self.chain.block_interval().as_secs_f64());
        let tip_demand = self.connections.tip_timer.update_demand(self.now, tip, tip_age, interval);
        let commit_wait = self.get_commit_wait();
        let demand = if self.progress.is_synced(self.now) && commit_wait < 1.0 {
            tip_demand
        } else {
            Demand::Behind {
                commit_wait,
                is_peer_limited: self.find_bottleneck() == Bottleneck::Peers,
            }
        };
        let head = self.bodies.window().get_head(self.commit.get_consumed_height());
        let senders = head.into_iter().flat_map(|head| &head.attempts).map(|it| it.peer);
        let senders = senders.filter(|id| self.peers[id].link.has_recent_payload(self.now));
        SyncPosition {
            demand,
            committed_height: self.commit.durable().committed.height,
            tip_height: tip.height,
            head_sender: senders.max_by_key(|id| self.peers[id].link.get_rate() as u64),
        }
    }

    /// Replaces each connection on which only withdrawn bodies delay a proof for long. Its
    /// challenge outlives the connection.
    fn reconnect_delayed_proofs(&mut self) {
        let is_blocked = |id: PeerId, peer: &Peer| {
            let is_delayed = |id| peer.link.estimate_queue_delay(id) > MAX_BACKLOG_DURATION;
            peer.is_proving
                && peer.link.estimate_cancelled_time() > MAX_BACKLOG_DURATION
                && self.headers.iter_requests(id).any(is_delayed)
        };
        let blocked = self.peers.iter().filter(|(id, peer)| is_blocked(**id, peer));
        for id in blocked.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.disconnect(id, &DisconnectCause::Closed("closed to request headers first".into()));
        }
    }
}
