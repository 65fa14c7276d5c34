//! Finds the blocks of the main log that sources confirm.
//!
//! A node does not see the challengers of its peers, so a chainsync peer confirms only its own
//! commit limit.

use super::HeaderSync;
use super::session::Session;
use crate::commit_limit::{Confirmation, Confirmations, PeerRole};
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::tree::{Result, Tree};
use crate::wire::{AnnouncedLimit, Features};
use crate::{BlockId, PeerId, Storage};

/// What one connection has announced.
#[derive(Debug, Default)]
pub(super) struct Announcements {
    limit: Option<AnnouncedLimit>,
    /// The last pin and block of `limit` that were found to be on one chain.
    linked_blocks: Option<[BlockId; 2]>,
    /// Its last header that this node lacked. See [`HeaderSync::add_relayed_blocks`].
    pub(super) new_block: Option<BlockId>,
    invalid_blocks: Vec<BlockId>,
    /// The highest block of the main log that it has had before this node offered that height.
    independent_height: u64,
    /// When [`AnnouncedLimit::reorg_count`] last changed.
    reorged_at: Option<Seconds>,
    /// When the skeleton that the pin follows was requested.
    skeleton_requested_at: Option<Seconds>,
    /// The height of the last limit on the chain of that skeleton.
    skeleton_limit_height: u64,
}

impl Announcements {
    fn record_limit(&mut self, now: Seconds, limit: AnnouncedLimit) {
        let previous = self.limit.replace(limit).unwrap_or(limit);
        if previous.reorg_count != limit.reorg_count {
            self.reorged_at = Some(now);
        }
        self.update_skeleton_limit();
    }

    /// Records that the main log has lost its blocks above `height`.
    pub(super) fn truncate_to(&mut self, height: u64) {
        self.independent_height = self.independent_height.min(height);
    }

    pub(super) fn record_skeleton(&mut self, requested_at: Seconds) {
        (self.skeleton_requested_at, self.skeleton_limit_height) = (Some(requested_at), 0);
        self.update_skeleton_limit();
    }

    fn update_skeleton_limit(&mut self) {
        let height = self.limit.map_or(0, |limit| limit.block.height);
        if self.skeleton_requested_at > self.reorged_at || height < self.skeleton_limit_height {
            self.skeleton_limit_height = height;
        }
    }
}

/// Adds what the last commit limit and the invalid blocks of `session` confirm.
fn add_announcements<S: Storage>(
    tree: &Tree<S>,
    session: &mut Session,
    confirmations: &mut Confirmations,
) -> Result<()> {
    let (pin, announced) = (tree.get_pin(session.id()), &mut session.announcements);
    let Some(limit) = announced.limit else { return Ok(()) };
    let add_limit = |mut confirmations: Confirmations, common_height: u64| {
        let AnnouncedLimit { block, irreversible_height, unchallenged_height, .. } = limit;
        let confirmation = Confirmation { height: block.height, unchallenged_height };
        confirmations.add_limit(confirmation.truncate_to(common_height), irreversible_height);
        confirmations
    };
    let (fork_height, blocks) = (tree.find_fork(pin).id.height, Some([pin.id, limit.block]));
    let extended = add_limit(*confirmations, fork_height);
    if extended == *confirmations || announced.linked_blocks == blocks {
        *confirmations = extended;
    } else {
        // The pin may still be on a branch that the peer has left.
        match tree.read_ancestor(pin, limit.block.height)? {
            Some(node) if node.id == limit.block => {
                (*confirmations, announced.linked_blocks) = (extended, blocks);
            }
            Some(_) => {}
            None => {
                let common_height = fork_height.min(announced.skeleton_limit_height);
                *confirmations = add_limit(*confirmations, common_height);
            }
        }
    }
    // Such a block was within the limit of its sender, and executing it shows the fault.
    for block in &announced.invalid_blocks {
        if block.height > confirmations.current.height && tree.is_on_main(*block)? {
            confirmations.add_limit(Confirmation::from_offer(block.height, 0), 0);
        }
    }
    Ok(())
}

