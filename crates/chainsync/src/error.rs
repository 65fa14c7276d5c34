//! Errors of the embedding API.

use std::net::SocketAddr;
use std::path::PathBuf;

/// Why a node did not start, or ended.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum NodeError {
    #[error(
        "the trust anchor is empty, so a valid but cheap chain could not be told from the real \
         one; set anchor.min_chain_work or anchor.checkpoints, which `chainsync anchor export` \
         prints on a node that you trust"
    )]
    EmptyAnchor,
    #[error(
        "anchor.checkpoints contradicts a committed block; correct the checkpoint, or sync into a \
         new data_directory"
    )]
    CheckpointConflict,
    #[error("cannot compare the checkpoint at height {height}: the stored header is unreadable")]
    UnreadableHeader { height: u64 },
    #[error("the node has stopped")]
    Stopped,
    #[error(transparent)]
    Anchor(#[from] crate::AnchorError),
    #[error("{reason}")]
    Signer { reason: String },
    #[error(
        "memory_budget is {budget} bytes, below the minimum of {minimum} bytes for this chain's \
         largest body, peers and the connection limits; set it to at least {}MiB",
        minimum.div_ceil(1 << 20)
    )]
    BudgetTooSmall { budget: usize, minimum: usize },
    #[error(
        "memory_budget is {budget} bytes, but the process needs up to 64 MiB more and its cgroup \
         allows {limit} bytes; remove the key, set it to at most {}MiB, or raise the cgroup's limit",
        maximum >> 20
    )]
    BudgetAboveLimit { budget: usize, maximum: usize, limit: u64 },
    #[error(
        "the limit on open files (RLIMIT_NOFILE) is {limit}, below the minimum of {minimum}; raise \
         it to 4096 or more with `ulimit -n` or LimitNOFILE"
    )]
    DescriptorLimit { limit: usize, minimum: usize },
    #[error("upload_limit is 0; raise it, or remove listen_address to serve nobody")]
    ZeroUploadLimit,
    #[error("members_only would refuse every peer; set fleet_key_file, or remove members_only")]
    MembersWithoutKey,
    #[error("staging_quota is 0, so no block could be stored; raise it")]
    ZeroStagingQuota,
    #[error("the chain's headers have {length} bytes, expected at most {maximum}")]
    HeaderTooLong { length: usize, maximum: usize },
    #[error("cannot listen on {key} {address}: {reason}")]
    Listen { key: &'static str, address: SocketAddr, reason: String },
    #[error("cannot open data_directory {}: {reason}", path.display())]
    Store { path: PathBuf, reason: String },
    #[error("{reason}")]
    Aborted { reason: String },
    #[error("internal error: {reason}")]
    Internal { reason: String },
}

/// Why a stored header or body was not returned.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum ReadError {
    #[error("height {height} is not stored: it is above the tip, not yet downloaded, or pruned")]
    NotFound { height: u64 },
    #[error("the stored data at height {height} is corrupt and is being fetched again")]
    Corrupt { height: u64 },
    #[error("the memory budget has no room for the body; try again")]
    Busy,
    #[error("the store is unavailable: {reason}")]
    Unavailable { reason: String },
}
