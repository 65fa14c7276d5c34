//! The commit sequence: written, then durable and released, then executed, then committed.
//!
//! A release only keeps fork choice away from blocks that the executor may have. It is no licence:
//! a block is granted and committed only while it is within the commit limit.

mod checkpoints;
mod lead;
mod replay;
mod reported_header;
mod retention;
#[cfg(test)]
mod tests;
mod unconfirmed;

use std::ops::{Range, RangeInclusive};

pub use checkpoints::CheckedCheckpoints;
use lead::ReleaseLead;
use rangemap::RangeSet;
use replay::Replay;
use retention::{BodyRanges, PruningBacklog, Retention};
use unconfirmed::UnconfirmedExecution;
pub use unconfirmed::{DepthLimits, UnconfirmedProgress};

use reported_header::ReportedHeader;

use crate::meter::Seconds;
use crate::tree::Result;
use crate::{Action, BlockId, BlockSignature, ChainRecord, CommitState, Run};

/// Least time between commits. Each costs several disk syncs.
const COMMIT_INTERVAL: Seconds = 0.02;
/// A block that is known to be valid is executed again this long after its rejection.
const EXECUTION_RETRY_DELAY: Seconds = 2.0;

/// What is known about the executor.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum ExecutorState {
    /// It has not reported a position, for this reason.
    Unavailable(String),
    /// Its position is not yet verified against the chain.
    Attaching(BlockId),
    /// Its position is not on the selected chain, which may still change.
    Diverged {
        position: BlockId,
        reason: String,
    },
    Ready,
    /// Its rejection is not yet applied.
    Rejected {
        block: BlockId,
        reason: String,
    },
    Retrying {
        at: Seconds,
        reason: String,
    },
}

/// What a [`Committer`] reads of the selected chain.
pub(crate) trait MainChain {
    /// The commit limit. It may fall.
    fn get_limit_height(&self) -> u64;
    /// The height of [`CommitState::confirmed`].
    fn get_confirmed_height(&self) -> u64 {
        0
    }
    /// Whether the block at `height` is outside the limit for a reason other than a delay.
    fn is_excluded(&self, height: u64) -> bool {
        height > self.get_limit_height()
    }
    fn is_limited_by_depth(&self) -> bool {
        false
    }
    /// Blocks up to this height are valid whatever the executor says.
    fn get_trusted_height(&self) -> u64;
    /// Height up to which the window lacks no body above `height`.
    fn get_written_height(&self, height: u64) -> u64;
    /// Whether the store's index has the body at `height`, even beyond the window.
    fn has_body(&self, _height: u64) -> Result<bool> {
        Ok(false)
    }
    fn get_invalid_blocks(&self) -> &[BlockId];
    fn get_signer_conflict(&self) -> Option<crate::SignerConflict> {
        None
    }
    fn list_signatures(&self) -> Vec<BlockSignature> {
        Vec::new()
    }
    fn read_block_id(&self, height: u64) -> Result<BlockId>;
    fn contains_block(&self, block: BlockId) -> Result<bool>;
    /// See [`crate::Storage::check_links`]. The default `descendant` is the next checkpoint or the tip.
    fn check_links(
        &self,
        _heights: RangeInclusive<u64>,
        _descendant: Option<BlockId>,
    ) -> Result<bool> {
        Ok(true)
    }
}

/// A report of the executor that concerns other components.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ExecutorOutcome {
    /// The executor is at a block of another chain.
    Mismatch(BlockId),
    /// The window restarts above this height: the executor is far ahead of the store, or no longer is.
    Skipped(u64),
    /// The block must be marked invalid and cut off, and then [`Committer::finish_rejection`] called.
    Rejected(BlockId),
}

/// A record that is being written.
#[derive(Debug)]
struct PendingCommit {
    state: CommitState,
    /// The height that becomes executable with it.
    executable_height: u64,
}

