//! Reads consecutive verified blocks. It needs a store and memory, but no running node.

use std::sync::Arc;

use chainsync_core::Budget;

use crate::Block;
use crate::reader::{BlockReader, Lease, LoadError, LoadPlan};

/// One or more consecutive verified blocks. They count against the memory budget until the last
/// clone is dropped.
#[derive(Clone, Debug)]
pub struct BlockBatch(Arc<Lease>);

impl BlockBatch {
    /// The height of the first block.
    pub fn first_height(&self) -> u64 {
        self.0.bodies.first_height
    }

    /// The height of the last block.
    pub fn last_height(&self) -> u64 {
        self.0.bodies.last_height()
    }

    /// Returns the blocks in height order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Block<'_>> {
        (self.first_height()..=self.last_height()).map(|height| self.0.bodies.get_block(height))
    }
}

/// Blocks that are located, but not yet read. The end of one plan is the start of the next, so plans
/// are made in sequence; their loads may run in parallel.
#[derive(Debug)]
pub(crate) struct RangePlan {
    first_height: u64,
    plan: LoadPlan,
}

impl RangePlan {
    /// Locates from 1 to `max_count` blocks, which fit in `max_length` bytes if there are several.
    /// They are linked to one another, and as far as they are committed, to the commit record.
    pub(crate) fn new(
        reader: &BlockReader,
        first_height: u64,
        max_count: usize,
        max_length: usize,
    ) -> Result<Self, LoadError> {
        Self::locate_blocks(reader, first_height, max_count, max_length).or_else(|error| {
            let count = count_intact_blocks(reader, first_height, max_count, error)?;
            Self::new(reader, first_height, count, max_length)
        })
    }

    fn locate_blocks(
        reader: &BlockReader,
        first_height: u64,
        max_count: usize,
        max_length: usize,
    ) -> Result<Self, LoadError> {
        // This precedes the read, so that a header that is repaired in between is not the stale one.
        let committed = reader.read_store(|store| Ok(store.get_commit_state().committed))?;
        reader.check_ancestry(committed.height.min(first_height + max_count as u64 - 1))?;
        let plan = LoadPlan::new(reader, first_height, max_count, max_length)?;
        // A store that is open for reading only does not check these links.
        let pairs = plan.headers().iter().zip(plan.headers().iter().skip(1));
        for ((parent, child), height) in pairs.zip(first_height..) {
            if reader.chain.parse_header(child.header).parent != parent.hash {
                return Err(LoadError::CorruptHeader { height });
            }
        }
        Ok(Self { first_height, plan })
    }

    #[cfg(feature = "mirrors")]
    pub(crate) fn headers(&self) -> &chainsync_core::HeaderRecords {
        self.plan.headers()
    }

    #[cfg(feature = "mirrors")]
    pub(crate) fn iter_body_lengths(&self) -> impl Iterator<Item = u32> {
        self.plan.get_body_ranges().iter().map(|range| range.len() as u32)
    }

    /// The height after the last block.
    pub(crate) fn end_height(&self) -> u64 {
        self.first_height + self.plan.block_count() as u64
    }

    /// Reads and verifies the blocks, or those below the first damaged one. Leaves `spare_quota`
    /// bytes of `quota` free.
    pub(crate) fn load(
        self,
        reader: &BlockReader,
        (quota, spare_quota): (&Budget, usize),
    ) -> Result<BlockBatch, LoadError> {
        let (first_height, count) = (self.first_height, self.plan.block_count());
        match Lease::load(reader, self.plan, (quota, spare_quota)) {
            Ok(lease) => Ok(BlockBatch(Arc::new(lease))),
            Err(error) => {
                let count = count_intact_blocks(reader, first_height, count, error)?;
                Self::new(reader, first_height, count, usize::MAX)?
                    .load(reader, (quota, spare_quota))
            }
        }
    }
}

/// Returns how many of `count` blocks precede the damage that `error` names, or `error` if none does.
fn count_intact_blocks(
    reader: &BlockReader,
    first_height: u64,
    count: usize,
    error: LoadError,
) -> Result<usize, LoadError> {
    match error {
        LoadError::CorruptHeader { height } | LoadError::CorruptBody { height, .. }
            if (first_height + 1..first_height + count as u64).contains(&height) =>
        {
            reader.report_error(&error);
            Ok((height - first_height) as usize)
        }
        _ => Err(error),
    }
}
