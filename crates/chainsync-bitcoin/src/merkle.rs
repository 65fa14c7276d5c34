//! A streaming merkle root whose memory does not grow with the number of leaves.

use crate::hash::{Hash, hash_pairs, hash_parts};

/// Accumulates fewer than 2^32 leaves.
pub(crate) struct MerkleTree {
    /// Entry `level` is the root of a complete subtree if bit `level` of `leaf_count` is set.
    subtrees: [Hash; 32],
    leaf_count: u32,
    has_equal_siblings: bool,
}

impl MerkleTree {
    pub(crate) fn new() -> Self {
        Self { subtrees: [[0; 32]; 32], leaf_count: 0, has_equal_siblings: false }
    }

    /// Appends `leaves`, and hashes all nodes that they complete in each level at once.
    pub(crate) fn push_leaves(&mut self, leaves: Vec<Hash>) {
        let (previous_count, mut nodes, mut level) = (self.leaf_count, leaves, 0);
        self.leaf_count += nodes.len() as u32;
        while !nodes.is_empty() {
            if previous_count >> level & 1 == 1 {
                nodes.insert(0, self.subtrees[level]);
            }
            let (pairs, rest) = nodes.as_chunks::<2>();
            if let [last] = rest {
                self.subtrees[level] = *last;
            }
            self.has_equal_siblings |= pairs.iter().any(|[left, right]| left == right);
            nodes = hash_pairs(pairs);
            level += 1;
        }
    }

    /// Whether two complete sibling subtrees are equal. Because a level of odd length repeats its
    /// last hash, such a list may have the root of a shorter one (CVE-2012-2459).
    pub(crate) fn has_equal_siblings(&self) -> bool {
        self.has_equal_siblings
    }

    /// Computes the root; all zeros for no leaves.
    pub(crate) fn compute_root(&self) -> Hash {
        let Some(top_level) = self.leaf_count.checked_ilog2() else { return [0; 32] };
        let first_level = self.leaf_count.trailing_zeros();
        let mut hash = self.subtrees[first_level as usize];
        if first_level == top_level {
            return hash;
        }
        for level in first_level..=top_level {
            let has_sibling = level > first_level && self.leaf_count >> level & 1 == 1;
            let left = if has_sibling { self.subtrees[level as usize] } else { hash };
            hash = hash_parts(&[&left, &hash]);
        }
        hash
    }
}
