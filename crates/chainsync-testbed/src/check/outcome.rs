//! Decides from a node's samples whether it has reached an outcome.

use std::ops::Range;

use super::{HonestChain, NodeRecord, Sample};

/// How long a stall must be reported for the outcome `stall`.
const STALL_SECONDS: f64 = 10.0;

/// Returns the time since which `samples` are at or above `height` on the final branch. A forged chain
/// counts too, so that the run ends and reports it; a replaced honest branch does not.
pub fn find_tip_time(samples: &[Sample], chain: &dyn HonestChain, height: u64) -> Option<f64> {
    let last = &samples.last()?.status;
    let branch = chain.count_branches() - 1;
    let is_replaced =
        || !chain.has_committed_block(branch, last) && chain.find_branch(last).is_some();
    if last.committed_height < height || is_replaced() {
        return None;
    }
    let first = samples.partition_point(|sample| sample.status.committed_height < height);
    samples.get(first).or(samples.last()).map(|sample| sample.seconds)
}

/// Whether the last samples show one process that has reported a stall for 10 s on end.
pub fn is_stalled(samples: &[Sample]) -> bool {
    let Some(last) = samples.last() else { return false };
    let is_in_period = |it: &&Sample| it.is_stalled() && it.restart_count == last.restart_count;
    samples
        .iter()
        .rev()
        .take_while(is_in_period)
        .any(|it| last.seconds - it.seconds >= STALL_SECONDS)
}

impl NodeRecord {
    /// Adds an interval that starts at or after the end of the previous one.
    pub fn exclude_interval(&mut self, interval: Range<f64>) {
        match self.excluded_intervals.last_mut() {
            Some(last) if last.end >= interval.start => last.end = interval.end,
            _ => self.excluded_intervals.push(interval),
        }
    }
}
