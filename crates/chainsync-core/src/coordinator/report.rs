//! Collects what the components know into the snapshots that operators see.

use std::ops::Range;

use super::Coordinator;
use crate::bodies::Bodies;
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::progress::{HeadSummary, HeaderSummary, LimitSummary, Observation, PeerSummary};
use crate::tree::HeaderNode;
use crate::tree::Rejection;
use crate::wire::AnnouncedLimit;
use crate::{
    ChainSummary, Now, PeerId, PeerState, PeerStatus, StallReason, Status, Storage, SyncState,
};

/// A repair that has not advanced for this long is a stall.
const REPAIR_TIMEOUT: Seconds = 25.0;
/// A member supplies this node for this long after its last delivery.
const SUPPLY_TIMEOUT: Seconds = 4.0;
/// A node is synced behind sources that need up to this many blocks more than its `confirmation_depth`.
/// Without a bound, a source could make it synced at any height.
const MAX_INHERITED_DEPTH: u64 = 100;

impl<S: Storage> Coordinator<S> {
    /// Time for which a commit, the backfill or a repair has been waiting for peers.
    pub(super) fn get_commit_wait(&self) -> Seconds {
        let is_executor_busy =
            self.commit.is_executor_busy() && self.headers.get_repair_height().is_none();
        let wait =
            if is_executor_busy { 0.0 } else { self.progress.get_wait_time(self.clock.now()) };
        self.bodies.repair_wait().map_or(wait, |(_, repair_wait)| wait.max(repair_wait))
    }

    pub(super) fn get_tip_age(&self) -> u64 {
        self.clock.unix_seconds().saturating_sub(self.progress.get_tip_timestamp())
    }

    /// Until a pass has read the main tip, returns its age or that of the header below its repair.
    fn read_initial_tip_age(&self) -> Option<u64> {
        if self.progress.get_tip_timestamp() > 0 {
            return None;
        }
        let parent_height = self.headers.get_repair_height().map(|height| height - 1);
        let mut heights = [self.tree.get_main_tip().id.height].into_iter().chain(parent_height);
        let records = heights.find_map(|height| self.tree.read_main(height, 1).ok())?;
        let timestamp = self.chain.parse_header(records.get(0).header).timestamp;
        Some(self.clock.unix_seconds().saturating_sub(timestamp))
    }

    pub(super) fn update_progress(&mut self) {
        self.progress.record_fork(self.clock.now(), self.find_deep_fork().is_some());
        let due_height = self.find_due_height();
        let confirmed_height = self.limit.get_confirmed_height();
        let held_heights = self.limit.height()..due_height;
        let limit = LimitSummary {
            height: self.limit.height(),
            unheld_height: self.progress.select_due_limit(self.clock.now(), held_heights),
            unconfirmed_height: (confirmed_height < due_height).then_some(confirmed_height + 1),
            withheld_heights: self.find_withheld_heights(),
            cause: self.limit.cause(),
            missing_majority: self.limit.explain_missing_majority(),
            validation: self.summarize_validation(),
            rival_header: self.limit.get_future_rival().map(|rival| rival.header),
        };
        let observation = Observation {
            now: self.clock.now(),
            unix_seconds: self.clock.unix_seconds(),
            headers: self.summarize_headers(),
            peers: PeerSummary { mirror_end: self.find_mirror_end(), ..self.summarize_peers() },
            head: self.summarize_head(),
            limit,
            quorum: self.signatures.summarize_quorum(&self.clock, &self.tree),
            bootstrap: self.bootstrap.as_ref().filter(|it| it.is_active()),
            committer: &self.commit,
            anchor: &self.tree.anchor,
        };
        self.progress.update(&observation);
    }

    fn summarize_headers(&mut self) -> HeaderSummary {
        let (tip, best) = (self.tree.get_main_tip(), self.tree.find_best());
        let leader = self.include_stored_headers(self.tree.find_leader());
        let is_tip_readable = self.progress.update_tip(tip.id, || {
            let records = self.tree.read_main(tip.id.height, 1).ok()?;
            Some(self.chain.parse_header(records.get(0).header).timestamp)
        });
        HeaderSummary {
            tip_height: tip.id.height,
            tip_timestamp: self.progress.get_tip_timestamp(),
            is_tip_anchored: is_tip_readable
                && self.tree.anchor.is_satisfied_by(tip.id.height, tip.work),
            is_tip_best: best == Some(tip),
            has_anchored_chain: best.is_some(),
            leader_height: leader.id.height,
            leader_work: leader.work,
            is_blocked_by_invalid_block: self.is_blocked_by_invalid_block(),
            repair_height: self.headers.get_repair_height(),
            conflict: self
                .find_chain_conflict()
                .or_else(|| self.signatures.snapshots.find_contradiction())
                .or_else(|| self.find_contest_stall()),
        }
    }

