//! A run of consecutive blocks, stored as one array per field in a file or in memory.

use std::ops::Range;

use bytes::Bytes;
use chainsync_core::BlockHash;

use super::payments::SignedBodies;
use super::random::derive_seed;
use super::rules::{BodySpec, Rules};

/// The arrays of a segment, in storage order. Integers are little-endian.
#[derive(Clone, Copy, Debug)]
pub(super) enum Column {
    /// Headers as they appear in a reply.
    Header,
    Hash,
    /// Body bytes from genesis through this block.
    TotalBodyBytes,
    /// Work from genesis through this block.
    TotalWork,
    /// The built-in executor's state after this block.
    StateDigest,
    /// The frame checksum of the body.
    Checksum,
}

/// The offsets of a segment's arrays.
#[derive(Clone, Copy, Debug)]
pub(super) struct Layout {
    pub(super) count: usize,
    widths: [usize; 6],
    /// Size of the open-addressing table from hash to index + 1 that follows the columns.
    slot_count: usize,
}

impl Layout {
    pub(super) fn new(rules: &Rules, count: usize) -> Self {
        let capabilities = rules.protocol.capabilities();
        // A protocol with skeletons sends heights in its requests, so it needs no table.
        let slot_count = if capabilities.skeletons { 0 } else { (2 * count).next_power_of_two() };
        Self { count, widths: [capabilities.header_stride, 32, 8, 16, 32, 4], slot_count }
    }

    /// Returns the byte range of the entries `indexes` of `column`.
    pub(super) fn locate_entries(&self, column: Column, indexes: Range<usize>) -> Range<usize> {
        let start = self.widths[..column as usize].iter().sum::<usize>() * self.count;
        let width = self.widths[column as usize];
        start + indexes.start * width..start + indexes.end * width
    }

    /// Returns the byte range of one entry of `column`.
    pub(super) fn locate_entry(&self, column: Column, index: usize) -> Range<usize> {
        self.locate_entries(column, index..index + 1)
    }

    fn compute_table_offset(&self) -> usize {
        self.widths.iter().sum::<usize>() * self.count
    }

    pub(super) fn compute_length(&self) -> usize {
        self.compute_table_offset() + 4 * self.slot_count
    }

    /// Returns the offsets of the table slots that may hold `hash`, in probe order.
    fn iterate_slots(&self, hash: &BlockHash) -> impl Iterator<Item = usize> + use<> {
        let first = u32::from_le_bytes(read_array(&hash.0[8..])) as usize;
        let (offset, slot_count) = (self.compute_table_offset(), self.slot_count);
        (0..slot_count).map(move |step| offset + 4 * ((first + step) % slot_count))
    }

    /// Writes the hash of the block at `index`, and enters it in the table.
    pub(super) fn write_hash(&self, storage: &mut [u8], index: usize, hash: &BlockHash) {
        storage[self.locate_entry(Column::Hash, index)].copy_from_slice(&hash.0);
        let is_free = |offset: &usize| read_array(&storage[*offset..]) == [0; 4];
        if let Some(offset) = self.iterate_slots(hash).find(is_free) {
            storage[offset..][..4].copy_from_slice(&(index as u32 + 1).to_le_bytes());
        }
    }
}

pub(super) fn read_array<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    *bytes.first_chunk().expect("the layout fixes the width of each entry")
}

/// Where the bodies of a segment come from.
#[derive(Clone, Debug)]
pub(super) enum BodySource {
    /// They are derived on demand.
    Derived(BodySeed),
    /// They were generated from the seed ahead of the run.
    Signed(BodySeed, SignedBodies),
    /// The bodies of the first blocks are stored; the others are unavailable.
    Recorded(Vec<Bytes>),
}

impl BodySource {
    pub(super) fn get_seed(&self) -> Option<BodySeed> {
        match self {
            Self::Derived(seed) | Self::Signed(seed, _) => Some(*seed),
            Self::Recorded(_) => None,
        }
    }
}

/// Determines the bodies of a segment, given their lengths.
#[derive(Clone, Copy, Debug)]
pub(super) struct BodySeed {
    pub(super) seed: u64,
    /// The height of the block that fails execution.
    pub(super) invalid_height: Option<u64>,
}

impl BodySeed {
    pub(super) fn create_spec(&self, height: u64, length: usize) -> BodySpec {
        let fails_execution = self.invalid_height == Some(height);
        BodySpec { seed: derive_seed(self.seed, height), height, length, fails_execution }
    }
}

pub(super) struct Segment {
    pub(super) first_height: u64,
    pub(super) layout: Layout,
    pub(super) storage: Bytes,
    pub(super) bodies: BodySource,
}

impl Segment {
    /// Returns the entry of `column` at `height`, which must be in the segment.
    pub(super) fn get_entry(&self, column: Column, height: u64) -> &[u8] {
        &self.storage[self.layout.locate_entry(column, (height - self.first_height) as usize)]
    }

    pub(super) fn find_height(&self, hash: &BlockHash) -> Option<u64> {
        let entries = self.layout.iterate_slots(hash).map_while(|offset| {
            u32::from_le_bytes(read_array(&self.storage[offset..])).checked_sub(1)
        });
        entries
            .map(|index| self.first_height + u64::from(index))
            .find(|height| self.get_entry(Column::Hash, *height) == hash.0)
    }
}
