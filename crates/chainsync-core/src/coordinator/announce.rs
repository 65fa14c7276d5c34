//! Routes the node's inventory to the announcer.

use super::Coordinator;
use crate::Storage;
use crate::announce::Inventory;
use crate::tree::Result;
use crate::wire::LocalClaims;

impl<S: Storage> Coordinator<S> {
    /// What this node tells a new peer.
    pub fn get_claims(&self) -> LocalClaims {
        self.announcer.claims()
    }

    pub(super) fn announce(&mut self) -> Result<()> {
        if !self.announcer.is_due(self.clock.now()) {
            return Ok(());
        }
        let held_height =
            self.commit.get_consumed_height().max(self.commit.first_body_height() - 1);
        let (max_header_height, max_body_height) =
            self.announcer.compute_max_heights(self.limit.get_challenged_height());
        let written_height =
            self.bodies.window().get_written_height(held_height).min(max_body_height);
        let main_tip = self.tree.get_main_tip();
        let main_tip = self.tree.read_ancestor(main_tip, max_header_height)?.unwrap_or(main_tip);
        let body_tip = self.tree.read_ancestor(main_tip, written_height)?.unwrap_or(main_tip);
        let valid_height = self
            .get_validation_status()
            .map_or(u64::MAX, |it| it.valid_height.min(self.offered_tip.height));
        let valid_tip = self.tree.read_ancestor(body_tip, valid_height)?.unwrap_or(body_tip);
        let inventory = Inventory {
            header_tip: (main_tip.id, main_tip.work),
            body_tip: (body_tip.id, body_tip.work),
            valid_tip: (valid_tip.id, valid_tip.work),
            first_body_height: self.commit.first_body_height(),
            is_selection_complete: self.headers.is_selection_complete(),
            max_body_height,
        };
        self.announcer.announce_inventory(self.clock.now(), inventory, &mut self.peers);
        Ok(())
    }
}
