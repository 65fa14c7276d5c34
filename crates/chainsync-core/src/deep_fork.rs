//! The memory of verified chains that are not in the main log.
//!
//! Each chain has a record of its own, with blocks that identify it. The work rule commits nothing
//! while one outweighs the chain that the node follows. A heavier chain ends no record, because it
//! may be invalid.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::{BlockId, CommitState, LogId, Storage, StorageError, Work};

/// The summary of a verified chain that outweighs the one that the node follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeepFork {
    /// Height of the last block that both chains have.
    pub fork_height: u64,
    /// Total work of the other chain. Never zero.
    pub work: Work,
}

/// A verified chain that is not in the main log, or a bound on several.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChainRecord {
    /// Its total work.
    pub work: Work,
    /// Its last header. `None` if that is unknown, and for several chains.
    pub tip: Option<BlockId>,
    /// Some of its blocks, in ascending order. At most [`ChainRecord::MAX_SAMPLE_COUNT`].
    pub samples: Vec<BlockId>,
    /// The height at which it left the main log. A later main log may share more of its blocks.
    pub fork_height: u64,
    /// The last checkpoint that it had then. While the anchor reaches this height, it is the lower bound
    /// of `fork_height` for `ends_at_signed_block`.
    pub checkpoint_height: u64,
    /// Whether any checkpoint or signed block above `fork_height` ends it. Otherwise one must contradict a sample.
    pub ends_at_signed_block: bool,
}

impl ChainRecord {
    /// Bounds [`CommitState::chain_records`].
    pub const MAX_COUNT: usize = 32;
    /// Bounds [`ChainRecord::samples`].
    pub const MAX_SAMPLE_COUNT: usize = 256;

    /// Returns the record of a chain with `work` that leaves the main log at `fork_height`.
    pub fn new(
        fork_height: u64,
        work: Work,
        tip: Option<BlockId>,
        samples: impl IntoIterator<Item = BlockId>,
    ) -> Self {
        let mut record = Self { work, tip, fork_height, ..Self::default() };
        record.add_samples(samples.into_iter().chain(tip));
        record
    }

    /// Returns the ends of `heights`, and the heights at doubling distances from both.
    pub fn list_sample_heights(heights: RangeInclusive<u64>) -> BTreeSet<u64> {
        let (first, last) = heights.into_inner();
        let distances = [0].into_iter().chain((0..63).map(|exponent| 1 << exponent));
        let distances = distances.take_while(|distance| first + distance <= last);
        distances.flat_map(|distance| [first + distance, last - distance]).collect()
    }

    /// Reads the blocks at `heights` that the main log of `storage` links to `descendant`. The
    /// records below a corrupt one may be of a replaced branch.
    pub fn read_linked_samples(
        storage: &impl Storage,
        mut descendant: BlockId,
        heights: &BTreeSet<u64>,
    ) -> Vec<BlockId> {
        let heights = heights.range(..=descendant.height).rev();
        let mut read_sample = |height: u64| -> Result<BlockId, StorageError> {
            while !storage.check_links(height..=height, descendant)? {}
            let hash = storage.read_headers(LogId::MAIN, height, 1)?.get(0).hash;
            descendant = BlockId { height, hash };
            Ok(descendant)
        };
        heights.map_while(|height| read_sample(*height).ok()).collect()
    }

    /// Returns the height above which a checkpoint ends the record, if the last checkpoint of the
    /// anchor is at `anchor_height`.
    pub(crate) fn get_selection_height(&self, anchor_height: u64) -> u64 {
        let is_replaced = anchor_height < self.checkpoint_height;
        self.fork_height.max(if is_replaced { 0 } else { self.checkpoint_height })
    }

    /// Beyond the limit, drops the samples that are closest to their neighbors, except at the fork.
    pub(crate) fn add_samples(&mut self, samples: impl IntoIterator<Item = BlockId>) {
        self.samples.extend(samples);
        self.samples.sort_unstable_by_key(|block| block.height);
        self.samples.dedup_by_key(|block| block.height);
        let fork_heights = self.fork_height..=self.fork_height + 1;
        while self.samples.len() > Self::MAX_SAMPLE_COUNT {
            let windows = self.samples.windows(3).enumerate();
            let densest = windows.min_by_key(|(_, it)| {
                (fork_heights.contains(&it[1].height), it[2].height - it[0].height)
            });
            self.samples.remove(densest.map_or(0, |(index, _)| index + 1));
        }
    }

