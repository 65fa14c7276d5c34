//! Derives the state and the stall reason that operators see.

mod observation;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::Duration;

pub(crate) use observation::{
    HeadSummary, HeaderSummary, LimitSummary, Observation, PeerSummary, QuorumSummary,
};

use crate::commit::ExecutorState;
use crate::meter::{Meter, Seconds};
use crate::timeouts::{HOLD_DURATION, MIN_HOLD_DURATION};
use crate::tree::FutureHeader;
use crate::{BlockId, LimitCause, StallReason, SyncState};

/// The node is stalled after this long without a commit or progress toward the anchor.
const STALL_TIMEOUT: Seconds = 8.0;
/// A body that is arriving, or a hold, is no stall within this total time.
const TRANSFER_TIMEOUT: Seconds = 25.0;
/// A fork below released blocks is deep if the executor has reported no position after this long.
const POSITION_TIMEOUT: Seconds = 25.0;
/// A synced node commits each block within this time after the commit limit has reached it.
const SYNCED_TIMEOUT: Seconds = 5.0;
/// It is at most this many blocks below that limit, or those of [`SYNCED_TIMEOUT`] if that is more.
const MIN_SYNCED_LAG: u64 = 16;
/// Header sync makes progress if it covers this part of the way to the anchor in [`STALL_TIMEOUT`],
/// or multiplies the verified work by this factor, since early blocks have little of a chain's
/// work. Endless cheap headers soon do neither.
const MIN_ANCHOR_PROGRESS: f64 = 0.002;
const MIN_WORK_GROWTH: f64 = 1.2;

/// Owns the [`SyncState`] and the [`StallReason`]. No claim of a peer makes the node synced.
#[derive(Debug)]
pub(crate) struct Progress {
    max_tip_age: u64,
    max_future_drift: u64,
    max_synced_lag: u64,
    updated_at: Seconds,
    state: SyncState,
    stall_reason: Option<StallReason>,
    /// The part of `stall_reason` that lasts until the node makes progress.
    timeout_reason: Option<StallReason>,
    /// Time of the last commit, or of the last moment with nothing to commit.
    committed_at: Seconds,
    /// The same, or of the last progress toward the anchor or the quorum tip. A moment in a stall does not count.
    advanced_at: Seconds,
    /// The part of the way to the anchor, and the work, that last counted as progress.
    anchor_fraction: f64,
    anchor_work: f64,
    is_anchored: bool,
    /// The height of the leading header, and when it last rose.
    leader: (u64, Seconds),
    /// On a follower, the height of the first missing body up to the quorum tip, and since when.
    offered_head: Option<(u64, Seconds)>,
    /// A recent commit limit, and when it was the limit.
    target: Option<(u64, Seconds)>,
    /// The same for a tip that a sidecar withholds from its full node.
    withheld_tip: Option<(u64, Seconds)>,
    /// The last time whose tip is offered to the full node, and at which not every source was downstream.
    tip_offered_at: Seconds,
    synced_at: Option<Seconds>,
    has_been_synced: bool,
    /// When the hold's deadline last released blocks.
    pub(crate) released_at: Seconds,
    /// When only a pending claim first kept the node from being synced. A later claim does not.
    caught_up_at: Option<Seconds>,
    /// The last times at which the backfill advanced or was absent, and the clock looked right.
    backfilled_at: Seconds,
    clock_agreed_at: Seconds,
    /// The last time at which no heartbeats were missing.
    heartbeats_at: Seconds,
    /// [`LimitSummary::unconfirmed_height`], and since when it has been that height.
    unconfirmed: Option<(u64, Seconds)>,
    /// Since when a heavier chain forks below the irreversible height.
    fork_detected_at: Option<Seconds>,
    is_follower: bool,
    /// The lowest block of the main log that the node cannot store in full, and the cause.
    unsupported: Option<(BlockId, &'static str)>,
    execution_meter: Meter,
    /// The last main tip that could be read, and its timestamp.
    tip: Option<(BlockId, u64)>,
}

impl Progress {
    pub(crate) fn new(
        now: Seconds,
        block_interval: Duration,
        max_future_drift: Duration,
        max_tip_age: Duration,
    ) -> Self {
        let timeout_block_count = (SYNCED_TIMEOUT / block_interval.as_secs_f64()) as u64;
        Self {
            max_tip_age: max_tip_age.as_secs(),
            max_future_drift: max_future_drift.as_secs(),
            max_synced_lag: MIN_SYNCED_LAG.max(timeout_block_count),
            updated_at: now,
            state: SyncState::Syncing,
            stall_reason: None,
            timeout_reason: None,
            committed_at: now,
            advanced_at: now,
            anchor_fraction: 0.0,
            anchor_work: 0.0,
            is_anchored: false,
            leader: (0, now),
            offered_head: None,
            target: None,
            withheld_tip: None,
            tip_offered_at: now,
            synced_at: None,
            has_been_synced: false,
            released_at: Seconds::NEG_INFINITY,
            caught_up_at: None,
            backfilled_at: now,
            clock_agreed_at: now,
            heartbeats_at: now,
            unconfirmed: None,
            fork_detected_at: None,
            is_follower: false,
            unsupported: None,
            tip: None,
            execution_meter: Meter::new(1.0),
        }
    }

