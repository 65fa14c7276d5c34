//! Routes between the committer, the header tree and the window.

use std::ops::RangeInclusive;

use super::Coordinator;
use crate::bodies::Window;
use crate::commit::{Committer, ExecutorOutcome, MainChain};
use crate::commit_limit::CommitLimit;
use crate::headers::HeaderSync;
use crate::signatures::Signatures;
use crate::tree::{Result, Tree};
use crate::{BlockId, BlockSignature, LimitCause, Storage};

pub(super) struct MainChainView<'a, S> {
    tree: &'a Tree<S>,
    window: &'a Window,
    signatures: &'a Signatures,
    limit: &'a CommitLimit,
    limit_height: u64,
}

impl<S: Storage> MainChain for MainChainView<'_, S> {
    fn get_limit_height(&self) -> u64 {
        self.limit_height
    }

    fn get_confirmed_height(&self) -> u64 {
        self.limit.confirmations.permanent.height
    }

    fn is_excluded(&self, height: u64) -> bool {
        height > self.limit.unheld_height() && !self.limit.is_incomplete()
    }

    fn is_limited_by_depth(&self) -> bool {
        self.limit.cause() == Some(LimitCause::Depth)
    }

    fn get_trusted_height(&self) -> u64 {
        self.tree.anchor.find_checkpoint_height(self.tree.get_main_tip().id.height)
    }

    fn get_written_height(&self, height: u64) -> u64 {
        self.window.get_written_height(height)
    }

    fn has_body(&self, height: u64) -> Result<bool> {
        Ok(self.tree.storage.find_bodies(height, &self.tree.read_main(height, 1)?)?[0].is_some())
    }

    fn get_invalid_blocks(&self) -> &[BlockId] {
        &self.tree.invalid_blocks
    }

    fn get_signer_conflict(&self) -> Option<crate::SignerConflict> {
        self.signatures.get_conflict()
    }

    fn list_signatures(&self) -> Vec<BlockSignature> {
        self.signatures.list_stored_signatures()
    }

    fn read_block_id(&self, height: u64) -> Result<BlockId> {
        self.tree.read_main_id(height)
    }

    fn contains_block(&self, block: BlockId) -> Result<bool> {
        self.tree.is_on_main(block)
    }

    fn check_links(
        &self,
        heights: RangeInclusive<u64>,
        descendant: Option<BlockId>,
    ) -> Result<bool> {
        let tip = self.tree.get_main_tip().id;
        let checkpoint = self.tree.anchor.checkpoints.range(heights.end()..).next();
        let checkpoint = checkpoint.map(|(&height, &hash)| BlockId { height, hash });
        let checkpoint = checkpoint.filter(|block| block.height <= tip.height);
        let descendant = descendant.or(checkpoint).unwrap_or(tip);
        self.tree.storage.check_links(heights, descendant)
    }
}

impl<S: Storage> Coordinator<S> {
    pub(super) fn split_committer(&mut self) -> (&mut Committer, MainChainView<'_, S>) {
        let limit_height = self.limit.height().min(self.get_confirmed_height());
        let (tree, window) = (&self.tree, self.bodies.window());
        (
            &mut self.commit,
            MainChainView {
                tree,
                limit: &self.limit,
                window,
                signatures: &self.signatures,
                limit_height,
            },
        )
    }

    pub(super) fn clear_invalid_blocks(&mut self) {
        self.commit.cancel_rejection();
        self.run_header_step(HeaderSync::clear_invalid_blocks);
    }

    /// The heights above the commit limit, or above [`crate::DepthLimits::trusted_height`], whose bodies
    /// are written. `None` while the executor's position or verdict is not applied.
    pub fn get_unconfirmed_heights(&self) -> Option<RangeInclusive<u64>> {
        let limit_height = self.limit.height().max(self.commit.irreversible_height());
        let limit_height = limit_height.min(self.get_depth_limits().trusted_height);
        (*self.commit.executor() == crate::commit::ExecutorState::Ready).then(|| {
            limit_height + 1
                ..=self.bodies.window().get_written_height(self.commit.get_consumed_height())
        })
    }

