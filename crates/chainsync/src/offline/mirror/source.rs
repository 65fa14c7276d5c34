//! The node's store, as of the start of an export.

use std::ops::Range;
use std::sync::Arc;

use chainsync_core::{
    Anchor, BlockHash, BlockId, BlockSignature, Chain, CommitState, HeaderRecords,
};
use chainsync_mirror::Tail;
use chainsync_store::Access;

use super::ExportError;
use crate::offline::StorePaths;
use crate::offline::anchored_store::{TrustedCommit, find_trusted_commit, open_anchored_store};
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
    /// Whether a quorum's signatures cover that block.
    is_signed: bool,
}

impl Source {
    /// Fails if `anchor` or the store's evidence contradicts its commits, which a mirror could never
    /// undo. The export ends at the last commit that `anchor` accepts.
    pub(super) fn open(
        chain: Arc<dyn Chain>,
        anchor: &Anchor,
        paths: StorePaths<'_>,
        memory_budget: usize,
    ) -> Result<Self, ExportError> {
        let (store, state) = open_anchored_store(&*chain, anchor, paths, Access::Snapshot)?;
        let TrustedCommit { height, is_signed } = find_trusted_commit(&*chain, anchor, &store)?;
        let reader = Arc::new(BlockReader::without_node(chain, store, memory_budget)?);
        let unsigned_count = state.committed.height - height;
        let mut source = Self { reader, state, unsigned_count, is_signed };
        if unsigned_count > 0 {
            source.state.committed = BlockId { height, hash: source.read_hash(height)? };
        }
        Ok(source)
    }

    /// Whether the export has all commits, except those that a signer makes ahead of its quorum.
    pub(super) fn is_complete(&self) -> bool {
        self.unsigned_count == 0 || (self.is_signed && self.state.signer.is_from_signer)
    }

    /// Iterates over the stored commit signatures, of any branch.
    pub(super) fn iter_signatures(&self) -> impl Iterator<Item = BlockSignature> {
        let side_signatures = self.state.signer.signed_branches.iter().map(|it| it.signature);
        self.state.signatures.iter().copied().chain(side_signatures)
    }

    /// Every committed block from this height has its body.
    pub(super) fn get_first_body_height(&self) -> u64 {
        self.state.first_body_height.min(self.state.committed.height + 1)
    }

    pub(super) fn has_committed(&self, block: BlockId) -> Result<bool, ExportError> {
        Ok(block.height <= self.state.committed.height
            && self.read_hash(block.height)? == block.hash)
    }

    pub(super) fn read_hash(&self, height: u64) -> Result<BlockHash, ExportError> {
        Ok(self.read_headers(height..height + 1)?.get(0).hash)
    }

    /// Reads committed headers that are linked to the commit record.
    pub(super) fn read_headers(&self, heights: Range<u64>) -> Result<HeaderRecords, ExportError> {
        self.reader.read_store(|store| {
            while !store.check_committed_links(heights.start..=heights.end - 1)? {}
            Ok(())
        })?;
        Ok(self.reader.read_headers(heights.start, (heights.end - heights.start) as usize)?)
    }

    /// Returns the adjacent headers above the last block to export.
    pub(super) fn read_tail(&self) -> Result<Vec<u8>, ExportError> {
        let (chain, tip) = (&self.reader.chain, self.state.committed);
        let count = self.unsigned_count.min(Tail::MAX_COUNT);
        let mut headers = match count {
            0 => Vec::new(),
            _ => concatenate_headers(&self.read_headers(tip.height + 1..tip.height + 1 + count)?),
        };
        let uncommitted = self
            .reader
            .read_store(|store| Ok(store.read_uncommitted_headers(Tail::MAX_COUNT - count)?))?;
        headers.extend(concatenate_headers(&uncommitted));
        // A follower's main log ends at the signed block, below the signatures that complete its quorum.
        let length = chain.header_length();
        let hash =
            headers.rchunks_exact(length).next().map_or(tip.hash, |it| chain.hash_header(it));
        let branches = self.state.signer.signed_branches.iter().map(|it| &*it.headers);
        let extensions = branches.filter(|it| {
            it.get(..length).is_some_and(|header| chain.parse_header(header).parent == hash)
        });
        headers.extend(extensions.max_by_key(|it| it.len()).unwrap_or_default());
        headers.truncate(Tail::MAX_COUNT as usize * length);
        Ok(headers)
    }
}

pub(super) fn concatenate_headers(records: &HeaderRecords) -> Vec<u8> {
    records.iter().map(|record| record.header).collect::<Vec<_>>().concat()
}
