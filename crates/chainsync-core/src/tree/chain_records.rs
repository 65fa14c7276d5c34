//! Creates and ends each [`ChainRecord`], and derives the height up to which they allow commits.
//!
//! A record ends only on proof about its own chain, or by the operator's command. A heavier chain
//! ends none, because it may be invalid.

use std::cmp::Reverse;

use super::{HeaderNode, Result, Tree, ignore_corruption};
use crate::{
    Anchor, BlockId, ChainOrigin, ChainRecord, ChainSummary, CommitState, ForkBounds, LogId,
    Storage, Work,
};

/// Bounds the headers whose links are checked before a cut for corruption.
const MAX_LINKED_DISTANCE: u64 = 4096;

/// A record, and its relation to the main log as of [`Tree::update_records`].
#[derive(Debug)]
pub(super) struct Entry {
    pub(super) record: ChainRecord,
    pub(super) fork: ForkBounds,
    /// If the chain outweighs the followed one and fork choice cannot move to it, the height up to
    /// which both are known to have the same blocks.
    undisputed_height: Option<u64>,
    /// The height of its last sample, or of the highest tip that was merged into it since the start.
    max_height: u64,
}

impl Entry {
    fn new(record: ChainRecord, fork: ForkBounds) -> Self {
        let max_height = record.samples.last().map_or(0, |it| it.height);
        Self { record, fork, undisputed_height: None, max_height }
    }

    pub(super) fn is_on_main(&self) -> bool {
        self.record.tip.is_some_and(|tip| tip.height == self.fork.shared_height)
    }

    fn to_summary(&self) -> ChainSummary {
        self.record.to_summary(self.fork)
    }

    /// Returns the highest block that both chains are known to have.
    fn find_common_height(&self, other: &Self) -> u64 {
        let shared_height = self.fork.shared_height.min(other.fork.shared_height);
        shared_height.max(self.record.find_common_height(&other.record))
    }

    /// Returns how many blocks the longer of both chains has above their common ones.
    fn count_distance(&self, other: &Self) -> u64 {
        self.max_height.max(other.max_height).saturating_sub(self.find_common_height(other))
    }

    /// Becomes a bound on its own chain and on `lighter`: it keeps its work, and their common blocks.
    fn merge(&mut self, lighter: Self) {
        let height = self.find_common_height(&lighter);
        let samples = self.record.samples.iter().copied().chain(lighter.record.samples);
        let bound =
            ChainRecord::new(self.record.work, None, samples.filter(|it| it.height <= height));
        self.record = ChainRecord { origin: self.record.origin, ..bound };
        self.max_height = self.max_height.max(lighter.max_height);
        self.fork = ForkBounds {
            shared_height: self.fork.shared_height.min(height),
            differing_height: self.fork.differing_height.filter(|it| *it <= height),
        };
    }
}

#[derive(Debug)]
pub(super) struct Records {
    /// The heaviest first.
    pub(super) entries: Vec<Entry>,
    /// The chains that a checkpoint excludes, each with the height whose commit ends it. Until then,
    /// it counts again if that checkpoint is withdrawn.
    pub(super) excluded: Vec<(ChainRecord, u64)>,
    /// See [`CommitState::records_epoch`].
    epoch: u64,
    /// The main tip of the last comparison, if the log has only grown since.
    pub(super) compared_tip: Option<BlockId>,
    /// The highest block of the main log that peers have confirmed.
    confirmed_height: u64,
    /// The same according to the chains that have returned to it since the last pass.
    returned_height: u64,
}

impl Records {
    pub(super) fn new(state: &CommitState) -> Self {
        let create_entry = |record| Entry::new(record, ForkBounds::default());
        let mut entries = Vec::from_iter(state.chain_records.iter().cloned().map(create_entry));
        entries.sort_by_key(|it| Reverse(it.record.work));
        Self {
            entries,
            excluded: Vec::new(),
            epoch: state.records_epoch,
            compared_tip: None,
            confirmed_height: 0,
            returned_height: 0,
        }
    }

