//! The blocks above the commit limit that an executor has taken.

use std::collections::VecDeque;

use chainsync_core::{BlockHash, BlockId};

use super::Block;
use crate::reader::{BlockReader, LoadError};

/// Returns whether `block` is on the selected chain.
pub(super) fn is_selected(reader: &BlockReader, block: BlockId) -> Result<bool, LoadError> {
    let hash = match reader.read_headers(block.height, 1) {
        Err(LoadError::Missing { .. }) => return Ok(false),
        records => records?.get(0).hash,
    };
    reader.check_ancestry(block.height)?;
    Ok(hash == block.hash)
}

/// Consecutive, linked blocks on top of the executor's last confirmed one.
#[derive(Debug, Default)]
pub(super) struct UnconfirmedBlocks {
    /// Each block with the hash of its parent.
    blocks: VecDeque<(BlockId, BlockHash)>,
}

impl UnconfirmedBlocks {
    /// The height below the first of these blocks, if there are any.
    pub(super) fn get_base_height(&self) -> Option<u64> {
        self.blocks.front().map(|(block, _)| block.height - 1)
    }

    /// Returns whether `blocks` extend these, on the selected chain. A reorg can replace loaded
    /// blocks at any time.
    pub(super) fn is_extended_by(
        &self,
        reader: &BlockReader,
        blocks: &[Block<'_>],
    ) -> Result<bool, LoadError> {
        let mut hash = self.blocks.back().map(|(block, _)| block.hash);
        let is_linked = blocks.iter().all(|block| {
            let parent = reader.chain.parse_header(block.header).parent;
            hash.replace(block.hash).is_none_or(|hash| hash == parent)
        });
        Ok(is_linked && blocks.last().map_or(Ok(true), |block| is_selected(reader, block.id()))?)
    }

    pub(super) fn extend(&mut self, reader: &BlockReader, blocks: &[Block<'_>]) {
        let link = |block: &Block<'_>| (block.id(), reader.chain.parse_header(block.header).parent);
        self.blocks.extend(blocks.iter().map(link));
    }

    pub(super) fn find_block(&self, height: u64) -> Option<BlockId> {
        let index = height.checked_sub(self.get_base_height()? + 1)?;
        self.blocks.get(index as usize).map(|(block, _)| *block)
    }

    pub(super) fn contains(&self, block: BlockId) -> bool {
        self.blocks.iter().any(|(id, _)| *id == block)
    }

    /// Removes the blocks above `height`.
    pub(super) fn truncate(&mut self, height: u64) {
        self.blocks.retain(|(block, _)| block.height <= height);
    }

    /// Removes the blocks up to `height`, and returns the last of them.
    pub(super) fn remove_confirmed(&mut self, height: u64) -> Option<BlockId> {
        let count = self.blocks.partition_point(|(block, _)| block.height <= height);
        self.blocks.drain(..count).next_back().map(|(block, _)| block)
    }

    /// Returns the parent of the first block that the selected chain lacks, if it lacks any.
    pub(super) fn find_fork(&self, reader: &BlockReader) -> Result<Option<BlockId>, LoadError> {
        let mut fork = None;
        for &(block, parent) in self.blocks.iter().rev() {
            if is_selected(reader, block)? {
                break;
            }
            fork = Some(BlockId { height: block.height - 1, hash: parent });
        }
        Ok(fork)
    }
}
