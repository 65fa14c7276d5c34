//! Which stored bodies are kept, and which pruned ones are fetched again.

use std::ops::{Range, RangeInclusive};

use rangemap::RangeSet;

use crate::CommitState;

/// The body heights in a commit record; see the fields of the same names in [`CommitState`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct BodyRanges {
    pub(super) first_body_height: u64,
    pub(super) backfill: Option<Range<u64>>,
}

impl BodyRanges {
    fn get_lowest_height(&self) -> u64 {
        self.backfill.as_ref().map_or(self.first_body_height, |backfill| backfill.start)
    }

    /// Returns the height up to which every body above `height` is durable or not required, as far
    /// as the backfill is concerned.
    pub(super) fn find_committable_height(&self, height: u64) -> u64 {
        let backfill = self.backfill.as_ref().filter(|_| height + 1 < self.first_body_height);
        backfill.map_or(u64::MAX, |heights| heights.end - 1)
    }

    /// Returns the height up to which no body above `height` waits for the backfill.
    pub(super) fn find_covered_height(&self, height: u64) -> u64 {
        match &self.backfill {
            _ if height + 1 >= self.first_body_height => u64::MAX,
            Some(backfill) if backfill.contains(&(height + 1)) => backfill.end - 1,
            _ => height,
        }
    }
}

#[derive(Debug)]
pub(super) struct Retention {
    /// As of the last requested record, which may not be durable yet.
    ranges: BodyRanges,
    /// The store may remove any body below this height.
    durable_lowest_height: u64,
    /// The heights of the backfill that are written, durably or not.
    written: RangeSet<u64>,
    /// Every height of the backfill below this one is written or in the window.
    unqueued_height: u64,
    /// The part of the recovered backfill that the window does not know.
    uncounted_heights: Range<u64>,
}

/// The bytes of executed bodies for which a pruned node has not freed space yet. One record commits
/// them, and only the next one prunes for the committed height.
#[derive(Debug, Default)]
pub(super) struct PruningBacklog {
    executed_bytes: u64,
    committing_bytes: u64,
    pruning_bytes: u64,
}

impl PruningBacklog {
    pub(super) fn add_executed(&mut self, bytes: u64) {
        self.executed_bytes += bytes;
    }

    pub(super) fn handle_commit_requested(&mut self) {
        let executed_bytes = std::mem::take(&mut self.executed_bytes);
        self.pruning_bytes = std::mem::replace(&mut self.committing_bytes, executed_bytes);
    }

    pub(super) fn handle_committed(&mut self) {
        self.pruning_bytes = 0;
    }

    pub(super) fn count_bytes(&self) -> u64 {
        self.executed_bytes + self.committing_bytes + self.pruning_bytes
    }
}

impl Retention {
    pub(super) fn new(durable: &CommitState) -> Self {
        let backfill = durable.backfill.clone();
        Self {
            durable_lowest_height: durable.get_lowest_body_height(),
            written: backfill.iter().filter(|heights| !heights.is_empty()).cloned().collect(),
            unqueued_height: 0,
            uncounted_heights: backfill.clone().unwrap_or_default(),
            ranges: BodyRanges { first_body_height: durable.first_body_height, backfill },
        }
    }

    pub(super) fn ranges(&self) -> &BodyRanges {
        &self.ranges
    }

    /// Gives up every body up to `height`.
    pub(super) fn skip_bodies(&mut self, height: u64) {
        self.apply_ranges(BodyRanges { first_body_height: height + 1, backfill: None });
    }

    /// Leaves the bodies above `height`, which were given up, to a window that restarts there.
    pub(super) fn cancel_skip(&mut self, height: u64) {
        self.ranges.first_body_height = height + 1;
        self.written.remove(height + 1..u64::MAX);
        self.unqueued_height = 0;
        self.uncounted_heights = 0..0;
    }

    /// Returns the ranges of the next record. Bodies from `required_height` up are fetched if they
    /// are missing, and those from `protected_height` up are kept if they are stored.
    pub(super) fn plan_ranges(&self, required_height: u64, protected_height: u64) -> BodyRanges {
        let start = required_height.min(protected_height.max(self.ranges.get_lowest_height()));
        let end = self.written.get(&start).map_or(start, |heights| heights.end);
        if end >= self.ranges.first_body_height {
            return BodyRanges { first_body_height: start, backfill: None };
        }
        BodyRanges { first_body_height: self.ranges.first_body_height, backfill: Some(start..end) }
    }

    pub(super) fn apply_ranges(&mut self, ranges: BodyRanges) {
        if ranges.get_lowest_height() < self.ranges.get_lowest_height() {
            self.unqueued_height = 0;
        }
        self.written.remove(0..ranges.backfill.as_ref().map_or(u64::MAX, |heights| heights.start));
        self.ranges = ranges;
    }

    pub(super) fn handle_committed(&mut self, durable: &CommitState) {
        self.durable_lowest_height = durable.get_lowest_body_height();
    }

    /// Returns the heights of the backfill, once a durable record protects them from pruning.
    fn get_protected_heights(&self) -> Option<Range<u64>> {
        let start = self.ranges.backfill.as_ref()?.start;
        (start >= self.durable_lowest_height).then_some(start..self.ranges.first_body_height)
    }

    /// Returns whether any of `heights` belongs to the backfill.
    pub(super) fn handle_written(&mut self, heights: RangeInclusive<u64>) -> bool {
        let Some(protected) = self.get_protected_heights() else { return false };
        let heights = protected.start.max(*heights.start())..protected.end.min(heights.end() + 1);
        let is_backfill = !heights.is_empty();
        self.written.extend(is_backfill.then_some(heights));
        is_backfill
    }

    pub(super) fn find_unqueued_heights(&self) -> Option<Range<u64>> {
        let protected = self.get_protected_heights()?;
        let start = self.unqueued_height.clamp(protected.start, protected.end);
        self.written.gaps(&(start..protected.end)).next()
    }

    /// Returns the last height of each gap above `height` that written bodies follow, in ascending order.
    pub(super) fn list_gap_ends(&self, height: u64) -> Vec<u64> {
        let gap_ends = self.written.iter().map(|heights| heights.start - 1);
        gap_ends.filter(|end_height| *end_height > height).collect()
    }

    pub(super) fn get_uncounted_heights(&self) -> Range<u64> {
        self.uncounted_heights.clone()
    }

    pub(super) fn mark_counted(&mut self, end_height: u64) {
        self.uncounted_heights.start = end_height;
    }

    pub(super) fn mark_queued(&mut self, end_height: u64) {
        self.unqueued_height = end_height;
    }
}
