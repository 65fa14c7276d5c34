//! The operator's trust anchor.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;

use crate::{BlockHash, BlockId, PublicKey, SnapshotId, Work};

/// What distinguishes the real chain from a valid but cheap one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Anchor {
    /// Least total work, genesis included, of a chain that may be committed.
    pub min_chain_work: Work,
    /// Hashes that the chain must have, by height.
    pub checkpoints: BTreeMap<u64, BlockHash>,
    /// Body bytes up to and including some of the checkpoints, by height. Only the ETA uses them.
    pub total_bytes: BTreeMap<u64, u64>,
    /// The id of a snapshot of the executor's state at some of the checkpoints, by height.
    pub snapshots: BTreeMap<u64, [u8; 32]>,
    /// If not empty, a block above the last checkpoint needs a quorum of these keys.
    pub signers: BTreeSet<PublicKey>,
    /// How many of `signers` are a quorum; `None` for a majority.
    pub signer_quorum: Option<NonZeroUsize>,
    /// Commit signatures of blocks up to this height count for nothing. A rewind of a fleet raises it
    /// to the last height that was signed on the abandoned chain. See `journal/fleet-rewind.md`.
    pub revoked_height: u64,
}

impl Anchor {
    /// Most keys in `signers`.
    pub const MAX_SIGNER_COUNT: usize = 16;

    /// How many of `signers` must have signed a block or a descendant. At least 1.
    pub fn get_quorum(&self) -> usize {
        self.signer_quorum.map_or(self.signers.len() / 2 + 1, NonZeroUsize::get)
    }

    /// Returns the work and the checkpoints of `other`, with this anchor's rules for signatures.
    pub fn with_chain_of(&self, other: Self) -> Self {
        let Self { ref signers, signer_quorum, revoked_height, .. } = *self;
        Self { signers: signers.clone(), signer_quorum, revoked_height, ..other }
    }

    /// Iterates over the snapshots that the anchor names, in ascending order.
    pub fn iter_snapshots(&self) -> impl Iterator<Item = SnapshotId> {
        self.snapshots.iter().filter_map(|(&height, &manifest_hash)| {
            let block = BlockId { height, hash: *self.checkpoints.get(&height)? };
            Some(SnapshotId { block, manifest_hash })
        })
    }

    /// Whether the anchor constrains nothing. A node refuses to start with such an anchor.
    pub fn is_empty(&self) -> bool {
        self.min_chain_work.is_zero() && self.last_checkpoint_height() == 0
    }

    /// Height of the highest checkpoint, or 0.
    pub fn last_checkpoint_height(&self) -> u64 {
        self.checkpoints.last_key_value().map_or(0, |(height, _)| *height)
    }

    /// Height of the highest checkpoint at or below `height`, or 0.
    pub fn find_checkpoint_height(&self, height: u64) -> u64 {
        self.checkpoints.range(..=height).next_back().map_or(0, |(height, _)| *height)
    }

    /// Whether a chain that contradicts no checkpoint is anchored at this height and total work.
    /// It must reach the last checkpoint: a shorter chain contradicts nothing and proves nothing.
    pub fn is_satisfied_by(&self, height: u64, work: Work) -> bool {
        height >= self.last_checkpoint_height() && work >= self.min_chain_work
    }
}
