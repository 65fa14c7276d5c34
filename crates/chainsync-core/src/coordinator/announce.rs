//! Routes the node's inventory to the announcer.

use super::Coordinator;
use crate::announce::Inventory;
use crate::tree::{Result, Role};
use crate::wire::{HoldNotice, LocalClaims};
use crate::{LimitCause, Storage};

impl<S: Storage> Coordinator<S> {
    /// What this node tells a new peer.
    pub fn get_claims(&self) -> LocalClaims {
        self.announcer.claims()
    }

    /// Returns the height above which a challenger, or an address that is still being dialed, may
    /// replace uncommitted blocks of the main log.
    fn find_disputed_height(&self) -> Option<u64> {
        let is_dialing =
            self.tree.trust.role != Role::Follower && self.connector.is_dialing(self.clock.now());
        let height = if is_dialing { 0 } else { self.headers.find_protected_height()? };
        Some(height.max(self.limit.height()))
    }

    fn update_held_height(&mut self, tip_height: u64) -> Option<u64> {
        self.announcer.update_held_height(
            self.clock.now(),
            self.limit.get_challenged_height(),
            self.find_disputed_height(),
            tip_height,
        )
    }

    /// Decides whether a signer's next heartbeat says that its tip is held.
    fn update_signer_hold(&mut self) {
        let tip = self.tree.get_chosen_tip().id;
        let is_delayed = self.limit.height() < self.limit.unheld_height();
        let lacks_only_depth =
            self.limit.cause() == Some(LimitCause::Depth) || self.limit.height() >= tip.height;
        let is_held = self.update_held_height(tip.height).is_some()
            || self.headers.get_relayed_hold(self.announcer.is_hold_origin()).is_some()
            || is_delayed
            || !lacks_only_depth;
        self.has_pending_work |= self.signatures.record_hold(tip, is_held);
    }

    /// A follower may have its headers from signers that hold them, and the bodies up to
    /// `body_height` from other peers.
    fn create_follower_notice(&self, body_height: u64) -> HoldNotice {
        let (height, depth) = (self.limit.height(), self.config.confirmation_depth);
        let unheld_height =
            self.signatures.find_unheld_height(&self.tree, height.saturating_add(depth));
        let depth = depth.max(unheld_height.saturating_sub(height));
        HoldNotice { height, hop_count: 0, unheld_height: unheld_height.min(body_height), depth }
    }

    pub(super) fn announce(&mut self) -> Result<()> {
        if self.tree.trust.role == Role::Signer {
            self.update_signer_hold();
        }
        if !self.announcer.is_due(self.clock.now()) {
            return Ok(());
        }
        let held_height =
            self.commit.get_consumed_height().max(self.commit.first_body_height() - 1);
        let written_height = self.bodies.window().get_written_height(held_height);
        let (main_tip, max_height) =
            (self.tree.get_main_tip(), self.tree.find_max_relayed_height());
        let main_tip =
            self.tree.read_ancestor(main_tip, max_height.unwrap_or(u64::MAX))?.unwrap_or(main_tip);
        let challenged_height = self.limit.get_challenged_height();
        let held_height = self.update_held_height(main_tip.id.height);
        let depth = self.config.confirmation_depth;
        let is_origin = self.announcer.is_hold_origin();
        let relayed_hold = self.headers.get_relayed_hold(is_origin).map(|it| HoldNotice {
            height: it.height.max(self.limit.height()),
            unheld_height: it.unheld_height.min(held_height.unwrap_or(u64::MAX)),
            ..it
        });
        let own_hold = held_height.map(|height| match challenged_height {
            Some(_) => HoldNotice { height, hop_count: 0, unheld_height: 0, depth },
            // The disputed headers must not confirm the bodies that are served.
            None => HoldNotice {
                height: self.limit.height(),
                hop_count: 0,
                unheld_height: height,
                depth,
            },
        });
        let own_hold = own_hold.filter(|own| {
            relayed_hold.is_none_or(|it| {
                own.height <= it.height && own.get_served_height() <= it.get_served_height()
            })
        });
        let challenged_height = challenged_height
            .into_iter()
            .chain(relayed_hold.map(|it| it.get_served_height()))
            .min();
        let body_tip = self.tree.read_ancestor(main_tip, written_height)?.unwrap_or(main_tip);
        let valid_height = self
            .get_validation_status()
            .map_or(u64::MAX, |it| it.valid_height.min(self.offered_tip.height));
        let valid_height =
            valid_height.min(self.announcer.compute_max_valid_height(challenged_height));
        let valid_tip = self.tree.read_ancestor(body_tip, valid_height)?.unwrap_or(body_tip);
        let follower_hold = (self.tree.trust.role == Role::Follower)
            .then(|| self.create_follower_notice(body_tip.id.height))
            .filter(|it| it.get_served_height() < main_tip.id.height);
        let inventory = Inventory {
            header_tip: (main_tip.id, main_tip.work),
            max_header_height: max_height.unwrap_or(u64::MAX),
            body_height: body_tip.id.height,
            valid_tip: (valid_tip.id, valid_tip.work),
            first_body_height: self.commit.first_body_height(),
            is_selection_complete: self.headers.is_selection_complete(),
            hold: own_hold.or(relayed_hold).or(follower_hold),
            withholds_bodies: own_hold.or(relayed_hold).is_some(),
        };
        let invalid_blocks = self.signatures.list_invalid_blocks(&self.tree);
        self.announcer.announce_invalid_blocks(&invalid_blocks, &mut self.peers);
        self.announcer.announce_inventory(self.clock.now(), inventory, &mut self.peers);
        Ok(())
    }
}