    /// Adds the samples of `main` up to `shared_height`, up to which this chain has its blocks.
    pub fn inherit_samples(&mut self, main: &Self, shared_height: u64) {
        self.add_samples(main.samples.iter().copied().filter(|it| it.height <= shared_height));
    }

    /// Returns the height of the last sample for which `is_on_main` holds, or 0.
    pub fn find_shared_height(
        &self,
        is_on_main: impl Fn(BlockId) -> Result<bool, StorageError>,
    ) -> Result<u64, StorageError> {
        let (mut samples, mut height) = (self.samples.clone(), 0);
        while !samples.is_empty() {
            let index = samples.len() / 2;
            match is_on_main(samples[index]) {
                Ok(true) => {
                    (height, samples) = (samples[index].height, samples.split_off(index + 1))
                }
                Ok(false) => samples.truncate(index),
                Err(StorageError::Corrupt { .. }) => _ = samples.remove(index),
                Err(error) => return Err(error),
            }
        }
        Ok(height)
    }

    /// Returns a record that lasts at least as long as `self` and `other`, and stops their commits.
    pub fn merge_with(mut self, other: Self) -> Self {
        self.samples.retain(|block| other.samples.contains(block));
        let fork_height = self.get_selection_height(u64::MAX);
        Self {
            work: self.work.max(other.work),
            tip: None,
            samples: self.samples,
            fork_height: fork_height.max(other.get_selection_height(u64::MAX)),
            checkpoint_height: 0,
            ends_at_signed_block: self.ends_at_signed_block && other.ends_at_signed_block,
        }
    }

    fn has_same_chain(&self, other: &Self) -> bool {
        self == other || (self.tip.is_some() && self.tip == other.tip)
    }

    /// Returns the height of the last sample that `other` has too.
    fn find_common_height(&self, other: &Self) -> Option<u64> {
        let block = self.samples.iter().rfind(|block| other.samples.binary_search(block).is_ok());
        block.map(|block| block.height)
    }

    /// Adds this record to `records`, unless one has its tip. Beyond [`ChainRecord::MAX_COUNT`] two are
    /// merged, since dropping one would let a liar evict the honest chain: those with the highest common
    /// block, which most likely share any invalid one.
    pub fn insert_into(self, records: &mut Vec<Self>) {
        match records.iter_mut().find(|it| it.has_same_chain(&self)) {
            Some(known) => known.add_samples(self.samples),
            None => records.push(self),
        }
        if records.len() > Self::MAX_COUNT {
            let pairs =
                (0..records.len()).flat_map(|right| (0..right).map(move |left| (left, right)));
            let closest = pairs.max_by_key(|&(left, right)| {
                let (left, right) = (&records[left], &records[right]);
                (left.find_common_height(right), Reverse(left.work.max(right.work)))
            });
            let (left, right) = closest.expect("there are several records");
            records[left] = records.remove(right).merge_with(records[left].clone());
        }
        records.sort_by_key(|record| Reverse(record.work));
    }
}

impl DeepFork {
    /// Adds a record of this chain to `records`, unless it is the summary of one of them. The chain
    /// has those of the main log's `blocks` that are not above its fork.
    pub(crate) fn insert_into(self, records: &mut Vec<ChainRecord>, blocks: &[BlockId]) {
        if records.iter().all(|record| record.work != self.work) {
            let samples = blocks.iter().copied().filter(|it| it.height <= self.fork_height);
            let record = ChainRecord::new(self.fork_height, self.work, None, samples);
            ChainRecord { ends_at_signed_block: true, ..record }.insert_into(records);
        }
    }
}

