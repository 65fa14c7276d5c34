//! The truth about every valid header in a simulation. Checkers compare nodes against it.

use std::collections::hash_map::Entry;

use chainsync_core::{BlockHash, Work};
use chainsync_testbed::chain::Branch;
use rustc_hash::FxHashMap;

/// A block whose header passes every consensus rule.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BlockFacts {
    pub height: u64,
    pub parent: BlockHash,
    pub total_work: Work,
    pub body_length: u32,
    /// Whether its body passes execution.
    pub is_executable: bool,
    /// Whether honest peers have it on their chain at any time.
    pub is_honest: bool,
}

/// All blocks, by hash.
pub(crate) type Oracle = FxHashMap<BlockHash, BlockFacts>;

/// Adds the blocks of `branch` that `oracle` lacks.
pub(crate) fn insert_branch(oracle: &mut Oracle, branch: &Branch, is_honest: bool) {
    let invalid_height = branch.find_invalid_height();
    for height in (0..=branch.tip_height()).rev() {
        let Entry::Vacant(entry) = oracle.entry(branch.get_hash(height)) else { break };
        entry.insert(BlockFacts {
            height,
            parent: branch.get_hash(height.saturating_sub(1)),
            total_work: branch.get_total_work(height),
            body_length: branch.get_body_length(height) as u32,
            is_executable: invalid_height != Some(height),
            is_honest,
        });
    }
}