    /// `tip_age` may have jumped with the wall clock since the last update.
    pub(crate) fn get_state(&self, tip_age: u64) -> SyncState {
        match self.state {
            SyncState::Synced if tip_age > self.max_tip_age && !self.is_follower => {
                SyncState::Syncing
            }
            state => state,
        }
    }

    /// The most blocks by which a synced node is below its commit limit.
    pub(crate) fn max_synced_lag(&self) -> u64 {
        self.max_synced_lag
    }

    pub(crate) fn stall_reason(&self) -> Option<&StallReason> {
        self.stall_reason.as_ref()
    }

    /// Whether the node has been at the tip since its start.
    pub(crate) fn has_been_synced(&self) -> bool {
        self.has_been_synced
    }

    /// Whether the node was at the tip within [`SYNCED_TIMEOUT`].
    pub(crate) fn is_synced(&self, now: Seconds) -> bool {
        self.synced_at.is_some_and(|at| now - at < SYNCED_TIMEOUT)
    }

    /// Returns the limit that the state is judged by, given the held blocks. A claim must not end
    /// `synced`, so blocks that arrived during one hold of a synced node are not due. Nor are those that a
    /// deadline has just left for their age, or a growing chain would keep the node from returning to `synced`.
    pub(crate) fn select_due_limit(&self, now: Seconds, held_heights: Range<u64>) -> u64 {
        let max_count = self.max_synced_lag * (1 + (HOLD_DURATION / SYNCED_TIMEOUT).ceil() as u64);
        let is_released = self.has_been_synced && now - self.released_at < SYNCED_TIMEOUT;
        let is_excused = (self.is_synced(now) || is_released)
            && held_heights.end <= held_heights.start + max_count;
        if is_excused { held_heights.start } else { held_heights.end }
    }

    /// Time for which the next commit, or the next body of the backfill, has been due.
    pub(crate) fn get_wait_time(&self, now: Seconds) -> Seconds {
        now - self.committed_at.min(self.backfilled_at)
    }

    /// Recent body bytes executed per second.
    pub(crate) fn get_execution_rate(&self, now: Seconds) -> f64 {
        self.execution_meter.get_rate(now)
    }

    pub(crate) fn get_tip_timestamp(&self) -> u64 {
        self.tip.map_or(0, |(_, timestamp)| timestamp)
    }

    /// Calls `read_timestamp` if the main tip has changed. Returns whether its timestamp is known.
    pub(crate) fn update_tip(
        &mut self,
        tip: BlockId,
        read_timestamp: impl FnOnce() -> Option<u64>,
    ) -> bool {
        self.tip.is_some_and(|(known, _)| known == tip)
            || read_timestamp().map(|timestamp| self.tip = Some((tip, timestamp))).is_some()
    }

    pub(crate) fn handle_commit(&mut self, now: Seconds) {
        (self.advanced_at, self.committed_at) = (now, now);
    }

    /// An executor that validates blocks above the next commit is on its way to that commit.
    pub(crate) fn handle_validated(&mut self, now: Seconds) {
        self.advanced_at = now;
    }

