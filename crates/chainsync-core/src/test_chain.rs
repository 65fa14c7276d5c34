//! A chain for unit tests, on which every header and body is valid.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use crate::{Ancestor, BlockHash, BodyError, Chain, HeaderError, HeaderFields, Work};

/// A header holds the parent's hash, its work, its timestamp and a salt.
pub(crate) const HEADER_LENGTH: usize = 56;
pub(crate) const GENESIS: [u8; HEADER_LENGTH] = [0; HEADER_LENGTH];
const MAX_DRIFT: u64 = 10;
pub(crate) const BODY_LENGTH: usize = 1_000_000;

#[derive(Debug)]
pub(crate) struct TestChain;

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
        Duration::from_secs(MAX_DRIFT)
    }

    fn context_depth(&self) -> usize {
        2
    }

    fn parse_header(&self, header: &[u8]) -> HeaderFields {
        let read_field =
            |offset: usize| u64::from_le_bytes(*header[offset..].first_chunk().unwrap());
        let parent = BlockHash(*header.first_chunk().unwrap());
        HeaderFields {
            parent,
            difficulty: read_field(32),
            timestamp: read_field(40),
            body_length: Some(BODY_LENGTH as u32),
        }
    }

    fn hash_header(&self, header: &[u8]) -> BlockHash {
        let mut hasher = DefaultHasher::new();
        header.hash(&mut hasher);
        BlockHash([hasher.finish().to_le_bytes(); 4].concat().try_into().unwrap())
    }

    fn check_header(&self, _: &[u8], _: &BlockHash) -> Result<(), HeaderError> {
        Ok(())
    }

    fn check_context(&self, _: u64, _: &[u8], _: &[Ancestor]) -> Result<(), HeaderError> {
        Ok(())
    }

    fn compute_work(&self, difficulty: u64) -> Work {
        Work::from(difficulty)
    }

    fn verify_body(&self, _: u64, _: &[u8], _: &[u8]) -> Result<(), BodyError> {
        Ok(())
    }
}
