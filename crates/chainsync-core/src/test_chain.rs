//! A chain for tests, on which every header and body is valid.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use crate::{Ancestor, BlockHash, BodyError, Chain, HeaderError, HeaderFields, Work};

/// The length of every header.
pub const HEADER_LENGTH: usize = 256;
/// The length of every body.
pub const BODY_LENGTH: usize = 1_000_000;
/// The first header, which has one unit of work.
pub const GENESIS: [u8; HEADER_LENGTH] = [0; HEADER_LENGTH];

/// It has no proof of work and no retargeting, so that a test can give a branch any shape.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TestChain {
    /// Each timestamp is the header's height, so that wrong ancestors in a context cause a panic.
    /// None is ahead of the clock.
    HeightTimestamps,
    /// A timestamp may be 10 s ahead of the clock.
    AnyTimestamps,
}

/// Returns a header whose work is its `difficulty`.
pub fn encode_header(
    parent: BlockHash,
    difficulty: u64,
    timestamp: u64,
    salt: u64,
) -> [u8; HEADER_LENGTH] {
    let mut header = GENESIS;
    header[..32].copy_from_slice(&parent.0);
    header[32..56]
        .copy_from_slice([difficulty, timestamp, salt].map(u64::to_le_bytes).as_flattened());
    header
}

fn read_field(header: &[u8], index: usize) -> u64 {
    u64::from_le_bytes(*header[32 + 8 * index..].first_chunk().unwrap())
}

impl Chain for TestChain {
    fn genesis_header(&self) -> &[u8] {
        &GENESIS
    }

    fn max_body_length(&self) -> usize {
        BODY_LENGTH
    }

    fn block_interval(&self) -> Duration {
        Duration::from_secs(1)
    }

    fn max_future_drift(&self) -> Duration {
        Duration::from_secs(if *self == Self::AnyTimestamps { 10 } else { 1_000_000 })
    }

    fn context_depth(&self) -> usize {
        4
    }

    fn parse_header(&self, header: &[u8]) -> HeaderFields {
        HeaderFields {
            parent: BlockHash(*header.first_chunk().unwrap()),
            difficulty: read_field(header, 0),
            timestamp: read_field(header, 1),
            body_length: Some(BODY_LENGTH as u32),
        }
    }

    fn hash_header(&self, header: &[u8]) -> BlockHash {
        let mut hasher = DefaultHasher::new();
        header[..56].hash(&mut hasher);
        BlockHash([hasher.finish().to_le_bytes(); 4].concat().try_into().unwrap())
    }

    fn check_header(&self, _: &[u8], _: &BlockHash) -> Result<(), HeaderError> {
        Ok(())
    }

    fn check_context(
        &self,
        height: u64,
        header: &[u8],
        ancestors: &[Ancestor],
    ) -> Result<(), HeaderError> {
        let timestamps = ancestors.iter().map(|ancestor| ancestor.timestamp);
        let heights = height.saturating_sub(self.context_depth() as u64)..=height;
        let is_expected = timestamps.chain([read_field(header, 1)]).eq(heights);
        assert!(is_expected || *self == Self::AnyTimestamps, "wrong ancestors at height {height}");
        Ok(())
    }

    fn compute_work(&self, difficulty: u64) -> Work {
        Work::from(difficulty.max(1))
    }

    fn verify_body(&self, _: u64, _: &[u8], _: &[u8]) -> Result<(), BodyError> {
        Ok(())
    }
}
