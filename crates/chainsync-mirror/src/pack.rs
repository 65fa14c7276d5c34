//! A pack: an immutable file of consecutive blocks. It has their bodies, then their headers, then
//! the end offset of each body as a little-endian `u32`, and last the skeleton of a pack with many blocks.

use std::ops::Range;

use chainsync_core::{BlockHash, BlockId};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::text::BlockText;
use crate::{FormatError, require};

const OFFSET_LENGTH: u64 = 4;
const HASH_LENGTH: u64 = 32;
const CHECKSUM_LENGTH: u64 = 4;
/// A pack with fewer blocks has no skeleton, since that would save few reads.
const MIN_SKELETON_BLOCK_COUNT: u64 = 4 * Pack::SKELETON_STRIDE;

/// Names one pack, and determines its layout. Methods that take heights panic if the pack lacks one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack {
    /// The height of the first block.
    pub first_height: u64,
    /// The last block.
    #[serde(with = "BlockText")]
    pub last: BlockId,
    /// The total length of the bodies.
    pub body_length: u32,
}

impl Pack {
    /// The directory of all packs.
    pub const DIRECTORY: &str = "packs";
    /// Most blocks in a pack, so that all its offsets fit in 1 MiB.
    pub const MAX_BLOCK_COUNT: u64 = 1 << 18;

    /// A pack's skeleton has the hashes at the multiples of this height.
    pub const SKELETON_STRIDE: u64 = 1024;

    /// The heights of its blocks.
    pub fn heights(&self) -> Range<u64> {
        self.first_height..self.last.height + 1
    }

    /// The number of its blocks.
    pub fn block_count(&self) -> u64 {
        self.last.height + 1 - self.first_height
    }

    /// The path in the mirror. Equal paths have equal content.
    pub fn path(&self) -> Path {
        let Self { first_height, last: BlockId { height, hash }, body_length } = self;
        let name = format!("{first_height:012}-{height:012}-{body_length}-{hash:?}.pack");
        Path::from_iter([Self::DIRECTORY, &name])
    }

    /// Returns the pack whose [`Pack::path`] is `path`, if there is one.
    pub fn parse_path(path: &Path) -> Option<Self> {
        let mut fields = path.filename()?.strip_suffix(".pack")?.split('-');
        let (first_height, height) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        let body_length = fields.next()?.parse().ok()?;
        let hash = BlockHash(hex::FromHex::from_hex(fields.next()?).ok()?);
        let pack = Self { first_height, last: BlockId { height, hash }, body_length };
        (pack.path() == *path).then_some(pack)
    }

    /// Returns the length of the file.
    pub fn compute_length(&self, header_length: u32) -> u64 {
        self.locate_skeleton(header_length).end
    }

    /// Iterates over the heights of its skeleton.
    pub fn iter_skeleton_heights(&self) -> impl Iterator<Item = u64> + use<> {
        let has_skeleton = self.block_count() >= MIN_SKELETON_BLOCK_COUNT;
        let end_height = if has_skeleton { self.last.height + 1 } else { 0 };
        let first_height = self.first_height.next_multiple_of(Self::SKELETON_STRIDE);
        (first_height..end_height).step_by(Self::SKELETON_STRIDE as usize)
    }

    /// Returns the byte range of the skeleton. It is empty for a pack with few blocks.
    pub fn locate_skeleton(&self, header_length: u32) -> Range<u64> {
        let start = self.locate_offsets(header_length, self.heights()).end;
        match self.iter_skeleton_heights().count() as u64 {
            0 => start..start,
            count => start..start + count * HASH_LENGTH + CHECKSUM_LENGTH,
        }
    }

    /// Returns the last section of the pack. `get_hash` takes a height.
    pub fn encode_skeleton(&self, get_hash: impl Fn(u64) -> BlockHash) -> Vec<u8> {
        let mut bytes: Vec<u8> =
            self.iter_skeleton_heights().flat_map(|it| get_hash(it).0).collect();
        if !bytes.is_empty() {
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        }
        bytes
    }

