//! The truth about every valid header in a simulation. Checkers compare nodes against it.

use std::collections::hash_map::Entry;
use std::ops::Index;
use std::sync::Arc;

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
    /// Index in [`Oracle::branches`] of the first branch that has it.
    pub branch_index: usize,
    /// Whether its body passes execution.
    pub is_executable: bool,
    /// Whether honest peers have it on their chain at any time.
    pub is_honest: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Oracle {
    blocks: FxHashMap<BlockHash, BlockFacts>,
    pub branches: Vec<Arc<Branch>>,
}

impl Oracle {
    /// Adds the blocks of `branch` that are new, and returns their number.
    pub(crate) fn insert_branch(&mut self, branch: &Arc<Branch>, is_honest: bool) -> usize {
        let (invalid_height, known_count) = (branch.find_invalid_height(), self.blocks.len());
        for height in (0..=branch.tip_height()).rev() {
            let Entry::Vacant(entry) = self.blocks.entry(branch.get_hash(height)) else { break };
            entry.insert(BlockFacts {
                height,
                parent: branch.get_hash(height.saturating_sub(1)),
                total_work: branch.get_total_work(height),
                body_length: branch.get_body_length(height) as u32,
                branch_index: self.branches.len(),
                is_executable: invalid_height != Some(height),
                is_honest,
            });
        }
        self.branches.push(branch.clone());
        self.blocks.len() - known_count
    }

    /// Returns how many blocks of the chain that ends with `hash` are not honest.
    pub(crate) fn count_forged_blocks(&self, hash: &BlockHash) -> u64 {
        self.get(hash).filter(|facts| !facts.is_honest).map_or(0, |facts| {
            facts.height + 1 - self.branches[facts.branch_index].get_first_own_height()
        })
    }

    pub(crate) fn get(&self, hash: &BlockHash) -> Option<&BlockFacts> {
        self.blocks.get(hash)
    }
}

impl Index<&BlockHash> for Oracle {
    type Output = BlockFacts;

    fn index(&self, hash: &BlockHash) -> &BlockFacts {
        &self.blocks[hash]
    }
}