/// Owns the commit record, the executor's position and the retention of bodies.
#[derive(Debug)]
pub(crate) struct Committer {
    retain_blocks: Option<u64>,
    durable: CommitState,
    pending: Option<PendingCommit>,
    requested_at: Seconds,
    interval: Seconds,
    is_behind: bool,
    irreversible_height: u64,
    /// The last released block, until its release is withdrawn. Its record may become stale.
    released: Option<BlockId>,
    /// Whether recovery has withdrawn a release, whose bodies the store still has.
    has_withdrawn_release: bool,
    lead: ReleaseLead,
    staged_height: u64,
    executable_height: u64,
    /// The heights in the last [`Action::Execute`], unless the executor has stopped since.
    granted_heights: Option<(u64, u64)>,
    executed_height: u64,
    executed_at: Seconds,
    executor_durable_height: u64,
    executor: ExecutorState,
    pub(crate) unconfirmed: UnconfirmedExecution,
    /// Whether the executed height is a verified report of the executor, and not only its expected position.
    has_position: bool,
    /// The block of the snapshot that the executor is importing.
    expected_position: Option<BlockId>,
    /// The commit limit at that time. The skipped bodies that its retention does not cover are not fetched.
    expected_tip_height: u64,
    /// Whether an executor that has yet to attach may start from a snapshot.
    may_import_snapshot: bool,
    /// A failure that followed a rejection, which is applied first.
    deferred_failure: Option<String>,
    replay: Replay,
    /// [`Retention::list_gap_ends`] for the position at which the executor last attached.
    replay_gap_ends: Vec<u64>,
    epoch: u64,
    /// Bodies from this height up are kept for a consumer.
    consumer_height: u64,
    /// Bodies from this height up are kept for other members of the fleet.
    relay_height: u64,
    /// See [`CommitState::chain_records`].
    chain_records: Vec<ChainRecord>,
    pub(crate) reported_header: ReportedHeader,
    records_epoch: u64,
    /// Of the anchor in force.
    pub(crate) checked_checkpoints: CheckedCheckpoints,
    /// The height of the next [`CommitState::mined`].
    pub(crate) mined_height: u64,
    /// The next [`CommitState::held_height`].
    pub(crate) held_height: Option<u64>,
    /// See [`CommitState::signer`].
    signer: crate::SignerRecord,
    retention: Retention,
    pruning_backlog: PruningBacklog,
    /// The uncommitted heights whose bodies this process has neither written nor read. An index
    /// entry alone does not prove that its body exists.
    unchecked_heights: RangeSet<u64>,
    is_checking: bool,
    /// Whether the executor may acknowledge a block without having read its stored body.
    is_check_required: bool,
}

impl Committer {
    pub(crate) fn new(now: Seconds, durable: CommitState, retain_blocks: Option<u64>) -> Self {
        let height = durable.get_resume_height();
        Self {
            unchecked_heights: std::iter::once(height + 1..u64::MAX).collect(),
            is_checking: false,
            pruning_backlog: PruningBacklog::default(),
            is_check_required: false,
            retain_blocks,
            pending: None,
            requested_at: now - COMMIT_INTERVAL,
            interval: COMMIT_INTERVAL,
            is_behind: false,
            irreversible_height: durable.released.height.max(height),
            released: Some(durable.released),
            has_withdrawn_release: false,
            lead: ReleaseLead::default(),
            staged_height: height,
            executable_height: height,
            granted_heights: None,
            executed_height: height,
            executed_at: now,
            executor_durable_height: 0,
            executor: ExecutorState::Unavailable("it has not started".into()),
            unconfirmed: UnconfirmedExecution::default(),
            has_position: false,
            expected_position: None,
            expected_tip_height: 0,
            may_import_snapshot: false,
            deferred_failure: None,
            replay: Replay::default(),
            replay_gap_ends: Vec::new(),
            epoch: 0,
            consumer_height: u64::MAX,
            relay_height: u64::MAX,
            chain_records: durable.chain_records.clone(),
            reported_header: ReportedHeader::default(),
            records_epoch: durable.records_epoch,
            checked_checkpoints: CheckedCheckpoints::default(),
            mined_height: durable.mined.map_or(0, |block| block.height),
            held_height: durable.held_height,
            signer: durable.signer.clone(),
            retention: Retention::new(&durable),
            durable,
        }
    }

    /// Records that the recovered record had released blocks that the main log has lost since.
    pub(crate) fn mark_withdrawn_release(&mut self) {
        self.has_withdrawn_release = true;
    }

    /// Keeps an empty store from fetching bodies before the executor's position is known or expected.
    pub(crate) fn allow_snapshot_import(&mut self) {
        self.may_import_snapshot = true;
    }

    fn is_store_empty(&self) -> bool {
        self.irreversible_height == 0 && !self.has_withdrawn_release
    }

    pub(crate) fn set_signer_record(&mut self, record: crate::SignerRecord) {
        self.signer = record;
    }

