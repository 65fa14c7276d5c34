//! The life of a connection: dialing, progress, timeouts and removal.

use std::net::SocketAddr;

use super::Coordinator;
use crate::bodies::Failure;
use crate::meter::Seconds;
use crate::peers::{Demand, MissingPart, Peer, PeerHistory, SignedPosition, SyncPosition};
use crate::timeouts::SEARCH_WAIT;
use crate::tree::Result;
use crate::wire::members::MemberAddress;
use crate::wire::{Claim, PayloadKind};
use crate::{
    Bottleneck, ConnectionInfo, DisconnectCause, Now, PeerId, RequestId, StallReason, Storage,
};

/// How long the body range from a Bitcoin handshake is believed while a block has no source.
const SERVICE_BITS_LIFETIME: Seconds = 10.0;
/// A follower without a quorum tip searches after this wait for a commit. Frequent restarts would never
/// leave it [`SEARCH_WAIT`].
const QUORUM_TIP_WAIT: Seconds = 1.0;

impl<S: Storage> Coordinator<S> {
    /// Admits an inbound connection, or returns `None` if the driver must close it.
    /// [`crate::Event::Connected`] or [`crate::Event::Disconnected`] follows.
    pub fn handle_inbound(
        &mut self,
        now: Now,
        address: SocketAddr,
        is_sidecar: bool,
    ) -> Option<PeerId> {
        self.clock.advance(now);
        let id =
            self.connector.admit_inbound(self.clock.now(), address, is_sidecar, &mut self.peers);
        self.remove_closed_peers();
        id
    }

    /// Returns what [`Coordinator::restore_peer_history`] gives the next coordinator. This one must
    /// then be discarded.
    pub fn take_peer_history(&mut self) -> PeerHistory {
        let clock_origin = self.clock.convert_to_monotonic(0.0).as_secs_f64();
        self.connector.take_history(self.clock.now(), clock_origin)
    }

    /// Continues the bans and the resolved addresses of a coordinator that had the same monotonic
    /// clock. Must precede the first [`Coordinator::handle_tick`].
    pub fn restore_peer_history(&mut self, history: PeerHistory) {
        let clock_origin = self.clock.convert_to_monotonic(0.0).as_secs_f64();
        self.connector.restore_history(self.clock.now(), clock_origin, history);
    }

    /// Replaces [`crate::Config::member_address`].
    pub fn set_member_address(&mut self, address: Option<MemberAddress>) {
        self.config.member_address = address;
    }

    pub(super) fn set_sites(&mut self, sites: crate::SiteMap) {
        self.bodies.set_sites(sites.clone());
        self.config.sites = sites;
    }

    pub(super) fn handle_connected(
        &mut self,
        id: PeerId,
        claim: Claim,
        round_trip: Seconds,
        info: ConnectionInfo,
    ) {
        let member_id = info.capabilities.is_member().then_some(info.node_id);
        let is_new = !self.peers.contains_key(&id)
            && self.connector.confirm_admission(
                self.clock.now(),
                &self.config,
                (id, info.node_id, member_id.is_some()),
                &mut self.peers,
            );
        let Some(remote) =
            self.connector.handle_handshake(self.clock.now(), id, round_trip).filter(|_| is_new)
        else {
            return;
        };
        self.peers.add_peer(self.clock.now(), id, remote, (info, round_trip), claim);
        self.connector.record_membership(self.clock.now(), id, member_id.is_some());
        if member_id.is_some() {
            self.connector.greet_member(self.clock.now(), &self.config, id, &mut self.peers);
        }
        self.connector.update_round(&self.peers);
        self.connector.apply_account(id, &mut self.peers);
        let previous_id = self.connector.replace_previous_peer(id);
        self.bodies.add_peer(id, &self.peers[&id], info.node_id, previous_id);
        self.update_sources();
        self.run_header_step(|headers, context| headers.add_peer(context, id, previous_id));
        self.handle_claim(id, claim);
        self.announcer.add_peer(id, &mut self.peers);
    }

    pub(super) fn ban_address(&mut self, address: SocketAddr, reason: String) {
        let cause = DisconnectCause::Violation(reason);
        self.connector.ban_address(self.clock.now(), address, &cause, &mut self.peers);
    }

    pub(super) fn remove_closed_peers(&mut self) {
        while let Some((id, cause)) = self.peers.poll_close() {
            self.connector.record_local_close(id);
            self.remove_peer(id, &cause);
        }
    }

    /// A source's last headers may have been verified after the last pass, which records its tip.
    pub(super) fn handle_disconnected(
        &mut self,
        id: PeerId,
        cause: &DisconnectCause,
    ) -> crate::tree::Result<()> {
        let result = self.record_source_tip(id);
        self.remove_peer(id, cause);
        result
    }

