//! Branches of the test chain, in any shape.

use std::ops::Range;
use std::rc::Rc;

pub(crate) use chainsync_core::test_chain::{BODY_LENGTH, HEADER_LENGTH};
use chainsync_core::test_chain::{GENESIS, TestChain, encode_header};
use chainsync_core::wire::Claim;
use chainsync_core::{BlockHash, Chain, Work};

pub(crate) const CHAIN: TestChain = TestChain::HeightTimestamps;

/// The headers from genesis to one tip.
#[derive(Debug)]
pub(crate) struct Branch {
    pub hashes: Vec<BlockHash>,
    headers: Vec<[u8; HEADER_LENGTH]>,
}

impl Branch {
    /// Returns a branch of `height` headers of difficulty 1.
    pub(crate) fn new(height: u64) -> Rc<Self> {
        let hashes = vec![CHAIN.hash_header(&GENESIS)];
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
            let header = encode_header(hashes[height as usize - 1], difficulty, height, salt);
            hashes.push(CHAIN.hash_header(&header));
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

    /// Returns the stall of a node that has lost this chain, and knows that it shares `fork_height`.
    pub(crate) fn create_stall(&self, fork_height: u64) -> chainsync_core::StallReason {
        let tip = CHAIN.format_hash(self.hashes.last().unwrap());
        chainsync_core::StallReason::HeavierChainUnavailable { fork_height, tip }
    }

    pub(crate) fn create_claim(&self) -> Claim {
        let work: u64 =
            self.headers.iter().map(|header| CHAIN.parse_header(header).difficulty.max(1)).sum();
        Claim {
            height: self.get_tip_height(),
            hash: self.hashes.last().copied(),
            work: Some(Work::from(work)),
            first_body_height: 1,
            last_body_height: None,
        }
    }
}
