//! The work rule: which blocks above the last checkpoint have enough work on top to be committed.
//!
//! A forged block has an ancestor at which its branch left the honest chain. The forger controls
//! neither the timestamp of that ancestor nor the work below it. So the rule treats every block as
//! that fork point, and asks for more work above it than a minority could have done since.

mod ranges;

use std::ops::Range;
use std::time::Duration;

use crate::{Anchor, Chain, StorageError, Work};

type Result<T> = std::result::Result<T, StorageError>;

/// Headers whose mean work measures the network's rate. One header's difficulty is too noisy.
const MEAN_WORK_SPAN: u64 = 2016;
/// The least work rate above a fork point, as a percentage of the rate below it. Lower admits
/// weaker forgers; at 60, Bitcoin would have stalled for a week in 2021.
const MIN_RATE_PERCENT: u64 = 50;
/// The same for [`WorkLimit::full_rate_height`].
const FULL_RATE_PERCENT: u64 = 75;
/// The median timestamp of this many headers at the tip is a lower bound on the time.
const PROVEN_TIME_SPAN: u64 = 11;
/// A block that lacks depth is blamed on the rate only if this many more would not restore that.
const RATE_NOISE_BLOCK_COUNT: u64 = 12;

/// What the work rule reads of a verified header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeaderWork {
    /// Seconds since the Unix epoch.
    pub timestamp: u64,
    /// Work of the header and all its ancestors.
    pub total_work: Work,
}

/// One chain of verified headers, from genesis to a tip.
pub trait HeaderChain {
    /// Returns the height of the last header.
    fn get_tip_height(&self) -> u64;

    /// Reads the headers at `heights`, none of which is above the tip.
    fn read_headers(&self, heights: Range<u64>) -> Result<Vec<HeaderWork>>;

    /// Reads the header at `height`.
    fn read_header(&self, height: u64) -> Result<HeaderWork> {
        Ok(self.read_headers(height..height + 1)?[0])
    }
}

impl HeaderChain for [HeaderWork] {
    fn get_tip_height(&self) -> u64 {
        self.len() as u64 - 1
    }

    fn read_headers(&self, heights: Range<u64>) -> Result<Vec<HeaderWork>> {
        Ok(self[heights.start as usize..heights.end as usize].to_vec())
    }
}

/// Why the block above a [`WorkLimit`] may not be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LimitCause {
    /// The chain lacks the last checkpoint or `min_chain_work`.
    BelowAnchor,
    /// It has less than `confirmation_depth` blocks' worth of work on top, as is normal at the tip.
    Depth,
    /// Too little work was done since its parent: the node is cut off, or its clock is ahead.
    LowWorkRate {
        /// The work rate since the parent, as a percentage of the rate before it.
        percent: u64,
    },
    /// Its parent and the anchor are older than [`Chain::max_anchor_age`].
    StaleAnchor {
        /// Age of the newer of the two.
        age_seconds: u64,
    },
}

/// The result of [`WorkRule::compute_limit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkLimit {
    /// The highest block that may be committed.
    pub height: u64,
    /// The highest of those below which the chain has also kept three quarters of the work rate.
    pub full_rate_height: u64,
    /// `None` if `max_count` ended the evaluation.
    pub cause: Option<LimitCause>,
}

/// What the mean work and the time say about one fork point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    FullRate,
    /// It passes, but at less than [`FULL_RATE_PERCENT`].
    ReducedRate,
    Failure(LimitCause),
}

/// The parameters of the work rule.
#[derive(Clone, Copy, Debug)]
pub struct WorkRule {
    /// Blocks' worth of work above a fork point: the block itself and its confirmations.
    block_count: Work,
    block_interval: Duration,
    /// Added to the time since a fork point, whose miner may have dated it ahead.
    clock_allowance: Duration,
    max_anchor_age: Option<Duration>,
    checks_rate: bool,
    /// See [`Chain::median_time_span`].
    median_time_span: Option<usize>,
}

impl WorkRule {
    /// Creates the rule of `chain` for a node with `confirmation_depth`.
    pub fn new(chain: &dyn Chain, confirmation_depth: u64) -> Self {
        let block_count = confirmation_depth.saturating_add(1);
        // At a small depth, the whole drift would fail every block of a chain at the full rate.
        let depth_time =
            chain.block_interval().saturating_mul(block_count.try_into().unwrap_or(u32::MAX));
        Self {
            block_count: Work::from(block_count),
            block_interval: chain.block_interval(),
            clock_allowance: chain.max_future_drift().min(depth_time / 4),
            max_anchor_age: chain.max_anchor_age(),
            checks_rate: chain.has_steady_work_rate(),
            median_time_span: chain.median_time_span(),
        }
    }

    /// Computes how far `headers`, which contradict no checkpoint, may be committed at the time
    /// `unix_seconds`. The blocks up to `base_height` are committed or have passed earlier.
    ///
    /// Evaluates at most `max_count` blocks. Reads twice that many headers, and about two more for
    /// each block of `confirmation_depth`, however long the chain is.
    pub fn compute_limit(
        &self,
        headers: &(impl HeaderChain + ?Sized),
        anchor: &Anchor,
        base_height: u64,
        max_count: u64,
        unix_seconds: u64,
    ) -> Result<WorkLimit> {
        self.compute_limit_by_ranges(headers, anchor, base_height, (0, max_count), unix_seconds)
    }

