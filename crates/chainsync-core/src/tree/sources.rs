//! The verified tips of each of a signer's sources, connected or not.
//!
//! A header counts, for its chain and against a lighter one, exactly while a listed source has had
//! it. The tips are stored, so neither an outage nor a restart changes that. Stored headers that no
//! tip describes may be those of any source, so they count only against a lighter chain.

use std::cmp::Reverse;
use std::sync::Arc;

use super::{HeaderNode, Result, Role, Tree, ignore_corruption};
use crate::{BlockId, BlockSignature, CommitState, Config, LogId, PeerId, Storage, Work};

/// The key of the main tip of a store that does not say which source had it. No source has this id.
const UNKNOWN_SOURCE_ID: u32 = 0;

/// Tips of one source outside the main log, beyond which some are merged.
const MAX_SIDE_TIP_COUNT: usize = 32;

/// The last verified header of a chain that one source has had, or a bound on several.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SourceTip {
    /// The header, which may be ahead of the clock. The default for several chains.
    pub block: BlockId,
    /// Its total work.
    pub work: Work,
    /// The highest block of the main log that is known to be `block` or one of its ancestors.
    pub fork: BlockId,
}

impl SourceTip {
    fn is_on_main(&self) -> bool {
        self.fork == self.block
    }

    /// Whether it stops every commit that `other` stops, whichever block turns out to be invalid.
    fn covers_tip(&self, other: &Self) -> bool {
        if other.is_on_main() || other.block == self.block {
            return self.fork >= other.fork;
        }
        self.block == BlockId::default() && self.fork <= other.fork && self.work >= other.work
    }
}

/// A signature of a block outside the main log, with the proof of which blocks it covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedBranch {
    /// The signature.
    pub signature: BlockSignature,
    /// The concatenated headers from the main log up to its block.
    pub headers: Arc<[u8]>,
}

/// What a signer stores about its choice of a chain. Any other role has only `signed_branches`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SignerRecord {
    /// Whether a signer has written the record, so that `source_tips` is complete even if empty.
    pub is_from_signer: bool,
    /// Each with a hash of the item of `sources`. All discovered peers share one, and 0 stands for an
    /// unknown source. A heavier tip replaces only its ancestors, because it may be invalid.
    pub source_tips: Vec<(u32, SourceTip)>,
    /// The work of the main tip when a change of the config left it without a source. Until a
    /// connected source confirms a tip, the signer is not synced.
    pub unsourced_work: Option<Work>,
    /// The height above the main tip that a synced quorum has named and not withdrawn.
    pub quorum_height: Option<u64>,
    /// The work of the commit record's deep fork, if a source on the committed chain ends that.
    pub source_fork_work: Option<Work>,
    /// What the quorum of the signed block needs besides [`CommitState::signatures`].
    pub signed_branches: Vec<SignedBranch>,
}

impl<S: Storage> Tree<S> {
    /// Starts a signer with the recovered `state`, whose `limit` is in the main log. Above that, a
    /// crash may have left other headers than its tips describe.
    pub(crate) fn restore_signer(&mut self, config: &Config, state: &CommitState) -> Result<()> {
        if config.signing_key.is_none() {
            return Ok(());
        }
        let (mut record, limit) = (state.signer.clone(), state.limit);
        self.trust.committed_height = state.committed.height;
        for (_, tip) in record.source_tips.iter_mut().filter(|it| it.1.fork.height > limit.height) {
            if ignore_corruption(self.is_on_main(tip.fork).map(Some))? != Some(true) {
                tip.fork = limit;
            }
        }
        // Release 0.3.0 or another role has written the main log, or the record was corrupt.
        // Beside a signer's tips, only a quorum can have brought a higher, signed header.
        let is_signed = std::mem::replace(&mut record.is_from_signer, true)
            && state.signatures.iter().any(|it| it.block == self.get_main_tip().id);
        let is_unknown = record.unsourced_work.is_none()
            && !is_signed
            && record.source_tips.iter().all(|(_, tip)| tip.work < self.get_main_tip().work);
        (self.trust.role, self.trust.record) = (Role::Signer, record);
        if is_unknown {
            self.record_unknown_source();
        }
        (self.trust.source_fork, self.trust.awaits_first_source) = (self.deep_fork, true);
        self.deep_fork.take_if(|fork| Some(fork.work) == state.signer.source_fork_work);
        self.reconfirm_main_log()
    }