    pub(super) fn insert(&mut self, mut record: ChainRecord, fork: ForkBounds) {
        let get_key = |it: &ChainRecord| (it.origin, it.tip, it.work);
        let key @ (origin, _, work) = get_key(&record);
        for known in self.entries.extract_if(.., |it| get_key(&it.record) == key) {
            record.confirmed_height = record.confirmed_height.max(known.record.confirmed_height);
            record.add_samples(known.record.samples, fork.shared_height);
        }
        let index = self.entries.partition_point(|it| it.record.work >= work);
        self.entries.insert(index, Entry::new(record, fork));
        self.merge_excess(origin);
    }

    /// Suspends each record for which `find_end_height` returns a height.
    fn exclude_entries(&mut self, find_end_height: impl Fn(&Entry) -> Option<u64>) {
        for entry in std::mem::take(&mut self.entries) {
            match find_end_height(&entry) {
                Some(height) => self.excluded.push((entry.record, height)),
                None => self.entries.push(entry),
            }
        }
    }

    /// Beyond [`ChainRecord::MAX_COUNT`], merges the two records with the fewest blocks above their
    /// common ones. So short forks cost a long chain no samples. The heaviest
    /// record, which a stall names, keeps its tip.
    fn merge_excess(&mut self, origin: ChainOrigin) {
        let is_counted = |it: &Entry| it.record.origin == origin && !it.is_on_main();
        let entries = &self.entries;
        let counted = Vec::from_iter((0..entries.len()).filter(|it| is_counted(&entries[*it])));
        if counted.len() <= ChainRecord::MAX_COUNT {
            return;
        }
        let pairs = (1..counted.len())
            .flat_map(|rank| (rank + 1..counted.len()).map(move |lower_rank| (rank, lower_rank)))
            .map(|(rank, lower_rank)| (counted[rank], counted[lower_rank]));
        let closest = pairs.min_by_key(|it| entries[it.0].count_distance(&entries[it.1]));
        if let Some((heavier, lighter)) = closest {
            let lighter = self.entries.remove(lighter);
            self.entries[heavier].merge(lighter);
            self.merge_excess(origin);
        }
    }
}

impl<S: Storage> Tree<S> {
    pub(crate) fn iter_records(&self) -> impl Iterator<Item = &ChainRecord> + Clone {
        self.records.entries.iter().map(|entry| &entry.record)
    }

    /// Also iterates over the chains that a checkpoint excludes.
    pub(crate) fn iter_stored_records(&self) -> impl Iterator<Item = &ChainRecord> + Clone {
        self.iter_records().chain(self.records.excluded.iter().map(|(record, _)| record))
    }

    pub(crate) fn get_records_epoch(&self) -> u64 {
        self.records.epoch
    }

    pub(crate) fn iter_recorded_chains(&self) -> impl Iterator<Item = ChainSummary> {
        self.records.entries.iter().map(Entry::to_summary)
    }

    /// Iterates over the recorded chains that stop commits, the heaviest first.
    pub(crate) fn iter_missing_chains(&self) -> impl Iterator<Item = ChainSummary> + Clone {
        self.records.entries.iter().filter_map(|it| {
            Some(
                it.record
                    .to_summary(ForkBounds { shared_height: it.undisputed_height?, ..it.fork }),
            )
        })
    }

    /// Iterates over those that count whatever the sources are, and so dispute the commits.
    pub(crate) fn iter_disputing_chains(&self) -> impl Iterator<Item = ChainSummary> + Clone {
        self.iter_missing_chains().filter(|it| it.origin == ChainOrigin::AnyPeer)
    }

    /// Returns the highest block of the main log that every missing chain is known to have.
    pub(crate) fn find_undisputed_height(&self) -> Option<u64> {
        self.iter_missing_chains().map(|it| it.fork.shared_height).min()
    }

    /// The same for the chains that would win if only `valid_work` were valid.
    pub(crate) fn find_shared_height(&self, valid_work: Work) -> Option<u64> {
        let heavier = self.records.entries.iter().take_while(|it| it.record.work > valid_work);
        heavier.filter(|it| !it.is_on_main()).map(|it| it.fork.shared_height).min()
    }

    pub(crate) fn set_confirmed_height(&mut self, height: u64) {
        self.records.confirmed_height = height;
    }