    /// Returns the same as [`WorkRule::compute_limit`] with a `max_count` that is larger by up to
    /// `max_skipped_count`: the first blocks are skipped as far as samples prove that they pass.
    pub(crate) fn compute_limit_by_ranges(
        &self,
        headers: &(impl HeaderChain + ?Sized),
        anchor: &Anchor,
        base_height: u64,
        (max_skipped_count, max_count): (u64, u64),
        unix_seconds: u64,
    ) -> Result<WorkLimit> {
        let tip_height = headers.get_tip_height();
        let base_height = base_height.clamp(anchor.find_checkpoint_height(tip_height), tip_height);
        let stop_at_base = |cause| {
            Ok(WorkLimit { height: base_height, full_rate_height: base_height, cause: Some(cause) })
        };
        let tip_work = headers.read_header(tip_height)?.total_work;
        if !anchor.is_satisfied_by(tip_height, tip_work) {
            return stop_at_base(LimitCause::BelowAnchor);
        }
        if base_height == tip_height {
            return stop_at_base(LimitCause::Depth);
        }
        let now = unix_seconds.max(read_proven_time(headers)?);
        if let Some(age_seconds) = self.find_excess_age(headers, anchor, base_height, now)? {
            return stop_at_base(LimitCause::StaleAnchor { age_seconds });
        }
        let first_height = base_height
            + self.count_skippable_blocks(
                headers,
                base_height,
                max_skipped_count,
                tip_work,
                now,
            )?;
        let end_height = tip_height.min(first_height.saturating_add(max_count));
        self.check_fork_points(headers, first_height..end_height, tip_work, now)
    }

    /// Counts the blocks of `headers` above `base_height` that have enough work on top, whenever
    /// that was done. Returns at most `max_count`.
    pub(crate) fn count_deep_blocks(
        &self,
        headers: &impl HeaderChain,
        base_height: u64,
        max_count: u64,
    ) -> Result<u64> {
        let tip_height = headers.get_tip_height();
        let heights = base_height..tip_height.min(base_height + max_count);
        if heights.is_empty() {
            return Ok(0);
        }
        let tip_work = headers.read_header(tip_height)?.total_work;
        let rule = Self { checks_rate: false, ..*self };
        Ok(rule.check_fork_points(headers, heights, tip_work, 0)?.height - base_height)
    }

    /// Returns a lower bound on the total work at which any block above `height` has its depth.
    pub(crate) fn compute_min_tip_work(
        &self,
        headers: &impl HeaderChain,
        height: u64,
    ) -> Result<Work> {
        let work = headers.read_header(height)?.total_work;
        let span_start = headers.read_header(height.saturating_sub(MEAN_WORK_SPAN))?;
        let mean_work =
            (work - span_start.total_work) / Work::from(height.clamp(1, MEAN_WORK_SPAN));
        Ok(work.saturating_add(self.block_count.saturating_mul(mean_work)))
    }

    /// Returns the first of `heights` that fails as a fork point, or their end.
    fn check_fork_points(
        &self,
        headers: &(impl HeaderChain + ?Sized),
        heights: Range<u64>,
        tip_work: Work,
        now: u64,
    ) -> Result<WorkLimit> {
        let points = headers.read_headers(heights.start..heights.end + 1)?;
        let find_span_start = |height: u64| height.saturating_sub(MEAN_WORK_SPAN);
        let first_span_start = find_span_start(heights.start);
        let span_starts =
            headers.read_headers(first_span_start..find_span_start(heights.end) + 1)?;
        let mut limit =
            WorkLimit { height: heights.end, full_rate_height: heights.end, cause: None };
        for (height, pair) in heights.clone().zip(points.windows(2)) {
            let point = pair[0];
            // No work precedes genesis, and mining may have begun long after its timestamp.
            let reference = if height == 0 { pair[1] } else { point };
            let span_start = span_starts[(find_span_start(height) - first_span_start) as usize];
            let span_work = reference.total_work - span_start.total_work;
            let mean_work = span_work / Work::from(height.clamp(1, MEAN_WORK_SPAN));
            let work_above = tip_work - point.total_work;
            match self.judge_fork_point(work_above, mean_work, reference.timestamp, now) {
                Verdict::FullRate => {}
                Verdict::ReducedRate => limit.full_rate_height = limit.full_rate_height.min(height),
                Verdict::Failure(cause) => {
                    (limit.height, limit.cause) = (height, Some(cause));
                    break;
                }
            }
        }
        let passed = &points[..=(limit.height - heights.start) as usize];
        if let Some(height) = self.find_shallow_point(headers, passed, heights.start, tip_work)? {
            (limit.height, limit.cause) = (height, limit.cause.or(Some(LimitCause::Depth)));
        }
        Ok(WorkLimit { full_rate_height: limit.full_rate_height.min(limit.height), ..limit })
    }

