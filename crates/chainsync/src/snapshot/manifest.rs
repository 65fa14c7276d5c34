//! The end of a snapshot file, which describes the chunks before it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use chainsync_core::{BlockHash, BlockId};

use super::SnapshotChain;
use super::chain::identify_header;

const MAGIC: &[u8; 8] = b"csnap\0\0\x01";
/// Keeps the table of chunks below 10 MB, and allows 1 TiB.
pub(super) const MAX_CHUNK_COUNT: u32 = 1 << 18;

pub(super) fn describe_defect(defect: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, defect.into())
}

/// An item of the table of chunks.
#[derive(Clone, Copy, Debug)]
pub(super) struct ChunkEntry {
    pub(super) length: u32,
    /// The BLAKE3 hash of the chunk.
    pub(super) hash: [u8; 32],
}

impl ChunkEntry {
    pub(super) const LENGTH: usize = 36;

    pub(super) fn encode(&self) -> impl Iterator<Item = u8> {
        self.length.to_le_bytes().into_iter().chain(self.hash)
    }

    pub(super) fn decode(&[a, b, c, d, hash @ ..]: &[u8; Self::LENGTH]) -> Self {
        Self { length: u32::from_le_bytes([a, b, c, d]), hash }
    }
}

/// Names a state: its chain, its block, its format and its content.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct SnapshotManifest {
    /// The chain.
    pub genesis_hash: BlockHash,
    /// The last block that the state includes.
    pub block: BlockId,
    /// The result of [`crate::Executor::get_snapshot_format`].
    pub format: String,
    /// The number of chunks.
    pub chunk_count: u32,
    /// Their total length.
    pub byte_count: u64,
    /// The hash of the last chunk's block in the [`SnapshotChain`], which depends on all chunks.
    pub root: [u8; 32],
}

impl SnapshotManifest {
    /// The longest chunk. No chunk is empty.
    pub const MAX_CHUNK_LENGTH: usize = 4 << 20;
    /// The longest name of a format.
    pub const MAX_FORMAT_LENGTH: usize = 64;
    /// With the id that follows it.
    const TRAILER_LENGTH: usize = 124 + Self::MAX_FORMAT_LENGTH + 32;

    /// Whether `format` has 1 to [`Self::MAX_FORMAT_LENGTH`] printable ASCII characters and no space.
    pub(crate) fn is_valid_format(format: &[u8]) -> bool {
        (1..=Self::MAX_FORMAT_LENGTH).contains(&format.len())
            && format.iter().all(u8::is_ascii_graphic)
    }

    pub(super) fn is_valid_length(chunk_length: usize) -> bool {
        (1..=Self::MAX_CHUNK_LENGTH).contains(&chunk_length)
    }

    pub(super) fn is_valid(&self) -> bool {
        Self::is_valid_format(self.format.as_bytes()) && self.chunk_count <= MAX_CHUNK_COUNT
    }

    /// Returns the hash by which an anchor names the snapshot.
    pub fn compute_id(&self) -> [u8; 32] {
        identify_header(&SnapshotChain::encode_manifest_header(self)).hash.0
    }

    /// Returns the chain as which nodes transfer the snapshot.
    pub fn create_chain(&self) -> SnapshotChain {
        SnapshotChain::new(self.genesis_hash, self.block)
    }

    /// Returns the name by which signers and the coordinator know the snapshot.
    pub fn to_snapshot_id(&self) -> chainsync_core::SnapshotId {
        chainsync_core::SnapshotId { block: self.block, manifest_hash: self.compute_id() }
    }

    /// Returns the manifest and its id, which shows whether a stored manifest is corrupt.
    pub(super) fn encode_trailer(&self) -> Vec<u8> {
        [self.encode(), self.compute_id().into()].concat()
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = [
            &MAGIC[..],
            &self.genesis_hash.0,
            &self.block.height.to_le_bytes(),
            &self.block.hash.0,
            &self.chunk_count.to_le_bytes(),
            &self.byte_count.to_le_bytes(),
            &self.root,
            self.format.as_bytes(),
        ]
        .concat();
        bytes.resize(bytes.len() - self.format.len() + Self::MAX_FORMAT_LENGTH, 0);
        bytes
    }

    fn decode_trailer(trailer: &[u8; Self::TRAILER_LENGTH]) -> Option<Self> {
        let (bytes, id) = trailer.split_last_chunk::<32>()?;
        let (genesis_hash, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        let (height, rest) = rest.split_first_chunk()?;
        let (hash, rest) = rest.split_first_chunk()?;
        let (chunk_count, rest) = rest.split_first_chunk()?;
        let (byte_count, rest) = rest.split_first_chunk()?;
        let (root, format) = rest.split_first_chunk()?;
        let format = str::from_utf8(format).ok()?.trim_end_matches('\0');
        let manifest = Self {
            genesis_hash: BlockHash(*genesis_hash),
            block: BlockId { height: u64::from_le_bytes(*height), hash: BlockHash(*hash) },
            format: format.into(),
            chunk_count: u32::from_le_bytes(*chunk_count),
            byte_count: u64::from_le_bytes(*byte_count),
            root: *root,
        };
        (manifest.is_valid() && manifest.compute_id() == *id).then_some(manifest)
    }

    /// Reads the manifest of the snapshot `file`, and checks the file's length against it.
    pub(super) fn read_file(file: &File) -> io::Result<Self> {
        let (offset, mut bytes) = (
            file.metadata()?.len().checked_sub(Self::TRAILER_LENGTH as u64),
            [0; Self::TRAILER_LENGTH],
        );
        if let Some(offset) = offset {
            file.read_exact_at(&mut bytes, offset)?;
        }
        let compute_offset = |it: &Self| {
            it.byte_count.checked_add(u64::from(it.chunk_count) * ChunkEntry::LENGTH as u64)
        };
        Self::decode_trailer(&bytes)
            .filter(|manifest| compute_offset(manifest) == offset)
            .ok_or_else(|| describe_defect("it is incomplete, corrupt or no snapshot"))
    }
}
