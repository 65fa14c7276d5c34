//! The chain that a peer serves and claims at one moment.

use std::sync::Arc;

use chainsync_core::serve::HeaderSource;
use chainsync_core::wire::AnnouncedLimit;
use chainsync_core::wire::Claim;
use chainsync_core::{BlockHash, Work};

use crate::chain::Branch;
use crate::chain::random::{derive_seed, fill_random};

/// The part of a branch that a peer holds.
#[derive(Clone, Copy, Debug)]
pub(super) struct View<'a> {
    pub(super) branch: &'a Arc<Branch>,
    pub(super) tip_height: u64,
    pub(super) first_body_height: u64,
}

impl View<'_> {
    /// Confirms every block, so that only the node's own rules keep it from committing a fork.
    pub(super) fn create_limit(&self) -> AnnouncedLimit {
        let block = self.branch.get_id(self.tip_height);
        AnnouncedLimit::new(block)
    }

    pub(super) fn create_claim(&self) -> Claim {
        let last_body_height = self.branch.find_last_body_height();
        Claim {
            height: self.tip_height,
            hash: Some(self.branch.get_hash(self.tip_height)),
            work: Some(self.branch.get_total_work(self.tip_height)),
            first_body_height: self.first_body_height,
            last_body_height: last_body_height.filter(|height| *height < self.tip_height),
        }
    }
}

impl HeaderSource for View<'_> {
    fn get_tip_height(&self) -> u64 {
        self.tip_height
    }

    fn get_hash(&self, height: u64) -> Option<BlockHash> {
        Some(self.branch.get_hash(height))
    }

    fn find_heights(&self, hashes: &[BlockHash]) -> Vec<Option<u64>> {
        hashes.iter().map(|hash| self.branch.find_height(hash)).collect()
    }
}

/// A view that continues above its tip with invented hashes, for which no headers exist.
#[derive(Clone, Copy, Debug)]
pub(super) struct InflatedView<'a> {
    pub(super) view: View<'a>,
    pub(super) claimed_height: u64,
    pub(super) work_per_block: Work,
    pub(super) seed: u64,
}

impl InflatedView<'_> {
    pub(super) fn create_claim(&self) -> Claim {
        Claim {
            height: self.claimed_height,
            hash: self.get_hash(self.claimed_height),
            work: Some(self.work_per_block * Work::from(self.claimed_height + 1)),
            ..self.view.create_claim()
        }
    }
}

impl HeaderSource for InflatedView<'_> {
    fn get_tip_height(&self) -> u64 {
        self.claimed_height
    }

    fn get_hash(&self, height: u64) -> Option<BlockHash> {
        if height <= self.view.tip_height {
            return self.view.get_hash(height);
        }
        let mut hash = BlockHash::default();
        fill_random(derive_seed(self.seed, height), 0, &mut hash.0);
        // Both protocol families then take the hash for a valid proof of work.
        hash.0[4..8].fill(0);
        hash.0[28..].fill(0);
        Some(hash)
    }

    fn find_heights(&self, hashes: &[BlockHash]) -> Vec<Option<u64>> {
        self.view.find_heights(hashes)
    }
}