    /// Records the pin of `peer`, which is a connection to the source `id`.
    pub(crate) fn record_source_tip(&mut self, id: u32, peer: PeerId) -> Result<()> {
        let pin = self.get_pin(peer);
        if !self.is_anchored(pin) {
            return Ok(());
        }
        self.trust.awaits_first_source &=
            pin.work < self.get_chosen_tip().work || self.find_present(pin) != pin;
        let tip = SourceTip { block: pin.id, work: pin.work, fork: self.find_fork(pin).id };
        let own_tips = self.trust.record.source_tips.iter().filter(|it| it.0 == id).map(|it| it.1);
        if own_tips.clone().any(|it| it.covers_tip(&tip)) {
            return Ok(());
        }
        let (trusted_height, mut kept) = (self.get_trusted_height(), Vec::new());
        for other in own_tips.filter(|it| it.fork.height >= trusted_height.min(tip.fork.height)) {
            let is_ancestor = if other.is_on_main() {
                other.fork <= tip.fork
            } else {
                let ancestor = ignore_corruption(self.read_ancestor(pin, other.block.height))?;
                ancestor.is_some_and(|node| node.id == other.block)
            };
            kept.extend((!is_ancestor).then_some(other));
        }
        kept.push(tip);
        let tips = &mut self.trust.record.source_tips;
        tips.retain(|it| it.0 != id);
        tips.extend(merge_side_tips(kept).into_iter().map(|tip| (id, tip)));
        Ok(())
    }

    /// Records the main tip as that of the unknown source, if it is uncommitted.
    pub(super) fn record_unknown_source(&mut self) {
        let HeaderNode { id: block, work, .. } = self.get_main_tip();
        if block.height > self.trust.committed_height {
            self.remove_unknown_source();
            let tip = SourceTip { block, work, fork: block };
            self.trust.record.source_tips.push((UNKNOWN_SOURCE_ID, tip));
        }
    }

    pub(crate) fn get_unknown_source_tip(&self) -> Option<SourceTip> {
        self.trust.record.source_tips.iter().find(|it| it.0 == UNKNOWN_SOURCE_ID).map(|it| it.1)
    }

    /// Returns the tip of the unknown source, while the main log has it.
    pub(super) fn get_unknown_source_node(&self) -> Option<HeaderNode> {
        let tip = self.get_unknown_source_tip().filter(SourceTip::is_on_main)?;
        Some(HeaderNode { log: LogId::MAIN, id: tip.block, work: tip.work })
    }

    /// Whether the chain of `pin` leaves that of `tip`. Above the fork of a `tip` whose headers the
    /// main log has lost, any chain may be one that only lags.
    pub(crate) fn leaves_source_tip(&self, pin: HeaderNode, tip: SourceTip) -> bool {
        let fork = self.find_fork(pin);
        fork != pin && fork.id.height < tip.fork.height
    }

    pub(crate) fn remove_unknown_source(&mut self) {
        self.trust.record.source_tips.retain(|(id, _)| *id != UNKNOWN_SOURCE_ID);
    }

    /// Returns the highest height that the work rule may commit. A stop may have lasted any time,
    /// so after a start a connected source must still have each stored block, or as much work.
    pub(crate) fn find_sourced_height(&self) -> u64 {
        if !self.trust.awaits_first_source {
            return u64::MAX;
        }
        let pins = self.trust.sources.iter().map(|id| self.get_pin(*id));
        let forks = pins.filter(|pin| self.is_anchored(*pin)).map(|pin| self.find_fork(pin));
        forks.map(|fork| fork.id.height).max().unwrap_or(0)
    }

    /// Raises the forks over the headers that the main log has received since the last call.
    fn advance_source_forks(&mut self) -> Result<()> {
        let main_tip = self.get_main_tip().id;
        if std::mem::replace(&mut self.trust.compared_tip, main_tip) == main_tip {
            return Ok(());
        }
        let tips = self.trust.record.source_tips.clone();
        for (index, (_, tip)) in tips.iter().enumerate().filter(|(_, it)| !it.1.is_on_main()) {
            if let Some(node) = self.locate_source_tip(tip)? {
                self.trust.record.source_tips[index].1.fork = self.find_fork(node).id.max(tip.fork);
            }
        }
        Ok(())
    }

    fn locate_source_tip(&self, tip: &SourceTip) -> Result<Option<HeaderNode>> {
        // Only a pin identifies the tip of a placeholder.
        match self.iter_source_nodes().find(|node| node.id == tip.block) {
            Some(node) => Ok(Some(node)),
            None => ignore_corruption(self.locate(self.get_genesis(), tip.block)),
        }
    }

