//! The blocks that have failed execution at the signers.
//!
//! A node that signatures move off an invalid branch never executes it. Its clients hold that branch
//! until it names the invalid block. Rejections change nothing else, and never the node's own chain.

use std::collections::{BTreeMap, BTreeSet};

use super::{PublicKey, Signatures, Statement};
use crate::tree::Tree;
use crate::{BlockId, Storage};

/// Rejections that are kept for each key. Every new connection gets all of them.
const MAX_REJECTION_COUNT: usize = 2;

/// The highest blocks that each key has rejected, so that no replay displaces one.
#[derive(Debug, Default)]
pub(super) struct Rejections(BTreeMap<PublicKey, BTreeSet<BlockId>>);

impl Rejections {
    pub(super) fn contains(&self, signer: PublicKey, block: BlockId) -> bool {
        self.0.get(&signer).is_some_and(|blocks| blocks.contains(&block))
    }

    /// Whether [`Rejections::insert`] would add `block` and keep it.
    pub(super) fn is_new(&self, signer: PublicKey, block: BlockId) -> bool {
        let higher_count = self.0.get(&signer).map_or(0, |blocks| blocks.range(block..).count());
        higher_count < MAX_REJECTION_COUNT && !self.contains(signer, block)
    }

    pub(super) fn insert(&mut self, signer: PublicKey, block: BlockId) {
        let blocks = self.0.entry(signer).or_default();
        blocks.insert(block);
        if blocks.len() > MAX_REJECTION_COUNT {
            blocks.pop_first();
        }
    }

    pub(super) fn retain_signers(&mut self, signers: &BTreeSet<PublicKey>) {
        self.0.retain(|signer, _| signers.contains(signer));
    }
}

impl Signatures {
    /// Makes a signer sign that `block` is invalid, once it has committed `parent`.
    pub(crate) fn record_invalid_block(&mut self, block: BlockId, parent: BlockId) {
        if let Some(signer) = &mut self.signer {
            signer.pending_rejection = Some((block, parent));
        }
    }

    /// Returns that statement, if its parent is at or below `committed`. It makes clients commit the parent.
    pub(super) fn create_rejection(
        &mut self,
        committed: BlockId,
        tree: &Tree<impl Storage>,
    ) -> Option<Statement> {
        let signer = self.signer.as_mut()?;
        let (block, parent) =
            signer.pending_rejection.take_if(|(_, parent)| parent.height <= committed.height)?;
        let is_due = self.histories.contains_key(&signer.key.public_key())
            && tree.invalid_blocks.contains(&block)
            && matches!(tree.is_on_main(parent), Ok(true));
        let genesis_hash = tree.get_genesis().id.hash;
        is_due.then(|| Statement::Rejection(signer.key.sign_rejection(genesis_hash, block)))
    }

    /// Returns the node's own invalid blocks, and then those off its main log that a quorum has rejected.
    pub(crate) fn list_invalid_blocks(&self, tree: &Tree<impl Storage>) -> Vec<BlockId> {
        let (mut blocks, sets) = (tree.invalid_blocks.clone(), self.rejections.0.values());
        for block in sets.clone().flatten() {
            // The signers may have cleared the mark since, and committed the block.
            if sets.clone().filter(|it| it.contains(block)).count() >= self.quorum_size
                && !blocks.contains(block)
                && matches!(tree.is_on_main(*block), Ok(false))
            {
                blocks.push(*block);
            }
        }
        blocks
    }
}
