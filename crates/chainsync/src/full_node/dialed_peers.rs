//! Tells which of the Bitcoin peers that a sidecar has dialed lead to the outside.
//!
//! Any address may lead back to the sidecar: to its own full node, or to that of another sidecar
//! which has dialed its own. So each dialed connection has a tag in its user agent, and counts only
//! once the full node's `getpeerinfo` has been searched for such tags.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::time::Instant;

use chainsync_core::PeerId;

/// What a peer exchanges with nodes other than this sidecar.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Connectivity {
    pub(crate) has_blocks: bool,
    pub(crate) has_transactions: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Identity {
    Unknown { connected_at: Instant },
    OwnFullNode,
    OtherNode,
}

#[derive(Clone, Copy, Debug)]
struct DialedPeer {
    identity: Identity,
    /// Whether it has had a block before this sidecar, since another dialed peer last disconnected.
    /// That one may have been the source of both.
    has_new_block: bool,
}

#[derive(Debug, Default)]
pub(crate) struct DialedPeers {
    peers: BTreeMap<PeerId, DialedPeer>,
    full_node_connectivity: Connectivity,
    /// The connections that other sidecars have dialed to the full node.
    dependent_count: usize,
    hasher: RandomState,
}

#[cfg_attr(not(feature = "full-node"), allow(dead_code))]
impl DialedPeers {
    /// The upper half identifies this process, also after the connection has ended.
    pub(crate) fn compute_tag(&self, peer: PeerId) -> u64 {
        self.complete_tag(self.hasher.hash_one(peer) as u32)
    }

    fn complete_tag(&self, lower_half: u32) -> u64 {
        self.hasher.hash_one(lower_half) << 32 | u64::from(lower_half)
    }

    /// Records a complete handshake.
    pub(crate) fn add_peer(&mut self, peer: PeerId) {
        let identity = Identity::Unknown { connected_at: Instant::now() };
        self.peers.insert(peer, DialedPeer { identity, has_new_block: false });
    }

    /// Records that `peer` has delivered a block which the sidecar lacked.
    pub(crate) fn record_block(&mut self, peer: PeerId) {
        self.peers.entry(peer).and_modify(|peer| peer.has_new_block = true);
    }

    /// Forgets the peers that fail `is_connected`, and returns the others.
    pub(crate) fn update_peers(
        &mut self,
        is_connected: impl Fn(&PeerId) -> bool,
    ) -> Vec<(PeerId, Connectivity)> {
        if self.peers.extract_if(.., |peer, _| !is_connected(peer)).count() > 0 {
            self.peers.values_mut().for_each(|peer| peer.has_new_block = false);
        }
        let may_be_cycle = self.may_be_cycle();
        let get_connectivity = |peer: &DialedPeer| match peer.identity {
            Identity::Unknown { .. } => Connectivity::default(),
            Identity::OtherNode if peer.has_new_block || !may_be_cycle => {
                Connectivity { has_blocks: true, has_transactions: true }
            }
            Identity::OwnFullNode | Identity::OtherNode => self.full_node_connectivity,
        };
        self.peers.iter().map(|(id, peer)| (*id, get_connectivity(peer))).collect()
    }

    pub(crate) fn is_own_full_node(&self, peer: PeerId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.identity == Identity::OwnFullNode)
    }

    /// Whether each other node may be the full node of a sidecar that depends on this one.
    fn may_be_cycle(&self) -> bool {
        let others = self.peers.values().filter(|peer| peer.identity == Identity::OtherNode);
        (1..=self.dependent_count).contains(&others.count())
    }

    pub(super) fn needs_listing(&self) -> bool {
        self.peers.values().any(|peer| matches!(peer.identity, Identity::Unknown { .. }))
    }

    /// `tags` are those of the full node's inbound peers, at some time after `requested_at`.
    pub(super) fn record_listing(
        &mut self,
        requested_at: Instant,
        tags: &[u64],
        connectivity: Connectivity,
    ) {
        let was_cycle = self.may_be_cycle();
        self.full_node_connectivity = connectivity;
        self.dependent_count =
            tags.iter().filter(|it| self.complete_tag(**it as u32) != **it).count();
        for (id, peer) in self.peers.clone() {
            if matches!(peer.identity, Identity::Unknown { connected_at } if connected_at < requested_at)
            {
                let is_own = tags.contains(&self.compute_tag(id));
                if is_own && !connectivity.has_blocks {
                    tracing::warn!(
                        "a peer is the sidecar's own full node; it counts only while that has peers of its own"
                    );
                }
                let identity = if is_own { Identity::OwnFullNode } else { Identity::OtherNode };
                self.peers.insert(id, DialedPeer { identity, ..peer });
            }
        }
        if self.may_be_cycle() && !was_cycle && !connectivity.has_blocks {
            tracing::warn!(
                sidecar_count = self.dependent_count,
                "other sidecars have dialed the full node, and each peer may be one of theirs; a peer counts once it delivers a new block"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn peers_that_other_sidecars_may_account_for_count_only_after_a_new_block() {
        let (mut peers, [first, second]) = (DialedPeers::default(), [1, 2].map(PeerId));
        let count_peers = |peers: &mut DialedPeers, tags: &[u64], connected: &[PeerId]| {
            let requested_at = Instant::now() + Duration::from_secs(1);
            peers.record_listing(requested_at, tags, Connectivity::default());
            let peers = peers.update_peers(|peer| connected.contains(peer));
            peers.iter().filter(|(_, it)| it.has_blocks && it.has_transactions).count()
        };
        [first, second].into_iter().for_each(|peer| peers.add_peer(peer));
        let closed_tag = peers.compute_tag(PeerId(0));
        assert_eq!(count_peers(&mut peers, &[7, closed_tag], &[first, second]), 2);
        assert_eq!(count_peers(&mut peers, &[7, 8], &[first, second]), 0);
        peers.record_block(first);
        assert_eq!(count_peers(&mut peers, &[7, 8], &[first, second]), 1);
        assert_eq!(count_peers(&mut peers, &[7], &[first]), 0);
        assert_eq!(count_peers(&mut peers, &[], &[first]), 1);
    }
}
