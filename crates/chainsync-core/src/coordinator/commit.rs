//! The commit sequence: written, then durable and released, then executed, then committed.

use super::Coordinator;
use crate::meter::{Meter, Seconds};
use crate::tree::Result;
use crate::{Action, BlockId, CommitState, Storage};

/// Least time between commits. Each costs several disk syncs.
const COMMIT_INTERVAL: Seconds = 0.02;
/// A block that a checkpoint vouches for cannot be invalid, so its execution is retried.
const EXECUTION_RETRY_DELAY: Seconds = 2.0;

/// What the coordinator knows about the executor.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum ExecutorState {
    /// It has not reported a position, for this reason.
    Unavailable(String),
    /// Its position is not yet verified against the chain.
    Attaching(BlockId),
    Ready,
    /// Its verdict is not yet applied.
    Rejected {
        block: BlockId,
        reason: String,
    },
    Retrying {
        at: Seconds,
        reason: String,
    },
}

#[derive(Debug)]
pub(super) struct State {
    /// The last durable record.
    pub(super) durable: CommitState,
    /// The record being written, and the height that becomes executable with it.
    pending: Option<(CommitState, u64)>,
    pub(super) requested_at: Seconds,
    /// The executor may have persisted blocks up to here, so no reorg may replace them.
    pub(super) irreversible_height: u64,
    /// Every body above the executed height and up to here is durable and within the limit.
    pub(super) executable_height: u64,
    /// The height in the last [`Action::Execute`], unless the executor has stopped since.
    announced_height: Option<u64>,
    /// The executor's position. Below the committed height during a replay.
    pub(super) executed_height: u64,
    pub(super) executed_at: Seconds,
    pub(super) execution_meter: Meter,
    executor_durable_height: u64,
    pub(super) executor: ExecutorState,
    epoch: u64,
    /// Bodies from this height up are kept for a consumer.
    pub(super) retained_height: u64,
    /// Bodies below this height are pruned, about to be, or skipped by an attached executor.
    pub(super) first_body_height: u64,
    is_behind: bool,
}

impl State {
    pub(super) fn new(now: Seconds, durable: CommitState) -> Self {
        Self {
            pending: None,
            requested_at: now - COMMIT_INTERVAL,
            irreversible_height: durable.released.height,
            executable_height: durable.committed.height,
            announced_height: None,
            executed_height: durable.committed.height,
            executed_at: now,
            execution_meter: Meter::new(1.0),
            executor_durable_height: 0,
            executor: ExecutorState::Unavailable("it has not started".into()),
            epoch: 0,
            retained_height: u64::MAX,
            first_body_height: durable.first_body_height,
            is_behind: false,
            durable,
        }
    }

    /// Whether a commit is waiting only for [`COMMIT_INTERVAL`].
    pub(super) fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub(super) fn is_pending(&self) -> bool {
        self.pending.is_some()
    }

    /// Height up to which the window needs no bodies. The executor may be ahead of the store.
    pub(super) fn get_consumed_height(&self) -> u64 {
        self.executed_height.min(self.executable_height)
    }

    /// Makes the executor wait at `height` until a later commit covers more.
    pub(super) fn lower_executable_height(&mut self, height: u64) {
        self.executable_height = self.executable_height.min(height);
        self.pending.iter_mut().for_each(|(_, executable)| *executable = height.min(*executable));
        self.announced_height = None;
    }

    /// Makes an executor that is waiting for a repaired header try again.
    pub(super) fn wake_executor(&mut self) {
        self.announced_height = None;
    }

    pub(super) fn check_invariants(&self, main_height: u64) -> std::result::Result<(), String> {
        let heights = [self.durable.committed.height, self.irreversible_height, main_height];
        if heights.is_sorted() && self.executable_height <= self.irreversible_height {
            return Ok(());
        }
        Err(format!("commit heights are out of order below the main tip {main_height}: {self:?}"))
    }
}

impl<S: Storage> Coordinator<S> {
    pub(super) fn handle_executor_ready(&mut self, position: BlockId) {
        self.commit.executor = ExecutorState::Attaching(position);
    }

