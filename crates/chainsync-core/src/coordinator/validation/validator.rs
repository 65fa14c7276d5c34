//! How a node without a full node learns which blocks are valid.

use super::super::Coordinator;
use crate::tree::{Result, Role};
use crate::{BlockId, Storage};

/// What finds blocks valid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::coordinator) enum Validator {
    /// Reports [`crate::Event::Validated`].
    #[default]
    FullNode,
    /// The driver, from each body alone.
    Stateless,
    /// Only execution, which cannot wait for validation. Commits still do.
    Execution,
}

impl<S: Storage> Coordinator<S> {
    /// Declares that the driver validates each body before it writes it, and in each
    /// [`crate::Action::CheckBodies`]. Must precede the first tick.
    pub fn validate_bodies_on_arrival(&mut self) {
        self.commit.require_body_checks();
        self.start_validation(Validator::Stateless);
    }

    /// Declares that only executed blocks are known to be valid. Must precede the first tick.
    pub fn validate_by_execution(&mut self) {
        self.start_validation(Validator::Execution);
    }

    pub(in crate::coordinator) fn has_validator(&self, validator: Validator) -> bool {
        self.validation.as_ref().is_some_and(|it| it.validator == validator)
    }

    pub(in crate::coordinator) fn is_sidecar(&self) -> bool {
        self.has_validator(Validator::FullNode)
    }

    /// Whether a commit needs valid blocks for its depth. Only a sidecar waits for their download.
    pub(super) fn needs_valid_depth(&self) -> bool {
        self.is_sidecar()
            || (self.has_validator(Validator::Stateless)
                && self.commit.get_checked_height() < self.get_stored_height())
    }

    fn get_stored_height(&self) -> u64 {
        let height = self.bodies.window().get_written_height(self.commit.get_consumed_height());
        height.min(self.tree.get_main_tip().id.height)
    }

    /// Reports that the body just written at `height` failed validation. The verdict comes from the
    /// stored copy, once its block is in the main log.
    pub fn mark_body_unchecked(&mut self, height: u64) {
        self.commit.mark_unchecked(height);
    }

    /// See [`crate::Event::BodyInvalid`].
    pub(in crate::coordinator) fn handle_invalid_body(
        &mut self,
        block: BlockId,
        reason: &str,
    ) -> Result<()> {
        if !self.tree.is_on_main(block)? {
            return Ok(());
        }
        let accepted_height = self.tree.get_trusted_height().max(self.commit.executed_height());
        if block.height <= accepted_height || self.tree.trust.role == Role::Follower {
            // Its work confirms nothing, so the verdict is left to the executor.
            self.commit.mark_checked(block.height);
        } else if block.height > self.commit.irreversible_height() {
            tracing::warn!(height = block.height, ?reason, "a block failed execution");
            self.remove_invalid_rivals(block.height);
            self.run_header_step(|headers, context| headers.reject_block(context, block))?;
            self.recompute_limit()?;
        }
        Ok(())
    }

    /// Does for the other validators what a full node's report does.
    pub(super) fn update_valid_block(&mut self) -> Result<()> {
        let height = match self.validation.as_ref().map(|it| it.validator) {
            Some(Validator::Stateless) => {
                self.get_stored_height().min(self.commit.get_checked_height())
            }
            Some(Validator::Execution) => self.commit.get_consumed_height(),
            Some(Validator::FullNode) | None => return Ok(()),
        };
        let height = height.max(self.commit.durable().committed.height);
        match self.tree.read_ancestor(self.tree.get_main_tip(), height)? {
            Some(header) => self.handle_validated(header.id, header.work, height + 1),
            None => Ok(()),
        }
    }
}
