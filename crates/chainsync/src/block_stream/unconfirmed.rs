//! Reads blocks that a reorg may replace, and finds those that it has replaced.

use std::collections::VecDeque;

use chainsync_core::BlockId;

use super::{BlockEvent, Tips};
use crate::ReadError;
use crate::driver::Control;
use crate::reader::LoadError;

/// A deeper reorg reverts all of a client's unconfirmed blocks.
const MAX_RECENT_COUNT: usize = 512;
/// Leaves recent blocks in the list if most of a batch is taken back.
const MAX_BATCH_COUNT: u64 = MAX_RECENT_COUNT as u64 / 2;

/// The chain that a client has.
#[derive(Clone, Debug)]
pub(super) struct ClientChain {
    /// The client's blocks up to this height are committed ones.
    committed_height: u64,
    /// The last of its other blocks. Empty only if there is none, or before the first read.
    recent: VecDeque<BlockId>,
    /// The offered tip at the last comparison.
    checked_tip: Option<BlockId>,
}

impl ClientChain {
    /// Assumes that the client has the node's present blocks below `next_height`.
    pub(super) fn new(next_height: u64, tips: Tips) -> Self {
        let committed_height = tips.committed_height.min(next_height.saturating_sub(1));
        Self { committed_height, recent: VecDeque::new(), checked_tip: None }
    }

    /// Whether every block of the client, which are those below `next_height`, is a committed one.
    pub(super) fn is_committed(&self, next_height: u64) -> bool {
        next_height <= self.committed_height + 1
    }

    /// Whether the client is known to need no revert at `tips`.
    pub(super) fn is_checked(&self, next_height: u64, tips: Tips) -> bool {
        self.is_committed(next_height) || self.checked_tip == Some(tips.offered)
    }

    /// Records that the client has the committed blocks up to `height`.
    pub(super) fn extend_committed(&mut self, height: u64) {
        self.committed_height = height;
        self.recent.retain(|block| block.height > height);
    }

    /// Removes the blocks above `height`.
    pub(super) fn truncate(&mut self, height: u64) {
        self.committed_height = self.committed_height.min(height);
        self.recent.retain(|block| block.height <= height);
    }

    /// Returns a revert, or up to `max_length` bytes of the first of `heights`, or `None` if the client
    /// must wait for other `tips`. Blocks on the disk.
    pub(super) fn read_event(
        &mut self,
        control: &Control,
        tips: Tips,
        heights: std::ops::Range<u64>,
        max_length: usize,
    ) -> Result<Option<BlockEvent>, ReadError> {
        let last_height = heights.start - 1;
        if self.checked_tip.is_none() {
            let count = (last_height - self.committed_height).min(MAX_RECENT_COUNT as u64);
            self.recent = read_block_ids(control, heights.start - count, count as usize)?.into();
        }
        self.checked_tip = Some(tips.offered);
        let fork = self.find_fork(control, tips)?;
        if fork.height < last_height {
            self.truncate(fork.height);
            return Ok(Some(BlockEvent::Revert(fork)));
        }
        self.extend_committed(last_height.min(tips.committed_height));
        if heights.is_empty() {
            return Ok(None);
        }
        let max_count = (heights.end - heights.start).min(MAX_BATCH_COUNT) as usize;
        let result = control.read_batch(heights.start, max_count, max_length);
        // The main log changes before the status does, and its new blocks may not be offered.
        if read_block_ids(control, tips.offered.height, 1)? != [tips.offered] {
            return Ok(None);
        }
        let batch = result?;
        let parent = batch.iter().next().map(|it| control.chain().parse_header(it.header).parent);
        if parent != Some(fork.hash) {
            return Ok(None);
        }
        self.recent.extend(batch.iter().map(|block| block.id()));
        self.recent.drain(..self.recent.len().saturating_sub(MAX_RECENT_COUNT));
        self.extend_committed(batch.last_height().min(tips.committed_height));
        Ok(Some(BlockEvent::Blocks(batch)))
    }

    /// Returns the client's last block that is known to be offered.
    fn find_fork(&self, control: &Control, tips: Tips) -> Result<BlockId, ReadError> {
        for block in self.recent.iter().rev().filter(|it| it.height <= tips.offered.height) {
            if read_block_ids(control, block.height, 1)? == [*block] {
                return Ok(*block);
            }
        }
        Ok(control.read_header(self.committed_height)?.id)
    }
}

/// Reads `count` blocks of the main log, or none if it is shorter.
fn read_block_ids(
    control: &Control,
    first_height: u64,
    count: usize,
) -> Result<Vec<BlockId>, ReadError> {
    match (count > 0).then(|| control.reader().read_headers(first_height, count)) {
        Some(Ok(records)) => {
            let blocks = records.iter().zip(first_height..);
            Ok(blocks.map(|(record, height)| BlockId { height, hash: record.hash }).collect())
        }
        None | Some(Err(LoadError::Missing { .. })) => Ok(Vec::new()),
        Some(Err(error)) => Err(control.convert_error(error, first_height)),
    }
}
