//! Header layout, header hash and proof of work.

use chainsync_core::BlockHash;

/// Length of an encoded header.
pub const HEADER_LENGTH: usize = 250;
/// Length of [`Header::extra_data`].
pub const EXTRA_DATA_LENGTH: usize = NONCE_OFFSET - EXTRA_DATA_OFFSET;

const BODY_ROOT_OFFSET: usize = 32;
const TIMESTAMP_OFFSET: usize = 64;
const DIFFICULTY_OFFSET: usize = 72;
const BODY_LENGTH_OFFSET: usize = 80;
const EXTRA_DATA_OFFSET: usize = 84;
const NONCE_OFFSET: usize = 242;

/// An encoded header.
pub type RawHeader = [u8; HEADER_LENGTH];

/// A decoded header. Every sequence of [`HEADER_LENGTH`] bytes decodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// Hash of the parent header; all zeros in genesis.
    pub parent: BlockHash,
    /// See [`crate::compute_body_root`].
    pub body_root: [u8; 32],
    /// Seconds since the Unix epoch.
    pub timestamp: u64,
    /// Expected number of hashes to mine the header, which is also its work.
    pub difficulty: u64,
    /// Exact length of the body.
    pub body_length: u32,
    /// Arbitrary bytes that no rule reads.
    pub extra_data: [u8; EXTRA_DATA_LENGTH],
    /// Varied until the hash meets the target.
    pub nonce: u64,
}

fn read_field<const LENGTH: usize>(header: &[u8], offset: usize) -> [u8; LENGTH] {
    *header[offset..].first_chunk().expect("a header has HEADER_LENGTH bytes")
}

impl Header {
    /// Decodes `header`. Panics if it is shorter than [`HEADER_LENGTH`].
    #[inline]
    pub fn decode(header: &[u8]) -> Self {
        Self {
            parent: BlockHash(read_field(header, 0)),
            body_root: read_field(header, BODY_ROOT_OFFSET),
            timestamp: u64::from_le_bytes(read_field(header, TIMESTAMP_OFFSET)),
            difficulty: u64::from_le_bytes(read_field(header, DIFFICULTY_OFFSET)),
            body_length: u32::from_le_bytes(read_field(header, BODY_LENGTH_OFFSET)),
            extra_data: read_field(header, EXTRA_DATA_OFFSET),
            nonce: u64::from_le_bytes(read_field(header, NONCE_OFFSET)),
        }
    }

    /// Encodes the header.
    pub fn encode(&self) -> RawHeader {
        let mut header = [0; HEADER_LENGTH];
        let mut write_field = |offset: usize, bytes: &[u8]| {
            header[offset..][..bytes.len()].copy_from_slice(bytes);
        };
        write_field(0, &self.parent.0);
        write_field(BODY_ROOT_OFFSET, &self.body_root);
        write_field(TIMESTAMP_OFFSET, &self.timestamp.to_le_bytes());
        write_field(DIFFICULTY_OFFSET, &self.difficulty.to_le_bytes());
        write_field(BODY_LENGTH_OFFSET, &self.body_length.to_le_bytes());
        write_field(EXTRA_DATA_OFFSET, &self.extra_data);
        write_field(NONCE_OFFSET, &self.nonce.to_le_bytes());
        header
    }

    /// Increments `nonce` until the hash meets the target of `difficulty`, and returns the hash.
    pub fn mine(&mut self) -> BlockHash {
        let difficulty = self.difficulty.max(1);
        self.search_nonce(|hash| meets_target(hash, difficulty))
    }

    /// Increments `nonce` until `is_accepted` holds for the hash, and returns the hash.
    pub fn search_nonce(&mut self, is_accepted: impl Fn(&BlockHash) -> bool) -> BlockHash {
        let prefix_hash = blake3::hash(&self.encode()[..NONCE_OFFSET]);
        loop {
            let hash = hash_with_nonce(&prefix_hash, self.nonce.to_le_bytes());
            if is_accepted(&hash) {
                return hash;
            }
            self.nonce = self.nonce.wrapping_add(1);
        }
    }
}

/// Computes the block hash of an encoded header. The nonce enters in a second step, so that one
/// mining attempt costs one BLAKE3 compression instead of four.
pub fn hash_header(header: &[u8]) -> BlockHash {
    hash_with_nonce(&blake3::hash(&header[..NONCE_OFFSET]), read_field(header, NONCE_OFFSET))
}

fn hash_with_nonce(prefix_hash: &blake3::Hash, nonce: [u8; 8]) -> BlockHash {
    let mut input = [0; 40];
    input[..32].copy_from_slice(prefix_hash.as_bytes());
    input[32..].copy_from_slice(&nonce);
    BlockHash(blake3::hash(&input).into())
}

/// Whether `hash` is a proof of `difficulty` expected hashes. Every hash meets difficulty 1, and
/// none meets difficulty 0.
pub fn meets_target(hash: &BlockHash, difficulty: u64) -> bool {
    difficulty > 0 && u64::from_le_bytes(read_field(&hash.0, 0)).checked_mul(difficulty).is_some()
}
