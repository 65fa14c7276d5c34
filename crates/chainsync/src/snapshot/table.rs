//! The table of a snapshot file, which locates and authenticates its chunks.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use chainsync_core::{BlockHash, BlockId};

use super::manifest::{ChunkEntry, describe_defect};
use super::{SnapshotChain, SnapshotHeader, SnapshotManifest};

/// The blocks of a [`SnapshotChain`] that one file has. The chunks have the heights from 1.
#[derive(Debug)]
pub struct SnapshotTable {
    manifest: SnapshotManifest,
    entries: Vec<ChunkEntry>,
    /// The index is the height.
    hashes: Vec<BlockHash>,
    /// Where the body at each height ends in the file.
    end_offsets: Vec<u64>,
}

impl SnapshotTable {
    /// Reads the table of the snapshot `file`, and checks it against the file's manifest.
    pub fn read_file(file: &File) -> io::Result<Self> {
        let manifest = SnapshotManifest::read_file(file)?;
        let mut bytes = vec![0; manifest.chunk_count as usize * ChunkEntry::LENGTH];
        file.read_exact_at(&mut bytes, manifest.byte_count)?;
        Self::from_entries(manifest, bytes.as_chunks().0.iter().map(ChunkEntry::decode).collect())
    }

    fn from_entries(manifest: SnapshotManifest, entries: Vec<ChunkEntry>) -> io::Result<Self> {
        let mut hashes = manifest.create_chain().compute_hashes(&entries);
        let (mut end_offset, mut end_offsets) = (0, vec![0]);
        for length in entries.iter().map(|entry| entry.length).chain([0]) {
            end_offset += u64::from(length);
            end_offsets.push(end_offset);
        }
        if hashes.last() != Some(&BlockHash(manifest.root))
            || end_offset != manifest.byte_count
            || !entries.iter().all(|entry| SnapshotManifest::is_valid_length(entry.length as usize))
        {
            return Err(describe_defect("its table of chunks is corrupt"));
        }
        hashes.push(BlockHash(manifest.compute_id()));
        Ok(Self { manifest, entries, hashes, end_offsets })
    }

    /// Returns the table that an export of `chunks` would have. None of them may be empty.
    pub fn from_chunks<'a>(
        genesis_hash: BlockHash,
        block: BlockId,
        format: &str,
        chunks: impl Iterator<Item = &'a [u8]>,
    ) -> Self {
        let describe_chunk = |chunk: &[u8]| ChunkEntry {
            length: chunk.len() as u32,
            hash: blake3::hash(chunk).into(),
        };
        let entries = Vec::from_iter(chunks.map(describe_chunk));
        let root =
            SnapshotChain::new(genesis_hash, block).compute_hashes(&entries)[entries.len()].0;
        let (chunk_count, byte_count) =
            (entries.len() as u32, entries.iter().map(|it| u64::from(it.length)).sum());
        let manifest = SnapshotManifest {
            genesis_hash,
            block,
            format: format.into(),
            chunk_count,
            byte_count,
            root,
        };
        Self::from_entries(manifest, entries).expect("each chunk has a valid length")
    }

    /// The file's manifest.
    pub fn manifest(&self) -> &SnapshotManifest {
        &self.manifest
    }

    /// The hash of each block. The index is the height, and the last hash is the snapshot's id.
    pub fn hashes(&self) -> &[BlockHash] {
        &self.hashes
    }

    /// Returns the header at `height`, which is from 1 to that of the last block.
    pub fn encode_header(&self, height: u64) -> SnapshotHeader {
        let parent = BlockId { height: height - 1, hash: self.hashes[height as usize - 1] };
        match self.entries.get(parent.height as usize) {
            Some(entry) => SnapshotChain::encode_chunk_header(parent, entry),
            None => SnapshotChain::encode_manifest_header(&self.manifest),
        }
    }

    /// Returns the offsets in the file of the body at `height`.
    pub fn locate_body(&self, height: u64) -> Range<u64> {
        self.end_offsets[height as usize - 1]..self.end_offsets[height as usize]
    }

    /// Returns the length of the body at `height`.
    pub fn get_body_length(&self, height: u64) -> usize {
        self.entries.get(height as usize - 1).map_or(0, |entry| entry.length as usize)
    }

    /// Reads the body at `height` from `file` into `body`, which has its length, and verifies it.
    pub fn read_body(&self, file: &File, height: u64, body: &mut [u8]) -> io::Result<()> {
        file.read_exact_at(body, self.locate_body(height).start)?;
        match self.entries.get(height as usize - 1) {
            Some(entry) if blake3::hash(body) != entry.hash => {
                Err(describe_defect(format!("its chunk {} is corrupt", height - 1)))
            }
            _ => Ok(()),
        }
    }
}
