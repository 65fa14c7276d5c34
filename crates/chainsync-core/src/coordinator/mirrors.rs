//! Finds the end of a restore: a sync whose only sources are mirrors.

use super::Coordinator;
use crate::commit::ExecutorState;
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::{StallReason, Storage};

/// A mirror may still prove the blocks that it claims for this long after its last delivery.
const PROOF_TIMEOUT: Seconds = 8.0;

/// The highest block of the main log that a mirror has offered. It outlasts that mirror's
/// connection, so that its outage does not end a restore at the last block of an older mirror.
#[derive(Debug, Default)]
pub(super) struct MirrorEnd {
    height: u64,
    /// [`crate::Counters::reorgs`] when `height` was recorded.
    reorg_count: u64,
}

fn get_claimed_height(peer: &Peer) -> u64 {
    peer.claim().last_body_height.unwrap_or(peer.claim().height)
}

impl<S: Storage> Coordinator<S> {
    pub(super) fn set_mirrors(&mut self, mirrors: Vec<String>) {
        if mirrors != self.config.mirrors {
            (self.config.mirrors, self.mirror_end) = (mirrors, MirrorEnd::default());
            self.connector.set_addresses(self.clock.now(), &self.config);
        }
    }

    /// Returns the stall of a node without peers that can commit no further block of its mirrors.
    pub(super) fn find_mirror_end(&mut self) -> Option<StallReason> {
        if self.config.mirrors.is_empty() {
            return None;
        }
        let (now, tip, reorg_count) =
            (self.clock.now(), self.tree.get_main_tip(), self.counters.reorgs);
        if self.mirror_end.reorg_count != reorg_count {
            self.mirror_end = MirrorEnd { height: 0, reorg_count };
        }
        let (mut is_proving, mut end_height) = (false, 0);
        for peer in self.peers.values().filter(|peer| peer.is_mirror()) {
            let (claimed_height, common_height) =
                (get_claimed_height(peer), peer.common_height().min(tip.id.height));
            self.mirror_end.height = self.mirror_end.height.max(claimed_height.min(common_height));
            is_proving |= common_height < peer.claim().height
                && (peer.is_challenging() || now - peer.useful_at() < PROOF_TIMEOUT)
                && peer.has_pending_headers();
            // A node with signers does not fetch the headers above the signed block.
            if !peer.is_source() && common_height == tip.id.height {
                end_height = end_height.max(claimed_height);
            }
        }
        let end_height = end_height.max(self.mirror_end.height);
        let height = self.commit.durable().committed.height;
        let has_peers = self.config.count_listed_peers() > 0
            || self.config.is_discovery_enabled()
            || self.peers.values().any(|peer| !peer.is_mirror() && peer.common_height() > height);
        let is_settled = !has_peers
            && !is_proving
            && end_height > 0
            && self.tree.find_best() == Some(tip)
            && self.connector.list_awaited_addresses(now, &self.config).is_empty()
            && !self.limit.is_incomplete()
            && height >= end_height.min(self.limit.unheld_height())
            && *self.commit.executor() == ExecutorState::Ready
            && self.commit.executed_height() >= height
            && self.commit.find_backfill_heights().is_none();
        is_settled.then_some(match height >= end_height {
            true => StallReason::MirrorEnd { height },
            false => StallReason::MirrorAboveLimit { height, end_height },
        })
    }
}
