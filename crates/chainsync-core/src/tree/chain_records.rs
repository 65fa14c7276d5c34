//! Creates and ends each [`ChainRecord`].
//!
//! A record ends only if its own tip is in the main log, its own chain has an invalid or excluded
//! block, or the committed blocks have its work.

use super::{HeaderNode, Result, Role, Tree, ignore_corruption};
use crate::{BlockId, ChainRecord, DeepFork, LogId, StallReason, Storage, Work};

/// Bounds the headers whose links are checked before a cut for corruption.
const MAX_LINKED_DISTANCE: u64 = 4096;

/// Whether any trusted block above the fork of `record` ends it. `shared_height` is that of its last sample
/// in the main log. If that is above the fork, the main log is not the chain that it left there.
fn has_exact_fork(record: &ChainRecord, shared_height: u64) -> bool {
    record.ends_at_signed_block && shared_height <= record.fork_height
}

impl<S: Storage> Tree<S> {
    /// Records the spooled chains that may be lost. `deep_target` is the best one, if it forks below
    /// the irreversible height. For the others, a signer has its sources' tips and a sidecar its rivals.
    pub(super) fn record_spools(&mut self, deep_target: Option<HeaderNode>) -> Result<()> {
        // The work of the main tip is unknown, and zero, until its corrupt record is repaired.
        if self.get_main_tip().work.is_zero() || self.trust.role == Role::Follower {
            return Ok(());
        }
        let is_recorded =
            |tip: &HeaderNode| self.chain_records.iter().any(|it| it.tip == Some(tip.id));
        let mut tips = Vec::from_iter(deep_target.filter(|tip| !is_recorded(tip)));
        if self.trust.role == Role::Standalone && (!self.keeps_rivals || deep_target.is_some()) {
            // A sidecar has no rival for an extension of the main log, which a deep fork keeps out of it.
            let min_work = if self.keeps_rivals { self.get_main_tip().work } else { Work::ZERO };
            let spools = self.branches.range(LogId(1)..).map(|(_, branch)| branch);
            let changed = spools.filter(|it| it.recorded_tip != Some(it.tip.id));
            let anchored = changed.filter(|it| self.is_anchored(it.tip));
            let others = Vec::from_iter(anchored.filter_map(|branch| {
                // If all its headers are ahead of the clock, the record of its parent covers the rest.
                let tip = self.find_present(branch.tip);
                let is_new = tip.log == branch.tip.log && branch.recorded_tip != Some(tip.id);
                (is_new && tip.work > min_work && self.is_anchored(tip)).then_some(tip)
            }));
            // The best chain is about to enter the main log.
            let best = others.first().and_then(|_| self.find_best());
            tips.extend(others.into_iter().filter(|tip| Some(*tip) != best));
        }
        for tip in tips {
            let mut record = self.create_chain_record(self.find_fork(tip).id.height, tip)?;
            let previous_tip = self.get_branch_mut(tip.log).recorded_tip.replace(tip.id);
            // The branch has grown, possibly by headers that it has discarded.
            let previous_tip = previous_tip.filter(|id| id.height < tip.id.height);
            self.chain_records.retain(|it| it.tip.is_none() || it.tip != previous_tip);
            self.remove_chain_records(|tree, it| {
                Ok(it.tip != Some(tip.id) && tree.has_recorded_chain(tip, it)?)
            })?;
            self.share_fork_blocks(&mut record)?;
            record.insert_into(&mut self.chain_records);
        }
        Ok(())
    }

    /// A merge keeps only common samples. So before `added` may cause one, each record gets the blocks
    /// at which the others leave the main log, as far as its chain has them.
    fn share_fork_blocks(&mut self, added: &mut ChainRecord) -> Result<()> {
        if self.chain_records.len() < ChainRecord::MAX_COUNT - 1 {
            return Ok(());
        }
        let find_block = |record: &ChainRecord| {
            let height = record.find_shared_height(|id| self.is_on_main(id))?;
            Ok(record.samples.iter().copied().find(|id| id.height == height))
        };
        let records = self.chain_records.iter().chain([&*added]);
        let blocks = records.map(find_block).collect::<Result<Vec<_>>>()?;
        for (record, own) in self.chain_records.iter_mut().chain([added]).zip(&blocks) {
            record.add_samples(blocks.iter().filter(|block| *block < own).flatten().copied());
        }
        Ok(())
    }

    /// Whether the chain of `tip` is known to have every header of `record`.
    fn has_recorded_chain(&self, tip: HeaderNode, record: &ChainRecord) -> Result<bool> {
        let Some(id) = record.tip else { return Ok(false) };
        Ok(ignore_corruption(self.read_ancestor(tip, id.height))?.is_some_and(|node| node.id == id))
    }