    /// Follows a cut of the main log above `last`. The work of the tips still counts.
    pub(super) fn lower_source_forks(&mut self, last: BlockId) {
        self.trust.record.source_tips.iter_mut().for_each(|(_, tip)| tip.fork = tip.fork.min(last));
    }

    /// Ends each source's chain below the main log's block at `height`, which failed execution.
    pub(crate) fn invalidate_source_tips(&mut self, height: u64) -> Result<()> {
        let is_invalid = |(_, tip): &(u32, SourceTip)| tip.fork.height >= height;
        if self.trust.record.source_tips.iter().any(is_invalid)
            && let Some(parent) = self.read_ancestor(self.get_main_tip(), height - 1)?
        {
            for (_, tip) in self.trust.record.source_tips.iter_mut().filter(|it| is_invalid(it)) {
                *tip = SourceTip { block: parent.id, work: parent.work, fork: parent.id };
            }
        }
        Ok(())
    }

    /// Forgets the sources for which `is_listed` fails, and the candidates that only they have had.
    /// Returns whether one of them had a better chain than all others.
    pub(crate) fn retain_sources(&mut self, is_listed: impl Fn(u32) -> bool) -> Result<bool> {
        let tips = &mut self.trust.record.source_tips;
        let removed = tips.extract_if(.., |(id, _)| *id != UNKNOWN_SOURCE_ID && !is_listed(*id));
        let removed = Vec::from_iter(removed);
        if removed.is_empty() {
            return Ok(false);
        }
        // A removed source that has proven the stored chain is taken for the unknown one.
        let stored = self.get_unknown_source_node();
        if stored.is_some_and(|node| removed.iter().any(|(_, tip)| tip.fork >= node.id)) {
            self.remove_unknown_source();
        }
        self.reconfirm_sources()?;
        let trusted_height = self.get_trusted_height();
        let max_work = self.iter_source_tips().map(|tip| tip.work).max();
        let is_best = |it: &SourceTip| it.fork.height >= trusted_height && Some(it.work) > max_work;
        Ok(self.has_foreign_headers() || removed.iter().any(|(_, tip)| is_best(tip)))
    }

    /// Makes a signer forget the candidates that no listed source has had and that are not trusted,
    /// after a change of the sources or of the anchor.
    pub(crate) fn reconfirm_sources(&mut self) -> Result<()> {
        if self.trust.role != Role::Signer {
            return Ok(());
        }
        let located = self.iter_source_tips().map(|tip| self.locate_source_tip(tip).transpose());
        let nodes = located.flatten().collect::<Result<Vec<_>>>()?;
        self.replace_kept_nodes(&nodes);
        self.reconfirm_main_log()?;
        if self.has_foreign_headers() {
            let work = self.get_main_tip().work;
            self.trust.record.unsourced_work.get_or_insert(work);
        }
        Ok(())
    }

    /// Iterates over the tips that no checkpoint and no signed block excludes.
    fn iter_eligible_tips(&self) -> impl Iterator<Item = &(u32, SourceTip)> {
        let trusted_height = self.get_trusted_height();
        self.trust.record.source_tips.iter().filter(move |it| it.1.fork.height >= trusted_height)
    }

    /// Iterates over those of listed sources.
    fn iter_source_tips(&self) -> impl Iterator<Item = &SourceTip> {
        self.iter_eligible_tips().filter(|(id, _)| *id != UNKNOWN_SOURCE_ID).map(|(_, tip)| tip)
    }

    /// Returns the height up to which the best chain is known to share the heaviest chain of a
    /// source, if the tree has lost that and the best chain goes on above it.
    pub(crate) fn find_lost_source_fork(&self) -> Option<u64> {
        let (_, tip) = self.iter_eligible_tips().max_by_key(|(_, it)| (it.work, it.fork.height))?;
        let best = self.find_best().filter(|best| best.work < tip.work)?;
        let is_lost = self.list_future_tips().iter().all(|(it, _)| it.id != tip.block);
        let height = tip.fork.height.min(self.find_fork(best).id.height);
        (is_lost && height < best.id.height).then_some(height)
    }

    /// Returns `committed`, or its last ancestor that a listed source has had or that is trusted. The
    /// blocks above that rest only on removed keys and sources, and may be forged.
    pub(crate) fn find_attested_block(&self, committed: BlockId) -> BlockId {
        if committed.height <= self.get_trusted_height() {
            return committed;
        }
        let signed = self.get_signed_node().map(|node| self.find_fork(node).id);
        let forks = self.iter_source_tips().map(|tip| tip.fork).chain(signed);
        forks.fold(self.get_genesis().id, BlockId::max).min(committed)
    }

