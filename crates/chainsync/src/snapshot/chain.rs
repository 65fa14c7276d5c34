//! Presents a snapshot as a chain, so that the code that syncs blocks also transfers chunks.
//!
//! Each chunk is a body. The last block has an empty body and the manifest in its header, and its
//! hash is the snapshot's id. So the id is a checkpoint that covers every chunk.

use std::time::Duration;

use chainsync_core::{
    Ancestor, Anchor, BlockHash, BlockId, BodyError, Chain, HeaderError, HeaderFields, Work,
};

use super::SnapshotManifest;
use super::manifest::{ChunkEntry, MAX_CHUNK_COUNT};

const HEIGHT_OFFSET: usize = 32;
const BODY_LENGTH_OFFSET: usize = 36;
const CONTENT_OFFSET: usize = 40;

/// `parent || height: u32 || body_length: u32 || content`, padded with zeros.
pub type SnapshotHeader = [u8; 144];

fn encode_header(parent: BlockId, body_length: u32, content: &[&[u8]]) -> SnapshotHeader {
    let height = parent.height.wrapping_add(1) as u32;
    let (mut header, prefix) = ([0; _], [height, body_length].map(u32::to_le_bytes).concat());
    let fields = [&parent.hash.0[..], &prefix, &content.concat()].concat();
    header[..fields.len()].copy_from_slice(&fields);
    header
}

fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    *bytes[offset..].first_chunk().expect("a header has a fixed length")
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(read_array(bytes, offset))
}

/// A hash starts with its block's height, so that an id alone is a checkpoint.
pub(super) fn identify_header(header: &[u8]) -> BlockId {
    let (mut hash, height) = (*blake3::hash(header).as_bytes(), read_u32(header, HEIGHT_OFFSET));
    hash[..4].copy_from_slice(&height.to_le_bytes());
    BlockId { height: height.into(), hash: BlockHash(hash) }
}

/// The chain that has the snapshots of the state after one block. Executors that have diverged, or
/// that differ in their format, produce different branches of it.
#[derive(Clone, Debug)]
pub struct SnapshotChain {
    genesis: SnapshotHeader,
}

impl SnapshotChain {
    /// The network name in the Hello of a connection for any snapshot.
    pub const NETWORK_NAME: &str = "snapshot";

    /// `block` is of the chain that starts with `genesis_hash`.
    pub fn new(genesis_hash: BlockHash, block: BlockId) -> Self {
        let parent = BlockId { height: u64::MAX, hash: BlockHash([0; 32]) };
        let content = [&genesis_hash.0[..], &block.height.to_le_bytes(), &block.hash.0];
        Self { genesis: encode_header(parent, 0, &content) }
    }

    /// Returns the block at height 0, whose hash a Hello names.
    pub fn get_genesis(&self) -> BlockId {
        identify_header(&self.genesis)
    }

    /// Returns the last block of the snapshot with this `id`.
    pub(super) fn find_tip(id: [u8; 32]) -> BlockId {
        BlockId { height: read_u32(&id, 0).max(1).into(), hash: BlockHash(id) }
    }

    /// Returns the anchor that only the snapshot with this `id` satisfies.
    pub(crate) fn create_anchor(id: [u8; 32]) -> Anchor {
        let tip = Self::find_tip(id);
        Anchor { checkpoints: [(tip.height, tip.hash)].into(), ..Anchor::default() }
    }

    /// Returns the header of the chunk that follows `parent`.
    pub(super) fn encode_chunk_header(parent: BlockId, entry: &ChunkEntry) -> SnapshotHeader {
        encode_header(parent, entry.length, &[&entry.hash])
    }

    /// Returns the hashes of genesis and of the chunks of `table`. The last is the manifest's root.
    pub(super) fn compute_hashes(&self, table: &[ChunkEntry]) -> Vec<BlockHash> {
        let mut parent = self.get_genesis();
        let mut hashes = vec![parent.hash];
        for entry in table {
            parent = identify_header(&Self::encode_chunk_header(parent, entry));
            hashes.push(parent.hash);
        }
        hashes
    }

    /// Returns the last header. It repeats the hash of genesis, so that the id depends on every
    /// field of `manifest` even if the root is false.
    pub(super) fn encode_manifest_header(manifest: &SnapshotManifest) -> SnapshotHeader {
        let parent =
            BlockId { height: manifest.chunk_count.into(), hash: BlockHash(manifest.root) };
        let genesis_hash = manifest.create_chain().get_genesis().hash;
        let (byte_count, format) = (manifest.byte_count.to_le_bytes(), manifest.format.as_bytes());
        encode_header(parent, 0, &[&genesis_hash.0, &byte_count, format])
    }

    /// Returns `None` unless `header` is the last header of a snapshot of this chain.
    pub(super) fn decode_manifest_header(&self, header: &[u8]) -> Option<SnapshotManifest> {
        let content = &self.genesis[CONTENT_OFFSET..];
        let format = str::from_utf8(&header[CONTENT_OFFSET + 40..]).ok()?.trim_end_matches('\0');
        let manifest = SnapshotManifest {
            genesis_hash: BlockHash(read_array(content, 0)),
            block: BlockId {
                height: u64::from_le_bytes(read_array(content, 32)),
                hash: BlockHash(read_array(content, 40)),
            },
            format: format.into(),
            chunk_count: read_u32(header, HEIGHT_OFFSET).checked_sub(1)?,
            byte_count: u64::from_le_bytes(read_array(header, CONTENT_OFFSET + 32)),
            root: read_array(header, 0),
        };
        (manifest.is_valid() && Self::encode_manifest_header(&manifest) == header)
            .then_some(manifest)
    }
}