    /// Returns, only once, the [`ChainRecord::confirmed_height`] of a chain that is the main log again.
    pub(crate) fn take_returned_confirmation(&mut self) -> u64 {
        std::mem::take(&mut self.records.returned_height)
    }

    /// Records the spools whose work counts whichever peer has them.
    pub(super) fn record_spools(&mut self) -> Result<()> {
        // The work of the main tip is unknown, and zero, until its corrupt record is repaired.
        let main_tip = self.get_main_tip();
        if main_tip.work.is_zero() || !self.finality.uses_work_rule() {
            return Ok(());
        }
        let Some(best) = self.find_best() else { return Ok(()) };
        let fork = self.find_fork(best);
        if self.finality.has_sources() {
            let origin = self.find_deep_fork_origin(best);
            return origin.map_or(Ok(()), |origin| self.record_chain(origin, best));
        }
        // Headers that continue the best chain are ahead of the clock, and count against a later fork.
        let tips = self.branches.range(LogId(1)..).map(|(_, branch)| branch.tip).filter(|tip| {
            !self.is_recorded(ChainOrigin::AnyPeer, *tip)
                && self.is_anchored(*tip)
                && (self.find_present(*tip) != *tip || !self.is_ancestor(best, *tip))
        });
        let replacing = Some(best).filter(|_| fork != main_tip);
        let tips = Vec::from_iter(tips.chain(replacing));
        tips.into_iter().try_for_each(|tip| self.record_chain(ChainOrigin::AnyPeer, tip))
    }

    fn is_recorded(&self, origin: ChainOrigin, tip: HeaderNode) -> bool {
        self.branches[&tip.log].recorded_tips.get(&origin).is_some_and(|it| *it >= tip.id)
    }

    /// Makes the next pass record every tip again, after a proof that has ended records is withdrawn.
    pub(super) fn clear_recorded_tips(&mut self) {
        self.branches.values_mut().for_each(|branch| branch.recorded_tips.clear());
    }

    /// Records the chain of `tip`, which replaces the records of its ancestors with that `origin`.
    pub(super) fn record_chain(&mut self, origin: ChainOrigin, tip: HeaderNode) -> Result<()> {
        if self.is_recorded(origin, tip) {
            return Ok(());
        }
        // The branch may have discarded that header.
        let previous_tip = self.get_branch_mut(tip.log).recorded_tips.insert(origin, tip.id);
        let ancestors = self.remove_records(|tree, Entry { record, .. }| {
            let is_previous = record.tip.is_some() && record.tip == previous_tip;
            Ok(record.origin == origin
                && record.tip != Some(tip.id)
                && (is_previous || tree.has_recorded_chain(tip, record)?))
        })?;
        let has_tip = |it: &Entry| match tip.log {
            LogId::MAIN => it.fork.shared_height >= tip.id.height,
            _ => it.record.tip == Some(tip.id),
        };
        if self.records.entries.iter().any(|it| it.record.origin == origin && has_tip(it)) {
            // The returned headers may show where the recorded chain forks.
            self.records.compared_tip.take_if(|_| tip.log != LogId::MAIN);
            return Ok(());
        }
        let record = self.create_record(self.find_fork(tip).id.height, tip)?;
        let confirmed_height = ancestors.iter().map(|it| it.confirmed_height).max().unwrap_or(0);
        self.insert_record(ChainRecord { origin, confirmed_height, ..record })
    }

    /// Whether the chain of `tip` is known to have every header of `record`.
    fn has_recorded_chain(&self, tip: HeaderNode, record: &ChainRecord) -> Result<bool> {
        let Some(id) = record.tip else { return Ok(false) };
        Ok(self.read_samples(tip, [id.height])? == [id])
    }

    /// Reads the ancestors of `tip` at `heights`, as far as they are intact or kept as samples.
    fn read_samples(
        &self,
        tip: HeaderNode,
        heights: impl IntoIterator<Item = u64>,
    ) -> Result<Vec<BlockId>> {
        let find_discarded = |height| {
            let top = self.walk_path(tip).take_while(|it| it.id.height >= height).last()?;
            self.branches[&top.log].samples.iter().copied().find(|id| id.height == height)
        };
        let read_sample = |height| {
            let node = ignore_corruption(self.read_ancestor(tip, height))?;
            Ok(node.map(|node| node.id).or_else(|| find_discarded(height)))
        };
        heights.into_iter().filter_map(|height| read_sample(height).transpose()).collect()
    }

