//! Fills the storage of a segment, block by block.

use chainsync_core::{Ancestor, BlockHash, Chain};
use chainsync_native::StateDigest;

use super::branch::Branch;
use super::segment::{Column, Layout};

/// Appends blocks, and keeps the values that each block takes from its parent.
pub(super) struct SegmentWriter<'a> {
    chain: &'a dyn Chain,
    layout: Layout,
    storage: &'a mut [u8],
    block_count: usize,
    hash: BlockHash,
    ancestors: Vec<Ancestor>,
    total_body_bytes: u64,
    total_work: u128,
    state: StateDigest,
}

impl<'a> SegmentWriter<'a> {
    /// Starts after the block of `parent` at `base_height`. `storage` must be all zeros.
    pub(super) fn new(
        parent: &'a Branch,
        base_height: u64,
        layout: Layout,
        storage: &'a mut [u8],
    ) -> Self {
        let chain = &*parent.rules().chain;
        Self {
            chain,
            layout,
            storage,
            block_count: 0,
            hash: parent.get_hash(base_height),
            ancestors: parent.list_ancestors(base_height),
            total_body_bytes: parent.get_total_body_bytes(base_height),
            total_work: parent.get_total_work(base_height).saturating_to(),
            state: StateDigest(parent.get_state_digest(base_height)),
        }
    }

    /// Appends a block. `write_header` gets the parent's hash, the ancestors and the space for
    /// the header, and returns the header's hash.
    pub(super) fn append_block(
        &mut self,
        body_length: usize,
        body_digest: u64,
        write_header: impl FnOnce(BlockHash, &[Ancestor], &mut [u8]) -> BlockHash,
    ) {
        let (index, context_depth) = (self.block_count, self.chain.context_depth());
        self.block_count += 1;
        let entry = &mut self.storage[self.layout.locate_entry(Column::Header, index)];
        let header = &mut entry[..self.chain.header_length()];
        self.hash = write_header(self.hash, &self.ancestors, header);
        let fields = self.chain.parse_header(header);
        if self.ancestors.len() >= 2 * context_depth {
            self.ancestors.drain(..context_depth);
        }
        self.ancestors.push(fields.into());
        let work = self.chain.compute_work(fields.difficulty).saturating_to();
        self.total_work = self.total_work.saturating_add(work);
        self.total_body_bytes += body_length as u64;
        self.state = self.state.fold_block(&self.hash, body_digest);
        self.layout.write_hash(self.storage, index, &self.hash);
        let mut write_entry = |column, entry: &[u8]| {
            self.storage[self.layout.locate_entry(column, index)].copy_from_slice(entry);
        };
        write_entry(Column::TotalBodyBytes, &self.total_body_bytes.to_le_bytes());
        write_entry(Column::TotalWork, &self.total_work.to_le_bytes());
        write_entry(Column::StateDigest, &self.state.0);
    }

    /// Returns the header of the block at `index` in the segment.
    pub(super) fn get_header(&self, index: usize) -> &[u8] {
        &self.storage[self.layout.locate_entry(Column::Header, index)][..self.chain.header_length()]
    }

    /// Writes the frame checksums of the blocks from `first_index` on.
    pub(super) fn write_checksums(&mut self, first_index: usize, checksums: &[[u8; 4]]) {
        let indexes = first_index..first_index + checksums.len();
        self.storage[self.layout.locate_entries(Column::Checksum, indexes)]
            .copy_from_slice(checksums.as_flattened());
    }
}
