//! Decides, as a pure function, what the chain of each connected peer counts for.
//!
//! If the config has `sources`, no other listed peer confirms, since it may check less than they do.
//!
//! A client is an inbound or a downstream peer. It may return what this node has offered, so:
//!
//! 1. It confirms only if the config has no other source.
//! 2. While it may, the offer ends `confirmation_depth` above the irreversibly confirmed blocks, or at
//!    the last mined one. Its echo then confirms no block that a relay holds, also after a wipe.
//! 3. Its offer counts only above the blocks that this node may have offered without that cap.

/// What the roles depend on of the node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NodeTraits {
    /// The items of the config whose peers may confirm, or `usize::MAX` with discovery.
    pub(crate) dialed_source_count: usize,
    /// Whether those items are [`crate::Config::sources`].
    pub(crate) has_named_sources: bool,
    pub(crate) uses_work_rule: bool,
    pub(crate) is_sidecar: bool,
}

/// What a role depends on of its connection.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PeerTraits {
    /// Whether its chain may be chosen for its work.
    pub(crate) is_source: bool,
    /// Whether it is in [`crate::Config::sources`], or discovered.
    pub(crate) is_named: bool,
    pub(crate) is_inbound: bool,
    /// See [`crate::Coordinator::set_downstream`].
    pub(crate) is_downstream: bool,
    pub(crate) is_mirror: bool,
    pub(crate) is_native: bool,
}

/// What the chain of a peer counts for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PeerRole {
    /// Whether it may have its blocks from this node alone.
    pub(crate) is_client: bool,
    /// Whether its limit or its offer confirms blocks.
    pub(crate) confirms: bool,
    /// Whether its blocks are only passed on.
    pub(crate) relays: bool,
    /// Whether the status counts it as a peer. A sidecar's full node and its other Bitcoin clients are none.
    pub(crate) is_counted: bool,
    /// Whether its chain can make this node `synced`. A mirror may have stopped growing.
    pub(crate) proves_tip: bool,
}

impl NodeTraits {
    /// Anyone can dial in, and a downstream peer returns this node's own blocks. Either would override
    /// the limits of the other sources, so it confirms only if the config has none.
    pub(crate) fn classify_peer(self, peer: PeerTraits) -> PeerRole {
        let is_client = peer.is_inbound || peer.is_downstream;
        let has_other_source = self.dialed_source_count > usize::from(!peer.is_inbound);
        let confirms = peer.is_source
            && (peer.is_named || !self.has_named_sources)
            && !(is_client && has_other_source);
        let is_counted =
            !(peer.is_downstream || (self.is_sidecar && peer.is_inbound && !peer.is_native));
        PeerRole {
            is_client,
            confirms,
            relays: peer.is_source && !confirms,
            is_counted,
            proves_tip: is_counted && !peer.is_mirror && (confirms || !self.uses_work_rule),
        }
    }

    /// Whether a client may confirm, now or once it connects. The only listed source may be one, unless
    /// its connection among `peers` shows otherwise.
    pub(crate) fn may_client_confirm(self, peers: impl IntoIterator<Item = PeerTraits>) -> bool {
        let is_upstream = |role: PeerRole| role.confirms && !role.is_client;
        self.uses_work_rule
            && self.dialed_source_count <= 1
            && !peers.into_iter().any(|peer| is_upstream(self.classify_peer(peer)))
    }
}