impl HeaderSync {
    pub(crate) fn handle_commit_limit(&mut self, now: Seconds, id: PeerId, limit: AnnouncedLimit) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.announcements.record_limit(now, limit);
        }
    }

    pub(crate) fn handle_invalid_blocks(&mut self, id: PeerId, blocks: Vec<BlockId>) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.announcements.invalid_blocks = blocks;
        }
    }

    /// Returns the last commit limit that `id` has announced.
    pub(crate) fn get_announced_limit(&self, id: PeerId) -> Option<AnnouncedLimit> {
        self.sessions.get(&id)?.announcements.limit
    }

    /// Records the Bitcoin peers that have a block above `offered_height`, the highest that this node has
    /// offered on their protocol. Such a peer has not taken that chain from this node.
    pub(crate) fn update_independent_heights<S: Storage>(
        &mut self,
        tree: &Tree<S>,
        offered_height: u64,
    ) {
        for (id, session) in self.sessions.iter_mut().filter(|(_, it)| !it.has_skeleton()) {
            let height = tree.find_fork(tree.get_pin(*id)).id.height;
            if height > offered_height {
                session.announcements.independent_height = height;
            }
        }
    }

    /// Returns the height above which the chain of `id` may be an echo of this node's offer.
    pub(crate) fn get_independent_height(&self, id: PeerId) -> u64 {
        let session = self.sessions.get(&id).filter(|it| !it.has_skeleton());
        session.map_or(u64::MAX, |it| it.announcements.independent_height)
    }

    /// Whether `id` has had a block of the main log above `height` before this node.
    pub(crate) fn has_supplied_above<S: Storage>(
        &self,
        tree: &Tree<S>,
        id: PeerId,
        height: u64,
    ) -> bool {
        let new_block = self.sessions.get(&id).and_then(|it| it.announcements.new_block);
        new_block.is_some_and(|it| it.height > height)
            && tree.find_fork(tree.get_pin(id)).id.height > height
    }

    /// Adds the blocks to pass on for `peer`, which may not confirm: those that the own full node has had first,
    /// and those that a chainsync peer does not hold.
    pub(crate) fn add_relayed_blocks<S: Storage>(
        &self,
        tree: &Tree<S>,
        (id, peer): (PeerId, &Peer),
        confirmations: &mut Confirmations,
    ) -> Result<()> {
        let Some(session) = self.sessions.get(&id) else { return Ok(()) };
        if let Some(block) = session.announcements.new_block
            && peer.is_own_full_node
            && peer.is_downstream
            && block.height > confirmations.mined_height
            && tree.is_on_main(block)?
        {
            confirmations.mined_height = block.height;
        }
        let relayable_height = confirmations.get_relayable_height();
        if let Some(limit) = session.announcements.limit
            && limit.unchallenged_height > relayable_height
        {
            let height = limit.unchallenged_height.min(tree.find_fork(tree.get_pin(id)).id.height);
            confirmations.forwarded_height = confirmations.forwarded_height.max(height);
        }
        Ok(())
    }

    /// Adds what `peer` confirms. `work_rule_height` is that of the main tip.
    pub(crate) fn add_confirmation<S: Storage>(
        &mut self,
        tree: &Tree<S>,
        (id, peer, role): (PeerId, &Peer, PeerRole),
        work_rule_height: u64,
        confirmations: &mut Confirmations,
    ) -> Result<()> {
        let Some(session) = self.sessions.get_mut(&id) else { return Ok(()) };
        if peer.capabilities().features.contains(Features::COMMIT_LIMIT) {
            return add_announcements(tree, session, confirmations);
        }
        let pin = tree.get_pin(id);
        // On other protocols, a header offers its body.
        let body_height =
            peer.claim().last_body_height.filter(|_| peer.capabilities().answers_every_request);
        let offered_height = pin.id.height.min(body_height.unwrap_or(u64::MAX));
        let mut offer = Confirmation::from_offer(offered_height, self.confirmation_depth)
            .truncate_to(tree.find_fork(pin).id.height);
        if confirmations.is_echo(role, offer) {
            return Ok(());
        }
        // After a rise in difficulty, fewer blocks than `confirmation_depth` have enough work.
        if offer.unchallenged_height == tree.get_main_tip().id.height {
            offer.height = offer.height.max(work_rule_height);
        }
        confirmations.add_offer(offer);
        Ok(())
    }
}