    pub(crate) fn handle_backfill(&mut self, now: Seconds) {
        self.backfilled_at = now;
    }

    pub(crate) fn handle_executed(&mut self, now: Seconds, bytes: u64) {
        self.execution_meter.add(now, bytes as f64);
    }

    /// `block` must be in the main log.
    pub(crate) fn handle_unsupported(&mut self, block: BlockId, feature: &'static str) {
        if self.unsupported.is_none_or(|(lowest, _)| block.height < lowest.height) {
            self.unsupported = Some((block, feature));
        }
    }

    pub(crate) fn handle_reorg(&mut self, height: u64) {
        self.unsupported.take_if(|(block, _)| block.height > height);
        self.target = None;
    }

    /// Makes `synced` wait for the open claims again, as it does after the start.
    pub(crate) fn reset_synced(&mut self) {
        (self.synced_at, self.caught_up_at) = (None, None);
    }

    /// Ends `synced` at once, because the clock of its timeouts has stopped during the suspension.
    pub(crate) fn handle_suspension(&mut self) {
        self.reset_synced();
        if self.state == SyncState::Synced {
            self.state = SyncState::Syncing;
        }
    }

    /// Records whether a heavier chain forks below the irreversible height.
    pub(crate) fn record_fork(&mut self, now: Seconds, has_fork: bool) {
        self.fork_detected_at = has_fork.then(|| self.fork_detected_at.unwrap_or(now));
    }

    /// Whether that fork has lasted for [`POSITION_TIMEOUT`].
    pub(crate) fn is_position_overdue(&self, now: Seconds) -> bool {
        self.fork_detected_at.is_some_and(|at| now - at >= POSITION_TIMEOUT)
    }

    pub(crate) fn update(&mut self, observation: &Observation<'_>) {
        let Observation { now, committer, headers, limit, quorum, peers, .. } = observation;
        self.is_follower = quorum.is_follower;
        self.record_anchor_progress(observation);
        let late_heights = self.record_backfill(observation);
        let clock_fault = self.find_clock_fault(observation).filter(|_| !quorum.is_follower);
        if clock_fault.is_none() {
            self.clock_agreed_at = *now;
        }
        if quorum.heartbeat_fault.is_none() || peers.count == 0 {
            self.heartbeats_at = *now;
        }
        let max_height = observation.get_committed_height() + self.max_synced_lag;
        let is_near_limit = limit.unheld_height <= max_height;
        let is_tip_recent = quorum.tip_fault.is_none()
            && (quorum.is_follower
                || (headers.is_tip_anchored
                    && observation.get_tip_age() <= self.max_tip_age
                    && clock_fault.is_none()));
        let has_bodies = self.record_offered_head(observation);
        let is_caught_up = self.record_synced(observation, is_tip_recent && has_bodies);

        // A stall ends with progress, not with a transfer that looks promising.
        let is_timed_out =
            !is_caught_up && now - self.advanced_at >= STALL_TIMEOUT && !is_replaying(observation);
        let previous =
            self.timeout_reason.take().map(|it| explain_backfill(observation).unwrap_or(it));
        if is_timed_out {
            self.timeout_reason =
                self.explain_timeout(observation, previous.is_some()).or(previous);
        }
        // A node with a slow clock still commits, as the clock reaches each header.
        let is_clock_limited = now - self.clock_agreed_at >= STALL_TIMEOUT
            && is_near_limit
            && (headers.has_anchored_chain || is_timed_out);
        let lacks_heartbeats = now - self.heartbeats_at >= STALL_TIMEOUT
            && is_near_limit
            && headers.has_anchored_chain;
        let unsupported =
            self.unsupported.filter(|(block, _)| block.height <= committer.get_next_height());
        let overdue_confirmation = self.record_unconfirmed_height(observation);
        let offer_fault = self.record_offer(observation);
        let is_commit_late = now - self.committed_at >= STALL_TIMEOUT;
        self.stall_reason = (headers.conflict.clone())
            .or(unsupported.map(|(BlockId { height, .. }, feature)| {
                StallReason::UnsupportedFeature { height, feature }
            }))
            .or(explain_unanswered_blocks(observation))
            .or(clock_fault.filter(|_| is_clock_limited))
            .or(observation.get_mirror_end(is_timed_out).filter(|_| !is_caught_up))
            .or_else(|| self.timeout_reason.clone().filter(|_| is_commit_late))
            .or_else(|| quorum.heartbeat_fault.clone().filter(|_| lacks_heartbeats))
            .or(late_heights.map(|it| StallReason::BackfillUnavailable { height: it.start }))
            .or_else(|| self.timeout_reason.clone())
            .or(overdue_confirmation)
            .or(offer_fault);
        if is_caught_up && self.stall_reason.is_none() {
            self.advanced_at = *now;
        }
        let is_complete = self.is_complete(observation);
        self.state = match self.stall_reason {
            Some(_) => SyncState::Stalled,
            None if self.is_synced(*now) && is_tip_recent && is_complete => SyncState::Synced,
            None => SyncState::Syncing,
        };
    }