    fn summarize_peers(&self) -> PeerSummary {
        let tip_height = self.tree.get_main_tip().id.height;
        let hop_count = self.find_min_hop_count();
        // A follower has its lease instead.
        let lacks_route =
            self.tree.finality.uses_work_rule() && hop_count >= Some(AnnouncedLimit::NO_ROUTE);
        let mut summary = PeerSummary {
            has_committed_block: hop_count.is_some() && !lacks_route,
            lacks_route,
            pending_claimed_at: self.headers.find_pending_claim_time(
                self.clock.now(),
                &self.peers,
                tip_height,
            ),
            is_dialing: self.connector.is_dialing(self.clock.now())
                || self.connector.is_round_pending(self.clock.now()),
            future_block_count: self.tree.count_future_blocks().unwrap_or(0.0),
            ..PeerSummary::default()
        };
        let roles = || self.peers.iter().map(|(id, peer)| (id, peer, self.get_role((id, peer))));
        summary.named_source_count = (self.config.has_named_sources())
            .then(|| roles().filter(|(.., role)| role.confirms).count());
        summary.has_only_downstream_sources = roles()
            .any(|(_, peer, role)| peer.is_downstream && (!peer.is_inbound() || role.confirms))
            && !roles().any(|(.., role)| role.proves_tip);
        for (id, peer, _) in roles().filter(|(.., role)| role.is_counted) {
            summary.count += 1;
            if let Some(header) = self.tree.find_future_header(self.tree.get_pin(*id))
                && peer.is_source()
            {
                summary.add_future_header(header);
                continue;
            }
            match self.headers.get_outcome(*id) {
                Some(Ok(()))
                    if peer.is_source() && peer.common_height() >= self.limit.unheld_height() =>
                {
                    summary.verified_count += 1;
                }
                Some(Err(rejection)) => summary.add_rejection(&*self.chain, rejection),
                _ => {}
            }
        }
        summary
    }

    fn summarize_head(&self) -> Option<HeadSummary> {
        let head = self.bodies.window().get_head(self.commit.get_consumed_height())?;
        let now = self.clock.now();
        let mut remaining_time = Bodies::estimate_arrival(now, &self.peers, head);
        // Members fetch out of order, so the head is on its way for as long as they deliver.
        let is_supplying = |peer: &Peer| {
            peer.capabilities().is_member() && peer.has_delivered_since(now - SUPPLY_TIMEOUT)
        };
        if self.bodies.is_in_fleet() && self.peers.values().any(is_supplying) {
            remaining_time = 0.0;
        }
        let height = head.run.first_height;
        let is_due = self.tree.get_quorum_tip().is_some()
            && self.bodies.window().get_requestable_head().is_some();
        let offered_count =
            if is_due { (self.offered_tip.height + 1).saturating_sub(height) } else { 0 };
        Some(HeadSummary { height, remaining_time, offered_count })
    }

    /// Returns the limit of a synced node without a hold. It leaves out the blocks for which its sources
    /// only need more depth, and as many others as it may lag by, so that one header cannot set the state.
    fn find_due_height(&self) -> u64 {
        let (height, unheld_height) =
            (self.limit.get_confirmed_height(), self.limit.unheld_height());
        let unchallenged_height = self.limit.confirmations.current.unchallenged_height.max(height);
        let max_depth = self.config.confirmation_depth.saturating_add(MAX_INHERITED_DEPTH);
        let tip_height = unchallenged_height.min(height.saturating_add(max_depth));
        let lag = self.tree.get_main_tip().id.height.saturating_sub(tip_height);
        if lag <= self.progress.max_synced_lag() { height } else { unheld_height }
    }

    /// See [`LimitSummary::withheld_heights`].
    fn find_withheld_heights(&self) -> Option<Range<u64>> {
        let (max_height, tip) = (self.find_max_offered_height(), self.tree.get_chosen_tip().id);
        (self.validation.is_some() && max_height < tip.height)
            .then(|| max_height + 1..tip.height + 1)
    }

    /// A synced node excuses held blocks, so no timeout would report this.
    fn find_contest_stall(&self) -> Option<StallReason> {
        let height = self.tree.get_main_tip().id.height + 1;
        self.limit
            .is_hold_stalled(self.clock.now())
            .then_some(StallReason::HeaderUnavailable { height })
    }

