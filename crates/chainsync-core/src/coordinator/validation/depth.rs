//! Counts a block's depth at the last executed block, for an executor that can revert that many.

use super::super::Coordinator;
use super::STEP_COUNT;
use crate::tree::Result;
use crate::{DepthLimits, Storage, UnconfirmedProgress, WorkRule};

impl<S: Storage> Coordinator<S> {
    /// A follower commits by signatures alone.
    pub(super) fn counts_executed_depth(&self) -> bool {
        let max_count = self.commit.unconfirmed.progress.max_count;
        max_count >= self.config.confirmation_depth.max(1) && self.tree.finality.uses_work_rule()
    }

    /// Returns the limits that apply besides [`crate::Action::Execute`]. The driver passes them to the
    /// executor before it carries out the actions of a tick.
    pub fn get_depth_limits(&self) -> DepthLimits {
        let trusted_height = match self.counts_executed_depth() {
            true => self.commit.get_final_height().max(self.tree.get_trusted_height()),
            false => u64::MAX,
        };
        let deep_height = self.commit.unconfirmed.deep_height.max(trusted_height);
        DepthLimits { trusted_height, deep_height }
    }

    /// Returns the highest block that can become final if no body above `end_height` arrives.
    pub(in crate::coordinator) fn find_max_deep_height(&self, end_height: u64) -> u64 {
        let unconfirmed = &self.commit.unconfirmed;
        let is_at_end = unconfirmed.evaluated.is_some_and(|block| block.height >= end_height);
        if is_at_end { self.get_depth_limits().deep_height } else { u64::MAX }
    }

    /// Returns the last body that a client with the same executor needs for the final blocks. A serving
    /// node stages it whatever its quota, also if its own undo log holds fewer blocks.
    pub(super) fn find_served_height(&self) -> Option<u64> {
        let depth = self.config.confirmation_depth;
        // After a fall of the difficulty, the depth takes more blocks.
        let count = self.tree.get_main_tip().id.height.saturating_sub(self.limit.unheld_height());
        let count = count.clamp(depth, depth.saturating_mul(2));
        (self.config.is_serving && self.counts_executed_depth())
            .then(|| self.commit.executed_height().saturating_add(count))
    }

    pub(in crate::coordinator) fn handle_unconfirmed(&mut self, progress: UnconfirmedProgress) {
        let (now, awaited_height) = (self.clock.now(), self.commit.unconfirmed.awaited_height);
        if awaited_height.zip(progress.executed).is_some_and(|(height, it)| it.height >= height) {
            self.progress.handle_validated(now);
        }
        self.commit.handle_unconfirmed(now, progress);
    }

    pub(super) fn update_executed_depth(&mut self) -> Result<()> {
        let result = self.evaluate_executed_depth();
        let (executed_height, tip) = (self.commit.executed_height(), self.tree.get_main_tip().id);
        let is_waiting = self.get_depth_limits().deep_height <= executed_height
            && executed_height < self.limit.height();
        let written_height =
            self.bodies.window().get_written_height(self.commit.get_consumed_height());
        let unconfirmed = &mut self.commit.unconfirmed;
        let height = unconfirmed.progress.executed.map_or(executed_height, |it| it.height) + 1;
        unconfirmed.awaited_height = is_waiting.then_some(height.min(tip.height));
        unconfirmed.lacks_awaited_body = unconfirmed.awaited_height > Some(written_height);
        result
    }

    fn evaluate_executed_depth(&mut self) -> Result<()> {
        let (executed, main_tip) =
            (self.commit.unconfirmed.progress.executed, self.tree.get_main_tip());
        let Some(block) = executed.filter(|_| self.counts_executed_depth()) else { return Ok(()) };
        // A later, heavier header does not take its depth from a block that has passed the rule.
        if block == main_tip.id && self.tree.find_best() == Some(main_tip) {
            let unconfirmed = &mut self.commit.unconfirmed;
            unconfirmed.deep_height = unconfirmed.deep_height.max(self.limit.unheld_height());
        }
        if self.commit.unconfirmed.evaluated == executed {
            return Ok(());
        }
        let tip = self.tree.read_ancestor(main_tip, block.height)?.filter(|it| it.id == block);
        let Some(tip) = tip else { return Ok(()) };
        let height = self.get_depth_limits().deep_height;
        let rule = WorkRule::new(&*self.chain, self.config.confirmation_depth);
        let count = rule.count_deep_blocks(&self.tree.get_chain(tip), height, STEP_COUNT)?;
        let unconfirmed = &mut self.commit.unconfirmed;
        if count > 0 {
            unconfirmed.deep_height = height + count;
        }
        unconfirmed.evaluated = executed.filter(|_| count < STEP_COUNT);
        self.has_pending_work |= count == STEP_COUNT;
        Ok(())
    }
}