impl Chain for SnapshotChain {
    fn genesis_header(&self) -> &[u8] {
        &self.genesis
    }

    fn max_body_length(&self) -> usize {
        SnapshotManifest::MAX_CHUNK_LENGTH
    }

    fn block_interval(&self) -> Duration {
        Duration::from_secs(1)
    }

    fn context_depth(&self) -> usize {
        1
    }

    fn parse_header(&self, header: &[u8]) -> HeaderFields {
        let (parent, length) =
            (BlockHash(read_array(header, 0)), read_u32(header, BODY_LENGTH_OFFSET));
        // The difficulty is all that `check_context` learns about an ancestor.
        HeaderFields { parent, timestamp: 0, difficulty: length.into(), body_length: Some(length) }
    }

    fn hash_header(&self, header: &[u8]) -> BlockHash {
        identify_header(header).hash
    }

    fn check_header(&self, header: &[u8], _: &BlockHash) -> Result<(), HeaderError> {
        let (height, length) =
            (read_u32(header, HEIGHT_OFFSET), read_u32(header, BODY_LENGTH_OFFSET));
        if height > MAX_CHUNK_COUNT + 1 || length as usize > self.max_body_length() {
            return Err(HeaderError::Rule(format!(
                "chunk {height} of {length} bytes exceeds the limits of a snapshot"
            )));
        }
        Ok(())
    }

    fn check_context(
        &self,
        height: u64,
        header: &[u8],
        ancestors: &[Ancestor],
    ) -> Result<(), HeaderError> {
        // Headers cost no work, so anybody could otherwise extend the chain beyond its checkpoint.
        if height > 1 && ancestors.last().is_some_and(|parent| parent.difficulty == 0) {
            return Err(HeaderError::Rule("a block follows the manifest of a snapshot".into()));
        }
        match u64::from(read_u32(header, HEIGHT_OFFSET)) {
            actual if actual == height => Ok(()),
            actual => Err(HeaderError::Rule(format!("height is {actual}, expected {height}"))),
        }
    }

    fn compute_work(&self, _: u64) -> Work {
        Work::from(1)
    }

    fn verify_body(&self, _: u64, header: &[u8], body: &[u8]) -> Result<(), BodyError> {
        let is_valid = body.len() == read_u32(header, BODY_LENGTH_OFFSET) as usize
            && self.find_body_blake3(header) == Some(blake3::hash(body).into());
        is_valid.then_some(()).ok_or_else(|| BodyError("the chunk differs from its hash".into()))
    }

    fn find_body_blake3(&self, header: &[u8]) -> Option<[u8; 32]> {
        Some(match read_u32(header, BODY_LENGTH_OFFSET) {
            0 => blake3::hash(&[]).into(),
            _ => read_array(header, CONTENT_OFFSET),
        })
    }

    fn is_body_verification_cheap(&self) -> bool {
        true
    }

    fn network_name(&self) -> &str {
        Self::NETWORK_NAME
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn draw_manifest(rng: &mut SmallRng) -> SnapshotManifest {
        let format_length = rng.random_range(1..=SnapshotManifest::MAX_FORMAT_LENGTH);
        SnapshotManifest {
            genesis_hash: BlockHash(rng.random()),
            block: BlockId { height: rng.random(), hash: BlockHash(rng.random()) },
            format: (0..format_length).map(|_| rng.random_range('!'..='~')).collect(),
            chunk_count: rng.random_range(0..=MAX_CHUNK_COUNT),
            byte_count: rng.random(),
            root: rng.random(),
        }
    }

    #[test]
    fn changed_header_never_panics_or_gives_a_manifest_with_the_same_id() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let manifest = draw_manifest(&mut rng);
            let (chain, id) = (manifest.create_chain(), manifest.compute_id());
            let mut header = SnapshotChain::encode_manifest_header(&manifest);
            assert_eq!(identify_header(&header), SnapshotChain::find_tip(id));
            assert_eq!(chain.verify_body(1, &header, &[]), Ok(()));
            assert_eq!(chain.decode_manifest_header(&header), Some(manifest));
            let offset = rng.random_range(0..header.len());
            header[offset] ^= rng.random_range(1..=255);
            if rng.random() {
                rng.fill(&mut header[offset + 1..]);
            }
            let hash = chain.hash_header(&header);
            let length = chain.parse_header(&header).body_length.unwrap() as usize;
            assert!(
                chain.check_header(&header, &hash).is_err() || length <= chain.max_body_length()
            );
            assert!(chain.verify_body(1, &header, b"chunk").is_err());
            let decoded = chain.decode_manifest_header(&header);
            assert!(hash.0 != id && decoded.is_none_or(|it| it.compute_id() == hash.0));
        }
    }

    #[test]
    fn no_block_follows_a_manifest_or_has_a_false_height() {
        let manifest = draw_manifest(&mut SmallRng::seed_from_u64(2));
        let (chain, entry) = (manifest.create_chain(), ChunkEntry { length: 1, hash: [0; 32] });
        let check_child = |parent: &[u8], height_offset| {
            let (id, ancestors) = (identify_header(parent), [chain.parse_header(parent).into()]);
            let header = SnapshotChain::encode_chunk_header(id, &entry);
            chain.check_context(id.height + height_offset, &header, &ancestors).is_ok()
        };
        let first = SnapshotChain::encode_chunk_header(chain.get_genesis(), &entry);
        assert!(check_child(chain.genesis_header(), 1) && check_child(&first, 1));
        assert!(!check_child(&first, 2));
        assert!(!check_child(&SnapshotChain::encode_manifest_header(&manifest), 1));
    }
}