    /// Judges a fork point with `timestamp`. [`Verdict::FullRate`] also holds for any greater
    /// `work_above` or `timestamp` and any smaller `mean_work`, because each rounding is monotonic.
    fn judge_fork_point(
        &self,
        work_above: Work,
        mean_work: Work,
        timestamp: u64,
        now: u64,
    ) -> Verdict {
        let block_count = f64::from(work_above) / f64::from(mean_work);
        let elapsed_seconds = now as f64 - timestamp as f64;
        let has_depth = work_above >= self.block_count.saturating_mul(mean_work);
        let seconds = elapsed_seconds + self.clock_allowance.as_secs_f64();
        let noise = if has_depth { 0.0 } else { RATE_NOISE_BLOCK_COUNT as f64 };
        if self.compute_rate_percent(block_count + noise, seconds) < MIN_RATE_PERCENT {
            let percent = self.compute_rate_percent(block_count, seconds);
            return Verdict::Failure(LimitCause::LowWorkRate { percent });
        }
        if !has_depth {
            return Verdict::Failure(LimitCause::Depth);
        }
        // Both times are rounded down to a second.
        match self.compute_rate_percent(block_count, elapsed_seconds - 1.0) < FULL_RATE_PERCENT {
            true => Verdict::ReducedRate,
            false => Verdict::FullRate,
        }
    }

    fn compute_rate_percent(&self, block_count: f64, seconds: f64) -> u64 {
        if !self.checks_rate || seconds <= 0.0 {
            return u64::MAX;
        }
        (100.0 * block_count * self.block_interval.as_secs_f64() / seconds) as u64
    }

    /// Returns the lowest of `points`, which start at `first_height`, whose depth is too small in
    /// units of the heaviest header above it. A few heavy headers can be found by luck, so they
    /// count as few. The last of `points` is not judged.
    fn find_shallow_point(
        &self,
        headers: &(impl HeaderChain + ?Sized),
        points: &[HeaderWork],
        first_height: u64,
        tip_work: Work,
    ) -> Result<Option<u64>> {
        let [_, .., last] = points else { return Ok(None) };
        let last_height = first_height + points.len() as u64 - 1;
        let min_work = (tip_work - last.total_work) / self.block_count;
        let mut max_work =
            find_max_header_work(headers, (last_height, last.total_work), tip_work, min_work)?;
        let mut shallow_height = None;
        for (index, pair) in points.windows(2).enumerate().rev() {
            max_work = max_work.max(pair[1].total_work - pair[0].total_work);
            if tip_work - pair[0].total_work < self.block_count.saturating_mul(max_work) {
                shallow_height = Some(first_height + index as u64);
            }
        }
        Ok(shallow_height)
    }

    /// Returns the age of the first block from `base_height` on that has `min_chain_work`, if that
    /// exceeds `max_anchor_age`.
    fn find_excess_age(
        &self,
        headers: &(impl HeaderChain + ?Sized),
        anchor: &Anchor,
        base_height: u64,
        now: u64,
    ) -> Result<Option<u64>> {
        let Some(max_age) = self.max_anchor_age else { return Ok(None) };
        let (mut low, mut high) = (base_height, headers.get_tip_height());
        while low < high {
            let middle = low.midpoint(high);
            match headers.read_header(middle)?.total_work < anchor.min_chain_work {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        let age_seconds = now.saturating_sub(headers.read_header(low)?.timestamp);
        Ok((age_seconds > max_age.as_secs()).then_some(age_seconds))
    }
}

/// Returns the work of the heaviest header above `base`, which is a height and its total work, or
/// `min_work` if that is greater.
fn find_max_header_work(
    headers: &(impl HeaderChain + ?Sized),
    base: (u64, Work),
    tip_work: Work,
    min_work: Work,
) -> Result<Work> {
    let mut max_work = min_work;
    // A range with at most `max_work` in total has no heavier header, so it is not read.
    let mut ranges = vec![(base, (headers.get_tip_height(), tip_work))];
    while let Some((low, high)) = ranges.pop() {
        let (count, work) = (high.0 - low.0, high.1 - low.1);
        if count == 1 {
            max_work = max_work.max(work);
        } else if work > max_work {
            let height = low.0 + count / 2;
            let middle = (height, headers.read_header(height)?.total_work);
            ranges.extend([(low, middle), (middle, high)]);
        }
    }
    Ok(max_work)
}

fn read_proven_time(headers: &(impl HeaderChain + ?Sized)) -> Result<u64> {
    let end_height = headers.get_tip_height() + 1;
    let recent = headers.read_headers(end_height.saturating_sub(PROVEN_TIME_SPAN)..end_height)?;
    Ok(find_median_time(recent))
}

/// Returns the upper median for an even count, as [`crate::Ancestor::compute_median_time`] does.
fn find_median_time(mut headers: Vec<HeaderWork>) -> u64 {
    headers.sort_unstable_by_key(|header| header.timestamp);
    headers[headers.len() / 2].timestamp
}

#[cfg(test)]
mod tests;
