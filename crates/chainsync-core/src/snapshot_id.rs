//! The name of a snapshot.

use serde::{Deserialize, Serialize};

use crate::BlockId;

/// Names the state of an executor after one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotId {
    /// The last block that the state includes.
    pub block: BlockId,
    /// The hash that covers the manifest, and through it every chunk.
    #[serde(with = "serde_bytes")]
    pub manifest_hash: [u8; 32],
}

impl SnapshotId {
    /// A bootstrap considers this many of the newest trusted snapshots. Peers keep only their newest
    /// ones, however many the anchor names.
    pub const MAX_CANDIDATE_COUNT: usize = 4;
}
