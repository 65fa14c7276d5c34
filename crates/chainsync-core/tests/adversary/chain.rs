//! A chain without proof of work or retargeting, so that a test can give a branch any shape.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use chainsync_core::wire::Claim;
use chainsync_core::{Ancestor, BlockHash, BodyError, Chain, HeaderError, HeaderFields, Work};

pub(crate) const HEADER_LENGTH: usize = 256;
pub(crate) const BODY_LENGTH: usize = 1_000_000;
const GENESIS: [u8; HEADER_LENGTH] = [0; HEADER_LENGTH];

/// A header holds the parent hash, the difficulty, the height and a salt. Its timestamp is its
/// height, so that `check_context` detects wrong ancestors.
#[derive(Debug)]
pub(crate) struct TestChain;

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
        Duration::from_secs(1_000_000)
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
        assert!(timestamps.chain([read_field(header, 1)]).eq(heights), "context at {height}");
        Ok(())
    }

    fn compute_work(&self, difficulty: u64) -> Work {
        Work::from(difficulty.max(1))
    }

    fn verify_body(&self, _: u64, _: &[u8], _: &[u8]) -> Result<(), BodyError> {
        Ok(())
    }
}

/// The headers from genesis to one tip.
#[derive(Debug)]
pub(crate) struct Branch {
    pub hashes: Vec<BlockHash>,
    headers: Vec<[u8; HEADER_LENGTH]>,
}

impl Branch {
    /// Returns a branch of `height` headers of difficulty 1.
    pub(crate) fn new(height: u64) -> Rc<Self> {
        let hashes = vec![TestChain.hash_header(&GENESIS)];
        Self { hashes, headers: vec![GENESIS] }.create_fork(0, height, 1, 0)
    }

    /// Returns the headers up to `fork_height`, followed by new ones up to `tip_height`.
    pub(crate) fn create_fork(
        &self,
        fork_height: u64,
        tip_height: u64,
        difficulty: u64,
        salt: u64,
    ) -> Rc<Self> {
        let mut hashes = self.hashes[..=fork_height as usize].to_vec();
        let mut headers = self.headers[..=fork_height as usize].to_vec();
        for height in fork_height + 1..=tip_height {
            let mut header = GENESIS;
            header[..32].copy_from_slice(&hashes[height as usize - 1].0);
            header[32..56]
                .copy_from_slice([difficulty, height, salt].map(u64::to_le_bytes).as_flattened());
            hashes.push(TestChain.hash_header(&header));
            headers.push(header);
        }
        Rc::new(Self { hashes, headers })
    }

    pub(crate) fn get_tip_height(&self) -> u64 {
        self.hashes.len() as u64 - 1
    }

    pub(crate) fn encode_headers(&self, heights: Range<u64>) -> Vec<u8> {
        self.headers[heights.start as usize..heights.end as usize].as_flattened().to_vec()
    }

    pub(crate) fn create_claim(&self) -> Claim {
        let work: u64 = self.headers.iter().map(|header| read_field(header, 0).max(1)).sum();
        Claim {
            height: self.get_tip_height(),
            hash: self.hashes.last().copied(),
            work: Some(Work::from(work)),
            first_body_height: 1,
            last_body_height: None,
        }
    }
}
