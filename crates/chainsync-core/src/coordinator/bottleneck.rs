//! Finds the resource that limits the sync rate.

use super::Coordinator;
use crate::commit::ExecutorState;
use crate::{Bottleneck, StallReason, Storage, SyncState};

impl<S: Storage> Coordinator<S> {
    /// Returns the stage of the pipeline before which bytes are queueing.
    pub(super) fn find_bottleneck(&self) -> Bottleneck {
        let commit = &self.commit;
        let execution_rate = self.progress.get_execution_rate(self.clock.now());
        let backlog = commit.staged_height().saturating_sub(commit.executed_height()) as f64;
        if backlog > 0.0
            && !commit.unconfirmed.lacks_awaited_body
            && self.bodies.window().count_written_up_to(commit.staged_height()) as f64
                > execution_rate
        {
            Bottleneck::Executor
        } else if commit.get_pending_since().is_some_and(|at| self.clock.now() - at > 1.0) {
            Bottleneck::Disk
        } else {
            self.bodies.get_bottleneck(self.clock.now())
        }
    }

    /// Like [`Self::find_bottleneck`], but also for a pipeline in which nothing moves.
    pub(super) fn find_reported_bottleneck(
        &self,
        state: SyncState,
        stall_reason: Option<&StallReason>,
    ) -> Bottleneck {
        let commit = &self.commit;
        let is_executor_stopped = match commit.executor() {
            ExecutorState::Unavailable(_) | ExecutorState::Retrying { .. } => true,
            _ => commit.is_executor_busy() && self.clock.now() - commit.executed_at() > 1.0,
        };
        match stall_reason.map(StallReason::code) {
            None if state == SyncState::Synced => Bottleneck::None,
            None if is_executor_stopped => Bottleneck::Executor,
            None | Some("body_unavailable" | "backfill_unavailable") => self.find_bottleneck(),
            Some("no_peers" | "below_anchor" | "header_unavailable" | "stale_tip") => {
                Bottleneck::Peers
            }
            Some("executor") => Bottleneck::Executor,
            Some("disk_full" | "disk_error") => Bottleneck::Disk,
            Some(_) => Bottleneck::None,
        }
    }
}
