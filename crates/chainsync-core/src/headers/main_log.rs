//! Changes to the main log: fork choice, truncation and a new anchor.

use super::{Context, HeaderSync, Outcome};
use crate::meter::Seconds;
use crate::tree::{HeaderNode, Result, Selection, Tree};
use crate::{
    Anchor, BlockId, CommitState, LogId, Recovered, StartError, Storage, StorageError, Work,
};

/// Steps of fork choice in one pass, which keeps the coordinator responsive during a long copy.
const SELECTION_STEP_COUNT: usize = 4;
/// The same below the last checkpoint. They copy more than one pass links, so that the headers leave
/// their spool before it is written.
const CHECKPOINT_STEP_COUNT: usize = 10;
const COLLECTION_INTERVAL: Seconds = 0.05;

impl HeaderSync {
    pub(crate) fn select_chain<S: Storage>(&mut self, context: &mut Context<'_, S>) -> Result<()> {
        self.is_selection_complete = false;
        context.tree.advance_clock(context.unix_seconds)?;
        self.retract_future_headers(context)?;
        if !self.has_anchored_chain
            && self.closed_sessions.iter().any(|it| it.has_left_claim_open())
            && context.tree.find_best().is_some()
        {
            self.outcomes.push_back(Outcome::AnchoredWithOpenClaim);
        }
        let is_checkpointed =
            context.tree.get_main_tip().id.height < context.tree.anchor.last_checkpoint_height();
        for _ in 0..if is_checkpointed { CHECKPOINT_STEP_COUNT } else { SELECTION_STEP_COUNT } {
            let reset_count = context.tree.reset_peers.len();
            match context.tree.advance_fork_choice(context.irreversible_height)? {
                Selection::Incomplete => {}
                Selection::Reorg(height) => {
                    self.report_lost_proofs(context.tree);
                    self.handle_reorg(height);
                }
                Selection::Complete | Selection::DeepFork(_) => {
                    if context.tree.reset_peers.len() > reset_count {
                        cov_mark::hit!(fork_choice_drops_discarded_headers);
                        self.challengers.handle_dropped_headers(&context.tree.reset_peers);
                    }
                    self.is_selection_complete = true;
                    break;
                }
            }
        }
        self.extend_prefetch(context);
        if context.now - self.garbage_collected_at >= COLLECTION_INTERVAL {
            self.garbage_collected_at = context.now;
            let reset_count = context.tree.reset_peers.len();
            context.tree.collect_garbage()?;
            if self.challengers.has_challenger(&context.tree.reset_peers[reset_count..]) {
                self.outcomes.push_back(Outcome::ProofLost);
            }
        }
        Ok(())
    }

    /// Takes the last headers out of the main log, if a clock that was ahead has let them in. A clock that
    /// is now behind looks the same, so most sources must lack them, and they still count against rivals.
    fn retract_future_headers<S: Storage>(&mut self, context: &mut Context<'_, S>) -> Result<()> {
        let (tree, unix_seconds) = (&mut *context.tree, context.unix_seconds);
        if std::mem::replace(&mut self.tip_checked_at, unix_seconds) == unix_seconds {
            return Ok(());
        }
        let tip = tree.get_main_tip();
        let sources = self.sessions.values().filter(|it| {
            it.is_outbound() && it.is_resolved() && context.peers[&it.id()].is_source()
        });
        let mut heights: Vec<_> =
            sources.map(|it| tree.find_fork(tree.get_pin(it.id())).id.height).collect();
        let min_height = tip
            .id
            .height
            .saturating_sub(self.confirmation_depth)
            .max(context.irreversible_height)
            .max(tree.get_trusted_height());
        heights.retain(|height| *height >= min_height);
        heights.sort_unstable_by(|left, right| right.cmp(left));
        if let Some(&shared_height) =
            heights.get(heights.len() / 2).filter(|it| **it < tip.id.height)
            && let Some(height) = tree.spool_future_headers(shared_height, unix_seconds)?
        {
            self.handle_reorg(height);
        }
        Ok(())
    }

    /// Whether the main log has all that is available of the winning chain.
    pub(crate) fn is_selection_complete(&self) -> bool {
        self.is_selection_complete
    }

