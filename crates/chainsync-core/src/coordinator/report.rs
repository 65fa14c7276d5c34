//! Derives the state, the stall reason and the bottleneck that operators see.

use super::Coordinator;
use crate::bodies::Bodies;
use crate::commit::ExecutorState;
use crate::meter::{Meter, Seconds};
use crate::peer::Peer;
use crate::tree::HeaderNode;
use crate::{
    Bottleneck, LimitCause, Now, PeerId, PeerState, PeerStatus, StallReason, Status, Storage,
    SyncState,
};

/// The node is stalled after this long without a commit or progress toward the anchor.
const STALL_TIME: Seconds = 8.0;
/// A head block that is arriving, or a proof that holds commits, is no stall within this total time.
const MAX_TRANSFER_TIME: Seconds = 25.0;
/// A synced node stays synced for this long while it fetches new blocks.
const SYNCED_MEMORY: Seconds = 5.0;
/// Header sync makes progress if it covers this part of the way to the anchor in [`STALL_TIME`].
/// Endless cheap headers therefore cannot hide a stall.
const MIN_ANCHOR_PROGRESS: f64 = 0.002;

#[derive(Debug)]
pub(super) struct Progress {
    /// Time of the last commit, or of the last moment with nothing to commit.
    advanced_at: Seconds,
    /// The same, but progress toward the anchor does not count.
    committed_at: Seconds,
    synced_at: Option<Seconds>,
    /// When only a pending proof first kept the node from being synced. A later claim does not.
    caught_up_at: Option<Seconds>,
    /// Part of the way to the anchor that counted as progress.
    anchor_fraction: f64,
    /// Height and timestamp of the main tip.
    tip: Option<(crate::BlockId, u64)>,
    stall_reason: Option<StallReason>,
    /// Time of the last body of the backfill, or of the last moment without a backfill.
    backfilled_at: Seconds,
    execution_meter: Meter,
    unsupported: Option<(crate::BlockId, &'static str)>,
}

impl Progress {
    pub(super) fn new(now: Seconds) -> Self {
        Self {
            advanced_at: now,
            committed_at: now,
            synced_at: None,
            caught_up_at: None,
            anchor_fraction: 0.0,
            tip: None,
            stall_reason: None,
            backfilled_at: now,
            unsupported: None,
            execution_meter: Meter::new(1.0),
        }
    }

    pub(super) fn handle_unsupported(&mut self, block: crate::BlockId, feature: &'static str) {
        if self.unsupported.is_none_or(|(lowest, _)| block.height <= lowest.height) {
            self.unsupported = Some((block, feature));
        }
    }

    pub(super) fn handle_backfill(&mut self, now: Seconds) {
        self.backfilled_at = now;
    }

    pub(super) fn handle_executed(&mut self, now: Seconds, bytes: u64) {
        self.execution_meter.add(now, bytes as f64);
    }

    pub(super) fn handle_commit(&mut self, now: Seconds) {
        (self.advanced_at, self.committed_at) = (now, now);
    }

    /// Makes `synced` wait for the open proofs again, as it does after the start.
    pub(super) fn reset_synced(&mut self) {
        (self.synced_at, self.caught_up_at) = (None, None);
    }

    /// Whether the node was synced within [`SYNCED_MEMORY`].
    pub(super) fn is_synced(&self, now: Seconds) -> bool {
        self.synced_at.is_some_and(|at| now - at < SYNCED_MEMORY)
    }
}

impl<S: Storage> Coordinator<S> {
    /// Time for which a commit has been waiting for peers.
    pub(super) fn get_commit_wait(&self) -> Seconds {
        let is_executor_busy = self.commit.executed_height() < self.commit.executable_height()
            && self.headers.get_repair_height().is_none();
        if is_executor_busy { 0.0 } else { self.now - self.progress.committed_at }
    }

    /// Returns the part of the way to the anchor that the chain up to `node` covers.
    fn compute_anchor_fraction(&self, node: HeaderNode) -> f64 {
        match self.tree.anchor.last_checkpoint_height() {
            height if height > node.id.height => node.id.height as f64 / height as f64,
            _ => (f64::from(node.work) / f64::from(self.tree.anchor.min_chain_work)).min(1.0),
        }
    }

    pub(super) fn get_tip_age(&self) -> u64 {
        self.unix_seconds.saturating_sub(self.progress.tip.map_or(0, |(_, timestamp)| timestamp))
    }

