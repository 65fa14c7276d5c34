//! The interface of the parallel stage.

use std::ops::Range;

use super::Block;

/// One of the parts into which [`Preparer::count_parts`] divides a block.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct BlockPart<'a> {
    /// The whole block.
    pub block: Block<'a>,
    /// The index of this part, below `count`.
    pub index: usize,
    /// The number of parts of `block`.
    pub count: usize,
    /// Whether `block` is known to be a checkpoint or an ancestor of one.
    pub is_checkpointed: bool,
}

impl BlockPart<'_> {
    /// Returns this part's share of the block's `item_count` items, such as transactions. The
    /// ranges of all parts are consecutive and cover `0..item_count`.
    pub fn select_range(&self, item_count: usize) -> Range<usize> {
        item_count * self.index / self.count..item_count * (self.index + 1) / self.count
    }
}

/// Work that does not depend on earlier blocks, such as decoding and signature checks. The node
/// runs it on all cores, ahead of ordered execution.
///
/// A block may be prepared more than once, or prepared and never executed. So a preparer may read
/// or warm the executor's state through a shared handle, but never changes it.
pub trait Preparer: Send + Sync + 'static {
    /// The result for one part. The node does not interpret it: a failed check is a value, which
    /// the executor turns into a verdict when it reaches the block.
    type Output: Send + Sync + 'static;

    /// Returns one output for each of `parts`, in order. They need not be of consecutive blocks.
    /// A panic ends the node with an error.
    fn prepare(&self, parts: &[BlockPart<'_>]) -> Vec<Self::Output>;

    /// Returns an upper bound of the heap memory that all outputs for a body of `body_length`
    /// bytes own. The node reserves it from the memory budget before it prepares the block.
    fn estimate_heap_bytes(&self, body_length: usize) -> usize;

    /// Returns the number of parts of a body of `body_length` bytes, which different cores may
    /// prepare. 0 counts as 1.
    fn count_parts(&self, _body_length: usize) -> usize {
        1
    }

    /// The node adds waiting parts to one call of [`Preparer::prepare`] until they cover this many
    /// body bytes. A call should take from 1 to 50 ms.
    fn job_length(&self) -> usize {
        256 << 10
    }

    /// A part belongs to the partition `index % count_partitions()`. The node fills a call of
    /// [`Preparer::prepare`] from one partition of consecutive blocks, and adds parts of others only
    /// when none of that one is waiting. Use it if similar items are cheaper to prepare together.
    /// A block then waits for up to this many calls. 0 counts as 1.
    fn count_partitions(&self) -> usize {
        1
    }

    /// Whether preparing a body is about as fast as hashing it. The node then prepares it right
    /// after verification, while it is in the CPU cache. At that time the block may be outside the
    /// commit limit, and [`BlockPart::is_checkpointed`] is false.
    fn is_cheap(&self) -> bool {
        false
    }
}
