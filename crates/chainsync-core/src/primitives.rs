//! Identifiers and units that every layer shares.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Proof of work, as an expected number of hashes.
pub type Work = ruint::aliases::U256;

/// A header hash in wire byte order. [`crate::Chain::format_hash`] gives its usual spelling.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockHash(#[serde(with = "serde_bytes")] pub [u8; 32]);

impl fmt::Debug for BlockHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// A block's height and hash. Genesis has height 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(from = "(u64, BlockHash)", into = "(u64, BlockHash)")]
pub struct BlockId {
    /// Number of ancestors.
    pub height: u64,
    /// Hash of the header.
    pub hash: BlockHash,
}

impl From<(u64, BlockHash)> for BlockId {
    fn from((height, hash): (u64, BlockHash)) -> Self {
        Self { height, hash }
    }
}

impl From<BlockId> for (u64, BlockHash) {
    fn from(block: BlockId) -> Self {
        (block.height, block.hash)
    }
}

/// Identifies one connection. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u64);

/// Identifies one request on a connection. Increases in the order of sending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// A reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. Never decreases.
    pub monotonic: Duration,
    /// Wall clock, used only to judge header timestamps.
    pub unix_seconds: u64,
}
