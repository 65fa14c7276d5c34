//! The node's store, as of the start of an export.

use std::ops::Range;
use std::sync::Arc;

use chainsync_core::{BlockId, Chain, CommitState, HeaderRecords};
use chainsync_mirror::Tail;
use chainsync_store::Access;

use super::ExportError;
use crate::offline::export::check_disputes;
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
    pub(super) state: CommitState,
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
        Ok(Self { reader, state: recovered.state })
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

    pub(super) fn read_tail(&self) -> Result<HeaderRecords, ExportError> {
        Ok(self.reader.read_store(|store| Ok(store.read_uncommitted_headers(Tail::MAX_COUNT)?))?)
    }
}

pub(super) fn concatenate_headers(records: &HeaderRecords) -> Vec<u8> {
    records.iter().map(|record| record.header).collect::<Vec<_>>().concat()
}
