//! The node's store, as of the start of an export.

use std::ops::Range;
use std::sync::Arc;

use chainsync_core::{Anchor, BlockId, Chain, CommitState, HeaderRecords};
use chainsync_mirror::Tail;
use chainsync_store::Access;

use super::ExportError;
use crate::offline::export::{check_disputes, find_trusted_height};
use crate::offline::{OfflineError, StorePaths, open_store};
use crate::reader::{BlockReader, LoadError};

impl From<LoadError> for ExportError {
    fn from(error: LoadError) -> Self {
        match error {
            LoadError::Missing { height }
            | LoadError::CorruptHeader { height }
            | LoadError::CorruptBody { height, .. } => Self::Damaged { height },
            LoadError::NoMemory | LoadError::Closed => {
                Self::Io(std::io::ErrorKind::OutOfMemory.into())
            }
            LoadError::Io(error) => Self::Io(error),
        }
    }
}

#[derive(Debug)]
pub(super) struct Source {
    pub(super) reader: Arc<BlockReader>,
    /// Its `committed` is the last block to export, which may be below that of the store.
    pub(super) state: CommitState,
    /// The store's commits above that block.
    pub(super) unsigned_count: u64,
}

impl Source {
    /// Fails if the store has evidence against its own commits, which a mirror could never undo.
    pub(super) fn open(
        chain: Arc<dyn Chain>,
        paths: StorePaths<'_>,
        memory_budget: usize,
    ) -> Result<Self, ExportError> {
        let (store, recovered) =
            open_store(&*chain, paths, Access::Snapshot).map_err(OfflineError::from)?;
        check_disputes(&store)?;
        let reader = Arc::new(BlockReader::without_node(chain, store, memory_budget)?);
        Ok(Self { reader, state: recovered.state, unsigned_count: 0 })
    }

    /// Ends the export at the last commit that `anchor` or the quorum of its signers covers. A signer
    /// commits ahead of them, and a restore accepts no such block.
    pub(super) fn limit_to_signed_blocks(&mut self, anchor: &Anchor) -> Result<(), ExportError> {
        let height =
            self.reader.read_store(|store| Ok(find_trusted_height(store, &self.state, anchor)?))?;
        if height < self.state.committed.height {
            if height == 0 {
                return Err(OfflineError::NothingSigned.into());
            }
            let hash = self.read_headers(height..height + 1)?.get(0).hash;
            self.unsigned_count = self.state.committed.height - height;
            self.state.committed = BlockId { height, hash };
        }
        Ok(())
    }

    /// Every committed block from this height has its body.
    pub(super) fn get_first_body_height(&self) -> u64 {
        self.state.first_body_height.min(self.state.committed.height + 1)
    }

    pub(super) fn has_committed(&self, block: BlockId) -> Result<bool, ExportError> {
        Ok(block.height <= self.state.committed.height
            && self.read_headers(block.height..block.height + 1)?.get(0).hash == block.hash)
    }

    /// Reads committed headers that are linked to the commit record.
    pub(super) fn read_headers(&self, heights: Range<u64>) -> Result<HeaderRecords, ExportError> {
        self.reader.read_store(|store| {
            while !store.check_committed_links(heights.start..=heights.end - 1)? {}
            Ok(())
        })?;
        Ok(self.reader.read_headers(heights.start, (heights.end - heights.start) as usize)?)
    }

    /// Returns the headers above the last block to export.
    pub(super) fn read_tail(&self) -> Result<HeaderRecords, ExportError> {
        let first_height = self.state.committed.height + 1;
        let count = self.unsigned_count.min(Tail::MAX_COUNT);
        let uncommitted = self
            .reader
            .read_store(|store| Ok(store.read_uncommitted_headers(Tail::MAX_COUNT - count)?))?;
        if count == 0 {
            return Ok(uncommitted);
        }
        let mut records = self.read_headers(first_height..first_height + count)?;
        uncommitted.iter().for_each(|record| records.push(record));
        Ok(records)
    }
}

pub(super) fn concatenate_headers(records: &HeaderRecords) -> Vec<u8> {
    records.iter().map(|record| record.header).collect::<Vec<_>>().concat()
}