    fn handle_reorg(&mut self, height: u64) {
        self.outcomes.push_back(Outcome::Reorg(height));
        self.outcomes.extend(self.repair.take().map(|_| Outcome::RepairEnded));
    }

    /// Removes `block`, which failed execution, and refuses every chain that has it.
    pub(crate) fn reject_block<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        block: BlockId,
    ) -> Result<()> {
        self.truncate_main_log(context, block.height - 1)?;
        let reset_count = context.tree.reset_peers.len();
        context.tree.remove_possible_descendants(block)?;
        let is_lost = context.tree.reset_peers.len() > reset_count;
        if is_lost {
            cov_mark::hit!(invalid_block_voids_a_proof);
        }
        self.outcomes.push_back(if is_lost { Outcome::ProofLost } else { Outcome::Rejected });
        let invalid_blocks = &mut context.tree.invalid_blocks;
        invalid_blocks.push(block);
        invalid_blocks
            .drain(..invalid_blocks.len().saturating_sub(CommitState::MAX_INVALID_BLOCKS));
        Ok(())
    }

    /// Accepts the blocks that failed execution again. Only refused claims start again, because a
    /// slow peer may have no time to send its current reply twice.
    pub(crate) fn clear_invalid_blocks<S>(&mut self, context: &mut Context<'_, S>) {
        context.tree.invalid_blocks.clear();
        self.restart_refused_claims(context);
        self.outcomes.push_back(Outcome::ProofLost);
    }

    /// Returns whether any claim was refused.
    fn restart_refused_claims<S>(&mut self, context: &mut Context<'_, S>) -> bool {
        self.named.restart_fetches();
        let mut has_refused = false;
        for session in self.sessions.values_mut().filter(|it| matches!(it.outcome(), Some(Err(_))))
        {
            session.restart_claim(context);
            has_refused = true;
        }
        has_refused
    }

    /// Drops the main log above `height` together with the branches that grow from there.
    pub(crate) fn truncate_main_log<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        height: u64,
    ) -> Result<()> {
        if let Some(last) = context.tree.read_ancestor(context.tree.get_main_tip(), height)? {
            self.cut_main_log(context.tree, last)?;
        }
        Ok(())
    }

    fn cut_main_log<S: Storage>(&mut self, tree: &mut Tree<S>, last: HeaderNode) -> Result<()> {
        tree.cut_branch(last)?;
        self.handle_reorg(last.id.height);
        Ok(())
    }

    /// Truncates the main log at the lowest intact record from `min_height` up to below
    /// `end_height`. Without one it ends at the released block, whose record is then fetched again.
    pub(super) fn truncate_main_log_between<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        min_height: u64,
        end_height: u64,
    ) -> Result<()> {
        self.outcomes.push_back(Outcome::ProofLost);
        for height in min_height..end_height {
            match self.truncate_main_log(context, height) {
                Err(StorageError::Corrupt { .. }) => {}
                result => return result,
            }
        }
        let id = context.released;
        if id.height != min_height {
            return self.truncate_main_log(context, min_height);
        }
        self.cut_main_log(context.tree, HeaderNode { log: LogId::MAIN, id, work: Work::ZERO })?;
        self.start_repair(context, min_height)
    }

    /// Drops the uncommitted headers that may contradict `anchor`, and puts it in force. The chain of
    /// the checkpoint `checked` is known to have all lower ones.
    pub(crate) fn apply_anchor<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        anchor: Anchor,
        committed_height: u64,
        checked: Option<BlockId>,
    ) -> std::result::Result<(), StartError> {
        if anchor.is_empty() {
            return Err(StartError::EmptyAnchor);
        }
        context.tree.sample_excluded_blocks(&anchor)?;
        let (main_tip, best) = (context.tree.get_main_tip(), context.tree.find_best());
        let (mut kept_height, mut unchecked_checkpoints) = (committed_height, Vec::new());
        let checked = checked.filter(|block| matches!(context.tree.is_on_main(*block), Ok(true)));
        let first_height = checked.map_or(0, |block| block.height);
        for (&height, &hash) in anchor.checkpoints.range(first_height..=main_tip.id.height) {
            match context.tree.is_on_main(BlockId { height, hash }) {
                Ok(true) => kept_height = kept_height.max(height),
                Ok(false) if height <= kept_height => {
                    return Err(StartError::CheckpointConflict { height });
                }
                Err(StorageError::Corrupt { .. }) if height <= kept_height => {
                    unchecked_checkpoints.push(BlockId { height, hash })
                }
                result @ (Ok(false) | Err(StorageError::Corrupt { .. })) => {
                    // Only a record that is linked to the tip shows that its chain lacks the checkpoint.
                    if result.is_err() || !is_linked_to_tip(context.tree, height)? {
                        let fork_height = anchor.find_checkpoint_height(main_tip.id.height);
                        context.tree.record_corrupt_log(fork_height, context.released)?;
                    } else {
                        context.tree.exclude_main_block(height)?;
                    }
                    let intact = context.tree.find_intact_node(LogId::MAIN, height)?;
                    let max_height = intact.map_or(0, |node| node.id.height).max(kept_height);
                    let min_height = context.irreversible_height.clamp(kept_height, height - 1);
                    // Only the released block is known without its record.
                    let is_released = min_height == context.released.height;
                    let min_height =
                        if is_released { min_height } else { min_height.min(max_height) };
                    self.truncate_main_log_between(context, min_height, height)?;
                    break;
                }
                Err(error) => return Err(error.into()),
            }
        }
        // A checkpoint above the commits that the log matches vouches for all of them.
        unchecked_checkpoints.retain(|_| kept_height == committed_height);
        self.unchecked_checkpoints = unchecked_checkpoints;
        let has_signers = !(anchor.signers.is_empty() && context.tree.anchor.signers.is_empty());
        let is_signer =
            context.tree.finality.has_sources() && anchor.signers == context.tree.anchor.signers;
        if is_signer || !has_signers {
            let previous = std::mem::replace(&mut context.tree.anchor, anchor);
            context.tree.remove_excluded_headers(&previous)?;
            self.report_lost_proofs(context.tree);
            // Fork choice has another input, or a refused chain may be acceptable now.
            let checkpoints = &context.tree.anchor.checkpoints;
            let is_relaxed = previous
                .checkpoints
                .iter()
                .any(|(height, hash)| checkpoints.get(height) != Some(hash));
            if (is_relaxed && self.restart_refused_claims(context))
                || context.tree.get_main_tip() != main_tip
                || context.tree.find_best().zip(best).is_some_and(|(new, old)| new.id != old.id)
            {
                self.outcomes.push_back(Outcome::ProofLost);
            }
            return Ok(());
        }
        // The quorum tip depends on the spools that hold the tips of single signers. A node that
        // stops following drops those too, because it has not compared them with its clock.
        let height =
            if anchor.signers.is_empty() { u64::MAX } else { anchor.last_checkpoint_height() };
        context.tree.anchor = anchor;
        context.tree.remove_spools_below(height)?;
        self.restart_claims(context);
        Ok(())
    }
}

fn is_linked_to_tip<S: Storage>(tree: &Tree<S>, height: u64) -> Result<bool> {
    loop {
        match tree.storage.check_links(height..=height, tree.get_main_tip().id) {
            Ok(false) => {}
            Err(StorageError::Corrupt { .. }) => return Ok(false),
            result => return result,
        }
    }
}

/// Returns the highest intact record at or above the committed height, and cuts the log there.
/// If there is none, returns the committed block with zero work until its record is repaired.
pub(crate) fn recover_main_tip(
    storage: &mut impl Storage,
    recovered: &Recovered,
) -> Result<HeaderNode> {
    let committed = recovered.state.committed;
    let mut tip = HeaderNode { log: LogId::MAIN, id: committed, work: Work::ZERO };
    for height in (committed.height..recovered.header_count).rev() {
        match storage.read_headers(LogId::MAIN, height, 1) {
            Ok(records) => {
                tip = HeaderNode::from_record(LogId::MAIN, height, records.get(0));
                break;
            }
            Err(StorageError::Corrupt { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    if tip.id.height + 1 < recovered.header_count {
        storage.truncate_headers(LogId::MAIN, tip.id.height + 1)?;
    }
    Ok(tip)
}