impl CommitState {
    /// Returns `chain_records`, with one for `deep_fork` if it has none: if release 0.3.0 wrote it, or
    /// its chain was ahead of the clock. With `is_signer`, the fork of the sources gets none.
    pub(crate) fn list_chain_records(&self, is_signer: bool) -> Vec<ChainRecord> {
        let mut records = self.chain_records.clone();
        let source_fork_work = self.signer.source_fork_work.filter(|_| is_signer);
        if let Some(fork) = self.deep_fork.filter(|fork| Some(fork.work) != source_fork_work) {
            fork.insert_into(&mut records, &[self.committed, self.released, self.limit]);
        }
        records
    }

    /// Records the rivals and the tips of sources that leave `main` above its cut. The cut lowers their
    /// forks, so a checkpoint or a signed block that they have would seem to exclude them.
    pub fn add_branches_of(&mut self, main: &ChainRecord) {
        let rivals = self.rivals.iter().map(|it| (it.fork_height, it.work, it.tip));
        let tips =
            self.signer.source_tips.iter().map(|(_, tip)| tip).filter(|it| it.fork != it.block);
        let tips =
            tips.map(|it| (it.fork.height, it.work, Some(it.block).filter(|id| id.height > 0)));
        let branches = rivals.chain(tips).filter(|(height, ..)| *height > main.fork_height);
        for (height, work, tip) in branches.collect::<Vec<_>>() {
            let mut record = ChainRecord { work, tip, samples: Vec::from_iter(tip), ..*main };
            record.inherit_samples(main, height);
            let samples = tip.and_then(|tip| self.rival_samples.get(&tip));
            record.add_samples(samples.into_iter().flat_map(|it| it.iter().copied()));
            self.add_chain_record(record);
        }
    }

    /// Makes commits wait for the chain of `record`, whose headers leave the main log.
    pub fn add_lost_chain(&mut self, record: ChainRecord) {
        let fork =
            DeepFork { fork_height: record.get_selection_height(u64::MAX), work: record.work };
        if fork.work > self.deep_fork.map_or(Work::ZERO, |known| known.work) {
            (self.chain_records, self.deep_fork) = (self.list_chain_records(false), Some(fork));
            record.insert_into(&mut self.chain_records);
        } else {
            self.add_chain_record(record);
        }
    }

    /// Removes the record of the chain of `ended`, and its summary.
    pub fn remove_chain_record(&mut self, ended: &ChainRecord) {
        let is_ended = |it: &mut ChainRecord| it.has_same_chain(ended);
        if self.chain_records.extract_if(.., is_ended).next().is_some() {
            self.deep_fork.take_if(|fork| fork.work == ended.work);
        }
    }

    /// Like [`CommitState::add_lost_chain`], but leaves `deep_fork`, since a heavier chain follows.
    pub fn add_chain_record(&mut self, record: ChainRecord) {
        if !record.work.is_zero() {
            self.chain_records = self.list_chain_records(true);
            record.insert_into(&mut self.chain_records);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BlockHash;

    fn create_block(height: u64) -> BlockId {
        BlockId { height, hash: BlockHash([1; 32]) }
    }

    #[test]
    fn overflow_merges_the_closest_records_into_a_bound() {
        let mut records = Vec::new();
        for height in 10..50 {
            let (work, tip) = (Work::from(height), Some(create_block(height)));
            let samples = [5, if height == 10 { 5 } else { 6 }].map(create_block);
            ChainRecord::new(100 - height, work, tip, samples).insert_into(&mut records);
        }
        assert_eq!(records.len(), ChainRecord::MAX_COUNT);
        assert_eq!(records.pop().unwrap().tip, Some(create_block(10)));
        let expected = ChainRecord::new(89, Work::from(19), None, [5, 6].map(create_block));
        assert_eq!(records.last(), Some(&expected));
    }

    #[test]
    fn excess_samples_leave_the_fork_and_both_ends() {
        let record = ChainRecord::new(500, Work::MAX, None, (0..1000).map(create_block));
        assert_eq!(record.samples.len(), ChainRecord::MAX_SAMPLE_COUNT);
        for height in [0, 500, 501, 999] {
            assert_eq!(record.find_shared_height(|it| Ok(it.height <= height)).unwrap(), height);
        }
    }
}
