//! The commit limit as a pure function, and the confirmations of peers that bound it.

use super::PeerRole;

/// Heights in the main log.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CommitLimitInput {
    /// The highest block that has passed the work rule.
    pub(crate) work_rule_height: u64,
    /// The highest block that this node's hold has released.
    pub(crate) hold_height: u64,
    /// The height of [`Confirmations::current`] for this node's commits, and of
    /// [`Confirmations::permanent`] for its announcements.
    pub(crate) confirmed_height: u64,
    /// The highest block that every known heavier chain has too.
    pub(crate) undisputed_height: u64,
    /// The highest block that is committed, given to the executor with no conflict since, or an
    /// ancestor of a checkpoint or a signed block.
    pub(crate) base_height: u64,
}

/// Returns the height up to which blocks may become irreversible.
pub(crate) fn compute_commit_limit(input: CommitLimitInput) -> u64 {
    (input.work_rule_height)
        .min(input.hold_height)
        .min(input.confirmed_height)
        .min(input.undisputed_height)
        .max(input.base_height)
}

/// What peers state about the blocks of one chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Confirmation {
    /// The highest block within the commit limit of a peer.
    pub(crate) height: u64,
    /// The highest block that does not wait for a challenger of a peer. At least `height`.
    pub(crate) unchallenged_height: u64,
}

impl Confirmation {
    /// Returns the confirmation of a peer that announces no commit limit, and offers the blocks up
    /// to `offered_height`.
    pub(crate) fn from_offer(offered_height: u64, confirmation_depth: u64) -> Self {
        let height = offered_height.saturating_sub(confirmation_depth);
        Self { height, unchallenged_height: offered_height }
    }

    /// Returns the part that applies to a chain which shares the blocks up to `common_height`.
    pub(crate) fn truncate_to(self, common_height: u64) -> Self {
        Self {
            height: self.height.min(common_height),
            unchallenged_height: self.unchallenged_height.min(common_height),
        }
    }

    /// Returns all that `self` or `other` confirms.
    pub(crate) fn merge_with(self, other: Self) -> Self {
        let height = self.height.max(other.height);
        let unchallenged_height = self.unchallenged_height.max(other.unchallenged_height);
        Self { height, unchallenged_height: unchallenged_height.max(height) }
    }
}

/// What all peers confirm of the main log.
///
/// A peer can withdraw the reversible part of its limit. That part is neither stored nor relayed,
/// so no echo keeps it in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Confirmations {
    /// What no peer can withdraw.
    pub(crate) permanent: Confirmation,
    /// That, and the last limits of the connected peers.
    pub(crate) current: Confirmation,
    /// Clients may have got unconfirmed blocks up to this height from this node, on any branch. So the
    /// offer of a client counts only if it is higher.
    pub(crate) exposed_height: u64,
    /// The highest block that a sidecar's full node has had first. It is relayed, and confirms nothing.
    pub(crate) mined_height: u64,
    /// The highest block that a connected chainsync peer relays, although that peer may not confirm.
    pub(crate) forwarded_height: u64,
    /// A source has supplied the block above this height and held it, and none has passed it on since.
    /// Nothing is forwarded meanwhile, also after that source has left or this node has restarted.
    pub(crate) held_height: Option<u64>,
}

impl Confirmations {
    /// Raises [`Confirmations::exposed_height`] to `height`.
    pub(crate) fn expose_blocks(&mut self, height: u64) {
        self.exposed_height = self.exposed_height.max(height);
    }

    /// Whether the `offer` of a peer with `role` may only return what this node has given it.
    pub(crate) fn is_echo(&self, role: PeerRole, offer: Confirmation) -> bool {
        role.is_client && offer.unchallenged_height <= self.exposed_height
    }

    /// Returns the highest block to offer while a client may confirm. No peer can confirm a mined block
    /// before it has received it.
    pub(crate) fn compute_offer_cap(&self, base_height: u64, confirmation_depth: u64) -> u64 {
        let height = self.permanent.height.max(base_height);
        height.saturating_add(confirmation_depth).max(self.mined_height)
    }

    /// Adds a confirmation that cannot be withdrawn.
    pub(crate) fn add_offer(&mut self, offer: Confirmation) {
        self.permanent = self.permanent.merge_with(offer);
        self.current = self.current.merge_with(offer);
    }

    /// Adds the `limit` of a peer, which can withdraw the blocks above `irreversible_height`.
    pub(crate) fn add_limit(&mut self, limit: Confirmation, irreversible_height: u64) {
        self.add_offer(limit.truncate_to(limit.height.min(irreversible_height)));
        self.current = self.current.merge_with(limit);
    }

    pub(crate) fn forget_limits(&mut self) {
        (self.current, self.forwarded_height) = (self.permanent, 0);
    }

    /// Records whether a connected source holds the block above [`Confirmations::current`].
    pub(crate) fn record_holder(&mut self, has_holder: bool) {
        let height = self.current.unchallenged_height;
        self.held_height =
            has_holder.then_some(height).max(self.held_height.filter(|it| *it >= height));
    }

    /// Returns the highest block to pass on. No source can confirm a mined block before it has received it.
    pub(crate) fn get_relayable_height(&self) -> u64 {
        let forwarded_height = if self.held_height.is_some() { 0 } else { self.forwarded_height };
        self.current.unchallenged_height.max(self.mined_height).max(forwarded_height)
    }

    /// Forgets the blocks above `height`.
    pub(crate) fn truncate_to(&mut self, height: u64) {
        self.permanent = self.permanent.truncate_to(height);
        self.current = self.current.truncate_to(height);
        self.mined_height = self.mined_height.min(height);
        self.forwarded_height = self.forwarded_height.min(height);
        self.held_height.take_if(|it| *it >= height);
    }
}