    /// Returns the heaviest chain that forks below the irreversible height, and outweighs the others.
    fn find_deep_fork(&self) -> Option<ChainSummary> {
        let height = self.commit.irreversible_height();
        ChainSummary::iter_rivals(self.tree.iter_disputing_chains(), height)
            .find(|it| it.fork.lacks_block(height))
    }

    fn find_chain_conflict(&self) -> Option<StallReason> {
        self.signatures.find_conflict(&*self.chain).or_else(|| {
            let rival = self.find_deep_fork()?;
            let (fork_height, height) =
                (rival.fork.shared_height, self.commit.irreversible_height());
            let is_deep = !self.commit.may_withdraw_release(fork_height)
                || self.progress.is_position_overdue(self.clock.now());
            let (tip, checkpoint) =
                (rival.format_tip(&*self.chain), rival.format_checkpoint(&*self.chain));
            is_deep.then_some(StallReason::DeepFork { fork_height, height, tip, checkpoint })
        })
    }

    /// Returns the cause of `reason`, if that is a lack of headers and every source has left a
    /// committed checkpoint. Such a chain is never verified, so it is no deep fork.
    fn find_contradicted_checkpoint(&self, reason: &StallReason) -> Option<StallReason> {
        use StallReason::{HeaderUnavailable, HeavierChainUnavailable};
        if !matches!(reason, HeaderUnavailable { .. } | HeavierChainUnavailable { .. }) {
            return None;
        }
        let find_fork_height = |(id, peer): (&PeerId, &Peer)| {
            let rejection = self.headers.get_outcome(*id)?.as_ref().err()?;
            matches!(rejection, Rejection::Checkpoint | Rejection::CheckpointMismatch { .. })
                .then(|| peer.common_height())
        };
        let sources = self.peers.iter().filter(|entry| self.get_role(*entry).confirms);
        // `None` is the lowest, so a source without such a rejection ends the search.
        let fork_height = sources.map(find_fork_height).min()??;
        let (&height, _) = self.tree.anchor.checkpoints.range(fork_height + 1..).next()?;
        (height <= self.commit.durable().committed.height)
            .then_some(StallReason::SourcesContradictCheckpoint { fork_height, height })
    }

    /// Whether the main chain ends just below a block that failed execution, and no outbound
    /// peer's chain ends there too, or ties with it. One invalid block on the real tip thus stalls nothing.
    fn is_blocked_by_invalid_block(&self) -> bool {
        let tip = self.tree.get_main_tip();
        // A mark has no parent hash, so it may be of another branch unless a peer shows otherwise.
        let has_rejected_child = self.peers.keys().any(|id| {
            matches!(self.headers.get_outcome(*id), Some(Err(Rejection::FailedExecution)))
                && self.tree.get_pin(*id) == tip
        });
        let is_at_tip = |(id, peer): (&PeerId, &Peer)| {
            (!peer.is_inbound() || !has_rejected_child)
                && peer.is_source()
                && self.headers.is_resolved(*id)
                && self.tree.get_pin(*id).work == tip.work
        };
        self.tree.invalid_blocks.iter().any(|block| block.height == tip.id.height + 1)
            && !self.peers.iter().any(is_at_tip)
            && self.tree.find_undisputed_height().is_none()
            && (self.tree.get_quorum_tip().is_none() || self.tree.get_missing_heights().is_some())
    }

    /// Returns the work of the header at [`Status::header_height`].
    pub fn get_header_work(&self) -> crate::Work {
        self.find_reported_header().work
    }

    /// Whether only its work selects `header`, so that a restart without it may accept a lighter fork.
    fn is_work_evidence(&self, header: HeaderNode) -> bool {
        self.tree.finality.uses_work_rule()
            && self.tree.is_anchored(header)
            && header.id.height > self.tree.anchor.last_checkpoint_height()
    }

    pub(super) fn update_reported_header(&mut self) {
        let header = self.find_reported_header();
        if !self.is_work_evidence(header) {
            self.commit.reported_header.set_exempt_height(header.id.height);
        } else if self.headers.is_selection_complete() {
            self.commit.reported_header.set_header(header.id, header.id.height);
        } else {
            self.commit.reported_header.set_header(self.tree.get_main_tip().id, header.id.height);
        }
    }

    fn find_reported_height(&self) -> u64 {
        let header = self.find_reported_header();
        let max_height = self.commit.reported_header.get_max_height();
        if self.is_work_evidence(header) {
            header.id.height.min(max_height)
        } else {
            header.id.height
        }
    }

