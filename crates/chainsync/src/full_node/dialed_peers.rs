//! Tells which of the Bitcoin peers that a sidecar has dialed lead to the outside.
//!
//! Any address may lead to its own full node, which may have nothing but the sidecar. So each such
//! connection has a tag in its user agent, and counts only once `getpeerinfo` has been searched for it.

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

#[derive(Debug, Default)]
pub(crate) struct DialedPeers {
    identities: BTreeMap<PeerId, Identity>,
    full_node_connectivity: Connectivity,
    hasher: RandomState,
}

#[cfg_attr(not(feature = "full-node"), allow(dead_code))]
impl DialedPeers {
    pub(crate) fn compute_tag(&self, peer: PeerId) -> u64 {
        self.hasher.hash_one(peer)
    }

    /// Records a complete handshake.
    pub(crate) fn add_peer(&mut self, peer: PeerId) {
        self.identities.insert(peer, Identity::Unknown { connected_at: Instant::now() });
    }

    /// Forgets the peers that fail `is_connected`, and returns the others.
    pub(crate) fn update_peers(
        &mut self,
        is_connected: impl Fn(&PeerId) -> bool,
    ) -> Vec<(PeerId, Connectivity)> {
        self.identities.retain(|peer, _| is_connected(peer));
        let get_connectivity = |identity| match identity {
            Identity::Unknown { .. } => Connectivity::default(),
            Identity::OwnFullNode => self.full_node_connectivity,
            Identity::OtherNode => Connectivity { has_blocks: true, has_transactions: true },
        };
        self.identities.iter().map(|(peer, it)| (*peer, get_connectivity(*it))).collect()
    }

    pub(super) fn needs_listing(&self) -> bool {
        self.identities.values().any(|identity| *identity != Identity::OtherNode)
    }

    /// `tags` are those of the full node's inbound peers, at some time after `requested_at`.
    pub(super) fn record_listing(
        &mut self,
        requested_at: Instant,
        tags: &[u64],
        connectivity: Connectivity,
    ) {
        self.full_node_connectivity = connectivity;
        for (peer, identity) in self.identities.clone() {
            if matches!(identity, Identity::Unknown { connected_at } if connected_at < requested_at)
            {
                let is_own = tags.contains(&self.compute_tag(peer));
                if is_own && !connectivity.has_blocks {
                    tracing::warn!(
                        "a peer is the sidecar's own full node; it counts only while that has peers of its own"
                    );
                }
                self.identities
                    .insert(peer, if is_own { Identity::OwnFullNode } else { Identity::OtherNode });
            }
        }
    }
}
