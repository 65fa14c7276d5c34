//! The best verified header of each of a signer's sources, connected or not.
//!
//! A header counts, for its chain and against a lighter one, exactly while a listed source has had
//! it. The tips are stored, so neither an outage nor a restart changes that. Stored headers that no
//! tip describes may be those of any source, so they count only against a lighter chain.

use std::collections::BTreeMap;
use std::ops::RangeFrom;

use super::{HeaderNode, Result, Role, Tree, ignore_corruption};
use crate::{BlockId, CommitState, Config, LogId, PeerId, Storage, Work};

/// The key of the main tip of a store that does not say which source had it. No source has this id.
const UNKNOWN_SOURCE_ID: u32 = 0;

/// The verified header with the most work that one source has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SourceTip {
    /// The header, which may be ahead of the clock.
    pub block: BlockId,
    /// Its total work.
    pub work: Work,
    /// The highest block of the main log that is known to be `block` or one of its ancestors.
    pub fork: BlockId,
}

/// What a signer stores about its choice of a chain. It is empty in any other role.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SignerRecord {
    /// The key is a hash of the item of `sources`. All discovered peers share one, and 0 stands for an
    /// unknown source.
    pub source_tips: BTreeMap<u32, SourceTip>,
    /// The work of the main tip when a change of the config left it without a source. Until a
    /// connected source confirms a tip, the signer is not synced.
    pub unsourced_work: Option<Work>,
    /// The height above the main tip that a synced quorum has named and not withdrawn.
    pub quorum_height: Option<u64>,
    /// The work of the commit record's deep fork, if a source on the committed chain ends that.
    pub source_fork_work: Option<Work>,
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
        for tip in record.source_tips.values_mut().filter(|it| it.fork.height > limit.height) {
            if ignore_corruption(self.is_on_main(tip.fork).map(Some))? != Some(true) {
                tip.fork = limit;
            }
        }
        // Release 0.3.0 or another role has written the main log, or the record was corrupt.
        let HeaderNode { id: block, work, .. } = self.get_main_tip();
        if block.height > state.committed.height
            && record.unsourced_work.is_none()
            && record.source_tips.values().all(|tip| tip.work < work)
        {
            record.source_tips.insert(UNKNOWN_SOURCE_ID, SourceTip { block, work, fork: block });
        }
        (self.trust.role, self.trust.record) = (Role::Signer, record);
        (self.trust.source_fork, self.trust.awaits_first_source) = (self.deep_fork, true);
        self.deep_fork.take_if(|fork| Some(fork.work) == state.signer.source_fork_work);
        self.reconfirm_main_log()
    }

    /// Records the pin of `peer`, which is a connection to the source `id`.
    pub(crate) fn record_source_tip(&mut self, id: u32, peer: PeerId) {
        let pin = self.get_pin(peer);
        let tip = SourceTip { block: pin.id, work: pin.work, fork: self.find_fork(pin).id };
        let trusted_height = self.get_trusted_height();
        let rank = |it: &SourceTip| (it.fork.height >= trusted_height, it.work, it.fork.height);
        let is_better = Some(rank(&tip)) > self.trust.record.source_tips.get(&id).map(rank);
        if is_better && self.is_anchored(pin) {
            self.trust.record.source_tips.insert(id, tip);
        }
        self.trust.awaits_first_source &= pin.work < self.get_chosen_tip().work
            || self.find_present(pin) != pin
            || !self.is_anchored(pin);
    }

    /// Returns the tip of the unknown source, while the main log has it.
    pub(crate) fn get_unknown_source_node(&self) -> Option<HeaderNode> {
        let tip = self.trust.record.source_tips.get(&UNKNOWN_SOURCE_ID)?;
        (tip.fork == tip.block).then_some(HeaderNode {
            log: LogId::MAIN,
            id: tip.block,
            work: tip.work,
        })
    }

    pub(crate) fn remove_unknown_source(&mut self) {
        self.trust.record.source_tips.remove(&UNKNOWN_SOURCE_ID);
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
        for (id, tip) in tips.into_iter().filter(|(_, tip)| tip.fork != tip.block) {
            if let Some(node) = self.locate_source_tip(&tip)? {
                let fork = self.find_fork(node).id.max(tip.fork);
                self.trust.record.source_tips.insert(id, SourceTip { fork, ..tip });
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
        self.trust.record.source_tips.values_mut().for_each(|tip| tip.fork = tip.fork.min(last));
    }

    /// Ends each source's chain below the main log's block at `height`, which failed execution.
    pub(crate) fn invalidate_source_tips(&mut self, height: u64) -> Result<()> {
        let is_invalid = |tip: &SourceTip| tip.fork.height >= height;
        if self.trust.record.source_tips.values().any(is_invalid)
            && let Some(parent) = self.read_ancestor(self.get_main_tip(), height - 1)?
        {
            for tip in self.trust.record.source_tips.values_mut().filter(|tip| is_invalid(tip)) {
                *tip = SourceTip { block: parent.id, work: parent.work, fork: parent.id };
            }
        }
        Ok(())
    }

    /// Forgets the sources for which `is_listed` fails, and the candidates that only they have had.
    /// Returns whether one of them had a better chain than all others.
    pub(crate) fn retain_sources(&mut self, is_listed: impl Fn(u32) -> bool) -> Result<bool> {
        let tips = &mut self.trust.record.source_tips;
        let removed = tips.extract_if(.., |id, _| *id != UNKNOWN_SOURCE_ID && !is_listed(*id));
        let removed = Vec::from_iter(removed);
        if removed.is_empty() {
            return Ok(false);
        }
        let located = self.iter_source_tips().map(|tip| self.locate_source_tip(tip).transpose());
        let nodes = located.flatten().collect::<Result<Vec<_>>>()?;
        self.replace_kept_nodes(&nodes);
        self.reconfirm_main_log()?;
        let (main_tip, trusted_height) = (self.get_main_tip(), self.get_trusted_height());
        if self.has_foreign_headers() {
            self.trust.record.unsourced_work.get_or_insert(main_tip.work);
        }
        let max_work = self.iter_source_tips().map(|tip| tip.work).max();
        let is_best = |it: &SourceTip| it.fork.height >= trusted_height && Some(it.work) > max_work;
        Ok(self.has_foreign_headers() || removed.iter().any(|(_, tip)| is_best(tip)))
    }

    /// Iterates over the tips with an id in `ids` that no checkpoint and no signed block excludes.
    fn iter_eligible_tips(&self, ids: RangeFrom<u32>) -> impl Iterator<Item = &SourceTip> {
        let trusted_height = self.get_trusted_height();
        let tips = self.trust.record.source_tips.range(ids).map(|(_, tip)| tip);
        tips.filter(move |it| it.fork.height >= trusted_height)
    }

    /// Iterates over those of listed sources.
    fn iter_source_tips(&self) -> impl Iterator<Item = &SourceTip> {
        self.iter_eligible_tips(UNKNOWN_SOURCE_ID + 1..)
    }

    /// Returns the height up to which the best chain is known to share the heaviest chain of a
    /// source, if the tree has lost that and the best chain goes on above it.
    pub(crate) fn find_lost_source_fork(&self) -> Option<u64> {
        let tips = self.iter_eligible_tips(UNKNOWN_SOURCE_ID..);
        let tip = tips.max_by_key(|it| (it.work, it.fork.height))?;
        let best = self.find_best().filter(|best| best.work < tip.work)?;
        let is_lost = self.find_heaviest_future_tip().is_none_or(|it| it.work < tip.work);
        let height = tip.fork.height.min(self.find_fork(best).id.height);
        (is_lost && height < best.id.height).then_some(height)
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