    pub(super) fn remove_peer(&mut self, id: PeerId, cause: &DisconnectCause) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.link_mut().handle_close();
            self.connector.apply_account(id, &mut self.peers);
        }
        let (now, peer) = (self.clock.now(), self.peers.remove(&id));
        if let Some(peer) = &peer {
            self.bodies.remove_peer(now, id, peer);
            self.connector.update_round(&self.peers);
            if self.peers.is_empty() && self.connector.is_dialing(self.clock.now()) {
                cov_mark::hit!(only_connection_closes_during_a_round);
            }
        }
        let claim = peer.as_ref().map(Peer::claim).unwrap_or_default();
        let banned =
            self.connector.handle_disconnect(now, (id, peer.as_ref()), cause, &mut self.peers);
        let (DisconnectCause::Corrupt(reason) | DisconnectCause::Violation(reason)) = cause else {
            return self.headers.remove_peer(now, (id, claim), cause);
        };
        let Some(address) = banned else {
            self.headers.remove_peer(now, (id, claim), &DisconnectCause::closed(reason));
            return self.headers.handle_invalid_input(now, id);
        };
        self.counters.bans += 1;
        tracing::info!(?address, ?reason, "banned a peer");
        self.headers.remove_peer(now, (id, claim), cause);
    }

    pub(super) fn handle_progress(
        &mut self,
        id: PeerId,
        request: RequestId,
        received: usize,
        length: usize,
    ) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let delivery = peer.link_mut().handle_progress(self.clock.now(), request, received, length);
        self.counters.mirror_bytes += if peer.is_mirror() { delivery.new_bytes as u64 } else { 0 };
        self.bodies.handle_progress(self.clock.now(), id, &delivery);
        if delivery.new_bytes > 0 {
            self.headers.handle_progress(self.clock.now(), id, request, received);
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
            peer.link_mut().remove(request);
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
            self.bodies.handle_failure(self.clock.now(), &mut self.peers, (id, request), failure);
        self.counters.failed_requests += u64::from(has_failed && !is_busy);
    }

    pub(super) fn maintain_connections(&mut self) -> Result<()> {
        let get_min_silence = |id| self.headers.get_min_timeout(id);
        for (id, request) in self.peers.poll_timeouts(self.clock.now(), get_min_silence) {
            self.fail_request(id, request, Failure::Timeout);
        }
        if self.connector.is_due(self.clock.now()) {
            self.headers.reconnect_delayed_peers(&mut self.peers);
            // A follower has no hold, and so no round of dials.
            if self.tree.finality.uses_work_rule() {
                let addresses = self.headers.list_interrupted_challengers();
                self.connector.redial(self.clock.now(), &self.config, &addresses, &mut self.peers);
            }
            for (id, peer) in self.peers.iter_mut() {
                peer.is_first_relay = self.signatures.is_first_relay(*id);
            }
            if let Some(time) = self.limit.get_held_time(self.clock.now()) {
                self.connector.dial_untried(self.clock.now(), &self.config, time, &mut self.peers);
            }
            self.renew_service_bits();
            let position = self.get_sync_position();
            let missing_part = self.find_missing_part();
            self.connector.replace_idle_connection(self.clock.now(), missing_part, &mut self.peers);
            self.connector.maintain_connections(
                self.clock.now(),
                &self.config,
                position,
                &mut self.peers,
            );
        }
        Ok(())
    }

    /// Whether a connected peer offers the body at `height`.
    fn has_source(&self, height: u64) -> bool {
        self.peers
            .values()
            .any(|it| (it.get_first_body_height()..=it.find_last_held_height()).contains(&height))
    }

    /// Returns what the node is stalled for, if no peer offers it.
    fn find_missing_part(&self) -> Option<MissingPart> {
        match self.progress.stall_reason() {
            Some(StallReason::BelowAnchor { .. }) => Some(MissingPart::Header),
            Some(
                StallReason::BodyUnavailable { height }
                | StallReason::BackfillUnavailable { height },
            ) => (!self.has_source(*height)).then_some(MissingPart::Body),
            _ => None,
        }
    }

    /// Reconnects to the listed Bitcoin peers that did not offer a block that no peer supplies. They
    /// state their body range only in the handshake, and may have completed a backfill since.
    fn renew_service_bits(&mut self) {
        let (now, window) = (self.clock.now(), self.bodies.window());
        let find_height = |base| window.get_head(base).map(|slot| slot.run.first_height);
        let is_late = self.get_commit_wait() > SERVICE_BITS_LIFETIME;
        let head_height = find_height(self.commit.get_consumed_height()).filter(|_| is_late);
        let Some(height) = find_height(0).filter(|it| !self.has_source(*it)).or(head_height) else {
            return;
        };
        let mut ids = Vec::new();
        for (id, peer) in self.peers.iter_mut() {
            let is_listed = !peer.is_inbound() && !peer.is_discovered();
            let is_idle = !peer.is_challenging() && peer.link().get_request_count() == 0;
            let is_stale = !peer.capabilities().answers_every_request
                && now - peer.connected_at() > SERVICE_BITS_LIFETIME;
            let is_pruned = height <= peer.common_height() && height < peer.get_first_body_height();
            if is_listed && is_idle && is_stale && is_pruned {
                // The peer has not failed, so its backoff must not grow.
                peer.record_delivery(now);
                ids.push(*id);
            }
        }
        ids.into_iter().for_each(|id| self.peers.reconnect(id, "closed to renew its service bits"));
    }

    /// Returns how much the node needs other peers, if its next commit has waited for `commit_wait`.
    fn find_demand(&self, commit_wait: Seconds, tip_demand: Demand) -> Demand {
        // The voters that are not connected may have a heavier chain.
        if self.limit.needs_voter_search(self.clock.now()) {
            return Demand::OverdueTip;
        }
        if self.progress.is_synced(self.clock.now()) && commit_wait < 1.0 {
            return tip_demand;
        }
        let grace_time = self.bodies.get_search_grace_time(self.clock.now());
        Demand::Behind {
            commit_wait: commit_wait - grace_time.unwrap_or(0.0),
            is_peer_limited: self.find_bottleneck() == Bottleneck::Peers,
            is_fed_by_relays: grace_time.is_some(),
        }
    }

    fn get_signed_position(&self) -> SignedPosition {
        let (anchor, height) = (&self.tree.anchor, self.commit.durable().committed.height);
        let has_due_commits = || {
            let quorum = self.signatures.summarize_quorum(&self.clock, &self.tree);
            let due_height = self.limit.unheld_height().max(quorum.committed_height);
            height < due_height.max(anchor.last_checkpoint_height())
                || matches!(quorum.tip_fault, Some(StallReason::BehindSigners { .. }))
        };
        let awaits_signers = !anchor.signers.is_empty()
            && !self.signatures.is_quorum_silent(&self.clock)
            && height < self.tree.get_main_tip().id.height
            && self.commit.find_backfill_heights().is_none()
            && self.bodies.repair_wait().is_none()
            && self.headers.get_repair_height().is_none()
            && !has_due_commits();
        let head = self.bodies.window().get_requestable_head();
        SignedPosition { awaits_signers, head_height: head.map(|slot| slot.run.first_height) }
    }

    fn get_sync_position(&mut self) -> SyncPosition {
        let (now, tip) = (self.clock.now(), self.tree.get_main_tip().id);
        let (tip_age, interval) =
            (self.get_tip_age() as f64, self.chain.block_interval().as_secs_f64());
        let tip_demand = self.tip_timer.update_demand(now, tip, tip_age, interval);
        let commit_wait = self.get_commit_wait().max(self.get_snapshot_search_time());
        let mut demand = self.find_demand(commit_wait, tip_demand);
        let position = self.get_signed_position();
        let mut member_demand = self.connector.signer_timer.limit_demand(now, demand, position);
        if self.is_cut_off_from_signers() {
            (demand, member_demand) = (Demand::OverdueTip, Demand::OverdueTip);
        } else if !self.tree.finality.uses_work_rule()
            && self.tree.get_quorum_tip().is_none()
            && commit_wait > QUORUM_TIP_WAIT
        {
            demand = self.find_demand(commit_wait.max(SEARCH_WAIT.next_up()), tip_demand);
        }
        let head = self.bodies.window().get_head(self.commit.get_consumed_height());
        let senders = head.into_iter().flat_map(|head| &head.attempts).map(|it| it.peer);
        let senders =
            senders.filter(|id| self.peers[id].link().has_recent_payload(self.clock.now()));
        SyncPosition {
            demand,
            member_demand,
            committed_height: self.commit.durable().committed.height,
            tip_height: tip.height,
            download_rate: self.bodies.get_download_rate(self.clock.now()),
            link_rate: self.bodies.get_link_rate(),
            is_holding: self.limit.get_held_time(now).is_some(),
            lacks_votes: self.limit.needs_voter_search(now),
            has_majority: self.limit.has_majority(),
            is_window_limited: self.bodies.is_window_limited(self.clock.now()),
            head_sender: senders.max_by_key(|id| self.peers[id].link().get_rate() as u64),
        }
    }
}