    pub(super) fn remove_chain_record(&mut self, tip: Option<BlockId>) -> Result<()> {
        self.tree.remove_recorded_chain(tip)?;
        self.hold_uncommitted_blocks();
        Ok(())
    }

    /// Whether a restart would find the current marks of invalid blocks, and no removed chain record.
    pub fn has_durable_removals(&self) -> bool {
        self.commit.has_durable_marks(&self.tree.invalid_blocks)
            && self.commit.durable().records_epoch == self.tree.get_records_epoch()
    }

    pub(super) fn handle_committed(&mut self) {
        if self.commit.handle_committed(self.clock.now()) {
            self.progress.handle_commit(self.clock.now());
            if self.limit.get_local_height() == self.limit.unheld_height() {
                self.headers.end_commit_gap();
            }
        }
    }

    /// Applies the executor's position or rejection, and tells it how far it may run.
    pub(super) fn synchronize_executor(&mut self) -> Result<()> {
        if self.headers.has_unchecked_checkpoint() {
            return Ok(());
        }
        let (now, (committer, chain)) = (self.clock.now(), self.split_committer());
        match committer.update_executor(now, &chain)? {
            // A full node's position comes from the main log, so a reorg has replaced it since.
            Some(ExecutorOutcome::Mismatch(_)) if self.validation.is_some() => {
                self.actions.push_back(self.commit.restart_executor());
            }
            Some(ExecutorOutcome::Mismatch(position @ BlockId { height, hash })) => {
                let hash = self.chain.format_hash(&hash);
                let final_height = self.commit.get_final_height();
                let remedy = if height <= final_height.max(self.tree.get_trusted_height()) {
                    "the chain is committed, checkpointed or signed at that height, so roll the \
                     executor back to a block of this chain"
                } else {
                    // Work alone has chosen the chain's block, so its branch may be invalid.
                    "if the executor is right, add a checkpoint with that height and hash; \
                     otherwise roll the executor back"
                };
                let reason = format!(
                    "the executor is at block {hash}, which is not the chain's block at height \
                     {height}; {remedy}"
                );
                self.commit.handle_divergence(position, reason);
            }
            Some(ExecutorOutcome::Skipped(height)) => {
                self.bodies.skip_to(&mut self.peers, height);
            }
            Some(ExecutorOutcome::Rejected(block)) => self.apply_rejection(block)?,
            None => {}
        }
        let (committer, chain) = self.split_committer();
        let revocation = committer.revoke_grant(&chain);
        self.actions.extend(revocation);
        let bytes =
            self.bodies.set_consumed_height(self.clock.now(), self.commit.get_consumed_height());
        self.bodies.set_unpruned_bytes(self.commit.handle_consumed(bytes));
        self.commit.set_relay_height(self.bodies.get_relay_height());
        self.progress.handle_executed(self.clock.now(), bytes);
        self.actions.extend(self.commit.grant_execution());
        Ok(())
    }

    fn apply_rejection(&mut self, block: BlockId) -> Result<()> {
        let is_announced = block.height <= self.get_announced_height();
        self.tree.remove_descendant_records(block.height)?;
        self.run_header_step(|headers, context| headers.reject_block(context, block))?;
        if is_announced {
            self.announcer.rejection = Some((block, self.tree.get_main_tip().id));
        }
        self.commit.finish_rejection();
        self.tree.update_records()?;
        // Even executed blocks may have passed only because of the work of the invalid branch.
        self.limit.lower_to(self.commit.get_committing_height());
        self.progress.reset_synced();
        self.update_commit_limit()
    }

    pub(super) fn request_commit(&mut self) -> Result<()> {
        if self.headers.has_unchecked_checkpoint() {
            return Ok(());
        }
        self.commit
            .set_signer_record(self.tree.finality.to_signer_record(self.signed_branches.clone()));
        self.commit
            .checked_checkpoints
            .extend(&self.tree.anchor, self.tree.get_main_tip().id.height);
        self.commit
            .set_chain_records(self.tree.iter_stored_records(), self.tree.get_records_epoch());
        self.update_reported_header();
        let (now, (committer, chain)) = (self.clock.now(), self.split_committer());
        let action = committer.request_commit(now, &chain)?;
        let check = committer.request_check(&chain);
        self.actions.extend(action.into_iter().chain(check));
        Ok(())
    }
}
