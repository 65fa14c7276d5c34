//! Fork choice, and the height up to which blocks may become irreversible.

use std::collections::VecDeque;

use super::Coordinator;
use crate::meter::Seconds;
use crate::peer::MAX_FOLLOWER_LAG;
use crate::proof::REPLY_TIMEOUT;
use crate::tree::{Result, Selection};
use crate::{Action, RequestId, Storage};

/// Steps of fork choice in one pass, which keeps the coordinator responsive during a long copy.
const SELECTION_STEP_COUNT: usize = 4;
/// Candidates within this time share an entry, which bounds their number.
const CANDIDATE_INTERVAL: Seconds = 0.1;
/// A peer gets no body request until this long after its claim held commits, because a body would
/// delay the headers of its proof.
const BODY_DELAY: Seconds = 0.01;
const COLLECTION_INTERVAL: Seconds = 0.05;

#[derive(Debug, Default)]
pub(super) struct State {
    /// The commit limit.
    pub(super) height: u64,
    /// What the limit would be if no claim held it.
    pub(super) unheld_height: u64,
    /// When `unheld_height` first reached each value. Only an earlier claim may hold that value.
    candidates: VecDeque<(Seconds, u64)>,
    /// Height at which a heavier chain forks below the irreversible height.
    pub(super) deep_fork_height: Option<u64>,
    /// Whether the main log has all that is available of the winning chain.
    pub(super) is_selection_complete: bool,
    /// Whether an outbound peer is still proving a chain well beyond the best one.
    pub(super) is_proof_pending: bool,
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
            match self.tree.select(self.commit.irreversible_height)? {
                Selection::Extended => continue,
                Selection::Reorg(height) => {
                    self.handle_reorg(height);
                    continue;
                }
                Selection::Complete => self.limit.deep_fork_height = None,
                Selection::DeepFork(height) => self.limit.deep_fork_height = Some(height),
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
        for (id, peer) in &mut self.peers {
            peer.common_height = self.tree.find_fork(self.tree.get_pin(*id)).id.height;
        }
        let checkpoint_height =
            self.tree.anchor.find_checkpoint_height(self.tree.get_main_tip().id.height);
        let confirmed_height = self.tree.find_best().map_or(0, |best| {
            let confirmed_height = best.id.height.saturating_sub(self.config.confirmation_depth);
            confirmed_height.min(self.tree.find_fork(best).id.height)
        });
        let unheld_height = confirmed_height.max(checkpoint_height);
        let holds = self.collect_holds();
        let limit = &mut self.limit;
        limit.lower_to(unheld_height);
        limit.unheld_height = unheld_height;
        limit.height = limit.height.max(checkpoint_height);
        if !self.dialer.has_first_round_ended(self.now) {
            return Ok(());
        }
        match limit.candidates.back_mut() {
            Some((_, height)) if *height == unheld_height => {}
            Some((at, height)) if self.now - *at < CANDIDATE_INTERVAL => {
                // A claim made since `at` must be able to hold the added heights.
                if holds.iter().all(|(claimed_at, _)| claimed_at <= at) {
                    *height = unheld_height;
                }
            }
            _ => limit.candidates.push_back((self.now, unheld_height)),
        }
        for (at, height) in &limit.candidates {
            let earlier = holds.iter().filter(|(claimed_at, _)| claimed_at <= at);
            limit.height = limit.height.max(earlier.fold(*height, |low, hold| low.min(hold.1)));
        }
        limit.candidates.retain(|(_, height)| *height > limit.height);
        Ok(())
    }

    /// Returns the start time and the fork height of each claim that holds commits.
    fn collect_holds(&mut self) -> Vec<(Seconds, u64)> {
        let best = self.tree.find_best();
        let find_fork_height = |id| self.tree.find_fork(self.tree.get_pin(id)).id.height;
        let mut holds: Vec<_> = (self.dialer.entries.iter())
            .filter_map(|entry| entry.get_interruption(self.now))
            .filter(|it| it.claimed_work.zip(best).is_none_or(|(work, best)| work > best.work))
            .map(|it| (it.proof.claimed_at, find_fork_height(it.peer)))
            .collect();
        self.limit.is_proof_pending = false;
        for (id, peer) in self.peers.iter_mut().filter(|(_, peer)| !peer.is_inbound) {
            peer.headers.is_holding = false;
            let Some(proof) = &mut peer.headers.proof else { continue };
            let pin = self.tree.get_pin(*id);
            let Some(best) = best else {
                proof.restart(self.now);
                continue;
            };
            if peer.claim.work.is_some_and(|work| work <= best.work) {
                peer.headers.proof = None;
                continue;
            }
            if pin == best && peer.headers.advanced_at > self.passed_at - 0.1 {
                proof.restart(self.now);
            }
            let (link, deficit) = (&peer.link, best.work.saturating_sub(pin.work));
            let is_delivering = |id: &RequestId| link.is_delivering(self.now, *id, REPLY_TIMEOUT);
            if peer.headers.jobs.keys().any(is_delivering) {
                proof.record_transfer(link.active_at);
            }
            let header_rate = proof.limit_rate(self.now, link.get_rate())
                / self.capabilities.header_stride as f64;
            let work_rate = header_rate * f64::from(best.work) / best.id.height as f64;
            if proof.is_holding(self.now, link.round_trip, deficit)
                || proof.is_holding_in_transfer(self.now, link.round_trip, work_rate, deficit)
            {
                // A peer that only extends a fast-growing tip is always proving, and holds nothing.
                let is_following = peer.claim.height <= pin.id.height + MAX_FOLLOWER_LAG
                    && peer.common_height.saturating_add(self.config.confirmation_depth)
                        >= best.id.height;
                if !is_following {
                    peer.resume_at = peer.resume_at.max(self.now + BODY_DELAY);
                }
                holds.push((proof.claimed_at, peer.common_height));
                peer.headers.is_holding = true;
                self.limit.is_proof_pending |= peer.claim.height > best.id.height + 2;
            }
        }
        holds
    }
}