    pub(super) fn update_progress(&mut self) {
        let tip = self.tree.get_main_tip();
        if self.progress.tip.is_none_or(|(id, _)| id != tip.id)
            && let Ok(records) = self.tree.read_main(tip.id.height, 1)
        {
            self.progress.tip =
                Some((tip.id, self.chain.parse_header(records.get(0).header).timestamp));
        }
        let fraction = self.compute_anchor_fraction(self.tree.find_leader());
        if fraction >= self.progress.anchor_fraction + MIN_ANCHOR_PROGRESS {
            (self.progress.anchor_fraction, self.progress.advanced_at) = (fraction, self.now);
        }
        let committed_height = self.commit.durable().committed.height;
        let is_confirmed = |peer: &Peer| peer.common_height >= committed_height;
        let is_caught_up = self.tree.find_best() == Some(tip)
            && committed_height >= self.limit.unheld_height()
            && self.find_missing_quorum().is_none()
            && *self.commit.executor() == ExecutorState::Ready
            && self.commit.executed_height() >= committed_height
            && self.get_tip_age() <= self.config.max_tip_age.as_secs()
            && self.limit.is_final()
            && self.find_dial_challenge().is_none()
            && !self.is_blocked_by_invalid_block()
            && self.peers.values().any(is_confirmed);
        let caught_up_at =
            is_caught_up.then(|| *self.progress.caught_up_at.get_or_insert(self.now));
        let is_proof_pending =
            |time| self.headers.is_claim_pending(&self.peers, tip.id.height, time);
        if caught_up_at.is_some_and(|at| self.progress.synced_at.is_some() || !is_proof_pending(at))
        {
            self.progress.synced_at = Some(self.now);
            self.progress.handle_commit(self.now);
        }
        // A stall ends with progress, not with a transfer that looks promising.
        let has_advanced = self.now - self.progress.advanced_at < STALL_TIME;
        let previous =
            self.progress.stall_reason.take().filter(|_| !has_advanced && !self.is_replaying());
        self.progress.stall_reason = self.find_stall_reason(previous.is_some()).or(previous);
        self.progress
            .unsupported
            .take_if(|(block, _)| matches!(self.tree.is_on_main(*block), Ok(false)));
        if let Some((block, feature)) = self.progress.unsupported
            && block.height <= self.commit.executed_height() + 1
        {
            self.progress.stall_reason =
                Some(StallReason::UnsupportedFeature { height: block.height, feature });
        }
        match self.commit.find_backfill_heights() {
            Some(heights) if self.now - self.progress.backfilled_at > MAX_TRANSFER_TIME => {
                let reason = StallReason::BackfillUnavailable { height: heights.start };
                self.progress.stall_reason.get_or_insert(reason);
            }
            Some(_) => {}
            None => self.progress.handle_backfill(self.now),
        }
    }

    fn find_chain_conflict(&self) -> Option<StallReason> {
        self.signatures.find_conflict(&self.tree, &*self.chain).or_else(|| {
            let fork_height = self.tree.deep_fork?.fork_height;
            Some(StallReason::DeepFork { fork_height, height: self.commit.irreversible_height() })
        })
    }

    fn find_missing_quorum(&self) -> Option<StallReason> {
        self.signatures.find_missing_quorum(self.commit.durable().committed.height)
    }

    fn is_replaying(&self) -> bool {
        let commit = &self.commit;
        commit.executed_height() < commit.durable().committed.height
            && self.now - commit.executed_at() < STALL_TIME
    }

    /// Whether the main chain ends just below a block that failed execution, and no outbound
    /// peer's chain ends there too. One invalid block on the real tip thus stalls nothing.
    fn is_blocked_by_invalid_block(&self) -> bool {
        let tip = self.tree.get_main_tip();
        let is_at_tip = |(id, peer): (&PeerId, &Peer)| {
            !peer.is_inbound && self.headers.is_resolved(*id) && self.tree.get_pin(*id) == tip
        };
        self.tree.invalid_blocks.iter().any(|block| block.height == tip.id.height + 1)
            && !self.peers.iter().any(is_at_tip)
    }

