//! The consensus rules that sync needs from a chain.

use std::fmt::Debug;
use std::time::Duration;

use crate::{BlockHash, Work};

/// The header fields that the coordinator reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeaderFields {
    /// Hash of the parent header.
    pub parent: BlockHash,
    /// Seconds since the Unix epoch.
    pub timestamp: u64,
    /// The chain's own encoding of the proof-of-work target.
    pub difficulty: u64,
    /// Exact body length, if the header commits to one.
    pub body_length: Option<u32>,
}

/// What contextual rules may know about an ancestor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ancestor {
    /// See [`HeaderFields::timestamp`].
    pub timestamp: u64,
    /// See [`HeaderFields::difficulty`].
    pub difficulty: u64,
}

impl From<HeaderFields> for Ancestor {
    fn from(fields: HeaderFields) -> Self {
        Self { timestamp: fields.timestamp, difficulty: fields.difficulty }
    }
}

/// Proof that a header is invalid on every honest node. Its sender is banned.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum HeaderError {
    /// The hash misses the target, or the target is out of range.
    #[error("invalid proof of work")]
    ProofOfWork,
    /// A header in a batch is not the child of the one before it.
    #[error("header {index} of the batch does not link to its predecessor")]
    Linkage {
        /// Index in the batch.
        index: usize,
    },
    /// The difficulty is not the one that retargeting requires.
    #[error("difficulty is {actual:#x}, expected {expected:#x}")]
    Difficulty {
        /// The header's value.
        actual: u64,
        /// The required value.
        expected: u64,
    },
    /// The timestamp is too early for its ancestors.
    #[error("timestamp {actual} is below the minimum {minimum}")]
    Timestamp {
        /// The header's value.
        actual: u64,
        /// The least valid value.
        minimum: u64,
    },
    /// Any other rule of the chain.
    #[error("{0}")]
    Rule(String),
}

/// The bytes are not the body of the given header. Blames the sender, never the header.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BodyError(pub String);

/// A proof-of-work chain with fixed-length headers.
///
/// Every `header` argument is exactly [`Chain::header_length`] bytes of untrusted data; no method
/// may panic on it.
pub trait Chain: Debug + Send + Sync + 'static {
    /// The header at height 0. Its body is never downloaded or executed.
    fn genesis_header(&self) -> &[u8];

    /// Upper bound on the length of a valid body.
    fn max_body_length(&self) -> usize;

    /// The time between blocks that difficulty retargeting aims for. Not zero.
    fn block_interval(&self) -> Duration;

    /// Number of ancestors that [`Chain::check_context`] needs.
    fn context_depth(&self) -> usize;

    /// Extracts fields without checking them.
    fn parse_header(&self, header: &[u8]) -> HeaderFields;

    /// Computes the hash that identifies the block.
    fn hash_header(&self, header: &[u8]) -> BlockHash;

    /// Checks proof of work and every other rule that needs no ancestor, including that
    /// `body_length` is at most [`Chain::max_body_length`]. Runs on worker threads.
    fn check_header(&self, header: &[u8], hash: &BlockHash) -> Result<(), HeaderError>;

    /// Checks difficulty, timestamp and height rules. `ancestors` ends with the parent and has
    /// `min(height, context_depth)` entries. Runs on the coordinator's thread, so it must be cheap.
    fn check_context(
        &self,
        height: u64,
        header: &[u8],
        ancestors: &[Ancestor],
    ) -> Result<(), HeaderError>;

    /// Returns the work of one header that passed [`Chain::check_header`]. At least 1.
    fn compute_work(&self, difficulty: u64) -> Work;

    /// Checks that `body` is the one that `header` commits to. Runs on worker threads.
    fn verify_body(&self, height: u64, header: &[u8], body: &[u8]) -> Result<(), BodyError>;

    /// Names a feature of the verified `body` whose data the node neither fetches nor stores. The
    /// node stalls below such a block.
    fn find_unsupported_feature(&self, _body: &[u8]) -> Option<&'static str> {
        None
    }

    /// Returns the id of a serialized transaction, or `None` if it is malformed. By default the
    /// chain's transactions are not relayed.
    fn compute_transaction_id(&self, _bytes: &[u8]) -> Option<crate::wire::TransactionId> {
        None
    }

    /// Returns the BLAKE3 hash of the body, if `header` commits to it and to the body length. Each
    /// [piece](crate::pieces) of the body can then be verified and relayed by itself.
    fn find_body_blake3(&self, _header: &[u8]) -> Option<[u8; 32]> {
        None
    }

    /// Whether [`Chain::verify_body`] takes about as long as receiving the body, for any content.
    /// It may then run on the network thread, where the body is still in the CPU cache.
    fn is_body_verification_cheap(&self) -> bool {
        false
    }

    /// Applies [`Chain::check_header`] to the headers that start every `stride` bytes of
    /// `payload`. A chain whose proof of work is slow to check overrides this to use all cores.
    fn check_headers(
        &self,
        payload: &[u8],
        stride: usize,
        hashes: &[BlockHash],
    ) -> Result<(), HeaderError> {
        let length = self.header_length();
        let mut entries = payload.chunks_exact(stride).zip(hashes);
        entries.try_for_each(|(entry, hash)| self.check_header(&entry[..length], hash))
    }

    /// Distinguishes networks that share a genesis block, in the native protocol's handshake.
    fn network_name(&self) -> &str {
        ""
    }

    /// Length of every header.
    fn header_length(&self) -> usize {
        self.genesis_header().len()
    }

    /// How far a timestamp may be ahead of the local clock. A later header is ignored until its
    /// time comes, and blames nobody.
    fn max_future_drift(&self) -> Duration {
        (12 * self.block_interval()).max(Duration::from_secs(10))
    }

    /// The `confirmation_depth` of a node that does not configure one.
    fn default_confirmation_depth(&self) -> u64 {
        100
    }

    /// The work rule commits nothing while both the anchor and the committed block are older than
    /// this. The network's work rate must not grow by much more than half within that time.
    fn max_anchor_age(&self) -> Option<Duration> {
        None
    }

    /// Whether the honest chain keeps at least half of its earlier work rate. If not, as on a test
    /// network, the work rule checks only the depth.
    fn has_steady_work_rate(&self) -> bool {
        true
    }

    /// Returns `span` if [`Chain::check_context`] rejects every timestamp that is below
    /// [`Ancestor::compute_median_time`] of `span` ancestors. The work rule then reads only samples
    /// of the headers far below the tip.
    fn median_time_span(&self) -> Option<usize> {
        None
    }

    /// Whether the usual hex spelling of a hash reverses its bytes, as Bitcoin's does.
    fn reverses_hash_bytes(&self) -> bool {
        false
    }

    /// Returns the usual hex spelling of `hash`.
    fn format_hash(&self, hash: &BlockHash) -> String {
        let mut bytes = hash.0;
        if self.reverses_hash_bytes() {
            bytes.reverse();
        }
        hex::encode(bytes)
    }

    /// Parses the spelling of [`Chain::format_hash`], in either letter case.
    fn parse_hash(&self, text: &str) -> Result<BlockHash, hex::FromHexError> {
        let mut bytes = [0; 32];
        hex::decode_to_slice(text, &mut bytes)?;
        if self.reverses_hash_bytes() {
            bytes.reverse();
        }
        Ok(BlockHash(bytes))
    }
}
