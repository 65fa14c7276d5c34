//! The JSON documents of the HTTP API. Hashes are in the chain's usual hex spelling.

use chainsync_core::{Bottleneck, Counters, SyncState};
use serde::{Deserialize, Serialize};

/// The reply to `GET /status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatusDocument {
    /// The overall state.
    pub state: SyncState,
    /// The cause of a stall and the blocking height, as a sentence.
    pub stall_reason: Option<String>,
    /// The cause of a stall, as a stable name.
    pub stall_code: Option<String>,
    /// What limits the sync rate now.
    pub bottleneck: Bottleneck,
    /// Height of the last durable commit. Never decreases.
    pub committed_height: u64,
    /// Hash of the block at `committed_height`.
    pub committed_hash: String,
    /// Highest block that may be committed now.
    pub commit_limit: u64,
    /// Highest block that the executor accepted.
    pub executed_height: u64,
    /// The built-in executor's state at `executed_height`, in hex.
    pub state_digest: Option<String>,
    /// Every body from the committed height up to this one is verified and written.
    pub downloaded_height: u64,
    /// Height of the most-work verified header.
    pub header_height: u64,
    /// Lowest height whose body is kept.
    pub first_body_height: u64,
    /// Bytes of the memory budget in use.
    pub buffered_bytes: u64,
    /// High-water mark of `buffered_bytes`.
    pub peak_buffered_bytes: u64,
    /// The memory budget.
    pub memory_budget_bytes: u64,
    /// Recent payload rate from all peers.
    pub download_bytes_per_second: f64,
    /// Time to reach `commit_limit` at the recent commit rate, while syncing.
    pub eta_seconds: Option<u64>,
    /// Connections that finished their handshake.
    pub peer_count: usize,
    /// Blocks that failed execution.
    pub invalid_blocks: Vec<BlockReference>,
    /// Totals since start.
    pub counters: Counters,
}

/// A block's height and hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockReference {
    /// The block's height.
    pub height: u64,
    /// The block's hash.
    pub hash: String,
}

/// The reply to `GET /headers/{height}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderDocument {
    /// The block's height.
    pub height: u64,
    /// The block's hash.
    pub hash: String,
    /// The parent's hash.
    pub parent_hash: String,
    /// Seconds since the Unix epoch.
    pub timestamp: u64,
    /// Work of this header and its ancestors, in hex.
    pub total_work: String,
    /// The raw header in hex.
    pub header: String,
    /// False if a reorg may still replace the block.
    pub confirmed: bool,
}