    fn create_chain_record(&self, fork_height: u64, tip: HeaderNode) -> Result<ChainRecord> {
        let mut samples = self.branches[&tip.log].samples.clone();
        samples.retain(|id| id.height < tip.id.height);
        for height in ChainRecord::list_sample_heights(fork_height..=tip.id.height) {
            samples.extend(ignore_corruption(self.read_ancestor(tip, height))?.map(|node| node.id));
        }
        let record = ChainRecord::new(fork_height, tip.work, Some(tip.id), samples);
        Ok(ChainRecord {
            checkpoint_height: self.anchor.find_checkpoint_height(tip.id.height),
            ..record
        })
    }

    /// Records the main log, which a reorg is about to replace above `fork_height`.
    pub(super) fn record_replaced_log(&mut self, fork_height: u64) -> Result<()> {
        let tip = self.get_main_tip();
        if self.trust.role != Role::Standalone
            || self.keeps_rivals
            || !self.is_anchored(tip)
            || tip.work.is_zero()
        {
            return Ok(());
        }
        let mut record = self.create_chain_record(fork_height, tip)?;
        for index in 0..self.chain_records.len() {
            let height = self.chain_records[index].find_shared_height(|id| self.is_on_main(id))?;
            self.chain_records[index].inherit_samples(&record, height);
        }
        self.share_fork_blocks(&mut record)?;
        self.storage.keep_outweighed_chain(record.clone());
        record.insert_into(&mut self.chain_records);
        Ok(())
    }

    /// Makes the commits above `fork_height` wait for the work of the main log, whose last headers are
    /// about to be lost to corruption. The tips of a signer's sources do not suffice, because the cut
    /// may lower their forks below a checkpoint or a signed block that they have.
    pub(crate) fn require_main_work(&mut self, fork_height: u64, released: BlockId) {
        let HeaderNode { id, work, .. } = self.get_main_tip();
        if self.trust.role == Role::Follower || work.is_zero() {
            return;
        }
        let min_height = id.height.saturating_sub(MAX_LINKED_DISTANCE).max(fork_height);
        let heights = ChainRecord::list_sample_heights(min_height..=id.height);
        let mut samples = ChainRecord::read_linked_samples(&self.storage, id, &heights);
        samples.extend(Some(released).filter(|it| it.height <= fork_height));
        let record = ChainRecord::new(fork_height, work, Some(id), samples);
        self.storage.keep_lost_chain(record.clone());
        record.insert_into(&mut self.chain_records);
        let forks = self.deep_fork.into_iter().chain([DeepFork { fork_height, work }]);
        self.deep_fork = forks.max_by_key(|fork| fork.work);
    }

    /// Ends the records of the chains that are known to have the main log's block at `height`, which
    /// is invalid or contradicts a checkpoint.
    pub(crate) fn remove_descendant_records(&mut self, height: u64) -> Result<()> {
        let Some(block) = self.read_intact_node(LogId::MAIN, height)? else { return Ok(()) };
        let ended = self.remove_chain_records(|tree, record| {
            let sample = record.samples.iter().copied().find(|id| id.height >= height);
            for id in sample.into_iter().chain(record.tip) {
                if ignore_corruption(tree.locate(block, id))?.is_some() {
                    return Ok(true);
                }
            }
            Ok(false)
        })?;
        ended.into_iter().for_each(|record| self.storage.forget_chain(record));
        Ok(())
    }

    fn remove_chain_records(
        &mut self,
        is_removed: impl Fn(&Self, &ChainRecord) -> Result<bool>,
    ) -> Result<Vec<ChainRecord>> {
        let mut removed = Vec::new();
        for index in (0..self.chain_records.len()).rev() {
            if is_removed(self, &self.chain_records[index])? {
                // A summary without its record would become a new record.
                let work = self.chain_records[index].work;
                removed.push(self.chain_records.remove(index));
                self.deep_fork.take_if(|fork| fork.work == work);
                if self.trust.record.source_fork_work != Some(work) {
                    self.trust.source_fork.take_if(|fork| fork.work == work);
                }
            }
        }
        Ok(removed)
    }

    /// Whether the main log has another block than the chain of `record` at or below `max_height`.
    fn is_contradicted(&self, record: &ChainRecord, max_height: u64) -> Result<bool> {
        let max_height = max_height.min(self.get_main_tip().id.height);
        for id in record.samples.iter().rev().filter(|id| id.height <= max_height) {
            if let Some(is_shared) = ignore_corruption(self.is_on_main(*id).map(Some))? {
                return Ok(!is_shared);
            }
        }
        Ok(false)
    }

