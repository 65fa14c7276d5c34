//! What the tree knows about signed blocks. A liar with unlimited work can exhaust the spool quota,
//! so a signed block must be found even on a branch whose headers were discarded.

use super::{Branch, HeaderNode, Result, Tree};
use crate::{BlockId, LogId, PeerId, Storage};

/// Owns the pin of the block that a quorum has signed. No connection has this id.
pub(super) const SIGNED_PIN: PeerId = PeerId(u64::MAX);

impl<S: Storage> Tree<S> {
    /// Excludes every chain without `node` from fork choice, as a checkpoint would.
    pub(crate) fn set_signed_node(&mut self, node: Option<HeaderNode>) {
        match node {
            Some(node) => self.set_pin(SIGNED_PIN, node),
            None => self.remove_pin(SIGNED_PIN),
        }
    }

    /// The last argument of [`Tree::set_signed_node`], its highest remaining ancestor, or genesis.
    pub(crate) fn get_signed_node(&self) -> HeaderNode {
        self.get_pin(SIGNED_PIN)
    }

    /// The lowest tip of a peer whose verified chain has the signed node but leaves the main log
    /// above it, provided that the signed block's timestamp is at least `min_timestamp`. A tip
    /// less than `min_depth` above that block does not count, since signers cannot be following it.
    pub(crate) fn find_lighter_chain_height(
        &self,
        min_depth: u64,
        min_timestamp: u64,
    ) -> Option<u64> {
        let signed = self.pins.get(&SIGNED_PIN).filter(|node| node.log == LogId::MAIN)?;
        let lighter_tips =
            self.pins.values().filter(|pin| pin.log != LogId::MAIN && self.has_signed_node(**pin));
        let heights = lighter_tips.map(|pin| pin.id.height);
        let height =
            heights.filter(|height| height.saturating_sub(signed.id.height) >= min_depth).min()?;
        let records = self.read_main(signed.id.height, 1).ok()?;
        (self.chain.parse_header(records.get(0).header).timestamp >= min_timestamp)
            .then_some(height)
    }

    /// Whether the chain up to `node` has the signed node.
    pub(super) fn has_signed_node(&self, node: HeaderNode) -> bool {
        self.pins.get(&SIGNED_PIN).is_none_or(|signed| self.is_ancestor(*signed, node))
    }

    /// Finds `id`, also if it was discarded while it was in [`Tree::missing_signed_blocks`]. The
    /// work of a discarded header is only a lower bound.
    pub(crate) fn locate_signed(&self, id: BlockId) -> Result<Option<HeaderNode>> {
        let has_sample = |branch: &&Branch| {
            branch.is_truncated()
                && (branch.tip.id == id || branch.samples.binary_search(&id).is_ok())
        };
        Ok(self.locate(self.get_genesis(), id)?.or_else(|| {
            // Moving on to a newer copy would abandon the placeholder that is being fetched again.
            let branch =
                self.branches.values().filter(has_sample).max_by_key(|it| it.is_placeholder)?;
            cov_mark::hit!(signed_block_was_discarded);
            Some(HeaderNode { log: branch.tip.log, id, work: branch.base.work })
        }))
    }

    /// Makes peers send again each branch that may have discarded a missing signed block unnoticed.
    /// Returns whether there was one.
    pub(crate) fn refetch_unchecked_branches(&mut self) -> Result<bool> {
        let is_unchecked = |branch: &&Branch| {
            let heights = branch.stored_height + 1..=branch.tip.id.height;
            let mut blocks = self.missing_signed_blocks.iter();
            blocks.any(|id| heights.contains(&id.height) && !branch.checked_blocks.contains(id))
                && branch.tip.log != self.get_signed_node().log
        };
        let logs: Vec<_> =
            self.branches.values().filter(is_unchecked).map(|it| it.tip.log).collect();
        logs.iter().try_for_each(|log| self.remove_branch(*log)).map(|()| !logs.is_empty())
    }
}
