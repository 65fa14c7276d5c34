//! Builds valid headers on top of a chain.

use chainsync_core::{Ancestor, BlockHash, BlockId, Chain, Work};

use crate::{EXTRA_DATA_LENGTH, Header, NativeChain, RawHeader, hash_header};

/// The tip of a chain, with the ancestors that the next header depends on. A clone starts a fork.
#[derive(Clone, Debug)]
pub struct Miner {
    chain: NativeChain,
    tip: BlockId,
    total_work: Work,
    ancestors: Vec<Ancestor>,
}

impl Miner {
    /// Starts at genesis.
    pub fn new(chain: &NativeChain) -> Self {
        Self::resume(chain, 0, Work::from(1), [chain.genesis_header()])
    }

    /// Starts at the block at `height`, which has `total_work`. `headers` ends with that block's
    /// header and has at least `min(height + 1, context_depth)` entries.
    pub fn resume<'a>(
        chain: &NativeChain,
        height: u64,
        total_work: Work,
        headers: impl IntoIterator<Item = &'a [u8]>,
    ) -> Self {
        let headers: Vec<_> = headers.into_iter().collect();
        let hash = hash_header(headers.last().expect("headers must end with the tip"));
        let ancestors = headers.iter().map(|header| chain.parse_header(header).into()).collect();
        Self { chain: chain.clone(), tip: BlockId { height, hash }, total_work, ancestors }
    }

    /// The last block.
    pub fn tip(&self) -> BlockId {
        self.tip
    }

    /// Work of the tip and all its ancestors, genesis included.
    pub fn total_work(&self) -> Work {
        self.total_work
    }

    /// The most recent blocks, ending with the tip.
    pub fn ancestors(&self) -> &[Ancestor] {
        &self.ancestors
    }

    /// Builds the next header without mining it. Raises `timestamp` to the least valid value.
    pub fn build_header(&self, timestamp: u64, body_length: u32, body_root: [u8; 32]) -> Header {
        Header {
            parent: self.tip.hash,
            body_root,
            timestamp: timestamp.max(self.chain.compute_min_timestamp(&self.ancestors)),
            difficulty: self.chain.compute_next_difficulty(self.tip.height + 1, &self.ancestors),
            body_length,
            extra_data: [0; EXTRA_DATA_LENGTH],
            nonce: 0,
        }
    }

    /// Makes `header`, whose hash is `hash`, the tip without checking it.
    pub fn append_header(&mut self, header: &Header, hash: BlockHash) {
        let depth = self.chain.context_depth();
        if self.ancestors.len() >= 2 * depth {
            self.ancestors.drain(..self.ancestors.len() - depth);
        }
        let Header { timestamp, difficulty, .. } = *header;
        self.ancestors.push(Ancestor { timestamp, difficulty });
        self.tip = BlockId { height: self.tip.height + 1, hash };
        self.total_work += self.chain.compute_work(difficulty);
    }

    /// Builds, mines and appends the next header.
    pub fn mine_header(
        &mut self,
        timestamp: u64,
        body_length: u32,
        body_root: [u8; 32],
    ) -> RawHeader {
        let mut header = self.build_header(timestamp, body_length, body_root);
        let hash = header.mine();
        self.append_header(&header, hash);
        header.encode()
    }
}