    /// Returns the height above which a trusted block of the main log can end `record`, if there is one.
    /// A lower block may be on the recorded chain too, and then says nothing about the blocks above it.
    fn find_selection_height(&self, record: &ChainRecord) -> Result<Option<u64>> {
        let shared_height = record.find_shared_height(|id| self.is_on_main(id))?;
        if has_exact_fork(record, shared_height) {
            return Ok(Some(record.get_selection_height(self.anchor.last_checkpoint_height())));
        }
        Ok(record.samples.iter().find(|id| id.height > shared_height).map(|id| id.height - 1))
    }

    /// Returns the stall that `deep_fork` causes, with the checkpoint that would end it.
    pub(crate) fn describe_missing_chain(&self) -> Option<StallReason> {
        let fork_height = self.deep_fork?.fork_height;
        let records = self.iter_heavier_records();
        let heights = records.filter_map(|record| self.find_selection_height(record).ok());
        Some(match heights.max_by_key(|height| height.unwrap_or(u64::MAX)) {
            Some(None) => StallReason::UnidentifiedChainUnavailable,
            Some(Some(selection_height)) if selection_height > fork_height => {
                StallReason::SampledChainUnavailable { min_height: fork_height, selection_height }
            }
            _ => StallReason::HeavierChainUnavailable { fork_height },
        })
    }

    fn has_ended(&self, record: &ChainRecord, committed_work: Work) -> Result<bool> {
        let trusted_height = self.get_trusted_height();
        let has_returned = ignore_corruption(record.tip.map(|id| self.is_on_main(id)).transpose())?;
        // A stored chain that is ahead of the clock limits commits by itself, once it is verified again.
        let is_future_rival = record.ends_at_signed_block
            && record.fork_height >= self.irreversible_height
            && self
                .list_future_tips()
                .into_iter()
                .any(|(tip, _)| self.has_recorded_chain(tip, record).unwrap_or(false));
        Ok(has_returned == Some(true)
            || is_future_rival
            || record.work <= committed_work
            || (record.ends_at_signed_block
                && trusted_height > record.fork_height
                && self.find_selection_height(record)?.is_some_and(|it| trusted_height > it))
            || self.is_contradicted(record, trusted_height)?)
    }

    /// Iterates over the records that outweigh the chain that the node follows, the heaviest first.
    fn iter_heavier_records(&self) -> impl Iterator<Item = &ChainRecord> {
        let main_work = self.get_main_tip().work;
        let heaviest = self.chain_records.first().filter(|record| record.work > main_work);
        let best = heaviest.and_then(|_| self.find_best());
        let best = best.filter(|best| self.find_fork(*best).id.height >= self.irreversible_height);
        let work = best.map_or(main_work, |best| best.work.max(main_work));
        self.chain_records.iter().take_while(move |record| record.work > work)
    }

    /// Returns the highest block of the main log that every heavier recorded chain is known to have,
    /// if there is such a chain.
    pub(crate) fn find_undisputed_height(&self) -> Result<Option<u64>> {
        let records = self.iter_heavier_records().filter(|_| self.trust.role != Role::Follower);
        let heights = records.map(|record| record.find_shared_height(|id| self.is_on_main(id)));
        Ok(heights.collect::<Result<Vec<_>>>()?.into_iter().min())
    }

    /// Removes the records that have ended, and summarizes the heaviest one that stops commits.
    pub(crate) fn update_deep_fork(&mut self) -> Result<()> {
        if !self.chain_records.is_empty() {
            let committed = self.read_ancestor(self.get_main_tip(), self.trust.committed_height);
            let work = ignore_corruption(committed)?.map_or(Work::ZERO, |node| node.work);
            self.remove_chain_records(|tree, record| tree.has_ended(record, work))?;
        }
        let heaviest = self.iter_heavier_records().next();
        let fork = heaviest.map(|record| self.summarize_record(record)).transpose()?;
        match self.trust.role {
            // A follower makes no fork choice, but its commit record keeps the summary.
            Role::Follower => (self.deep_fork, self.trust.source_fork) = (None, fork),
            Role::Standalone | Role::Signer => self.deep_fork = fork,
        }
        Ok(())
    }

    /// The fork is below the irreversible height only if the chain is known to lack such a block.
    fn summarize_record(&self, record: &ChainRecord) -> Result<DeepFork> {
        let height = self.irreversible_height.max(self.get_trusted_height());
        let fork_height = if self.is_contradicted(record, height)? {
            record.find_shared_height(|id| self.is_on_main(id))?
        } else {
            let shared_height = record.find_shared_height(|id| self.is_on_main(id))?;
            let min_height = if has_exact_fork(record, shared_height) { 0 } else { height };
            let height = record.get_selection_height(self.anchor.last_checkpoint_height());
            height.max(shared_height).max(min_height)
        };
        Ok(DeepFork { fork_height, work: record.work })
    }
}