    pub(crate) fn set_chain_records<'a>(
        &mut self,
        records: impl Iterator<Item = &'a ChainRecord> + Clone,
        epoch: u64,
    ) {
        self.records_epoch = epoch;
        if !records.clone().eq(&self.chain_records) {
            self.chain_records = records.cloned().collect();
        }
    }

    pub(crate) fn set_relay_height(&mut self, height: u64) {
        self.relay_height = height;
    }

    /// The last durable record.
    pub(crate) fn durable(&self) -> &CommitState {
        &self.durable
    }

    /// The executor may have persisted blocks up to here, so no reorg may replace them.
    pub(crate) fn irreversible_height(&self) -> u64 {
        self.irreversible_height
    }

    /// Blocks up to here are committed, or will be whatever happens to the limit.
    pub(crate) fn get_committing_height(&self) -> u64 {
        self.pending.as_ref().map_or(&self.durable, |pending| &pending.state).committed.height
    }

    /// No release up to here is withdrawn: the blocks are committed, or wait only for the backfill.
    pub(crate) fn get_final_height(&self) -> u64 {
        let skipped_height = self.get_recorded_height().max(self.durable.get_resume_height());
        self.get_committing_height().max(skipped_height)
    }

    /// Whether the next commit waits for the bodies that an executor had skipped.
    pub(crate) fn is_waiting_for_backfill(&self) -> bool {
        self.durable.committed.height < self.get_recorded_height()
    }

    /// While the executor needs pruned bodies, the last of them.
    pub(crate) fn get_replay_end_height(&self) -> Option<u64> {
        let height = self.retention.ranges().first_body_height - 1;
        (self.get_consumed_height() < height).then_some(height)
    }

    /// During a replay, the last body from `head_height` up that is not above those which were
    /// stored before it. Nothing consumes those sooner, so they must not fill its staging quota.
    pub(crate) fn find_replay_gap_end(&self, head_height: u64) -> Option<u64> {
        let end_height = self.get_replay_end_height()?;
        let gap_end = self.replay_gap_ends.iter().find(|height| **height >= head_height);
        Some(gap_end.map_or(end_height, |height| end_height.min(*height)))
    }

    /// What the executable height would be without the bound on the lead.
    pub(crate) fn staged_height(&self) -> u64 {
        self.staged_height
    }

    /// Every body above the executed height and up to here is durable, released and within the limit.
    pub(crate) fn executable_height(&self) -> u64 {
        self.executable_height
    }

    /// The executor's position. Below the committed height during a replay.
    pub(crate) fn executed_height(&self) -> u64 {
        self.executed_height
    }

    /// [`Committer::executed_height`], without the blocks that the executor is only expected to have.
    pub(crate) fn get_reported_executed_height(&self) -> u64 {
        match self.has_position {
            true => self.executed_height,
            false => self.executed_height.min(self.durable.committed.height),
        }
    }

    /// Whether the executor has granted blocks that are not final, and all bodies that those need.
    pub(crate) fn is_executor_busy(&self) -> bool {
        self.executed_height < self.executable_height && !self.unconfirmed.lacks_awaited_body
    }

    /// The block without which the executor makes no further one final.
    pub(crate) fn get_next_height(&self) -> u64 {
        self.unconfirmed.awaited_height.unwrap_or(self.executed_height + 1)
    }

    /// For how long an attached executor has left its unconfirmed blocks unanswered.
    pub(crate) fn get_unanswered_time(&self, now: Seconds) -> Seconds {
        let since = self.unconfirmed.pending_since.filter(|_| self.is_executor_attached());
        since.map_or(0.0, |at| now - at)
    }

    /// When the executor last advanced, or got blocks after it had none.
    pub(crate) fn executed_at(&self) -> Seconds {
        self.executed_at
    }

    /// When the executor last got further than in its previous attempts from the same position.
    pub(crate) fn get_replayed_at(&self) -> Option<Seconds> {
        self.replay.advanced_at
    }

    pub(crate) fn executor(&self) -> &ExecutorState {
        &self.executor
    }

    /// The store holds every body from this height up to the committed one.
    pub(crate) fn first_body_height(&self) -> u64 {
        self.retention.ranges().first_body_height.max(self.durable.first_body_height)
    }

    /// No body below this height is kept or needed.
    pub(crate) fn get_lowest_body_height(&self) -> u64 {
        self.durable.get_lowest_body_height()
    }

    /// Height up to which the executor needs no bodies. It may be ahead of the store.
    pub(crate) fn get_consumed_height(&self) -> u64 {
        self.executed_height.min(self.executable_height)
    }

    fn get_committable_height(&self) -> u64 {
        self.get_reported_executed_height().min(self.executable_height)
    }

    /// Records `bytes` of newly consumed bodies. Returns the consumed bytes that still count against
    /// the staging quota, because the commits that prune for them have yet to finish.
    pub(crate) fn handle_consumed(&mut self, bytes: u64) -> u64 {
        self.pruning_backlog.add_executed(self.retain_blocks.map_or(0, |_| bytes));
        self.pruning_backlog.count_bytes()
    }

    /// When the record that is being written was requested.
    pub(crate) fn get_pending_since(&self) -> Option<Seconds> {
        self.pending.as_ref().map(|_| self.requested_at)
    }

    /// Whether a commit is waiting only for [`COMMIT_INTERVAL`].
    pub(crate) fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Whether the window should grow. An executor that attaches to an empty store decides where
    /// it starts, and one that replays pruned blocks needs the staging quota for those.
    pub(crate) fn needs_new_bodies(&self) -> bool {
        let is_attaching =
            self.is_executor_attaching() || (self.may_import_snapshot && !self.has_position);
        !(is_attaching && self.is_store_empty()) && self.get_replay_end_height().is_none()
    }

    /// Returns the heights below [`Committer::first_body_height`] whose bodies the retention or the
    /// executor requires, and that are not durable yet.
    pub(crate) fn find_backfill_heights(&self) -> Option<Range<u64>> {
        let required_height = self.find_required_height();
        let stored = self.durable.backfill.as_ref().filter(|it| it.contains(&required_height));
        let heights = stored.map_or(required_height, |stored| stored.end)..self.first_body_height();
        (!heights.is_empty()).then_some(heights)
    }

    /// Returns the next heights of the backfill that are neither written nor in the window.
    pub(crate) fn find_unqueued_heights(&self) -> Option<Range<u64>> {
        // Until the executor is back, the rest of its replay is protected, but nothing consumes it.
        let is_needed = |heights: &Range<u64>| {
            self.is_executor_attached() || heights.start >= self.find_required_height()
        };
        self.retention.find_unqueued_heights().filter(is_needed)
    }

    /// Returns the bodies that an earlier process fetched for the replay, and that the window has
    /// yet to count against the staging quota.
    pub(crate) fn find_uncounted_heights(&self) -> Option<Range<u64>> {
        let heights = self.retention.get_uncounted_heights();
        let heights = heights.start.max(self.get_consumed_height() + 1)
            ..heights.end.min(self.find_first_retained_height(self.get_recorded_height()));
        (!heights.is_empty()).then_some(heights)
    }

    pub(crate) fn mark_counted(&mut self, end_height: u64) {
        self.retention.mark_counted(end_height);
    }

    /// Records that the window has taken the unqueued heights below `end_height`.
    pub(crate) fn mark_queued(&mut self, end_height: u64) {
        self.retention.mark_queued(end_height);
    }

    /// Records a run that is added to the store's index. Returns whether it advances the backfill.
    pub(crate) fn handle_written(&mut self, run: Run) -> bool {
        self.unchecked_heights.remove(run.first_height..run.last.height + 1);
        self.retention.handle_written(run.heights())
    }

    /// Checks every body of an earlier process before it is granted. A full node may have the block already.
    pub(crate) fn require_body_checks(&mut self) {
        self.is_check_required = true;
    }

    /// The lowest unchecked heights that the executor may not read.
    fn find_unchecked_heights(&self) -> Option<Range<u64>> {
        let end_height = if self.is_check_required { u64::MAX } else { self.executed_height + 1 };
        let passed = self.get_consumed_height() + 1..end_height;
        let heights = self.unchecked_heights.iter().find(|heights| heights.end > passed.start)?;
        Some(heights.start.max(passed.start)..heights.end.min(passed.end))
            .filter(|it| !it.is_empty())
    }

    /// Returns the next [`Action::CheckBodies`].
    pub(crate) fn request_check(&mut self, chain: &impl MainChain) -> Option<Action> {
        let mut heights = self.find_unchecked_heights()?;
        heights.end = heights.end.min(chain.get_written_height(self.get_consumed_height()) + 1);
        (!heights.is_empty() && !std::mem::replace(&mut self.is_checking, true))
            .then_some(Action::CheckBodies { heights })
    }

    pub(crate) fn handle_checked(&mut self, heights: Range<u64>) {
        self.is_checking = false;
        if !heights.is_empty() {
            self.unchecked_heights.remove(heights);
        }
    }

    pub(crate) fn set_interval(&mut self, interval: Seconds) {
        self.interval = interval.max(COMMIT_INTERVAL);
    }

    pub(crate) fn set_consumer_height(&mut self, height: u64) {
        self.consumer_height = height;
    }

    /// Makes the executor wait at `height` until a later commit covers more.
    pub(crate) fn lower_executable_height(&mut self, height: u64) {
        self.lead.cancel_round();
        self.staged_height = self.staged_height.min(height);
        self.executable_height = self.executable_height.min(height);
        if let Some(pending) = &mut self.pending {
            pending.executable_height = pending.executable_height.min(height);
        }
        self.granted_heights = None;
    }

    /// Makes an executor that is waiting for a repaired header try again.
    pub(crate) fn wake_executor(&mut self) {
        self.granted_heights = None;
    }

    pub(crate) fn handle_executor_ready(&mut self, position: BlockId) {
        (self.executor, self.deferred_failure) = (ExecutorState::Attaching(position), None);
    }

    #[cfg(feature = "test-utils")]
    pub(crate) fn corrupt_irreversible_height(&mut self, height: u64) {
        self.irreversible_height = height;
    }

    pub(crate) fn handle_empty_executor(&mut self) {
        self.handle_executor_failure("it waits for a snapshot".into());
        self.has_position = false;
    }

    pub(crate) fn handle_executor_failure(&mut self, reason: String) {
        match self.executor {
            ExecutorState::Rejected { .. } => self.deferred_failure = Some(reason),
            _ => self.executor = ExecutorState::Unavailable(reason),
        }
    }

    pub(crate) fn handle_rejection(&mut self, block: BlockId, reason: String) {
        // Until its position is verified, the executor cannot be resumed. It repeats the verdict.
        if !matches!(self.executor, ExecutorState::Unavailable(_)) && !self.is_executor_attaching()
        {
            self.executor = ExecutorState::Rejected { block, reason };
        }
    }

    /// Makes the executor wait until the selected chain has `position`.
    pub(crate) fn handle_divergence(&mut self, position: BlockId, reason: String) {
        self.executor = ExecutorState::Diverged { position, reason };
    }

    /// Whether the record has `invalid_blocks`, and no record in flight changes that.
    pub(crate) fn has_durable_marks(&self, invalid_blocks: &[BlockId]) -> bool {
        let mut states = self.pending.iter().map(|pending| &pending.state).chain([&self.durable]);
        states.all(|state| state.invalid_blocks == invalid_blocks)
    }

    /// Drops a rejection that is not applied yet.
    pub(crate) fn cancel_rejection(&mut self) {
        if matches!(self.executor, ExecutorState::Rejected { .. }) {
            self.resume_executor();
        }
    }

    pub(crate) fn handle_executed(&mut self, now: Seconds, height: u64, durable_height: u64) {
        if self.is_executor_attaching() {
            return;
        }
        if height > self.executed_height {
            self.lead.record_execution(now, height);
            (self.executed_height, self.executed_at) = (height, now);
            self.replay.record_execution(now, height, self.irreversible_height);
        }
        self.executor_durable_height = durable_height;
    }

    pub(crate) fn handle_unconfirmed(&mut self, now: Seconds, progress: UnconfirmedProgress) {
        if progress.executed > self.unconfirmed.progress.executed {
            self.executed_at = now;
        }
        self.unconfirmed.handle_progress(now, progress);
    }

    /// Makes the pending record the durable one. Returns whether the committed height rose.
    pub(crate) fn handle_committed(&mut self, now: Seconds) -> bool {
        let Some(PendingCommit { state, executable_height }) = self.pending.take() else {
            return false;
        };
        if self.executable_height <= self.executed_height {
            self.executed_at = now;
        }
        self.executable_height = self.executable_height.max(executable_height);
        self.lead.record_commit(now - self.requested_at);
        self.lead.record_release(now, self.executed_height, self.executable_height);
        self.retention.handle_committed(&state);
        self.pruning_backlog.handle_committed();
        self.reported_header.handle_committed();
        std::mem::replace(&mut self.durable, state).committed != self.durable.committed
    }

    /// Checks the executor's position or rejection against `chain`.
    pub(crate) fn update_executor(
        &mut self,
        now: Seconds,
        chain: &impl MainChain,
    ) -> Result<Option<ExecutorOutcome>> {
        self.apply_limit(chain);
        match self.executor.clone() {
            ExecutorState::Attaching(position) | ExecutorState::Diverged { position, .. } => {
                if let Some(outcome) = self.attach_executor(position, chain)? {
                    return Ok(Some(outcome));
                }
            }
            ExecutorState::Rejected { block, reason } => {
                return self.check_rejection(now, block, &reason, chain);
            }
            ExecutorState::Retrying { at, .. } if at <= now => self.resume_executor(),
            _ => {}
        }
        Ok(self.cancel_skip().map(ExecutorOutcome::Skipped))
    }

    /// Makes the uncommitted skipped blocks above a rolled-back executor ordinary ones, which fork
    /// choice may replace. Returns the height above which the window restarts.
    fn cancel_skip(&mut self) -> Option<u64> {
        // The store may remove lower bodies until a record has the backfill for them.
        let pruned_height = self.get_lowest_body_height() - 1;
        let height = self.executed_height.max(self.durable.committed.height).max(pruned_height);
        let is_due = self.is_executor_attached() && self.pending.is_none();
        (is_due && height < self.get_recorded_height()).then(|| {
            self.unchecked_heights.insert(height + 1..u64::MAX);
            self.retention.cancel_skip(height);
            self.lower_executable_height(height);
            height
        })
    }

    /// Stops the grants and the commits at the limit, and returns it.
    fn apply_limit(&mut self, chain: &impl MainChain) -> u64 {
        // A skipped block is exempt only while the executor has it.
        let skipped_height = self.get_recorded_height().min(self.executed_height);
        let limit_height =
            chain.get_limit_height().max(self.get_committing_height()).max(skipped_height);
        let pending_height = self.pending.as_ref().map_or(0, |it| it.executable_height);
        if self.executable_height.max(pending_height) > limit_height {
            self.lower_executable_height(limit_height);
        }
        limit_height
    }

    /// Whether the executor's position is unknown or unverified, so that it may lack any block.
    pub(crate) fn is_executor_absent(&self) -> bool {
        self.is_executor_attaching() || matches!(self.executor, ExecutorState::Unavailable(_))
    }

    /// Whether a position or rejection of the executor that is not yet applied may withdraw the
    /// release of every block above `height`.
    pub(crate) fn may_withdraw_release(&self, height: u64) -> bool {
        let persisted_height = match self.executor {
            ExecutorState::Ready | ExecutorState::Retrying { .. } => return false,
            ExecutorState::Attaching(position) | ExecutorState::Diverged { position, .. } => {
                position.height
            }
            ExecutorState::Unavailable(_) | ExecutorState::Rejected { .. } => {
                self.executor_durable_height
            }
        };
        persisted_height.max(self.get_final_height()) <= height
    }

    fn is_executor_attaching(&self) -> bool {
        matches!(self.executor, ExecutorState::Attaching(_) | ExecutorState::Diverged { .. })
    }

    fn is_executor_attached(&self) -> bool {
        matches!(self.executor, ExecutorState::Ready | ExecutorState::Retrying { .. })
    }

    /// Returns the [`Action::RestartExecutor`] that takes back released blocks which the limit now
    /// excludes. Only a new position proves that the executor has not persisted them.
    pub(crate) fn revoke_grant(&mut self, chain: &impl MainChain) -> Option<Action> {
        let kept_height = self.executor_durable_height.max(self.get_final_height());
        // After a rejection, executed blocks may lack only their depth, which new blocks bring.
        let is_waiting =
            self.executed_height >= self.irreversible_height && chain.is_limited_by_depth();
        (self.is_executor_attached()
            && !is_waiting
            && self.irreversible_height > kept_height
            && chain.is_excluded(self.irreversible_height))
        .then(|| self.restart_executor())
    }

    /// Withdraws the release of the blocks above `height`, which a checkpoint has cut off.
    pub(crate) fn withdraw_release(&mut self, height: u64) -> Option<Action> {
        if height >= self.irreversible_height {
            return None;
        }
        self.set_irreversible_height(height);
        self.lower_executable_height(height);
        (self.is_executor_attached() || matches!(self.executor, ExecutorState::Rejected { .. }))
            .then(|| self.restart_executor())
    }

    fn set_irreversible_height(&mut self, height: u64) {
        self.irreversible_height = height;
        self.released.take_if(|block| block.height > height);
    }

    pub(crate) fn restart_executor(&mut self) -> Action {
        tracing::info!(
            "blocks that the executor may have are outside the commit limit; restarting it"
        );
        self.executor = ExecutorState::Unavailable("it has not reported its position".into());
        Action::RestartExecutor
    }

    fn resume_executor(&mut self) {
        self.executor =
            self.deferred_failure.take().map_or(ExecutorState::Ready, ExecutorState::Unavailable);
        self.epoch += 1;
        self.granted_heights = None;
    }

    /// Releases the blocks up to `position` to an empty executor that imports their state, and fetches
    /// the bodies that it will need. Nothing is committed until it reports a position.
    pub(crate) fn expect_position(
        &mut self,
        position: BlockId,
        chain: &impl MainChain,
    ) -> Result<Option<ExecutorOutcome>> {
        if self.expected_position == Some(position)
            || position.height <= self.durable.committed.height
            || !matches!(self.executor, ExecutorState::Unavailable(_))
        {
            return Ok(None);
        }
        let state = self.executor.clone();
        let outcome = self.attach_executor(position, chain)?;
        if self.is_executor_attached() {
            (self.executor, self.has_position) = (state, false);
            (self.expected_position, self.expected_tip_height) =
                (Some(position), chain.get_limit_height());
        }
        Ok(outcome)
    }

    /// Accepts the executor's position once it is irreversible or within the commit limit. The
    /// executor has nothing above its position, so that ends the release.
    fn attach_executor(
        &mut self,
        position: BlockId,
        chain: &impl MainChain,
    ) -> Result<Option<ExecutorOutcome>> {
        let height = position.height;
        if height > self.irreversible_height.max(chain.get_limit_height()) {
            return Ok(None);
        }
        // The record in flight may name blocks that fork choice could then remove.
        if height < self.irreversible_height && self.pending.is_some() {
            return Ok(None);
        }
        if !chain.contains_block(position)? {
            return Ok(Some(ExecutorOutcome::Mismatch(position)));
        }
        let skipped_height = self.find_skipped_height(height, chain)?;
        self.set_irreversible_height(self.get_final_height().max(height));
        if height == self.irreversible_height {
            self.released = Some(position);
        }
        self.lower_executable_height(self.irreversible_height);
        (self.executed_height, self.executor_durable_height) = (height, height);
        self.replay_gap_ends = self.retention.list_gap_ends(height);
        self.replay.start_attempt(height, self.durable.committed.height);
        if let Some(height) = skipped_height {
            self.retention.skip_bodies(height);
            self.executable_height = height;
        } else if height + 1 < self.first_body_height() {
            self.lower_executable_height(height);
        }
        // An earlier replay may have stopped below this position.
        let replayed_height = height.min(self.get_recorded_height());
        self.executable_height = self.executable_height.max(replayed_height);
        (self.has_position, self.expected_position) = (true, None);
        self.resume_executor();
        Ok(skipped_height.map(ExecutorOutcome::Skipped))
    }

    /// Returns the height above which the window restarts for an executor at `height`, unless that
    /// would give up a body that the retention or a consumer covers.
    fn find_skipped_height(&self, height: u64, chain: &impl MainChain) -> Result<Option<u64>> {
        let retained_height = self.find_first_retained_height(height);
        let kept_height = retained_height.min(self.consumer_height).max(1);
        // The backfill fetches only the retention, so the window covers a consumer's bodies.
        let skipped_height = height.min(self.consumer_height.saturating_sub(1));
        let is_skipping = (self.is_store_empty() || kept_height > self.irreversible_height + 1)
            && chain.get_written_height(self.get_consumed_height()) < skipped_height;
        // The window may not have reached imported bodies yet, and no peer need have them.
        let is_imported = kept_height <= skipped_height
            && self.unchecked_heights.contains(&kept_height)
            && chain.has_body(kept_height)?;
        Ok((is_skipping && !is_imported).then_some(skipped_height))
    }

    fn check_rejection(
        &mut self,
        now: Seconds,
        block: BlockId,
        reason: &str,
        chain: &impl MainChain,
    ) -> Result<Option<ExecutorOutcome>> {
        if !chain.contains_block(block)? {
            self.resume_executor();
            return Ok(None);
        }
        let accepted_height = self.get_final_height().max(self.executed_height);
        if block.height <= chain.get_trusted_height().max(accepted_height) {
            let reason = format!("it rejects a block that is known to be valid: {reason}");
            self.executor = ExecutorState::Retrying { at: now + EXECUTION_RETRY_DELAY, reason };
            return Ok(None);
        }
        // The record in flight may name blocks that are about to be removed.
        Ok(self.pending.is_none().then_some(ExecutorOutcome::Rejected(block)))
    }

    /// Withdraws the release of every block that the executor has not accepted, and resumes it.
    pub(crate) fn finish_rejection(&mut self) {
        if let ExecutorState::Rejected { block, reason } = &self.executor {
            tracing::warn!(height = block.height, ?reason, "a block failed execution");
        }
        let accepted_height = self.executed_height.max(self.durable.committed.height);
        self.set_irreversible_height(self.irreversible_height.min(accepted_height));
        self.lower_executable_height(accepted_height);
        self.resume_executor();
    }

    /// Returns the [`Action::Execute`] for newly executable blocks.
    pub(crate) fn grant_execution(&mut self) -> Option<Action> {
        let (height, staged_height) = (self.executable_height, self.staged_height);
        (self.executor == ExecutorState::Ready
            && height > self.executed_height
            && self.granted_heights.replace((height, staged_height))
                != Some((height, staged_height)))
        .then_some(Action::Execute { height, staged_height, epoch: self.epoch })
    }

    /// Returns the highest block that is irreversible, or within the lead of an attached executor.
    fn get_max_released_height(&self) -> u64 {
        let lead_height = match self.is_executor_attached() {
            true => self.executed_height.saturating_add(self.lead.count_blocks()),
            false => 0,
        };
        lead_height.max(self.irreversible_height)
    }

    /// Returns the next [`Action::Commit`], if it is due and would record anything new.
    pub(crate) fn request_commit(
        &mut self,
        now: Seconds,
        chain: &impl MainChain,
    ) -> Result<Option<Action>> {
        let limit_height = self.apply_limit(chain);
        let consumed_height = self.get_consumed_height();
        self.unchecked_heights.remove(0..consumed_height + 1);
        let (ranges, previous_height) = (self.plan_body_ranges(), self.durable.committed.height);
        let committed_height = (self.get_committable_height().min(chain.get_limit_height()))
            .min(ranges.find_committable_height(previous_height))
            .max(previous_height);
        let written_height = chain.get_written_height(consumed_height);
        let staged_height = written_height
            .min(ranges.find_covered_height(consumed_height))
            .min(self.find_unchecked_heights().map_or(u64::MAX, |heights| heights.start - 1))
            .min(limit_height);
        self.staged_height = self.staged_height.min(staged_height);
        let executable_height = staged_height.min(self.get_max_released_height());
        // An empty store stays empty until the executor has said from which height it needs bodies.
        let needs_sync = staged_height > self.staged_height && self.irreversible_height > 0;
        // A confirmation needs a record of its own only once it covers another written body.
        let confirmed_heights = [chain.get_confirmed_height(), self.durable.confirmed.height]
            .map(|height| height.min(written_height).max(staged_height).max(previous_height));
        let mined_height = Some(self.mined_height).filter(|it| *it > committed_height);
        let signatures = chain.list_signatures();
        let has_changes = committed_height > self.durable.committed.height
            || needs_sync
            || confirmed_heights[0] != confirmed_heights[1]
            || mined_height != self.durable.mined.map(|block| block.height)
            || executable_height > self.executable_height
            || self.irreversible_height.max(committed_height) < self.durable.released.height
            || ranges.first_body_height != self.durable.first_body_height
            || ranges.backfill != self.durable.backfill
            || signatures != self.durable.signatures
            || self.has_changed_evidence(chain);
        let is_rejecting = matches!(self.executor, ExecutorState::Rejected { .. });
        self.is_behind = has_changes && self.pending.is_none() && !is_rejecting;
        if !has_changes && self.pending.is_none() {
            self.pruning_backlog = PruningBacklog::default();
        }
        if !self.is_behind || now - self.requested_at < self.interval {
            return Ok(None);
        }
        let released_height = executable_height.max(self.irreversible_height);
        let known = self.released.filter(|block| block.height == released_height);
        let confirmed = chain.read_block_id(chain.get_confirmed_height())?;
        let state = CommitState {
            committed: chain.read_block_id(committed_height)?,
            released: known.map_or_else(|| chain.read_block_id(released_height), Ok)?,
            limit: chain.read_block_id(limit_height.min(confirmed.height).max(released_height))?,
            confirmed,
            mined: mined_height.map(|height| chain.read_block_id(height)).transpose()?,
            held_height: self.held_height,
            first_body_height: ranges.first_body_height,
            backfill: ranges.backfill.clone(),
            chain_records: self.chain_records.clone(),
            records_epoch: self.records_epoch,
            signatures,
            signer_conflict: chain.get_signer_conflict(),
            signer: self.signer.clone(),
            checked_checkpoints: self.checked_checkpoints,
            invalid_blocks: chain.get_invalid_blocks().to_vec(),
        };
        // The checks follow the reads, because a record can become stale at any time.
        if !self.check_record_links(chain, &state, executable_height)? {
            return Ok(None);
        }
        (self.released, self.staged_height) = (Some(state.released), staged_height);
        self.retention.apply_ranges(ranges);
        self.pruning_backlog.handle_commit_requested();
        self.reported_header.handle_commit_requested();
        (self.irreversible_height, self.requested_at) = (released_height, now);
        self.pending = Some(PendingCommit { state: state.clone(), executable_height });
        Ok(Some(Action::Commit(state)))
    }

    /// Whether the best header, the signer's state, a source's hold, the chain records or the marks of invalid blocks differ from the durable ones.
    fn has_changed_evidence(&self, chain: &impl MainChain) -> bool {
        self.signer != self.durable.signer
            || self.held_height != self.durable.held_height
            || self.reported_header.needs_commit()
            || chain.get_signer_conflict() != self.durable.signer_conflict
            || self.chain_records != self.durable.chain_records
            || self.records_epoch != self.durable.records_epoch
            || chain.get_invalid_blocks() != self.durable.invalid_blocks
    }

    /// Checks the links of the blocks that `state` grants, releases or commits for the first time.
    fn check_record_links(
        &self,
        chain: &impl MainChain,
        state: &CommitState,
        executable_height: u64,
    ) -> Result<bool> {
        let (previous_height, height) = (self.durable.committed.height, state.committed.height);
        let granted_height = self.executable_height.max(previous_height);
        let released_height = state.released.height;
        let is_release_new =
            self.released != Some(state.released) && released_height > previous_height;
        let ranges = [
            (executable_height > granted_height).then_some(granted_height..=executable_height),
            is_release_new.then_some(released_height..=released_height),
            (height > previous_height).then_some(height..=height),
        ];
        for (first_height, last_height) in ranges.into_iter().flatten().map(|it| it.into_inner()) {
            // The tip may be of a replaced branch, so it proves nothing up to the released block.
            let released = self.released.filter(|block| first_height <= block.height);
            let split_height = released.map_or(first_height, |it| it.height.min(last_height));
            if (released.is_some() && !chain.check_links(first_height..=split_height, released)?)
                || ((released.is_none() || split_height < last_height)
                    && !chain.check_links(split_height..=last_height, None)?)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn find_first_retained_height(&self, committed_height: u64) -> u64 {
        committed_height.saturating_sub(self.retain_blocks.unwrap_or(u64::MAX)) + 1
    }

    /// The reported height, which lags the record being written, or else the height up to which
    /// an attached executor made the bodies unnecessary.
    fn get_recorded_height(&self) -> u64 {
        self.durable.committed.height.max(self.retention.ranges().first_body_height - 1)
    }

    /// The lowest height whose body the node must hold.
    fn find_required_height(&self) -> u64 {
        // A skipped body that the executor has left behind by more than the retention delays no commit.
        let height = self.get_consumed_height().max(self.expected_tip_height);
        let skipped_height = self.find_first_retained_height(height);
        let skipped_height = match self.is_waiting_for_backfill() {
            true => skipped_height.min(self.retention.ranges().first_body_height),
            false => 0,
        };
        let retained_height = self.find_first_retained_height(self.get_recorded_height());
        retained_height.max(skipped_height).min(self.executed_height + 1)
    }

    /// Never prunes what the executor has not made durable, or a consumer has yet to fetch.
    fn plan_body_ranges(&self) -> BodyRanges {
        let is_ready = self.executor == ExecutorState::Ready;
        let executor_height = if is_ready { self.executor_durable_height + 1 } else { 0 };
        let protected_height = executor_height.min(self.consumer_height).min(self.relay_height);
        self.retention.plan_ranges(self.find_required_height(), protected_height)
    }

    pub(crate) fn check_invariants(&self, main_height: u64) -> std::result::Result<(), String> {
        let heights = [self.durable.committed.height, self.irreversible_height, main_height];
        if heights.is_sorted() && self.executable_height <= self.irreversible_height {
            return Ok(());
        }
        Err(format!("commit heights are out of order below the main tip {main_height}: {self:?}"))
    }
}
