//! Decides which peers confirm blocks, and which blocks they may get.
//!
//! A client is an inbound or a downstream peer. It may return what this node has offered, so:
//!
//! 1. It confirms only if the config has no other source.
//! 2. While it may, the offer ends `confirmation_depth` above the irreversibly confirmed blocks, or at
//!    the last mined one. Its echo then confirms no block that a relay holds, also after a wipe.
//! 3. Its offer counts only above the blocks that this node may have offered without that cap.

use std::collections::BTreeMap;

use super::Coordinator;
use crate::commit_limit::{Confirmation, Confirmations};
use crate::peers::Peer;
use crate::tree::Result;
use crate::{PeerId, Storage};

impl<S: Storage> Coordinator<S> {
    /// Sets whether `peer` may have its chain from this node alone. Such a peer confirms blocks only if
    /// the config has no other source. It never counts toward the state `synced`.
    pub fn set_downstream(&mut self, peer: PeerId, is_downstream: bool) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.is_downstream = is_downstream;
        }
    }

    /// Returns the number of items in the config that lead to sources, or `usize::MAX` with discovery.
    fn count_dialed_sources(&self) -> usize {
        match (self.config.is_discovery_enabled(), self.tree.finality.has_sources()) {
            (true, _) => usize::MAX,
            (false, true) => self.config.sources.len(),
            (false, false) => self.config.count_listed_peers() + self.config.mirrors.len(),
        }
    }

    /// Anyone can dial in, and a downstream peer returns this node's own blocks. Either would override
    /// the limits of the other sources, so it confirms only if the config has none.
    pub(super) fn may_confirm(&self, peer: &Peer) -> bool {
        let max_source_count = match (peer.is_inbound(), peer.is_downstream) {
            (true, _) => 0,
            (false, true) => 1,
            (false, false) => usize::MAX,
        };
        peer.is_source() && self.count_dialed_sources() <= max_source_count
    }

    /// Whether a client of this node may confirm, now or once it connects. The only listed source may be
    /// one, unless its connection shows otherwise.
    fn may_client_confirm(&self) -> bool {
        let is_upstream = |peer: &Peer| peer.is_source() && !peer.is_client();
        self.tree.finality.uses_work_rule()
            && self.count_dialed_sources() <= 1
            && !self.peers.values().any(is_upstream)
    }

    /// Returns the highest block to offer on a protocol without limits.
    pub(super) fn find_max_offered_height(&self) -> u64 {
        if !self.may_client_confirm() {
            return u64::MAX;
        }
        let Confirmations { permanent, mined_height, .. } = self.limit.confirmations;
        let height = permanent.height.max(self.limit.base_height());
        let height = height.saturating_add(self.config.confirmation_depth);
        // No peer can confirm a mined block before it has received it.
        height.max(mined_height).max(self.offered_tip.height)
    }

    pub(super) fn update_confirmations(&mut self) -> Result<()> {
        if !self.may_client_confirm() {
            self.limit.confirmations.expose_blocks(self.tree.get_main_tip().id.height);
        }
        let confirmations = &mut self.limit.confirmations;
        confirmations.truncate_to(self.tree.get_main_tip().id.height);
        confirmations
            .add_offer(Confirmation::from_offer(self.tree.take_returned_confirmation(), 0));
        confirmations.forget_limits();
        let mut result = Ok(());
        for (&id, peer) in self.peers.iter() {
            let (may_confirm, height) = (self.may_confirm(peer), self.limit.unheld_height());
            let (tree, confirmations) = (&self.tree, &mut self.limit.confirmations);
            let peer_entry = (id, peer);
            if may_confirm {
                result = result.and(self.headers.add_confirmation(
                    tree,
                    peer_entry,
                    height,
                    confirmations,
                ));
            } else if peer.is_source() {
                result =
                    result.and(self.headers.add_relayed_blocks(tree, peer_entry, confirmations));
            }
        }
        // A source that has supplied blocks which it does not relay holds them, whatever others say.
        let height = self.limit.confirmations.current.unchallenged_height;
        let is_holder = |(id, peer): (&PeerId, &Peer)| {
            self.may_confirm(peer) && self.headers.has_supplied_above(&self.tree, *id, height)
        };
        if self.limit.confirmations.forwarded_height > height && self.peers.iter().any(is_holder) {
            self.limit.confirmations.forwarded_height = 0;
        }
        self.commit.mined_height = self.limit.confirmations.mined_height;
        self.tree.set_confirmed_height(self.limit.confirmations.permanent.height);
        result
    }

    /// Collects what each outbound source confirms by itself, while a block needs a majority. Headers
    /// are no vote, because an honest chainsync peer relays those of a fork that it holds.
    pub(super) fn update_votes(&mut self) -> Result<()> {
        if !self.limit.update_ages(self.clock.now()) || self.config.assumes_majority {
            return Ok(());
        }
        let (mut heights, mut result) = (BTreeMap::new(), Ok(()));
        for (&id, peer) in self.peers.iter().filter(|(_, it)| it.is_source() && !it.is_inbound()) {
            let (mut confirmations, height) =
                (Confirmations::default(), self.limit.unheld_height());
            let entry = (id, peer);
            result = result.and(self.headers.add_confirmation(
                &self.tree,
                entry,
                height,
                &mut confirmations,
            ));
            let vote = self.may_confirm(peer).then_some(confirmations.current.height);
            heights.insert(peer.address(), vote);
        }
        self.limit.set_votes(self.connector.collect_votes(&self.config, &heights));
        result
    }
}
