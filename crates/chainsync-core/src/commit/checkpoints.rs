//! Spares a start one read for each checkpoint that an earlier process has compared.

use serde::{Deserialize, Serialize};

use crate::{Anchor, BlockHash, BlockId};

/// Says that the chain of the checkpoint at `height` also has the lower checkpoints in `digest`, which
/// no reorg makes false.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedCheckpoints {
    height: u64,
    /// A hash chain over the checkpoints up to `height`.
    digest: BlockHash,
}

impl CheckedCheckpoints {
    /// Adds the higher checkpoints of `anchor` up to `max_height`.
    pub(crate) fn extend(&mut self, anchor: &Anchor, max_height: u64) {
        let checkpoints = anchor.checkpoints.range(self.height.saturating_add(1)..);
        for (&height, hash) in checkpoints.take_while(|(height, _)| **height <= max_height) {
            let mut hasher = blake3::Hasher::new();
            hasher.update(&self.digest.0).update(&height.to_le_bytes()).update(&hash.0);
            *self = Self { height, digest: BlockHash(hasher.finalize().into()) };
        }
    }

    /// Returns the highest of these checkpoints, if `anchor` has no other below it.
    pub(crate) fn find_last_checkpoint(&self, anchor: &Anchor) -> Option<BlockId> {
        let mut expected = Self::default();
        expected.extend(anchor, self.height);
        let hash = *anchor.checkpoints.get(&self.height).filter(|_| expected == *self)?;
        Some(BlockId { height: self.height, hash })
    }
}
