//! Finds the headers that peers name, with a number of reads that does not depend on the branches.
//!
//! It looks at the tips, at three chains and at the restored ones. A header elsewhere is missed, which only makes its peer
//! send headers that the tree already has.

use std::cmp::Reverse;

use super::{HeaderNode, Result, Tree};
use crate::{BlockId, Storage};

/// What the searches of one pass share. It is valid until the next change of the branches.
#[derive(Debug)]
pub(crate) struct Finder {
    /// The tips that can be extended, each with the version of its last extension, the newest first.
    tips: Vec<(u64, HeaderNode)>,
    /// The tips of the main log and of the leading chain, and then those of the restored chains.
    chains: Vec<HeaderNode>,
}

impl Finder {
    pub(crate) fn new<S: Storage>(tree: &Tree<S>) -> Self {
        let add_version = |tip: HeaderNode| (tree.branches[&tip.log].extended_version, tip);
        let mut tips: Vec<_> = tree.iter_tips().map(add_version).collect();
        tips.sort_by_key(|(version, _)| Reverse(*version));
        let chains = [tree.get_main_tip(), tree.find_front()].into_iter();
        Self { tips, chains: chains.chain(tree.iter_restored_tips()).collect() }
    }

    /// Iterates over the main tip, and the tips that were extended after `version`, or all for 0.
    pub(crate) fn iter_new_tips(&self, version: u64) -> impl Iterator<Item = HeaderNode> {
        let new_tips = self.tips.iter().take_while(move |(it, _)| *it > version || version == 0);
        [self.chains[0]].into_iter().chain(new_tips.map(|(_, tip)| *tip))
    }

    /// Finds `id` on the main log, on the leading chain, on a restored one, or on the branch of `pin`.
    pub(crate) fn locate<S: Storage>(
        &self,
        tree: &Tree<S>,
        pin: HeaderNode,
        id: BlockId,
    ) -> Result<Option<HeaderNode>> {
        let own = Some(&tree.branches[&pin.log]).filter(|branch| !branch.is_placeholder);
        let tips = self.chains.iter().copied().chain(own.map(|it| it.tip));
        for (index, tip) in tips.enumerate() {
            if !self.chains[..index].contains(&tip)
                && let Some(node) = tree.read_ancestor(tip, id.height)?.filter(|it| it.id == id)
            {
                return Ok(Some(node));
            }
        }
        Ok(None)
    }
}