    fn create_record(&self, fork_height: u64, tip: HeaderNode) -> Result<ChainRecord> {
        let mut heights = ChainRecord::list_sample_heights(fork_height..=tip.id.height);
        heights.extend(self.branches[&tip.log].samples.iter().map(|id| id.height));
        // A chain that is ahead of the clock often leaves the honest one at its first such header.
        let present_height = self.find_present(tip).id.height;
        heights.extend([present_height, present_height + 1]);
        let mut record = ChainRecord::new(tip.work, Some(tip.id), []);
        record.add_samples(self.read_samples(tip, heights)?, fork_height);
        Ok(record)
    }

    pub(super) fn insert_record(&mut self, record: ChainRecord) -> Result<()> {
        let fork = self.compare_record(&record)?;
        self.records.insert(record, fork);
        Ok(())
    }

    fn compare_record(&self, record: &ChainRecord) -> Result<ForkBounds> {
        record.compare_with_log(self.get_main_tip().id.height, |id| self.is_on_main(id))
    }

    /// Precedes a cut of the intact main log above `fork_height`. With `is_outweighed`, a reorg replaces
    /// it. A signer's main log counts only through the records of its sources.
    pub(super) fn record_replaced_log(
        &mut self,
        fork_height: u64,
        is_outweighed: bool,
    ) -> Result<()> {
        let tip = self.get_main_tip();
        let confirmed_height = self.records.confirmed_height;
        let main = ChainRecord { confirmed_height, ..self.create_record(fork_height, tip)? };
        self.share_samples(&main, fork_height)?;
        let is_counted = self.finality.counts_every_peer() && self.is_anchored(tip);
        if is_outweighed && is_counted { self.insert_record(main) } else { Ok(()) }
    }

    /// Precedes a cut for corruption. The kept headers above `fork_height` may be of a replaced branch.
    pub(crate) fn record_corrupt_log(&mut self, fork_height: u64, released: BlockId) -> Result<()> {
        let HeaderNode { id, work, .. } = self.get_main_tip();
        if !self.finality.uses_work_rule() || work.is_zero() {
            return Ok(());
        }
        let min_height = id.height.saturating_sub(MAX_LINKED_DISTANCE).max(fork_height);
        let heights = ChainRecord::list_sample_heights(min_height..=id.height);
        let mut samples = ChainRecord::read_linked_samples(&self.storage, id, &heights);
        samples.extend(Some(released).filter(|it| it.height <= fork_height));
        let main = ChainRecord::new(work, Some(id), samples);
        self.share_samples(&main, released.height.min(fork_height))?;
        self.insert_record(main)
    }

    fn share_samples(&mut self, main: &ChainRecord, fork_height: u64) -> Result<()> {
        self.compare_records()?;
        for Entry { record, fork, .. } in &mut self.records.entries {
            record.inherit_samples(main, fork_height..=fork.shared_height);
            let height = main.confirmed_height.min(fork.shared_height);
            if height > fork_height.max(record.confirmed_height) {
                record.confirmed_height = height;
            }
        }
        Ok(())
    }

    /// Keeps `count` headers of the main log, and stores the records in the same atomic step.
    pub(super) fn truncate_main_log(&mut self, count: u64) -> Result<()> {
        self.records.epoch += 1;
        self.records.compared_tip = None;
        for height in [&mut self.records.confirmed_height, &mut self.records.returned_height] {
            *height = (count - 1).min(*height);
        }
        let records = self.iter_stored_records().cloned().collect();
        self.storage.truncate_main_log(count, records, self.records.epoch)?;
        self.update_records()
    }

    /// Precedes the cut of the main log, whose block at `height` contradicts a checkpoint. Suspends the
    /// records of the chains with that block, the main log's included.
    pub(crate) fn exclude_main_block(&mut self, height: u64) -> Result<()> {
        let Some(block) = self.read_intact_node(LogId::MAIN, height)? else { return Ok(()) };
        self.record_replaced_log(self.trust.committed_height, true)?;
        for mut record in self.remove_descendant_records(height)? {
            record.add_samples([block.id], height);
            self.records.excluded.push((record, height));
        }
        Ok(())
    }

