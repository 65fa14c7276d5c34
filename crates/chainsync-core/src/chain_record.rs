//! The durable memory of a verified chain, which outlasts its headers.
//!
//! No field is relative to the main log, so no reorg, crash or rewind makes a record false.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Anchor, BlockId, Chain, LogId, Storage, StorageError, Work};

/// Why the work of a recorded chain counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChainOrigin {
    /// The node has verified the chain, and it counts whichever peer had it.
    AnyPeer,
    /// A signer's source had it. The value is a hash of the item of `sources`, and all discovered
    /// peers share one.
    Source(u32),
    /// It was the main log when the node became a signer, so any source may have had it.
    UnknownSource,
    /// It contradicts the signed block, and a source had it while no connected one had that block.
    ForkedSources,
}

/// A verified chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainRecord {
    /// Why it counts.
    pub origin: ChainOrigin,
    /// Its last header, unless corruption has destroyed that hash or an old store lacks it. A record
    /// that stands for several chains has none, the most work among them, and their common blocks.
    pub tip: Option<BlockId>,
    /// Its total work.
    pub work: Work,
    /// Some of its blocks in ascending order, `tip` included. At most
    /// [`ChainRecord::MAX_SAMPLE_COUNT`].
    pub samples: Vec<BlockId>,
    /// The height up to which peers had confirmed it when it left the main log, until it returns.
    #[serde(default)]
    pub confirmed_height: u64,
}

/// Where a recorded chain leaves the main log, as far as its samples show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ForkBounds {
    /// The height of the last sample that the main log has, or 0.
    pub shared_height: u64,
    /// The height of the first sample in whose position the main log has another block.
    pub differing_height: Option<u64>,
}

impl ForkBounds {
    /// Whether the chain is proven to lack the main log's block at `height`.
    pub fn lacks_block(self, height: u64) -> bool {
        self.differing_height.is_some_and(|it| it <= height)
    }

    /// Whether `shared_height` is the height of the fork, and not only a lower bound.
    pub fn is_exact(self) -> bool {
        self.lacks_block(self.shared_height + 1)
    }
}

/// What an operator sees of a [`ChainRecord`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainSummary {
    /// See [`ChainRecord::origin`].
    pub origin: ChainOrigin,
    /// See [`ChainRecord::tip`].
    pub tip: Option<BlockId>,
    /// See [`ChainRecord::work`].
    pub work: Work,
    /// Where it leaves the main log.
    pub fork: ForkBounds,
    /// Its block at [`ForkBounds::differing_height`].
    pub differing_block: Option<BlockId>,
}

impl ChainSummary {
    /// Iterates over those of `chains` that may contradict the main log's block at `height`, and
    /// outweigh every one that has it. A rewind leaves such a one. `chains` has the heaviest first.
    pub fn iter_rivals(
        chains: impl Iterator<Item = Self> + Clone,
        height: u64,
    ) -> impl Iterator<Item = Self> {
        let own_work = chains.clone().find(|it| it.fork.shared_height >= height).map(|it| it.work);
        chains.take_while(move |it| Some(it.work) > own_work)
    }

    /// Returns the `--checkpoint` of the `chainsync fleet rewind` that switches to this chain.
    pub fn format_checkpoint(&self, chain: &dyn Chain) -> String {
        let format_block = |it: BlockId| format!("{}:{}", it.height, chain.format_hash(&it.hash));
        self.differing_block.map_or("HEIGHT:HASH".into(), format_block)
    }

    /// Returns the argument of `chainsync chain-records remove` that selects this chain.
    pub fn format_tip(&self, chain: &dyn Chain) -> String {
        self.tip.map_or("unknown".into(), |tip| chain.format_hash(&tip.hash))
    }
}

impl ChainRecord {
    /// Bounds the records of one origin whose tips are not in the main log.
    pub const MAX_COUNT: usize = 32;
    /// Bounds [`ChainRecord::samples`].
    pub const MAX_SAMPLE_COUNT: usize = 256;