    /// Whether a signer's main log ends with headers that no listed source is known to have had.
    pub(crate) fn has_foreign_headers(&self) -> bool {
        self.trust.confirmed_tip.is_some()
    }

    /// The main tip, or the last header below the foreign ones.
    pub(crate) fn get_chosen_tip(&self) -> HeaderNode {
        let tip = self.get_main_tip();
        // A repair may have cut the main log below it.
        self.trust.confirmed_tip.filter(|it| it.id.height < tip.id.height).unwrap_or(tip)
    }

    fn reconfirm_main_log(&mut self) -> Result<()> {
        self.trust.confirmed_tip = Some(self.get_genesis());
        // The next step of fork choice reads a corrupt record again, and starts its repair.
        ignore_corruption(self.confirm_main_log().map(Some)).map(drop)
    }

    pub(super) fn confirm_main_log(&mut self) -> Result<()> {
        self.advance_source_forks()?;
        let Some(confirmed_tip) = self.trust.confirmed_tip else { return Ok(()) };
        let min_height = self.trust.committed_height.max(self.get_trusted_height());
        let height = self.iter_source_tips().map(|it| it.fork.height).fold(min_height, u64::max);
        let tip = self.get_main_tip();
        if height >= tip.id.height || self.iter_source_nodes().any(|it| self.is_ancestor(tip, it)) {
            self.trust.confirmed_tip = None;
        } else if height != confirmed_tip.id.height {
            self.trust.confirmed_tip = self.read_ancestor(tip, height)?;
        }
        Ok(())
    }
}

/// Bounds the `tips` of one source, and sorts them by work. Dropping one would let a liar evict the
/// honest chain. A merge instead moves work to a lower fork, where it outlives an invalid block in
/// between, so the pair that moves the least is merged. The heaviest tip is exempt, since it may enter
/// the main log and fail execution there.
fn merge_side_tips(mut tips: Vec<SourceTip>) -> Vec<SourceTip> {
    let heaviest = tips.iter().copied().max_by_key(|tip| tip.work);
    let is_exempt = |tip: &SourceTip| tip.is_on_main() || Some(*tip) == heaviest;
    tips.sort_by_key(|tip| (Reverse(is_exempt(tip)), tip.fork, tip.work));
    let first_index = tips.partition_point(is_exempt);
    while tips.iter().filter(|tip| !tip.is_on_main()).count() > MAX_SIDE_TIP_COUNT {
        let compute_cost = |index: &usize| {
            let (lower, higher) = (tips[index - 1], tips[*index]);
            let moved_work = higher.work.saturating_sub(lower.work);
            (
                if lower.fork == higher.fork { Work::ZERO } else { moved_work },
                lower.work.max(higher.work),
            )
        };
        let Some(index) = (first_index + 1..tips.len()).min_by_key(compute_cost) else { break };
        let (higher, lower) = (tips.remove(index), &mut tips[index - 1]);
        (lower.block, lower.work) = (BlockId::default(), lower.work.max(higher.work));
    }
    tips.sort_by_key(|tip| tip.work);
    tips
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_tip((fork_height, work): (u64, u64)) -> SourceTip {
        let [block, fork] =
            [work, fork_height].map(|height| BlockId { height, ..BlockId::default() });
        SourceTip { block, work: Work::from(work), fork }
    }

    /// The block at height 401 is invalid, and the honest chain has a work of 500.
    #[test]
    fn merge_moves_no_work_of_an_invalid_chain_below_its_invalid_block() {
        let cases: [(u64, u64, u64); _] = [(400, 0, 401), (360, 1, 420), (500, 1, 601)];
        for (index, (first_fork, fork_step, first_work)) in cases.into_iter().enumerate() {
            let get_fork_and_work = |it: u64| (first_fork + fork_step * it, first_work + it);
            let mut tips = Vec::new();
            for tip in (0..36).map(get_fork_and_work).chain([(400, 500), (450, 600), (700, 800)]) {
                tips.push(create_tip(tip));
                tips = merge_side_tips(tips);
            }
            let max_work = tips.iter().filter(|it| it.fork.height < 401).map(|it| it.work).max();
            assert_eq!(
                (tips.len(), max_work),
                (MAX_SIDE_TIP_COUNT, Some(Work::from(500))),
                "case {index}"
            );
        }
    }
}