    /// Decodes the `bytes` at [`Pack::locate_skeleton`], which must not be empty.
    pub fn decode_skeleton(&self, bytes: &[u8]) -> Result<Vec<BlockId>, FormatError> {
        let range = self.locate_skeleton(0);
        require(bytes.len() as u64 == range.end - range.start, "the skeleton is incomplete")?;
        let (hashes, checksum) = bytes.as_chunks();
        let expected_checksum = crc32fast::hash(hashes.as_flattened()).to_le_bytes();
        require(checksum == expected_checksum, "the skeleton has a wrong checksum")?;
        let entries = self.iter_skeleton_heights().zip(hashes);
        Ok(entries.map(|(height, &hash)| BlockId { height, hash: BlockHash(hash) }).collect())
    }

    /// Returns the byte range of the headers at `heights`, which are adjacent.
    pub fn locate_headers(&self, header_length: u32, heights: Range<u64>) -> Range<u64> {
        let (indexes, start) = (self.get_indexes(heights), u64::from(self.body_length));
        let locate = |index| start + index * u64::from(header_length);
        locate(indexes.start)..locate(indexes.end)
    }

    /// Returns the byte range that [`Pack::decode_offsets`] needs for `heights`.
    pub fn locate_offsets(&self, header_length: u32, heights: Range<u64>) -> Range<u64> {
        let start = self.locate_headers(header_length, self.heights()).end;
        let indexes = self.get_indexes(heights);
        // A body starts at the end of the previous one.
        start + indexes.start.saturating_sub(1) * OFFSET_LENGTH..start + indexes.end * OFFSET_LENGTH
    }

    /// Decodes the `bytes` at [`Pack::locate_offsets`]. The caller must still limit each body's length.
    /// An offset that is out of order takes a neighbor's value, so that it damages only the adjacent bodies.
    pub fn decode_offsets(
        &self,
        heights: Range<u64>,
        bytes: &[u8],
    ) -> Result<BodyOffsets, FormatError> {
        let range = self.locate_offsets(0, heights.clone());
        require(bytes.len() as u64 == range.end - range.start, "the offsets are incomplete")?;
        let first_offset = (heights.start == self.first_height).then_some(0);
        let stored_offsets = bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes);
        let mut offsets: Vec<u32> = first_offset.into_iter().chain(stored_offsets).collect();
        let mut previous = 0;
        for index in 0..offsets.len() {
            let next = offsets.get(index + 1).filter(|it| **it >= previous).copied();
            let limit = next.unwrap_or(u32::MAX).min(self.body_length);
            previous = offsets[index].clamp(previous, limit);
            offsets[index] = previous;
        }
        Ok(BodyOffsets { first_height: heights.start, offsets })
    }

    /// Returns the offsets of a pack whose bodies have `body_lengths`.
    pub fn encode_offsets(body_lengths: impl IntoIterator<Item = u32>) -> Vec<u8> {
        let mut end_offset = 0;
        let encode = |length| {
            end_offset += length;
            u32::to_le_bytes(end_offset)
        };
        body_lengths.into_iter().flat_map(encode).collect()
    }

    fn get_indexes(&self, heights: Range<u64>) -> Range<u64> {
        assert!([self.first_height, heights.start, heights.end, self.last.height + 1].is_sorted());
        heights.start - self.first_height..heights.end - self.first_height
    }
}

/// The positions of consecutive bodies in one pack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BodyOffsets {
    first_height: u64,
    /// The start of each body, and the end of the last.
    offsets: Vec<u32>,
}

impl BodyOffsets {
    /// The heights that it covers.
    pub fn heights(&self) -> Range<u64> {
        self.first_height..self.first_height + self.offsets.len() as u64 - 1
    }

    /// Returns the byte range of the bodies at `heights`, which are adjacent. It may be empty, which
    /// no HTTP range can express. Panics unless [`BodyOffsets::heights`] includes `heights`.
    pub fn locate_bodies(&self, heights: Range<u64>) -> Range<u64> {
        let locate = |height| u64::from(self.offsets[(height - self.first_height) as usize]);
        locate(heights.start)..locate(heights.end)
    }
}