    /// Returns a record of [`ChainOrigin::AnyPeer`].
    pub fn new(
        work: Work,
        tip: Option<BlockId>,
        samples: impl IntoIterator<Item = BlockId>,
    ) -> Self {
        let mut record = Self {
            origin: ChainOrigin::AnyPeer,
            tip,
            work,
            samples: Vec::new(),
            confirmed_height: 0,
        };
        record.add_samples(tip.into_iter().chain(samples), 0);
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

    /// Adds blocks of this chain. Beyond the limit, drops the samples that are closest to their
    /// neighbors, except those at `fork_height` and the next height.
    pub fn add_samples(&mut self, samples: impl IntoIterator<Item = BlockId>, fork_height: u64) {
        self.samples.extend(samples);
        self.samples.sort_by_key(|block| block.height);
        self.samples.dedup_by_key(|block| block.height);
        let fork_heights = fork_height..=fork_height + 1;
        while self.samples.len() > Self::MAX_SAMPLE_COUNT {
            let windows = self.samples.windows(3).enumerate();
            let densest = windows.min_by_key(|(_, it)| {
                (fork_heights.contains(&it[1].height), it[2].height - it[0].height)
            });
            self.samples.remove(densest.map_or(0, |(index, _)| index + 1));
        }
    }

    /// Precedes a cut of the main log, which is `main`, above the start of `shared_heights`. This chain
    /// has its blocks up to their end.
    pub fn inherit_samples(&mut self, main: &Self, shared_heights: RangeInclusive<u64>) {
        let samples = main.samples.iter().copied().filter(|it| shared_heights.contains(&it.height));
        self.add_samples(samples, *shared_heights.start());
    }

    /// Returns the height of the first sample that contradicts a checkpoint of `anchor`.
    pub fn find_excluded_height(&self, anchor: &Anchor) -> Option<u64> {
        let is_excluded =
            |it: &&BlockId| anchor.checkpoints.get(&it.height).is_some_and(|hash| *hash != it.hash);
        self.samples.iter().find(is_excluded).map(|it| it.height)
    }

    /// Returns the height of the last sample that `other` has too, or 0.
    pub fn find_common_height(&self, other: &Self) -> u64 {
        let block = self.samples.iter().rfind(|block| other.samples.binary_search(block).is_ok());
        block.map_or(0, |block| block.height)
    }

    /// Bisects the samples against a main log that ends at `tip_height`. A corrupt header proves nothing.
    pub fn compare_with_log(
        &self,
        tip_height: u64,
        is_on_main: impl Fn(BlockId) -> Result<bool, StorageError>,
    ) -> Result<ForkBounds, StorageError> {
        let mut samples = Vec::from_iter(self.samples.iter().filter(|it| it.height <= tip_height));
        let mut fork = ForkBounds::default();
        while !samples.is_empty() {
            let index = samples.len() / 2;
            let sample = *samples.remove(index);
            match is_on_main(sample) {
                Ok(true) => {
                    (fork.shared_height, samples) = (sample.height, samples.split_off(index))
                }
                Ok(false) => {
                    fork.differing_height = Some(sample.height);
                    samples.truncate(index);
                }
                Err(StorageError::Corrupt { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(fork)
    }

    /// Returns the summary of this chain, which leaves the main log within `fork`.
    pub fn to_summary(&self, fork: ForkBounds) -> ChainSummary {
        let differing_block =
            self.samples.iter().copied().find(|it| Some(it.height) == fork.differing_height);
        ChainSummary { origin: self.origin, tip: self.tip, work: self.work, fork, differing_block }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn excess_samples_leave_the_fork_and_both_ends() {
        let mut record = ChainRecord::new(Work::MAX, None, []);
        record.add_samples((0..1000).map(|height| BlockId { height, ..BlockId::default() }), 500);
        assert_eq!(record.samples.len(), ChainRecord::MAX_SAMPLE_COUNT);
        for height in [0, 500, 501, 999] {
            let fork = record.compare_with_log(999, |it| Ok(it.height <= height)).unwrap();
            assert_eq!(fork.shared_height, height);
        }
    }
}
