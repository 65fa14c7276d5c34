//! Collects what the peers confirm, by their [roles](NodeTraits::classify_peer).

use std::collections::BTreeMap;

use super::Coordinator;
use crate::commit_limit::{Confirmation, Confirmations, NodeTraits, PeerRole, PeerTraits, Vote};
use crate::peers::Peer;
use crate::timeouts::MIN_BLOCK_AGE;
use crate::tree::Result;
use crate::wire::{AnnouncedLimit, Features};
use crate::{PeerId, Storage};

impl<S: Storage> Coordinator<S> {
    /// Sets whether `peer` may have its chain from this node alone. Such a peer confirms blocks only if
    /// the config has no other source. It never counts toward the state `synced`.
    pub fn set_downstream(&mut self, peer: PeerId, is_downstream: bool) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.is_downstream = is_downstream;
        }
    }

    /// Records that `peer` is this sidecar's own full node. Only such a peer's new blocks can count as mined.
    pub fn mark_own_full_node(&mut self, peer: PeerId) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.is_own_full_node = true;
        }
    }

    fn get_node_traits(&self) -> NodeTraits {
        let (config, has_named_sources) = (&self.config, self.config.has_named_sources());
        NodeTraits {
            dialed_source_count: match (config.is_discovery_enabled(), has_named_sources) {
                (true, _) => usize::MAX,
                (false, true) => config.sources.len(),
                (false, false) => config.count_listed_peers() + config.mirrors.len(),
            },
            has_named_sources,
            uses_work_rule: self.tree.finality.uses_work_rule(),
            is_sidecar: self.validation.is_some(),
        }
    }

    fn get_peer_traits(&self, (id, peer): (&PeerId, &Peer)) -> PeerTraits {
        peer.to_traits(self.connector.is_source(*id))
    }

    pub(super) fn get_role(&self, entry: (&PeerId, &Peer)) -> PeerRole {
        self.get_node_traits().classify_peer(self.get_peer_traits(entry))
    }

    /// Returns the lowest [`AnnouncedLimit::hop_count`] of the peers that can show the tip and have the
    /// committed block, or `None` without such a peer. A follower relays only what its signers name,
    /// so it has no route through a peer that is no path to them.
    pub(super) fn find_min_hop_count(&self) -> Option<u8> {
        let height = self.commit.durable().committed.height;
        let get_hop_count = |(&id, peer): (&PeerId, &Peer)| {
            if !self.tree.finality.uses_work_rule() && !peer.relays_heartbeats(self.clock.now()) {
                return AnnouncedLimit::NO_ROUTE;
            }
            let default = match peer.capabilities().features.contains(Features::COMMIT_LIMIT) {
                true => AnnouncedLimit::NO_ROUTE,
                false => 0,
            };
            self.headers.get_announced_limit(id).map_or(default, |it| it.hop_count)
        };
        let peers = self.peers.iter().filter(|(_, peer)| peer.common_height() >= height);
        peers.filter(|entry| self.get_role(*entry).proves_tip).map(get_hop_count).min()
    }

    /// Returns this node's [`AnnouncedLimit::hop_count`]. A node that lists no peer, or whose full node has
    /// mined a block, is itself where its clients' blocks come from. A follower is not: its signers'
    /// source may list it.
    pub(super) fn count_source_hops(&self) -> u8 {
        let is_follower = !self.tree.finality.uses_work_rule();
        if is_follower && self.tree.get_quorum_tip().is_none() {
            return AnnouncedLimit::NO_ROUTE;
        }
        let lists_peers =
            self.config.count_listed_peers() > 0 || self.config.is_discovery_enabled();
        if !is_follower && (!lists_peers || self.limit.confirmations.mined_height > 0) {
            return 0;
        }
        let hop_count = self.find_min_hop_count().map_or(u8::MAX, |it| it.saturating_add(1));
        hop_count.min(AnnouncedLimit::NO_ROUTE)
    }

    fn may_client_confirm(&self) -> bool {
        self.get_node_traits()
            .may_client_confirm(self.peers.iter().map(|it| self.get_peer_traits(it)))
    }

    /// Returns the highest block to offer on a protocol without limits.
    pub(super) fn find_max_offered_height(&self) -> u64 {
        if !self.may_client_confirm() {
            return u64::MAX;
        }
        let (base_height, depth) = (self.limit.base_height(), self.config.confirmation_depth);
        self.limit.confirmations.compute_offer_cap(base_height, depth).max(self.offered_tip.height)
    }

    /// Returns the highest block to offer to other full nodes, if the offer may confirm the blocks up to
    /// `confirmable_height`. Each node that lists such a full node counts its chain as a vote.
    pub(super) fn compute_max_voted_offer(&self, confirmable_height: u64) -> u64 {
        if self.config.serves_native_only || !self.tree.finality.uses_work_rule() {
            return u64::MAX;
        }
        let height = confirmable_height.saturating_add(self.config.confirmation_depth);
        height.max(self.limit.confirmations.mined_height)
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
        let (mut result, node) = (Ok(()), self.get_node_traits());
        for (&id, peer) in self.peers.iter() {
            let (role, height) =
                (node.classify_peer(self.get_peer_traits((&id, peer))), self.limit.unheld_height());
            let (tree, confirmations) = (&self.tree, &mut self.limit.confirmations);
            if role.confirms {
                let entry = (id, peer, role);
                result =
                    result.and(self.headers.add_confirmation(tree, entry, height, confirmations));
            } else if role.relays {
                result =
                    result.and(self.headers.add_relayed_blocks(tree, (id, peer), confirmations));
            }
        }
        // A source that has supplied blocks which it does not relay holds them, whatever others say.
        let height = self.limit.confirmations.current.unchallenged_height;
        let is_holder = |(id, peer): (&PeerId, &Peer)| {
            node.classify_peer(self.get_peer_traits((id, peer))).confirms
                && self.headers.has_supplied_above(&self.tree, *id, height)
        };
        let has_holder = self.peers.iter().any(is_holder);
        self.limit.confirmations.record_holder(has_holder);
        self.commit.mined_height = self.limit.confirmations.mined_height;
        self.commit.held_height = self.limit.confirmations.held_height;
        self.tree.set_confirmed_height(self.limit.confirmations.permanent.height);
        result
    }

    /// Collects what each outbound source confirms by itself, while a block needs a majority. Headers
    /// are no vote, because an honest chainsync peer relays those of a fork that it holds.
    pub(super) fn update_votes(&mut self) -> Result<()> {
        self.headers.update_independent_heights(&self.tree, self.max_offered_height);
        let min_age = self.requires_min_age().then_some(MIN_BLOCK_AGE);
        let needs_votes =
            self.limit.update_ages(self.clock.now(), min_age, self.connector.voter_coverage);
        let max_offer = self.compute_max_voted_offer(self.limit.get_vote_exempt_height());
        if !needs_votes && max_offer >= self.tree.get_main_tip().id.height {
            return Ok(());
        }
        #[cfg(feature = "test-utils")]
        if self.config.assumes_majority {
            self.limit.set_votes([Vote::new(u64::MAX)].into_iter().collect());
            return Ok(());
        }
        let (mut votes, mut result, node) = (BTreeMap::new(), Ok(()), self.get_node_traits());
        for (&id, peer) in self.peers.iter().filter(|(_, it)| it.is_source() && !it.is_inbound()) {
            let (mut confirmations, height) =
                (Confirmations::default(), self.limit.unheld_height());
            let role = node.classify_peer(self.get_peer_traits((&id, peer)));
            let entry = (id, peer, role);
            result = result.and(self.headers.add_confirmation(
                &self.tree,
                entry,
                height,
                &mut confirmations,
            ));
            let vote = Vote::new(
                confirmations.current.height.min(self.headers.get_independent_height(id)),
            );
            let max_height =
                self.headers.get_announced_limit(id).map_or(u64::MAX, |it| it.vote_height);
            let vote = Vote { height: vote.height.min(max_height), ..vote };
            votes.insert(peer.address(), role.confirms.then_some(vote));
        }
        self.limit.set_votes(self.connector.collect_votes(&self.config, &votes));
        result
    }
}