    /// Precedes the cuts that `anchor` causes. Adds to each record the first spooled block of its chain
    /// that contradicts a new checkpoint, because no other sample may prove that.
    pub(crate) fn sample_excluded_blocks(&mut self, anchor: &Anchor) -> Result<()> {
        for index in 0..self.records.entries.len() {
            let Some(tip) = self.locate_tip(self.records.entries[index].record.tip)? else {
                continue;
            };
            let heights = self.find_fork(tip).id.height + 1..tip.id.height + 1;
            for (&height, hash) in anchor.checkpoints.range(heights) {
                if self.anchor.checkpoints.get(&height) != Some(hash)
                    && let [block] = self.read_samples(tip, [height])?[..]
                    && block.hash != *hash
                {
                    self.records.entries[index].record.add_samples([block], height);
                    break;
                }
            }
        }
        Ok(())
    }

    /// Follows a change of the anchor. Keeps suspended only the records with a sample that contradicts a
    /// checkpoint; [`Tree::update_records`] adds those that differ from the main log below one.
    pub(crate) fn update_excluded_records(&mut self) {
        for (record, _) in std::mem::take(&mut self.records.excluded) {
            self.records.insert(record, ForkBounds::default());
            self.records.compared_tip = None;
        }
        self.records.exclude_entries(|it| it.record.find_excluded_height(&self.anchor));
    }

    /// Removes and returns the records of the chains that are known to have the main log's block at
    /// `height`, which is invalid or contradicts a checkpoint. A source has still had the blocks below it.
    pub(crate) fn remove_descendant_records(&mut self, height: u64) -> Result<Vec<ChainRecord>> {
        let Some(block) = self.read_intact_node(LogId::MAIN, height)? else {
            return Ok(Vec::new());
        };
        self.compare_records()?;
        let descendants = self.remove_records(|tree, Entry { record, fork, .. }| {
            let mut is_descendant = fork.shared_height >= height;
            let sample = record.samples.iter().copied().find(|id| id.height >= height);
            for id in sample.into_iter().chain(record.tip) {
                is_descendant |= ignore_corruption(tree.locate(block, id))?.is_some();
            }
            Ok(is_descendant)
        })?;
        let Some(parent) = self.read_intact_node(LogId::MAIN, height - 1)? else {
            return Ok(descendants);
        };
        let prefix = ChainRecord::new(parent.work, Some(parent.id), []);
        descendants
            .iter()
            .map(|it| it.origin)
            .filter(|it| matches!(it, ChainOrigin::Source(_) | ChainOrigin::UnknownSource))
            .try_for_each(|origin| self.insert_record(ChainRecord { origin, ..prefix.clone() }))?;
        Ok(descendants)
    }

    fn remove_records(
        &mut self,
        is_removed: impl Fn(&Self, &Entry) -> Result<bool>,
    ) -> Result<Vec<ChainRecord>> {
        let mut removed = Vec::new();
        for index in (0..self.records.entries.len()).rev() {
            if is_removed(self, &self.records.entries[index])? {
                removed.push(self.records.entries.remove(index).record);
            }
        }
        Ok(removed)
    }

    /// Forgets the chain that ends at `tip`, and its last spool. A peer that still has it proves it again.
    pub(crate) fn remove_recorded_chain(&mut self, tip: Option<BlockId>) -> Result<()> {
        self.records.entries.retain(|it| it.record.tip != tip);
        self.records.excluded.retain(|(record, _)| record.tip != tip);
        self.records.epoch += 1;
        if let Some(node) = self.locate_tip(tip)?.filter(|node| node.log != LogId::MAIN) {
            self.remove_branch(node.log)?;
        }
        self.reconfirm_sources()
    }

    /// Finds the tip of a record, also on a placeholder.
    pub(super) fn locate_tip(&self, tip: Option<BlockId>) -> Result<Option<HeaderNode>> {
        let Some(id) = tip else { return Ok(None) };
        let mut nodes = self.branches.values().map(|it| it.tip).chain(self.iter_source_nodes());
        let node = ignore_corruption(self.locate(self.get_genesis(), id))?;
        Ok(node.or_else(|| nodes.find(|node| node.id == id)))
    }