    /// Returns the heights of the backfill if it has not advanced for [`TRANSFER_TIMEOUT`].
    fn record_backfill(&mut self, observation: &Observation<'_>) -> Option<Range<u64>> {
        let Observation { now, committer, .. } = observation;
        let backfill_heights = committer.find_backfill_heights();
        if backfill_heights.is_none()
            || committer.executed_height() < committer.executable_height()
                && committer.executed_height() < committer.first_body_height()
        {
            self.backfilled_at = *now;
        }
        // The backfill yields to new bodies, so the time in which those arrive does not count.
        let elapsed = now - std::mem::replace(&mut self.updated_at, *now);
        if observation.head.is_some_and(|head| head.remaining_time.is_finite()) {
            self.backfilled_at = now.min(self.backfilled_at + elapsed);
        }
        backfill_heights.filter(|_| now - self.backfilled_at > TRANSFER_TIMEOUT)
    }

    /// Whether the node has every block that a synced one has, and no conflict.
    fn is_complete(&self, observation: &Observation<'_>) -> bool {
        let (committer, height) = (observation.committer, observation.get_committed_height());
        committer.find_backfill_heights().is_none()
            && self.fork_detected_at.is_none()
            && observation.get_due_height() <= height + self.max_synced_lag
            && committer.executed_height() >= height
            && committer.get_unanswered_time(observation.now) < SYNCED_TIMEOUT
            && observation.limit.withheld_heights.as_ref().is_none_or(|heights| {
                heights.end - heights.start <= self.max_synced_lag
                    && observation.now - self.tip_offered_at < SYNCED_TIMEOUT
            })
    }

    /// Returns a stall reason once a sidecar's full node has not been offered a tip from outside for
    /// [`STALL_TIMEOUT`]. Commits may continue meanwhile, so no timeout would report that.
    fn record_offer(&mut self, observation: &Observation<'_>) -> Option<StallReason> {
        let (now, limit) = (observation.now, &observation.limit);
        let reason = match (observation.explain_downstream_sources(), &limit.withheld_heights) {
            (Some(reason), _) => reason,
            (None, Some(heights)) => {
                if let Some((_, at)) = self.withheld_tip.take_if(|tip| tip.0 < heights.start) {
                    self.tip_offered_at = at;
                }
                self.withheld_tip.get_or_insert((heights.end - 1, now));
                observation.explain_unconfirmed_block(limit.height + 1)
            }
            (None, None) => {
                (self.withheld_tip, self.tip_offered_at) = (None, now);
                return None;
            }
        };
        let max_height = observation.get_committed_height() + self.max_synced_lag;
        (now - self.tip_offered_at >= STALL_TIMEOUT && limit.height <= max_height).then_some(reason)
    }

    /// Returns a stall reason once a block has lacked a confirmation for longer than a peer's hold. A
    /// synced node excuses such blocks, so no timeout would report them.
    fn record_unconfirmed_height(&mut self, observation: &Observation<'_>) -> Option<StallReason> {
        let (now, previous) = (observation.now, self.unconfirmed.take());
        let height = observation.limit.unconfirmed_height?;
        let (_, since) =
            *self.unconfirmed.insert(previous.filter(|it| it.0 == height).unwrap_or((height, now)));
        (now - since > HOLD_DURATION + MIN_HOLD_DURATION)
            .then(|| observation.explain_unconfirmed_block(height))
    }

