//! The blocks that an executor has found valid ahead of their execution, as a full node does.
//!
//! The commit limit counts the work of headers, and so that of invalid blocks. Where the executor
//! can tell, a block also needs its depth at the highest valid one.

mod depth;
mod ties;

pub(super) use ties::Tie;

use super::Coordinator;
use crate::meter::Seconds;
use crate::tree::Result;
use crate::{BlockId, Storage, ValidationStatus, Work, WorkRule};

/// Blocks evaluated in one pass.
const STEP_COUNT: u64 = 4096;
/// A pruned node expects a skip if its executor is this many confirmed blocks ahead.
const EXPECTED_SKIP_COUNT: u64 = 512;
/// Until that skip, the window has at most this many blocks, for at most [`SKIP_TIMEOUT`].
const SKIP_WINDOW_COUNT: u64 = 64;
const SKIP_TIMEOUT: Seconds = 8.0;

/// Heights in the main log.
#[derive(Debug, Default)]
pub(super) struct Validation {
    valid_height: u64,
    /// The highest block on the executor's current chain, and the total work of that chain.
    common_height: u64,
    valid_work: Work,
    /// The highest header with at most `valid_work`. Depth is measured there.
    matched_height: u64,
    /// The highest block that has had its depth at a valid one.
    deep_height: u64,
    /// See [`crate::Event::Validated`].
    awaited_height: u64,
    /// Whether `valid_work` is from the executor.
    is_reported: bool,
    /// When the window was first limited for an expected skip.
    skip_expected_at: Option<Seconds>,
    is_evaluated: bool,
}

impl<S: Storage> Coordinator<S> {
    /// Makes commits above checkpoints and signatures wait for [`crate::Event::Validated`], and
    /// offers only such blocks on the chain's own protocol. Must precede the first tick.
    pub fn require_validation(&mut self) {
        self.commit.require_body_checks();
        self.validation = Some(Validation::default());
    }

    /// Forgets the validation of the blocks above `height`, which have left the main log.
    pub(super) fn truncate_validation(&mut self, height: u64) {
        let unconfirmed = &mut self.commit.unconfirmed;
        (unconfirmed.deep_height, unconfirmed.evaluated) =
            (unconfirmed.deep_height.min(height), None);
        let Some(validation) = &mut self.validation else { return };
        validation.valid_height = validation.valid_height.min(height);
        validation.deep_height = validation.deep_height.min(height);
        validation.common_height = validation.common_height.min(height);
        validation.matched_height = validation.matched_height.min(height);
    }

    pub(super) fn handle_validated(
        &mut self,
        block: BlockId,
        work: Work,
        awaited_height: u64,
    ) -> Result<()> {
        self.validation.iter_mut().for_each(|it| it.awaited_height = awaited_height);
        let is_awaited = self.summarize_validation().is_some();
        if !self.tree.is_on_main(block)? {
            return Ok(());
        }
        let heights = (block.height, self.find_matched_height(block.height, work)?);
        let Some(validation) = &mut self.validation else { return Ok(()) };
        validation.is_evaluated &= heights == (validation.common_height, validation.matched_height);
        (validation.common_height, validation.matched_height) = heights;
        (validation.valid_work, validation.is_reported) = (work, true);
        // `work` confirms no block above `block`.
        validation.deep_height = validation.deep_height.min(block.height);
        if block.height > validation.valid_height {
            validation.valid_height = block.height;
            if is_awaited {
                self.progress.handle_validated(self.clock.now());
            }
        }
        Ok(())
    }

    /// Returns the highest height from `min_height` up whose header has at most `work`.
    fn find_matched_height(&self, min_height: u64, work: Work) -> Result<u64> {
        let (mut low, mut high) = (min_height, self.tree.get_main_tip().id.height);
        // The first read ends the search unless the executor is on another branch.
        let mut height = low + 1;
        while low < high {
            match self.tree.read_main(height, 1)?.get(0).total_work <= work {
                true => low = height,
                false => high = height - 1,
            }
            height = low.midpoint(high + 1);
        }
        Ok(low)
    }

    pub(super) fn update_validation(&mut self) -> Result<()> {
        self.switch_tied_branch();
        let result = self.evaluate_depth().and(self.update_executed_depth());
        // A checkpoint or a signature also confirms blocks that the executor has not connected.
        let blocked = self.validation.as_ref().filter(|it| {
            self.commit.executed_height() >= self.get_confirmed_height().min(it.common_height)
        });
        let awaited_height =
            blocked.map(|it| it.awaited_height).or(self.commit.unconfirmed.awaited_height);
        self.bodies.set_awaited_height(awaited_height.max(self.find_served_height()).unwrap_or(0));
        result
    }

