//! Gives up a branch whose next body does not arrive for one of equal work.

use std::collections::BTreeMap;

use super::super::Coordinator;
use crate::meter::Seconds;
use crate::{BlockHash, Storage, Work};

/// Time in which every tied branch gets its first attempt.
const FIRST_ROUND_TIME: Seconds = 16.0;
/// Bounds on the time without the next body before the first attempt of another branch.
const MIN_TIE_TIMEOUT: Seconds = 0.5;
const MAX_TIE_TIMEOUT: Seconds = 5.0;

/// The attempts among the branches that have `tip_work`.
#[derive(Debug, Default)]
pub(in crate::coordinator) struct Tie {
    tip_work: Work,
    /// The lowest missing body of the main log, and since when it is that.
    missing_body: Option<(u64, Seconds)>,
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
        let height = self.bodies.window().get_requestable_head().map(|head| head.run.first_height);
        tie.missing_body.take_if(|(previous, _)| Some(*previous) != height);
        let Some(height) = height.filter(|_| self.tree.finality.uses_work_rule()) else {
            return;
        };
        let wait = now - tie.missing_body.get_or_insert((height, now)).1;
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
        if wait >= timeout * 2f64.powi(count_failures(tip.id.hash)) {
            *tie.failure_counts.entry(main_tip.id.hash).or_default() += 1;
            tie.missing_body = None;
            self.tree.prefer_tip(tip);
            self.has_pending_work = true;
        }
    }
}