    /// Blames the local clock if the stored tip is further ahead of it than any header may be, if
    /// a chain that continues into the future outweighs the best one, or if a chain continues from the
    /// present into the future and no other chain ends in the present.
    fn find_clock_fault(&self, observation: &Observation<'_>) -> Option<StallReason> {
        let Observation { unix_seconds, headers, peers, .. } = observation;
        let tip_lead = headers.tip_timestamp.saturating_sub(*unix_seconds);
        if tip_lead > self.max_future_drift {
            return Some(StallReason::ClockBehind {
                height: headers.tip_height,
                lead_seconds: tip_lead,
            });
        }
        if let Some(FutureHeader { height, timestamp, .. }) = observation.limit.rival_header {
            let lead_seconds = timestamp.saturating_sub(*unix_seconds);
            return Some(StallReason::ClockBehind { height, lead_seconds });
        }
        // A slow clock makes a chain look faster, so it does not explain one that is too slow.
        if matches!(observation.limit.cause, Some(LimitCause::LowWorkRate { .. })) {
            return None;
        }
        let FutureHeader { height, timestamp, parent_timestamp } = peers.future_header?;
        let lead_seconds = timestamp.saturating_sub(*unix_seconds);
        // Genesis may be much older than its child.
        let is_continuous =
            height == 1 || unix_seconds.saturating_sub(parent_timestamp) <= self.max_tip_age;
        // A slow clock stops a chain far ahead of itself. Peers that share that clock are then at or
        // below the tip, so they are no witnesses of the time.
        let is_outvoted = tip_lead > self.max_future_drift / 2
            || (peers.future_count > peers.verified_count && tip_lead > 1);
        // Anyone can mine a few headers, so against a witness it takes more than a synced node may lag.
        let is_uncontested = peers.verified_count == 0
            || (peers.future_block_count > MIN_SYNCED_LAG as f64 && is_outvoted);
        (lead_seconds > self.max_future_drift && is_continuous && is_uncontested)
            .then_some(StallReason::ClockBehind { height, lead_seconds })
    }

    fn record_anchor_progress(&mut self, observation: &Observation<'_>) {
        let Observation { now, anchor, headers, .. } = observation;
        if std::mem::replace(&mut self.leader.0, headers.leader_height) < headers.leader_height {
            self.leader.1 = *now;
        }
        // With signers, further headers prove nothing until a source or a signer names them.
        if headers.leader_height == 0 || (!anchor.signers.is_empty() && headers.has_anchored_chain)
        {
            return;
        }
        // The anchor is reached, so the headers of a lighter rival lead nowhere.
        let was_anchored = std::mem::replace(&mut self.is_anchored, headers.has_anchored_chain);
        if was_anchored && self.is_anchored {
            return;
        }
        let work = f64::from(headers.leader_work.min(anchor.min_chain_work));
        let fraction = match anchor.last_checkpoint_height() {
            height if height > headers.leader_height => {
                headers.leader_height as f64 / height as f64
            }
            _ => (work / f64::from(anchor.min_chain_work)).min(1.0),
        };
        if fraction >= self.anchor_fraction + MIN_ANCHOR_PROGRESS {
            (self.anchor_fraction, self.advanced_at) = (fraction, *now);
        }
        if work > self.anchor_work * MIN_WORK_GROWTH {
            (self.anchor_work, self.advanced_at) = (work, *now);
        }
    }

    /// Returns whether a follower has caught up with the bodies of the quorum tip.
    fn record_offered_head(&mut self, observation: &Observation<'_>) -> bool {
        let (now, head) = (observation.now, observation.head.filter(|it| it.offered_count > 0));
        let previous = self.offered_head.take();
        let Some(head) = head else { return true };
        let since = previous.filter(|(height, _)| *height >= head.height).map(|(_, at)| at);
        self.offered_head = Some((head.height, since.unwrap_or(now)));
        let has_advanced = previous.is_some() && since.is_none();
        // That is no stall. The search for other peers goes on, since the node is not ready.
        if has_advanced && observation.get_committed_height() >= observation.get_due_height() {
            self.advanced_at = now;
        }
        head.offered_count <= self.max_synced_lag
            && since.is_none_or(|at| now - at < TRANSFER_TIMEOUT)
    }

