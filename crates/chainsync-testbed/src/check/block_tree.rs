//! The generator's knowledge, as the checker needs it.

use super::HonestChain;
use crate::chain::{BlockTree, Branch};

fn find_branch(tree: &BlockTree, index: usize, height: u64) -> Option<&Branch> {
    let branch = tree.honest_branches().get(index)?;
    (height <= branch.tip_height()).then_some(branch)
}

impl HonestChain for BlockTree {
    fn count_branches(&self) -> usize {
        self.honest_branches().len()
    }

    fn get_hash(&self, branch: usize, height: u64) -> Option<String> {
        Some(self.rules().chain.format_hash(&find_branch(self, branch, height)?.get_hash(height)))
    }

    fn get_state_digest(&self, branch: usize, height: u64) -> Option<String> {
        Some(hex::encode(find_branch(self, branch, height)?.get_state_digest(height)))
    }

    fn compute_body_fingerprint(&self, branch: usize, height: u64) -> Option<blake3::Hash> {
        Some(blake3::hash(&find_branch(self, branch, height)?.create_body(height)))
    }

    fn sum_body_bytes(&self, branch: usize, height: u64) -> Option<u64> {
        Some(find_branch(self, branch, height)?.get_total_body_bytes(height))
    }
}