    pub(super) fn handle_executor_failure(&mut self, reason: String) {
        self.commit.executor = ExecutorState::Unavailable(reason);
    }

    pub(super) fn handle_rejection(&mut self, block: BlockId, reason: String) {
        self.commit.executor = ExecutorState::Rejected { block, reason };
    }

    pub(super) fn handle_executed(&mut self, height: u64, durable_height: u64) {
        let commit = &mut self.commit;
        if matches!(commit.executor, ExecutorState::Attaching(_)) {
            return;
        }
        if height > commit.executed_height {
            (commit.executed_height, commit.executed_at) = (height, self.now);
        }
        commit.executor_durable_height = durable_height;
    }

    pub(super) fn clear_invalid_blocks(&mut self) {
        self.tree.invalid_blocks.clear();
        // A verdict that is waiting for a commit predates the operator's command.
        if matches!(self.commit.executor, ExecutorState::Rejected { .. }) {
            self.resume_executor();
        }
        self.peers.values_mut().for_each(|peer| peer.headers.retry_at = self.now);
    }

    pub(super) fn handle_committed(&mut self) {
        let commit = &mut self.commit;
        let Some((state, executable_height)) = commit.pending.take() else { return };
        if state.committed != commit.durable.committed {
            self.progress.handle_commit(self.now);
        }
        if commit.executable_height <= commit.executed_height {
            commit.executed_at = self.now;
        }
        commit.durable = state;
        commit.executable_height = commit.executable_height.max(executable_height);
    }

    /// Applies the executor's position or verdict, and tells it how far it may run.
    pub(super) fn synchronize_executor(&mut self) -> Result<()> {
        match self.commit.executor.clone() {
            ExecutorState::Attaching(position) => self.attach_executor(position)?,
            ExecutorState::Rejected { block, reason } => self.apply_verdict(block, reason)?,
            ExecutorState::Retrying { at, .. } if at <= self.now => self.resume_executor(),
            _ => {}
        }
        let commit = &mut self.commit;
        let bytes = self.window.release_executed(commit.get_consumed_height());
        commit.execution_meter.add(self.now, bytes as f64);
        let height = commit.executable_height;
        if commit.executor == ExecutorState::Ready
            && height > commit.executed_height
            && commit.announced_height.replace(height) != Some(height)
        {
            self.actions.push_back(Action::Execute { height, epoch: commit.epoch });
        }
        Ok(())
    }

    fn resume_executor(&mut self) {
        self.commit.executor = ExecutorState::Ready;
        self.commit.epoch += 1;
        self.commit.announced_height = None;
    }

    /// Accepts the executor's position once it is irreversible or within the commit limit.
    fn attach_executor(&mut self, position: BlockId) -> Result<()> {
        let height = position.height;
        if height > self.commit.irreversible_height.max(self.limit.height) {
            return Ok(());
        }
        let first_body_height = self.commit.first_body_height;
        let reason = if !self.tree.is_on_main(position)? {
            let hash = self.chain.format_hash(&position.hash);
            format!(
                "the executor is at block {hash}, which is not the chain's block at height {height}"
            )
        } else if height + 1 < first_body_height {
            format!(
                "the executor is at height {height}, but the store has no bodies below height \
                 {first_body_height}; restore the executor's state, or use an empty data_directory"
            )
        } else {
            let commit = &mut self.commit;
            let written_height = self.window.get_written_height(commit.get_consumed_height());
            let is_store_empty = commit.irreversible_height == 0;
            commit.irreversible_height = commit.irreversible_height.max(height);
            (commit.executed_height, commit.executor_durable_height) = (height, height);
            if is_store_empty && written_height < height {
                (commit.first_body_height, commit.executable_height) = (height + 1, height);
                self.truncate_window(0);
                self.window.end_height = height;
            }
            self.resume_executor();
            return Ok(());
        };
        self.commit.executor = ExecutorState::Unavailable(reason.clone());
        self.actions.push_back(Action::Abort { reason });
        Ok(())
    }