    /// Returns whether the node is at the tip.
    fn record_synced(&mut self, observation: &Observation<'_>, has_tip: bool) -> bool {
        let Observation { now, committer, headers, limit, quorum, peers, .. } = observation;
        let (committed_height, due_height) =
            (observation.get_committed_height(), observation.get_due_height());
        let is_limit_current = has_tip
            && headers.is_tip_best
            && !headers.is_blocked_by_invalid_block
            && (quorum.is_follower || limit.cause == Some(LimitCause::Depth));
        // On a fast chain, the limit may rise again before each commit has finished.
        let reached = self.target.take_if(|(height, _)| *height <= committed_height);
        if is_limit_current && due_height > committed_height {
            self.target.get_or_insert((due_height, *now));
        }
        let is_caught_up = is_limit_current
            && (committed_height >= due_height
                || reached.is_some_and(|(_, at)| now - at < SYNCED_TIMEOUT))
            && *committer.executor() == ExecutorState::Ready
            && committer.executed_height() >= committed_height
            && peers.has_committed_block
            && (quorum.is_follower || !peers.is_dialing);
        if !is_caught_up {
            return false;
        }
        let caught_up_at = *self.caught_up_at.get_or_insert(*now);
        if self.synced_at.is_some() || peers.pending_claimed_at.is_none_or(|at| at > caught_up_at) {
            (self.synced_at, self.committed_at, self.has_been_synced) = (Some(*now), *now, true);
        } else if self.stall_reason.is_none() {
            // The wait for that proof is bounded, so it neither starts nor ends a stall.
            self.advanced_at = *now;
        }
        self.synced_at.is_some()
    }

    /// Returns why the commit limit does not rise, if signers or the age of the tip explain it.
    fn explain_limit(&self, observation: &Observation<'_>) -> Option<StallReason> {
        let (Observation { headers, quorum, .. }, age_seconds) =
            (observation, observation.get_tip_age());
        let stale_tip = (age_seconds > self.max_tip_age && !quorum.is_follower)
            .then_some(StallReason::StaleTip { height: headers.tip_height, age_seconds });
        quorum.tip_fault.clone().or_else(|| quorum.limit_fault.clone()).or(stale_tip)
    }

