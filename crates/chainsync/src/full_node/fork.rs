//! Decides what to do about a full node that has connected blocks which the sidecar does not offer.
//!
//! A full node keeps the chain with the most work that it has ever seen, so only `invalidateblock`
//! makes it leave a branch that the signers have withdrawn.

use std::time::Duration;

use super::status::Offer;

/// An ordinary reorg ends within this time, and so does a dip of the quorum tip.
const GRACE_PERIOD: Duration = Duration::from_secs(3);

/// The full node's lowest block that is not offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Fork {
    pub(super) height: u64,
    /// Whether the sidecar offers another block at `height`, as opposed to none.
    pub(super) is_conflict: bool,
    /// Whether a quorum of signers names a chain without that block.
    pub(super) is_overruled: bool,
}

impl Fork {
    /// `common_height` is the last block of the main log that the full node has connected.
    pub(super) fn find(tip_height: u64, common_height: u64, offer: &Offer) -> Option<Self> {
        let height = common_height.min(offer.tip.height) + 1;
        let is_conflict = height <= offer.tip.height;
        // Signers that are silent have withdrawn nothing.
        let is_overruled = offer.is_quorum_tip
            || (is_conflict && offer.signed_height.is_some_and(|signed| height <= signed));
        // Any other sidecar takes the blocks that its full node has above the tip.
        let is_excluded = is_conflict || is_overruled || offer.is_synced_signer;
        (height <= tip_height && is_excluded).then_some(Self { height, is_conflict, is_overruled })
    }
}

/// Reports a fork once it has lasted.
#[derive(Debug, Default)]
pub(super) struct ForkTimer(Option<(u64, Duration)>);

impl ForkTimer {
    pub(super) fn update(&mut self, now: Duration, fork: Option<Fork>) -> Option<Fork> {
        self.0.take_if(|(height, _)| fork.is_none_or(|fork| fork.height != *height));
        let (_, since) = *self.0.get_or_insert((fork?.height, now));
        fork.filter(|_| now >= since + GRACE_PERIOD)
    }
}

#[cfg(test)]
mod tests {
    use chainsync_core::{BlockHash, BlockId};

    use super::*;

    fn create_offer(height: u64, signed_height: Option<u64>, is_quorum_tip: bool) -> Offer {
        let tip = BlockId { height, hash: BlockHash::default() };
        Offer { tip, signed_height, is_quorum_tip, ..Offer::default() }
    }

    #[test]
    fn only_a_quorum_overrules_the_full_node() {
        let (plain, silent, live) = (
            create_offer(100, None, false),
            create_offer(90, Some(90), false),
            create_offer(100, Some(90), true),
        );
        for (tip_height, common_height, offer, expected) in [
            (95, 95, &live, None),
            (100, 100, &live, None),
            (105, 105, &live, Some((101, false, true))),
            (105, 95, &live, Some((96, true, true))),
            (105, 95, &silent, None),
            (105, 89, &silent, Some((90, true, true))),
            (105, 100, &plain, None),
            (105, 50, &plain, Some((51, true, false))),
        ] {
            let fork = Fork::find(tip_height, common_height, offer);
            assert_eq!(fork.map(|it| (it.height, it.is_conflict, it.is_overruled)), expected);
        }
    }

    #[test]
    fn full_node_that_is_briefly_ahead_of_each_quorum_tip_is_left_alone() {
        let mut timer = ForkTimer::default();
        let mut poll = |second, height| {
            let fork = Fork { height, is_conflict: false, is_overruled: true };
            timer.update(Duration::from_secs(second), Some(fork)).is_some()
        };
        assert!((0..20).all(|second| !poll(second, second / 3)));
        assert!(poll(21, 6));
    }
}