    pub(super) fn find_reported_header(&self) -> HeaderNode {
        let header = self.tree.find_best().unwrap_or_else(|| self.tree.find_leader());
        self.include_stored_headers(header)
    }

    /// Returns `header`, or the heavier main tip of a signer whose sources have yet to confirm it.
    /// That confirmation adds no header, so it is no progress.
    fn include_stored_headers(&self, header: HeaderNode) -> HeaderNode {
        let main_tip = self.tree.get_main_tip();
        let is_unconfirmed = self.tree.get_chosen_tip() != main_tip;
        if is_unconfirmed && header.work < main_tip.work { main_tip } else { header }
    }

    /// Returns a snapshot as of the last `handle_*` call. Only a follower's lease is as of `now`.
    pub fn get_status(&self, now: Now) -> Status {
        let mut clock = self.clock;
        clock.advance(now);
        let signers = self.signatures.get_status(&clock, &self.tree);
        // An old body concerns only the operator, so it does not change a signer's heartbeat.
        let (state, stall_reason) = match (self.progress.stall_reason(), self.bodies.repair_wait())
        {
            (None, Some((height, wait))) if wait > REPAIR_TIMEOUT => {
                (SyncState::Stalled, Some(crate::StallReason::BackfillUnavailable { height }))
            }
            (reason, _) => (
                self.progress.get_state(self.get_tip_age()),
                reason
                    .map(|it| self.find_contradicted_checkpoint(it).unwrap_or_else(|| it.clone())),
            ),
        };
        // The full node's own state decides on a sidecar, which survives a short outage.
        let lacks_executor = self.validation.is_none() && self.commit.is_executor_absent();
        let is_unready = lacks_executor || signers.lease_milliseconds == Some(0);
        let state =
            if state == SyncState::Synced && is_unready { SyncState::Syncing } else { state };
        let (committed, main_tip) = (self.commit.durable().committed, self.tree.get_main_tip());
        let written_height =
            self.bodies.window().get_written_height(self.commit.get_consumed_height());
        Status {
            state,
            bottleneck: self.find_reported_bottleneck(state, stall_reason.as_ref()),
            stall_reason,
            hold_reason: self.limit.explain_missing_majority(),
            committed,
            commit_limit: self.limit.height().max(committed.height),
            executed_height: self.commit.get_reported_executed_height(),
            bootstrap: self.bootstrap.as_ref().map(|it| it.get_status(self.clock.now())),
            downloaded_height: written_height.max(committed.height),
            header_height: self.find_reported_height().max(committed.height),
            main_tip: main_tip.id,
            offered_tip: self.offered_tip,
            validation: self.get_validation_status(),
            tip_age_seconds: self.read_initial_tip_age().unwrap_or_else(|| self.get_tip_age()),
            max_tip_age_seconds: self.config.get_max_tip_age(&*self.chain).as_secs(),
            main_work: main_tip.work,
            first_body_height: self.commit.first_body_height(),
            backfill_heights: self.commit.find_backfill_heights(),
            download_rate: self.bodies.get_download_rate(self.clock.now()),
            peer_count: self.peers.len(),
            invalid_blocks: self.commit.durable().invalid_blocks.clone(),
            chain_records: self.tree.iter_recorded_chains().collect(),
            sites: self.bodies.get_sites_status(),
            signers,
            counters: self.connector.add_waste_totals(self.counters),
        }
    }

    /// Returns a snapshot of every configured address and inbound connection.
    pub fn get_peers(&self, _now: Now) -> Vec<PeerStatus> {
        let describe = |(id, status): (Option<PeerId>, PeerStatus)| {
            let Some((id, peer)) = id.and_then(|id| self.peers.get_key_value(&id)) else {
                return status;
            };
            PeerStatus {
                resolved_address: Some(peer.address()).filter(|_| !peer.is_mirror()),
                member: peer.capabilities().is_member(),
                native: peer.capabilities().skeletons && !peer.is_mirror(),
                state: PeerState::Connected,
                claimed_height: peer.claim().height,
                verified_height: self.tree.get_pin(*id).id.height,
                bytes_per_second: peer.link().get_rate(),
                round_trip_seconds: peer.link().round_trip,
                subflow_count: peer.link().subflow_count(),
                in_flight_bytes: peer.link().get_backlog() as u64,
                received_bytes: peer.link().received_bytes,
                ..status
            }
        };
        self.connector.list_addresses().into_iter().map(describe).collect()
    }
}