    fn apply_verdict(&mut self, block: BlockId, reason: String) -> Result<()> {
        let parent_height = block.height.saturating_sub(1);
        let checkpoint_height =
            self.tree.anchor.find_checkpoint_height(self.tree.get_main_tip().id.height);
        let pending = self.commit.pending.as_ref().map(|(state, _)| state);
        let committed_height = pending.unwrap_or(&self.commit.durable).committed.height;
        self.commit.executed_height = self.commit.executed_height.max(parent_height);
        if block.height <= checkpoint_height.max(committed_height) {
            let reason = format!("it rejects a block that is known to be valid: {reason}");
            self.commit.executor =
                ExecutorState::Retrying { at: self.now + EXECUTION_RETRY_DELAY, reason };
            return Ok(());
        }
        // The record in flight may name blocks that are about to be removed.
        if pending.is_some() {
            return Ok(());
        }
        self.cut_main(parent_height)?;
        // Their discarded headers may include the block.
        self.tree.remove_truncated_branches(None)?;
        tracing::warn!(height = block.height, ?reason, "a block failed execution");
        let invalid_blocks = &mut self.tree.invalid_blocks;
        invalid_blocks.push(block);
        invalid_blocks
            .drain(..invalid_blocks.len().saturating_sub(CommitState::MAX_INVALID_BLOCKS));
        self.commit.irreversible_height = parent_height;
        self.commit.lower_executable_height(parent_height);
        self.resume_executor();
        self.update_commit_limit()
    }

    /// Starts the next group commit if it would record anything new.
    pub(super) fn request_commit(&mut self) -> Result<()> {
        let commit = &self.commit;
        let consumed_height = commit.get_consumed_height();
        let committed_height = consumed_height.max(commit.durable.committed.height);
        // An empty store stays empty until the executor has said from which height it needs bodies.
        let is_attaching = matches!(commit.executor, ExecutorState::Attaching(_))
            || (commit.irreversible_height == 0 && commit.executor != ExecutorState::Ready);
        let allowed_height = if is_attaching { 0 } else { self.limit.height };
        let allowed_height = allowed_height.max(commit.irreversible_height);
        let executable_height = self.window.get_written_height(consumed_height).min(allowed_height);
        let first_body_height = self.find_first_body_height();
        let has_changes = committed_height > commit.durable.committed.height
            || executable_height > commit.executable_height
            || first_body_height > commit.durable.first_body_height
            || self.tree.invalid_blocks != commit.durable.invalid_blocks;
        let is_blocked =
            commit.is_pending() || matches!(commit.executor, ExecutorState::Rejected { .. });
        self.commit.is_behind = has_changes && !is_blocked;
        if !self.commit.is_behind || self.now - self.commit.requested_at < COMMIT_INTERVAL {
            return Ok(());
        }
        let released_height = executable_height.max(self.commit.irreversible_height);
        let state = CommitState {
            committed: self.tree.read_main_id(committed_height)?,
            released: self.tree.read_main_id(released_height)?,
            limit: self.tree.read_main_id(self.limit.height.max(released_height))?,
            first_body_height,
            invalid_blocks: self.tree.invalid_blocks.clone(),
        };
        let commit = &mut self.commit;
        (commit.irreversible_height, commit.first_body_height) =
            (released_height, first_body_height);
        (commit.pending, commit.requested_at) =
            (Some((state.clone(), executable_height)), self.now);
        self.actions.push_back(Action::Commit(state));
        Ok(())
    }

    /// Counts `retain_blocks` from the reported height, which lags the record being written.
    /// Never prunes what the executor has not made durable, or a consumer has yet to fetch.
    fn find_first_body_height(&self) -> u64 {
        let commit = &self.commit;
        let retained_count = self.config.retain_blocks.unwrap_or(u64::MAX);
        let is_ready = commit.executor == ExecutorState::Ready;
        let executor_height = if is_ready { commit.executor_durable_height + 1 } else { 0 };
        let height = (commit.durable.committed.height + 1).saturating_sub(retained_count);
        height.min(executor_height).min(commit.retained_height).max(commit.first_body_height)
    }
}