    fn evaluate_depth(&mut self) -> Result<()> {
        let base_height = self.get_base_height();
        // A follower commits by signatures alone.
        let is_due = |it: &&mut Validation| !it.is_evaluated && self.tree.finality.uses_work_rule();
        let Some(validation) = self.validation.as_mut().filter(is_due) else { return Ok(()) };
        let (tree, height) = (&self.tree, validation.deep_height.max(base_height));
        let Some(tip) = tree.read_ancestor(tree.get_main_tip(), validation.matched_height)? else {
            return Ok(());
        };
        let rule = WorkRule::new(&*self.chain, self.config.confirmation_depth);
        let max_count = STEP_COUNT.min(validation.common_height.saturating_sub(height));
        let count = rule.count_deep_blocks(&tree.get_chain(tip), height, max_count)?;
        if count > 0 {
            validation.deep_height = height + count;
        }
        validation.is_evaluated = count < STEP_COUNT;
        self.has_pending_work |= !validation.is_evaluated;
        Ok(())
    }

    /// Limits the window of a pruned node whose executor may have the next blocks already. The
    /// position that skips them takes a flush and several polls, which a fast download would outrun.
    pub(super) fn update_window_limit(&mut self) -> Option<u64> {
        let validation =
            self.validation.as_mut().filter(|_| self.config.retain_blocks.is_some())?;
        let (now, consumed_height) = (self.clock.now(), self.commit.get_consumed_height());
        let height =
            (consumed_height + EXPECTED_SKIP_COUNT).saturating_add(self.config.confirmation_depth);
        let is_skip_expected = height <= self.tree.get_main_tip().id.height
            && (!validation.is_reported
                || self.tree.read_main(height, 1).ok()?.get(0).total_work <= validation.valid_work);
        (is_skip_expected && now < *validation.skip_expected_at.get_or_insert(now) + SKIP_TIMEOUT)
            .then_some(consumed_height + SKIP_WINDOW_COUNT)
    }

    pub(super) fn get_valid_work(&self) -> Option<Work> {
        self.validation.as_ref().map(|validation| validation.valid_work)
    }

    /// Blocks up to this height need no work on top.
    fn get_base_height(&self) -> u64 {
        self.commit.durable().committed.height.max(self.tree.get_trusted_height())
    }

    /// See [`ValidationStatus::confirmed_height`].
    pub(super) fn get_confirmed_height(&self) -> u64 {
        let Some(validation) = &self.validation else { return u64::MAX };
        let (height, tip) =
            (validation.deep_height.max(self.get_base_height()), self.tree.get_main_tip());
        // A later, heavier header does not take its depth from a block that has passed the rule.
        let is_complete =
            validation.common_height == tip.id.height && self.tree.find_best() == Some(tip);
        let height = if is_complete { height.max(self.limit.unheld_height()) } else { height };
        let shared_height = self.tree.find_shared_height(validation.valid_work);
        height.min(shared_height.unwrap_or(u64::MAX)).max(self.get_base_height())
    }

    /// The highest block whose body the commits up to the commit limit may need.
    pub(super) fn get_required_height(&self) -> u64 {
        let lacks_depth = self.get_depth_limits().deep_height < self.limit.unheld_height();
        let tip_height = self.tree.get_main_tip().id.height;
        match lacks_depth || self.summarize_validation().is_some() {
            true => tip_height,
            // Requests pause at this height, which would leave a new member's link to outside peers.
            false => self
                .limit
                .unheld_height()
                .max(self.signatures.get_expected_height().min(tip_height)),
        }
    }

    /// Returns `None` unless blocks within the commit limit lack valid work on top, which the full node may get.
    pub(super) fn summarize_validation(&self) -> Option<ValidationStatus> {
        self.get_validation_status().filter(|it| {
            it.confirmed_height < self.limit.unheld_height()
                && it.valid_height < self.find_max_offered_height()
        })
    }

    pub(super) fn get_validation_status(&self) -> Option<ValidationStatus> {
        let valid_height = self.validation.as_ref()?.valid_height;
        Some(ValidationStatus {
            valid_height,
            trusted_height: self.tree.get_trusted_height(),
            confirmed_height: self.get_confirmed_height(),
            max_synced_lag: self.progress.max_synced_lag(),
        })
    }
}
