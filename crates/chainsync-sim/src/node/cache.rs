//! Written bodies that keep their memory until the executor takes them, as in the daemon.

use std::collections::BTreeMap;

use chainsync_core::{BlockId, BodyRequest, Budget};

#[derive(Debug, Default)]
pub(super) struct BodyCache {
    /// By first height.
    runs: BTreeMap<u64, BodyRequest>,
    taken_height: u64,
    is_backlogged: bool,
}

impl BodyCache {
    pub(super) fn insert(&mut self, bodies: BodyRequest) {
        if !self.is_backlogged && bodies.run.last.height > self.taken_height {
            self.runs.insert(bodies.run.first_height, bodies);
        }
    }

    /// Looks up by height alone, so a missing `Action::Reorg` yields a stale block.
    pub(super) fn find_block(&self, height: u64) -> Option<BlockId> {
        let (first_height, bodies) = self.runs.range(..=height).next_back()?;
        let get_hash = || bodies.headers.get((height - first_height) as usize).hash;
        (height <= bodies.run.last.height).then(|| BlockId { height, hash: get_hash() })
    }

    /// Drops the runs that the executor has taken in full.
    pub(super) fn advance(&mut self, taken_height: u64, is_backlogged: bool) {
        (self.taken_height, self.is_backlogged) = (taken_height, is_backlogged);
        while let Some(entry) = self.runs.first_entry()
            && entry.get().run.last.height <= taken_height
        {
            entry.remove();
        }
    }

    /// Drops every run with a block above `height`.
    pub(super) fn truncate(&mut self, height: u64) {
        self.runs.retain(|_, bodies| bodies.run.last.height <= height);
    }

    /// Drops the highest runs until `budget` has `free_bytes` available.
    pub(super) fn evict_runs(&mut self, budget: &Budget, free_bytes: usize) {
        while budget.available() < free_bytes && self.runs.pop_last().is_some() {}
    }

    pub(super) fn count_reserved_bytes(&self) -> usize {
        self.runs.values().map(|bodies| bodies.reservation.bytes()).sum()
    }
}
