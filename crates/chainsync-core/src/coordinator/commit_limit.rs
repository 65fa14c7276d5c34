//! Fork choice, and the height up to which blocks may become irreversible.

use std::collections::VecDeque;

use super::Coordinator;
use crate::meter::Seconds;
use crate::tree::{Result, Selection};
use crate::{Action, Storage};

/// Steps of fork choice in one pass, which keeps the coordinator responsive during a long copy.
const SELECTION_STEP_COUNT: usize = 4;
/// Candidates within this time share an entry, which bounds their number.
const CANDIDATE_INTERVAL: Seconds = 0.1;
const COLLECTION_INTERVAL: Seconds = 0.05;

#[derive(Debug, Default)]
pub(super) struct State {
    /// The commit limit.
    pub(super) height: u64,
    /// What the limit would be if no claim held it.
    pub(super) unheld_height: u64,
    /// When `unheld_height` first reached each value. Only an earlier claim may hold that value.
    candidates: VecDeque<(Seconds, u64)>,
    /// Whether the main log has all that is available of the winning chain.
    pub(super) is_selection_complete: bool,
    collected_at: Seconds,
}

impl State {
    pub(super) fn new(height: u64) -> Self {
        Self { height, ..Self::default() }
    }

    fn lower_to(&mut self, height: u64) {
        self.height = self.height.min(height);
        self.unheld_height = self.unheld_height.min(height);
        self.candidates.iter_mut().for_each(|(_, candidate)| *candidate = height.min(*candidate));
    }
}

impl<S: Storage> Coordinator<S> {
    pub(super) fn select_chain(&mut self) -> Result<()> {
        self.limit.is_selection_complete = false;
        for _ in 0..SELECTION_STEP_COUNT {
            match self.tree.select(self.commit.irreversible_height())? {
                Selection::Extended => continue,
                Selection::Reorg(height) => {
                    self.handle_reorg(height);
                    continue;
                }
                Selection::Complete | Selection::DeepFork(_) => {}
            }
            self.limit.is_selection_complete = true;
            break;
        }
        self.has_pending_work |= !self.limit.is_selection_complete;
        if self.now - self.limit.collected_at >= COLLECTION_INTERVAL {
            self.limit.collected_at = self.now;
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
        let checkpoint_height =
            self.tree.anchor.find_checkpoint_height(self.tree.get_main_tip().id.height);
        let confirmed_height = self.tree.find_best().map_or(0, |best| {
            let confirmed_height = best.id.height.saturating_sub(self.config.confirmation_depth);
            confirmed_height.min(self.tree.find_fork(best).id.height)
        });
        self.signatures.expect_height(self.now, confirmed_height, &self.tree);
        let confirmed_height =
            self.signatures.get_signed_height(&self.tree).unwrap_or(confirmed_height);
        let confirmed_height =
            confirmed_height.min(self.tree.deep_fork.map_or(u64::MAX, |fork| fork.fork_height));
        let unheld_height = confirmed_height.max(checkpoint_height);
        let holds = self.collect_holds();
        let limit = &mut self.limit;
        limit.lower_to(unheld_height);
        limit.unheld_height = unheld_height;
        limit.height = limit.height.max(checkpoint_height);
        // A corrupt record can keep an honest proof from being linked.
        if !self.dialer.has_round_ended(self.now) || self.header_repair.is_some() {
            limit.candidates.clear();
            return Ok(());
        }
        match limit.candidates.back_mut() {
            Some((_, height)) if *height == unheld_height => {}
            Some((at, height)) if self.now - *at < CANDIDATE_INTERVAL => {
                // A claim made since `at` must be able to hold the added heights.
                if holds.iter().all(|hold| hold.claimed_at <= *at) {
                    *height = unheld_height;
                }
            }
            _ => limit.candidates.push_back((self.now, unheld_height)),
        }
        for (at, height) in &limit.candidates {
            let earlier = holds.iter().filter(|hold| hold.claimed_at <= *at);
            limit.height =
                limit.height.max(earlier.fold(*height, |low, hold| low.min(hold.fork_height)));
        }
        limit.candidates.retain(|(_, height)| *height > limit.height);
        Ok(())
    }
}