    /// With `is_stalled`, a transfer in progress is reported too, so that it replaces the reason
    /// that no longer applies.
    fn explain_timeout(
        &self,
        observation: &Observation<'_>,
        is_stalled: bool,
    ) -> Option<StallReason> {
        let Observation { now, committer, headers, limit, peers, .. } = observation;
        let height = observation.get_committed_height() + 1;
        let executor_detail = match committer.executor() {
            _ if observation.bootstrap.is_some() => None,
            ExecutorState::Unavailable(reason)
            | ExecutorState::Retrying { reason, .. }
            | ExecutorState::Diverged { reason, .. } => Some(&**reason),
            ExecutorState::Attaching(position)
                if position.height > limit.unheld_height && headers.has_anchored_chain =>
            {
                Some(
                    "its height is above the commit limit; wait for more blocks, or add a \
                     checkpoint at that height",
                )
            }
            _ if !committer.is_executor_busy() => None,
            _ if now - committer.executed_at() < STALL_TIMEOUT / 2.0 => return None,
            _ => Some("it is not responding"),
        };
        let remaining_time =
            if is_stalled { 0.0 } else { self.advanced_at + TRANSFER_TIMEOUT - now };
        let pending_since = committer.get_pending_since();
        Some(if let Some(height) = headers.repair_height {
            StallReason::HeaderUnavailable { height }
        } else if let Some(reason) = observation.bootstrap.and_then(|it| it.explain_stall()) {
            reason
        } else if let Some(detail) = executor_detail {
            StallReason::Executor { height: committer.executed_height() + 1, detail: detail.into() }
        } else if pending_since.is_some_and(|at| now - at > STALL_TIMEOUT / 2.0) {
            StallReason::DiskError { height, detail: "a sync has not returned".into() }
        } else if peers.count == 0 {
            observation.explain_downstream_sources().unwrap_or(StallReason::NoPeers { height })
        } else if let Some(head) = observation.get_blocking_head() {
            if head.remaining_time < remaining_time {
                return None;
            }
            match head.height < committer.first_body_height() {
                true => StallReason::BackfillUnavailable { height: head.height },
                false => (observation.quorum.abandoned_chain.clone())
                    .unwrap_or(StallReason::BodyUnavailable { height: head.height }),
            }
        } else if let Some(height) = observation.find_unvalidated_height() {
            StallReason::Executor { height, detail: "it has not validated the block".into() }
        } else if headers.is_blocked_by_invalid_block {
            StallReason::InvalidBlock { height: headers.tip_height + 1 }
        } else if !headers.has_anchored_chain {
            let reason = StallReason::BelowAnchor { height, header_height: headers.leader_height };
            let no_sources = observation.quorum.limit_fault.clone().filter(|_| !self.is_follower);
            peers.checkpoint_mismatch.clone().or(no_sources).unwrap_or(reason)
        } else if limit.unheld_height < height
            && let Some(reason) = self.explain_limit(observation)
        {
            let is_receiving = now - self.leader.1 < STALL_TIMEOUT / 2.0 && remaining_time > 0.0;
            if is_receiving && matches!(reason, StallReason::BehindSigners { .. }) {
                return None;
            }
            reason
        } else if pending_since.is_some()
            || (height <= limit.height && *committer.executor() == ExecutorState::Ready)
            || (height <= limit.unheld_height && remaining_time > 0.0)
        {
            return None;
        } else {
            explain_next_block(observation)
        })
    }
}

/// Returns why the next block is outside the commit limit, although the node has no other fault.
fn explain_next_block(observation: &Observation<'_>) -> StallReason {
    let (limit, height) = (&observation.limit, observation.get_committed_height() + 1);
    let abandoned_chain = observation.quorum.abandoned_chain.clone();
    if let Some(reason) = abandoned_chain.or(observation.explain_downstream_sources()) {
        return reason;
    }
    if limit.unconfirmed_height == Some(height) {
        return observation.explain_unconfirmed_block(height);
    }
    if let Some(reason) = limit.missing_majority.clone().filter(|_| limit.height < height) {
        return reason;
    }
    match limit.cause {
        Some(LimitCause::LowWorkRate { percent }) => StallReason::LowWorkRate { height, percent },
        Some(LimitCause::StaleAnchor { age_seconds }) => {
            StallReason::StaleAnchor { height, age_days: age_seconds / 86_400 }
        }
        _ => StallReason::HeaderUnavailable { height: observation.headers.tip_height + 1 },
    }
}

/// Commits may continue over the blocks that the executor has answered, so no timeout would report this.
fn explain_unanswered_blocks(observation: &Observation<'_>) -> Option<StallReason> {
    let committer = observation.committer;
    let executed = committer.unconfirmed.progress.executed;
    let height = executed.map_or(committer.executed_height(), |block| block.height) + 1;
    (committer.get_unanswered_time(observation.now) >= STALL_TIMEOUT)
        .then(|| StallReason::Executor { height, detail: "it is not responding".into() })
}

/// An attach that has skipped bodies ends the earlier cause of a stall, although nothing is committed.
fn explain_backfill(observation: &Observation<'_>) -> Option<StallReason> {
    let committer = observation.committer;
    let height = committer.find_backfill_heights()?.start;
    (committer.is_waiting_for_backfill()
        && observation.bootstrap.is_none()
        && committer.get_replay_end_height().is_none())
    .then_some(StallReason::BackfillUnavailable { height })
}

fn is_replaying(observation: &Observation<'_>) -> bool {
    observation.committer.executed_height() < observation.get_committed_height()
        && (observation.committer.get_replayed_at())
            .is_some_and(|at| observation.now - at < STALL_TIMEOUT)
}
