//! The memory of verified chains that win if the main log's unvalidated blocks are invalid.
//!
//! A spool lasts only while a peer pins it, and never across a restart. Its summary here does.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{BlockId, Work};

/// A verified, anchored chain that leaves the main log, or a bound on several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rival {
    /// At most the height of the last block that it shares with the main log.
    pub fork_height: u64,
    /// At least its total work.
    pub work: Work,
    /// Its last header. `None` for several chains.
    pub tip: Option<BlockId>,
    /// On a signer, the short hash of the source that had it. Zero means any peer.
    pub source_id: u32,
}

/// Some ancestors of each tip, in ascending order. They show how much of a lost [`Rival`] has
/// returned to the main log.
pub type RivalSamples = BTreeMap<BlockId, Arc<[BlockId]>>;

impl Rival {
    /// Bounds [`crate::CommitState::rivals`].
    pub const MAX_STORED_COUNT: usize = 8;

    /// Returns a rival that stops every commit that `self` or `other` stops.
    fn merge_with(self, other: Self) -> Self {
        Self {
            fork_height: self.fork_height.min(other.fork_height),
            work: self.work.max(other.work),
            tip: self.tip.filter(|_| self.tip == other.tip),
            source_id: if self.source_id == other.source_id { self.source_id } else { 0 },
        }
    }
}

impl crate::CommitState {
    /// Updates the rivals for a reorg that replaces the main log, which is `replaced`.
    pub fn add_replaced_chain(&mut self, replaced: Rival) {
        for rival in &mut self.rivals {
            rival.fork_height = rival.fork_height.min(replaced.fork_height);
        }
        if self.rivals.iter().all(|rival| rival.tip != replaced.tip) {
            self.rivals.push(replaced);
        }
        merge_rivals(&mut self.rivals, Rival::MAX_STORED_COUNT);
    }
}

/// Merges the lightest of `rivals` until `max_count` remain. Dropping one instead would let a liar
/// evict the honest chain.
pub(crate) fn merge_rivals(rivals: &mut Vec<Rival>, max_count: usize) {
    rivals.sort_unstable_by_key(|rival| (Reverse(rival.work), *rival));
    rivals.dedup();
    if rivals.len() > max_count {
        let merged = rivals.drain(max_count - 1..).reduce(Rival::merge_with);
        rivals.extend(merged);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_rivals_stop_every_commit_that_the_originals_stop() {
        let originals = [(5, 90), (9, 50), (2, 30), (7, 70)].map(|(fork_height, work)| Rival {
            fork_height,
            work: Work::from(work),
            tip: Some(BlockId { height: work, ..BlockId::default() }),
            source_id: fork_height as u32,
        });
        let mut rivals = originals.to_vec();
        merge_rivals(&mut rivals, 2);
        let merged = Rival { fork_height: 2, work: Work::from(70), tip: None, source_id: 0 };
        assert_eq!(rivals, [originals[0], merged]);
    }
}