    /// With `is_stalled`, a transfer in progress is reported too, so that it replaces the reason
    /// that no longer applies.
    fn find_stall_reason(&self, is_stalled: bool) -> Option<StallReason> {
        let commit = &self.commit;
        let height = commit.durable().committed.height + 1;
        if let Some(reason) = self.find_chain_conflict() {
            return Some(reason);
        }
        if self.now - self.progress.advanced_at < STALL_TIME || self.is_replaying() {
            return None;
        }
        let executor_detail = match commit.executor() {
            ExecutorState::Unavailable(reason) | ExecutorState::Retrying { reason, .. } => {
                Some(&**reason)
            }
            ExecutorState::Attaching(position)
                if position.height > self.limit.unheld_height()
                    && self.tree.find_best().is_some() =>
            {
                Some(
                    "its height is above the commit limit; wait for more blocks, or add a \
                     checkpoint at that height",
                )
            }
            _ if commit.executed_height() < commit.executable_height() => {
                if self.now - commit.executed_at() < STALL_TIME / 2.0 {
                    return None;
                }
                Some("it is not responding")
            }
            _ => None,
        };
        let head = self.bodies.window().get_head(commit.get_consumed_height());
        // With earlier bodies written, it is a hold or the disk that delays the commit.
        let max_height = self.limit.unheld_height().clamp(height - 1, height);
        let head = head.filter(|head| head.run.first_height <= max_height);
        let main_height = self.tree.get_main_tip().id.height;
        let wait_time = self.now - self.progress.advanced_at;
        let remaining_time = if is_stalled { 0.0 } else { MAX_TRANSFER_TIME - wait_time };
        Some(if let Some(height) = self.headers.get_repair_height() {
            StallReason::HeaderUnavailable { height }
        } else if let Some(detail) = executor_detail {
            StallReason::Executor { height: commit.executed_height() + 1, detail: detail.into() }
        } else if commit.get_pending_since().is_some_and(|at| self.now - at > STALL_TIME / 2.0) {
            StallReason::DiskError { height, detail: "a sync has not returned".into() }
        } else if self.peers.is_empty() {
            StallReason::NoPeers { height }
        } else if let Some(head) = head {
            if Bodies::estimate_arrival(self.now, &self.peers, head) < remaining_time {
                return None;
            }
            StallReason::BodyUnavailable { height: head.run.first_height }
        } else if self.is_blocked_by_invalid_block() {
            StallReason::InvalidBlock { height: main_height + 1 }
        } else if self.tree.find_best().is_none() {
            StallReason::BelowAnchor { height, header_height: self.tree.find_leader().id.height }
        } else if let Some(reason) = self.find_missing_quorum() {
            reason
        } else if self.get_tip_age() > self.config.max_tip_age.as_secs()
            && self.limit.unheld_height() < height
        {
            StallReason::StaleTip { height: main_height, age_seconds: self.get_tip_age() }
        } else if commit.get_pending_since().is_some()
            || (height <= self.limit.height() && *commit.executor() == ExecutorState::Ready)
            || (height <= self.limit.unheld_height() && remaining_time > 0.0)
        {
            return None;
        } else if let Some(LimitCause::LowWorkRate { percent }) = self.limit.cause() {
            StallReason::LowWorkRate { height, percent }
        } else if let Some(LimitCause::StaleAnchor { age_seconds }) = self.limit.cause() {
            StallReason::StaleAnchor { height, age_days: age_seconds / 86_400 }
        } else {
            StallReason::HeaderUnavailable { height: main_height + 1 }
        })
    }

    pub(super) fn find_bottleneck(&self) -> Bottleneck {
        let commit = &self.commit;
        let execution_rate = self.progress.execution_meter.get_rate(self.now);
        let backlog = commit.executable_height().saturating_sub(commit.executed_height()) as f64;
        if backlog > 0.0
            && self.bodies.window().count_written_up_to(commit.executable_height()) as f64
                > execution_rate
        {
            Bottleneck::Executor
        } else if commit.get_pending_since().is_some_and(|at| self.now - at > 1.0) {
            Bottleneck::Disk
        } else {
            self.bodies.get_bottleneck(self.now)
        }
    }

    /// Returns a snapshot as of the last `handle_*` call.
    pub fn get_status(&self, _now: Now) -> Status {
        let stall_reason = self.progress.stall_reason.clone();
        let committed = self.commit.durable().committed;
        let main_tip = self.tree.get_main_tip();
        let is_near_tip = self.limit.unheld_height() <= committed.height + 16
            && self.commit.find_backfill_heights().is_none()
            && self.tree.anchor.is_satisfied_by(main_tip.id.height, main_tip.work)
            && self.progress.tip.is_some_and(|(id, _)| id == main_tip.id)
            && self.get_tip_age() <= self.config.max_tip_age.as_secs();
        let state = match stall_reason {
            Some(_) => SyncState::Stalled,
            None if self.progress.is_synced(self.now) && is_near_tip => SyncState::Synced,
            None => SyncState::Syncing,
        };
        let written_height =
            self.bodies.window().get_written_height(self.commit.get_consumed_height());
        Status {
            state,
            stall_reason,
            bottleneck: if state == SyncState::Synced {
                Bottleneck::None
            } else {
                self.find_bottleneck()
            },
            committed,
            commit_limit: self.limit.height().max(committed.height),
            executed_height: self.commit.executed_height(),
            downloaded_height: written_height.max(committed.height),
            header_height: self
                .tree
                .find_best()
                .unwrap_or_else(|| self.tree.find_leader())
                .id
                .height,
            main_tip: main_tip.id,
            main_work: main_tip.work,
            first_body_height: self.commit.first_body_height(),
            backfill_heights: self.commit.find_backfill_heights(),
            download_rate: self.bodies.get_download_rate(self.now),
            peer_count: self.peers.len(),
            invalid_blocks: self.tree.invalid_blocks.clone(),
            signers: self.signatures.get_status(&self.tree),
            counters: self.counters,
        }
    }

    /// Returns a snapshot of every configured address and inbound connection.
    pub fn get_peers(&self, _now: Now) -> Vec<PeerStatus> {
        let describe = |(id, status): (Option<PeerId>, PeerStatus)| {
            let Some((id, peer)) = id.and_then(|id| self.peers.get_key_value(&id)) else {
                return status;
            };
            PeerStatus {
                resolved_address: Some(peer.address),
                state: PeerState::Connected,
                claimed_height: peer.claim.height,
                verified_height: self.tree.get_pin(*id).id.height,
                bytes_per_second: peer.link.get_rate(),
                round_trip_seconds: peer.link.round_trip,
                in_flight_bytes: peer.link.get_backlog() as u64,
                received_bytes: peer.link.received_bytes,
                ..status
            }
        };
        self.connector.list_addresses().into_iter().map(describe).collect()
    }
}
