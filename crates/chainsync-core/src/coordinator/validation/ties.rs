//! Gives up a branch whose next body does not arrive for one of equal work.

use std::collections::BTreeMap;

use super::super::Coordinator;
use crate::bodies::Bodies;
use crate::meter::Seconds;
use crate::{BlockHash, Storage, Work};

/// Time in which every tied branch gets its first attempt.
const FIRST_ROUND_TIME: Seconds = 16.0;
/// Bounds on the time without the next body before the first attempt of another branch.
const MIN_TIE_TIMEOUT: Seconds = 0.5;
const MAX_TIE_TIMEOUT: Seconds = 5.0;
/// The same as `FIRST_ROUND_TIME`, including the extension for bodies that are arriving. It is the
/// time in which an adequately fast peer delivers a body.
const EXTENDED_ROUND_TIME: Seconds = 20.0;
/// A shorter interruption of a transfer, such as a retransmission, does not end the extension.
const MAX_INTERRUPTION: Seconds = 2.0;

/// The attempts among the branches that have `tip_work`.
#[derive(Debug, Default)]
pub(in crate::coordinator) struct Tie {
    tip_work: Work,
    /// The lowest missing body of the main log, and since when it is that.
    missing_body: Option<(u64, Seconds)>,
    /// When the transfer of that body was last expected to end within the extension.
    on_schedule_at: Option<Seconds>,
    /// When the extension began. All branches share it, so that more liars gain no more time.
    extended_at: Option<Seconds>,
    /// How often each tip was given up.
    failure_counts: BTreeMap<BlockHash, i32>,
}

impl<S: Storage> Coordinator<S> {
    /// The branch with the fewest failures is next. Each of its failures doubles the wait for it, so
    /// that slow peers can finish a body, while the failures of liars lengthen no first attempt.
    pub(super) fn switch_tied_branch(&mut self) {
        // No other node needs the bodies above its commit limit for a commit.
        if self.validation.is_none() && !self.counts_executed_depth() {
            return;
        }
        let tie = &mut self.tie;
        let (now, main_tip) = (self.clock.now(), self.tree.get_main_tip());
        if tie.tip_work != main_tip.work {
            *tie = Tie { tip_work: main_tip.work, ..Tie::default() };
        }
        let head = self.bodies.window().get_requestable_head();
        let height = head.map(|head| head.run.first_height);
        tie.missing_body.take_if(|(previous, _)| Some(*previous) != height);
        let Some(head) = head.filter(|_| self.tree.finality.uses_work_rule()) else {
            return;
        };
        let height = head.run.first_height;
        let started_at = tie.missing_body.get_or_insert((height, now)).1;
        let wait = now - started_at;
        if wait < MIN_TIE_TIMEOUT {
            return;
        }
        let tips = Vec::from_iter(self.tree.iter_tied_tips(height));
        let count_failures = |hash| tie.failure_counts.get(&hash).copied().unwrap_or(0);
        let Some(&tip) = tips.iter().min_by_key(|tip| (count_failures(tip.id.hash), tip.log))
        else {
            return;
        };
        let timeout =
            (FIRST_ROUND_TIME / tips.len() as f64).clamp(MIN_TIE_TIMEOUT, MAX_TIE_TIMEOUT);
        let remaining_time = timeout * 2f64.powi(count_failures(tip.id.hash)) - wait;
        let extension = EXTENDED_ROUND_TIME - FIRST_ROUND_TIME.min(timeout * tips.len() as f64);
        let deadline = tie.extended_at.unwrap_or(now + remaining_time.max(0.0)) + extension;
        if now + Bodies::estimate_arrival(now, &self.peers, head) <= deadline {
            tie.on_schedule_at = Some(now);
        }
        if remaining_time > 0.0 {
            return;
        }
        if now < deadline && tie.on_schedule_at.is_some_and(|at| now - at < MAX_INTERRUPTION) {
            tie.extended_at.get_or_insert(now);
            return;
        }
        // The attempt that began the extension counts twice, since its rivals may get none of it.
        let is_extended = tie.extended_at.is_some_and(|at| at > started_at);
        *tie.failure_counts.entry(main_tip.id.hash).or_default() += 1 + i32::from(is_extended);
        (tie.missing_body, tie.on_schedule_at) = (None, None);
        self.tree.prefer_tip(tip);
        self.has_pending_work = true;
    }
}
