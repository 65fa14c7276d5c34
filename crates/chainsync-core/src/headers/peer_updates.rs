//! Tells body scheduling and the slots what header sync knows about each peer.

use super::session::ClosedSession;
use super::session::JobKind;
use super::{Context, HeaderSync};
use crate::Storage;
use crate::meter::Seconds;
use crate::peers::MAX_FOLLOWER_LAG;
use crate::tree::HeaderNode;
use crate::tree::Result;

/// A challenger gets no body request until this long after its last pass as one, because a body
/// would delay the headers of its proof.
const BODY_DELAY: Seconds = 0.01;
/// With this many peers, one can be spared for headers alone.
const MIN_SPARE_PEER_COUNT: usize = 4;

impl HeaderSync {
    /// Restores the saved spools, which then last as long as those of a peer that has just left.
    pub(crate) fn restore_spools<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        records_epoch: u64,
    ) -> Result<()> {
        let pins = context.tree.restore_spools(records_epoch, context.unix_seconds)?;
        let sessions =
            pins.into_iter().map(|id| ClosedSession::from_earlier_process(context.now, id));
        self.closed_sessions.extend(sessions);
        Ok(())
    }

    pub(super) fn update_peers<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        leader: HeaderNode,
        is_holding: bool,
    ) {
        let (now, tree) = (context.now, &*context.tree);
        let has_spare_peers = self.sessions.len() >= MIN_SPARE_PEER_COUNT;
        let body_tip =
            if self.prefetch.is_active() { tree.get_download_tip() } else { tree.get_main_tip() };
        for (id, session) in &mut self.sessions {
            let (pin, Some(peer)) = (tree.get_pin(*id), context.peers.get_mut(id)) else {
                continue;
            };
            peer.set_common_height(tree.find_common_ancestor(pin, body_tip).id.height);
            peer.set_challenging(
                self.has_anchored_chain
                    && !peer.is_inbound()
                    && self.challengers.is_protected(peer.address()),
            );
            session
                .set_holding(peer.is_challenging() && self.challengers.is_holding(peer.address()));
            let is_probed = !session.has_skeleton()
                && tree.is_ancestor(pin, leader)
                && session.jobs().values().all(|job| job.kind == JobKind::Probe);
            // The claim of a peer that is no source stays open while signers name none of its blocks.
            let is_needed = peer.is_source() || !session.jobs().is_empty();
            peer.set_pending_headers(is_needed && !session.is_resolved() && !is_probed);
            let is_at_tip = peer.claim().height <= pin.id.height + MAX_FOLLOWER_LAG
                && peer.common_height().saturating_add(self.confirmation_depth) >= leader.id.height;
            // Serial headers are only as fast as this one connection.
            let is_serial = has_spare_peers
                && !session.has_skeleton()
                && session.get_challenge_end().is_some()
                && session.jobs().values().any(|job| job.kind == JobKind::Linked);
            // A claim that only extends the leading chain is in a race only while blocks are held.
            let is_proving = peer.is_challenging() && (pin != leader || is_holding);
            if peer.has_pending_headers() && !is_at_tip && (is_serial || is_proving) {
                peer.delay_bodies(now + BODY_DELAY);
            }
        }
    }
}
