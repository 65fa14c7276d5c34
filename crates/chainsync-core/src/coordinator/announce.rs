//! Routes the node's inventory to the announcer.

use super::Coordinator;
use crate::announce::Inventory;
use crate::tree::Result;
use crate::wire::{AnnouncedLimit, LocalClaims};
use crate::{BlockId, Storage};

impl<S: Storage> Coordinator<S> {
    /// What this node tells a new peer.
    pub fn get_claims(&self) -> LocalClaims {
        self.announcer.claims()
    }

    /// Returns the highest block that this node confirms to its peers.
    pub(super) fn get_announced_height(&self) -> u64 {
        // A checkpoint or a signature also covers blocks that the full node has not connected.
        let connected_height = self
            .get_validation_status()
            .map_or(u64::MAX, |it| it.valid_height.min(it.confirmed_height));
        self.limit.get_relayed_height().min(connected_height)
    }

    /// Returns what this node confirms of the headers up to `tip_height`.
    fn create_announced_limit(&self, tip_height: u64) -> Result<AnnouncedLimit> {
        let height = self.get_announced_height().min(tip_height);
        let unchallenged_height = match self.tree.finality.uses_work_rule() {
            false => tip_height,
            true => self.limit.confirmations.get_relayable_height().max(self.limit.height()),
        };
        let challenged_height = self.limit.get_challenged_height().unwrap_or(tip_height);
        Ok(AnnouncedLimit {
            block: self.tree.read_main_id(height)?,
            irreversible_height: height.min(self.limit.base_height()),
            unchallenged_height: unchallenged_height.min(challenged_height),
            reorg_count: self.counters.reorgs as u32,
            vote_height: height
                .min(self.limit.get_aged_height().max(self.tree.get_trusted_height())),
            hop_count: self.count_source_hops(),
        })
    }

    pub(super) fn announce(&mut self) -> Result<()> {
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
        let limit = self.create_announced_limit(main_tip.id.height)?;
        let body_tip = self.tree.read_ancestor(main_tip, written_height)?.unwrap_or(main_tip);
        let valid_height = self
            .get_validation_status()
            .map_or(u64::MAX, |it| it.valid_height.min(self.offered_tip.height));
        let max_offer = self.compute_max_voted_offer(self.limit.get_confirmable_height());
        let valid_height = valid_height
            .min(self.announcer.compute_max_valid_height(limit.unchallenged_height.min(max_offer)))
            .min(self.find_max_offered_height());
        let valid_tip = self.tree.read_ancestor(body_tip, valid_height)?.unwrap_or(body_tip);
        if !self.config.serves_native_only {
            self.max_offered_height = self.max_offered_height.max(valid_tip.id.height);
        }
        let inventory = Inventory {
            header_tip: (main_tip.id, main_tip.work),
            max_header_height: max_height.unwrap_or(u64::MAX),
            body_height: body_tip.id.height,
            valid_tip: (valid_tip.id, valid_tip.work),
            first_body_height: self.commit.first_body_height(),
            is_selection_complete: self.headers.is_selection_complete(),
            limit,
            challenged_height: self.limit.get_challenged_height(),
        };
        // Peers commit the ancestors of a named block, which this node may still replace.
        let is_due = |(_, parent): &mut (_, BlockId)| parent.height <= limit.irreversible_height;
        if let Some((block, parent)) = self.announcer.rejection.take_if(is_due)
            && self.tree.is_on_main(parent)?
        {
            self.announcer.announce_invalid_block(block, &mut self.peers);
        }
        self.announcer.announce_inventory(self.clock.now(), inventory, &mut self.peers);
        Ok(())
    }
}
