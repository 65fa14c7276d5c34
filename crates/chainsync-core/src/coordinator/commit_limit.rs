//! Fork choice, and the height up to which blocks may become irreversible.

use super::Coordinator;
use crate::hold::Challenge;
use crate::meter::Seconds;
use crate::tree::{Result, Selection};
use crate::{Action, Storage};

/// Steps of fork choice in one pass, which keeps the coordinator responsive during a long copy.
const SELECTION_STEP_COUNT: usize = 4;
const COLLECTION_INTERVAL: Seconds = 0.05;

#[derive(Debug, Default)]
pub(super) struct State {
    /// Whether the main log has all that is available of the winning chain.
    pub(super) is_selection_complete: bool,
    collected_at: Seconds,
}

impl<S: Storage> Coordinator<S> {
    pub(super) fn select_chain(&mut self) -> Result<()> {
        self.selection.is_selection_complete = false;
        for _ in 0..SELECTION_STEP_COUNT {
            match self.tree.select(self.commit.irreversible_height())? {
                Selection::Extended => continue,
                Selection::Reorg(height) => {
                    self.handle_reorg(height);
                    continue;
                }
                Selection::Complete | Selection::DeepFork(_) => {}
            }
            self.selection.is_selection_complete = true;
            break;
        }
        self.has_pending_work |= !self.selection.is_selection_complete;
        if self.now - self.selection.collected_at >= COLLECTION_INTERVAL {
            self.selection.collected_at = self.now;
            self.tree.collect_garbage()?;
        }
        Ok(())
    }

    /// Drops the main log above `height` together with all that depends on it.
    pub(super) fn cut_main(&mut self, height: u64) -> Result<()> {
        if let Some(last) = self.tree.read_ancestor(self.tree.get_main_tip(), height)? {
            self.tree.cut_branch(last)?;
            self.handle_reorg(height);
        }
        Ok(())
    }

    pub(super) fn handle_reorg(&mut self, height: u64) {
        tracing::info!(height, "replacing the uncommitted blocks above this height");
        self.counters.reorgs += 1;
        self.limit.lower_to(height);
        self.truncate_window(height);
        self.announcer.handle_reorg(height);
        // The executor may be waiting for a header that was to be repaired next.
        if self.header_repair.take().is_some() {
            self.commit.wake_executor();
        }
        self.actions.push_back(Action::Reorg { height });
    }

    pub(super) fn update_commit_limit(&mut self) -> Result<()> {
        for (id, peer) in self.peers.iter_mut() {
            peer.common_height = self.tree.find_fork(self.tree.get_pin(*id)).id.height;
        }
        let confirmed_height = self.tree.find_best().map_or(0, |best| {
            let confirmed_height = best.id.height.saturating_sub(self.config.confirmation_depth);
            confirmed_height.min(self.tree.find_fork(best).id.height)
        });
        let signed_height = self.signatures.get_signed_height(&self.tree);
        let irreversible_height = self.commit.irreversible_height();
        let result =
            self.limit.evaluate(&self.tree, irreversible_height, signed_height, self.unix_seconds);
        let signer_height = self.limit.estimate_signer_height(confirmed_height);
        self.signatures.expect_height(self.now, signer_height, &self.tree);
        self.has_pending_work |= self.limit.is_incomplete();
        let (mut challenges, is_receiving) = self.collect_challenges();
        challenges.extend(self.find_dial_challenge());
        // A corrupt record can keep an honest peer's headers from being linked.
        if self.header_repair.is_some() {
            challenges.push(Challenge { progress: 1.0, ..Challenge::new(self.now) });
        }
        let committed_height = self.commit.durable().committed.height;
        self.limit.update_hold(self.now, committed_height, is_receiving, &challenges);
        result
    }
}
