//! Identifiers and units that every layer shares.

use std::fmt;
use std::time::Duration;

/// Proof of work, as an expected number of hashes.
pub type Work = ruint::aliases::U256;

/// A header hash in wire byte order. [`crate::Chain::format_hash`] gives its usual spelling.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlockHash(pub [u8; 32]);

impl fmt::Debug for BlockHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// A block's height and hash. Genesis has height 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlockId {
    /// Number of ancestors.
    pub height: u64,
    /// Hash of the header.
    pub hash: BlockHash,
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
