//! Finds the blocks of the main log that sources confirm.
//!
//! A node does not see the challengers of its peers, so a chainsync peer confirms only its own
//! commit limit. That is at most what its own sources confirm, so a returned confirmation adds nothing.

use super::session::Session;
use super::{Context, HeaderSync};
use crate::commit_limit::Confirmation;
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::tree::{Result, Tree};
use crate::wire::{AnnouncedLimit, Features};
use crate::{BlockId, PeerId, Storage};

/// What one connection has announced.
#[derive(Debug, Default)]
pub(super) struct Announcements {
    limit: Option<AnnouncedLimit>,
    invalid_blocks: Vec<BlockId>,
    /// When [`AnnouncedLimit::reorg_count`] last changed.
    reorged_at: Option<Seconds>,
    /// When the skeleton that the pin follows was requested.
    skeleton_requested_at: Option<Seconds>,
    /// The height of the last limit on the chain of that skeleton.
    skeleton_limit_height: u64,
}

impl Announcements {
    /// Returns whether `limit` is below the previous one.
    fn record_limit(&mut self, now: Seconds, limit: AnnouncedLimit) -> bool {
        let previous = self.limit.replace(limit).unwrap_or(limit);
        if previous.reorg_count != limit.reorg_count {
            self.reorged_at = Some(now);
        }
        self.update_skeleton_limit();
        limit.block.height < previous.block.height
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

/// Returns what the commit limit of `session` confirms, unless that is within `known`.
fn read_announced_limit<S: Storage>(
    tree: &Tree<S>,
    session: &Session,
    known: Confirmation,
) -> Result<Confirmation> {
    let Some(AnnouncedLimit { block, unchallenged_height, .. }) = session.announcements.limit
    else {
        return Ok(known);
    };
    let pin = tree.get_pin(session.id());
    let confirmation = Confirmation { height: block.height, unchallenged_height };
    let confirmation = confirmation.truncate_to(tree.find_fork(pin).id.height);
    if known.merge_with(confirmation) == known {
        return Ok(known);
    }
    // The pin may still be on a branch that the peer has left.
    Ok(match tree.read_ancestor(pin, block.height)? {
        Some(node) if node.id == block => confirmation,
        Some(_) => known,
        None => confirmation.truncate_to(session.announcements.skeleton_limit_height),
    })
}

impl HeaderSync {
    /// Returns whether `limit` is below the previous one of that connection.
    pub(crate) fn handle_commit_limit(
        &mut self,
        now: Seconds,
        id: PeerId,
        limit: AnnouncedLimit,
    ) -> bool {
        self.sessions.get_mut(&id).is_some_and(|it| it.announcements.record_limit(now, limit))
    }

    pub(crate) fn handle_invalid_blocks(&mut self, id: PeerId, blocks: Vec<BlockId>) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.announcements.invalid_blocks = blocks;
        }
    }

    /// Returns `known` with all that the connected sources confirm. `work_rule_height` is that of the
    /// main tip. `get_echo_height` returns the height up to which a peer may have its blocks from this node.
    pub(crate) fn collect_confirmations<S: Storage>(
        &self,
        context: &Context<'_, S>,
        mut known: Confirmation,
        work_rule_height: u64,
        get_echo_height: impl Fn(&Peer) -> u64,
    ) -> Result<Confirmation> {
        let tree = &*context.tree;
        for (id, session) in self.sessions.iter().filter(|(id, _)| context.peers[*id].is_source()) {
            let (peer, pin) = (&context.peers[id], tree.get_pin(*id));
            // On other protocols, a header offers its body.
            let body_height =
                peer.claim().last_body_height.filter(|_| peer.capabilities().answers_every_request);
            let offered_height = pin.id.height.min(body_height.unwrap_or(u64::MAX));
            if peer.capabilities().features.contains(Features::COMMIT_LIMIT) {
                known = known.merge_with(read_announced_limit(tree, session, known)?);
            } else if offered_height > get_echo_height(peer) {
                let mut offer = Confirmation::from_offer(offered_height, self.confirmation_depth)
                    .truncate_to(tree.find_fork(pin).id.height);
                // After a rise in difficulty, fewer blocks than `confirmation_depth` have enough work.
                if offer.unchallenged_height == tree.get_main_tip().id.height {
                    offer.height = offer.height.max(work_rule_height);
                }
                known = known.merge_with(offer);
            }
            // Such a block was within the limit of its sender, and executing it shows the fault.
            for block in &session.announcements.invalid_blocks {
                if block.height > known.height && tree.is_on_main(*block)? {
                    known = known.merge_with(Confirmation::from_offer(block.height, 0));
                }
            }
        }
        Ok(known)
    }
}