    /// Updates the fork of each record. While the tree has a chain, its samples follow that fork.
    pub(super) fn compare_records(&mut self) -> Result<()> {
        let main_tip = self.get_main_tip().id;
        let previous_tip = self.records.compared_tip.replace(main_tip);
        for index in (0..self.records.entries.len()).filter(|_| previous_tip != Some(main_tip)) {
            let entry = &self.records.entries[index];
            if previous_tip.is_some() && (entry.fork.is_exact() || entry.is_on_main()) {
                continue;
            }
            if let Some(tip) = self.locate_tip(entry.record.tip)? {
                let height = self.find_fork(tip).id.height;
                let samples = self.read_samples(tip, [height, height + 1])?;
                self.records.entries[index].record.add_samples(samples, height);
            }
            self.records.entries[index].fork =
                self.compare_record(&self.records.entries[index].record)?;
        }
        Ok(())
    }

    /// Removes the records that a proof has ended, and finds those that stop commits.
    pub(crate) fn update_records(&mut self) -> Result<()> {
        self.compare_records()?;
        let (main_tip, trusted_height) = (self.get_main_tip(), self.get_trusted_height());
        let has_fork = self.records.entries.iter().any(|it| !it.is_on_main());
        let committed =
            self.read_ancestor(main_tip, if has_fork { self.trust.committed_height } else { 0 });
        let committed_work = ignore_corruption(committed)?.map_or(Work::ZERO, |node| node.work);
        let checkpoint_height = self.anchor.find_checkpoint_height(main_tip.id.height);
        self.records.exclude_entries(|it| {
            let is_excluded = it.record.origin != ChainOrigin::ForkedSources
                && it.fork.lacks_block(checkpoint_height);
            it.fork.differing_height.filter(|_| is_excluded)
        });
        self.records.excluded.retain(|(_, height)| *height > self.trust.committed_height);
        let returned = self.records.entries.iter_mut().filter(|it| it.is_on_main());
        let heights = returned.map(|it| std::mem::take(&mut it.record.confirmed_height));
        self.records.returned_height = heights.fold(self.records.returned_height, u64::max);
        self.records.entries.retain(|it| match it.record.origin {
            ChainOrigin::ForkedSources => true,
            // A cut records the main log again, but not which source has had it.
            origin if it.is_on_main() => origin != ChainOrigin::AnyPeer,
            _ => it.record.work > committed_work && !it.fork.lacks_block(trusted_height),
        });
        let (best, future_tips) = (self.find_best(), self.list_future_tips());
        for index in 0..self.records.entries.len() {
            let entry = &self.records.entries[index];
            let mut height = self.find_dispute(entry, best);
            // A chain that is ahead of the clock limits commits by itself while the tree has it.
            for (tip, _) in &future_tips {
                if height.is_some() && self.has_recorded_chain(*tip, &entry.record)? {
                    height = None;
                }
            }
            self.records.entries[index].undisputed_height = height;
        }
        Ok(())
    }

    /// Returns the height up to which the chain of `entry` shares the followed one, if it is heavier.
    fn find_dispute(&self, entry: &Entry, best: Option<HeaderNode>) -> Option<u64> {
        let (work, get_fork_height) = (entry.record.work, |best| self.find_fork(best).id.height);
        match entry.record.origin {
            _ if !self.finality.uses_work_rule() => None,
            ChainOrigin::ForkedSources => None,
            ChainOrigin::AnyPeer => {
                let best = best.filter(|best| get_fork_height(*best) >= self.irreversible_height);
                (work > self.get_chosen_tip().work && best.is_none_or(|best| work > best.work))
                    .then_some(entry.fork.shared_height)
            }
            // A source that has only been ahead of the best chain does not dispute it.
            ChainOrigin::Source(_) | ChainOrigin::UnknownSource => {
                let best = best.filter(|best| work > best.work)?;
                Some(entry.fork.shared_height.min(get_fork_height(best)))
                    .filter(|it| *it < best.id.height)
            }
        }
    }
}
