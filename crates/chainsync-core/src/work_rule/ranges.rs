//! Proves from samples that whole ranges of fork points pass at the full rate.
//!
//! Each range is judged as one fork point with the worst values that any of its points can have. A
//! range that fails this way is left to the evaluation of each header. See `journal/work-rule.md`.

use std::collections::VecDeque;

use super::{
    HeaderChain, MEAN_WORK_SPAN, Result, Verdict, WorkRule, find_max_header_work, find_median_time,
};
use crate::Work;

/// The bound on the mean work exceeds a constant one by the inverse of this, so a range is skipped
/// if the chain has kept about 85% of its rate.
const RANGES_PER_SPAN: u64 = 8;
const RANGE_LENGTH: u64 = MEAN_WORK_SPAN / RANGES_PER_SPAN;
const _: () = assert!(MEAN_WORK_SPAN.is_multiple_of(RANGES_PER_SPAN));

impl WorkRule {
    /// Returns how many fork points from `base_height` on certainly pass at the full rate, at most
    /// `max_count`. Reads one sample for each range, and about four headers for each block of
    /// `confirmation_depth`.
    pub(super) fn count_skippable_blocks(
        &self,
        headers: &(impl HeaderChain + ?Sized),
        base_height: u64,
        max_count: u64,
        tip_work: Work,
        now: u64,
    ) -> Result<u64> {
        // The half that remains bounds the reads of `find_max_header_work`.
        let max_count = max_count.min((headers.get_tip_height() - base_height) / 2);
        let Some(median_span) = self.median_time_span.map(|span| span as u64).filter(|span| {
            (1..=MEAN_WORK_SPAN).contains(span)
                && base_height >= MEAN_WORK_SPAN
                && max_count >= MEAN_WORK_SPAN
        }) else {
            return Ok(0);
        };
        // Returns the total work at `height`, and a lower bound on all timestamps from there on. The
        // median cannot fall, because no header is dated before it.
        let read_sample = |height: u64| -> Result<(Work, u64)> {
            let recent = headers.read_headers(height + 1 - median_span..height + 1)?;
            let last = recent[recent.len() - 1];
            Ok((last.total_work, last.timestamp.min(find_median_time(recent))))
        };
        let mut span_starts = (base_height - MEAN_WORK_SPAN..base_height)
            .step_by(RANGE_LENGTH as usize)
            .map(|height| Ok(headers.read_header(height)?.total_work))
            .collect::<Result<VecDeque<_>>>()?;
        let (base_work, mut min_timestamp) = read_sample(base_height)?;
        let (mut count, mut work) = (0, base_work);
        while count + RANGE_LENGTH <= max_count {
            let (end_work, end_timestamp) = read_sample(base_height + count + RANGE_LENGTH)?;
            let max_mean_work = (end_work - span_starts[0]) / Work::from(MEAN_WORK_SPAN);
            let min_work_above = tip_work.saturating_sub(end_work);
            if self.judge_fork_point(min_work_above, max_mean_work, min_timestamp, now)
                != Verdict::FullRate
            {
                break;
            }
            span_starts.pop_front();
            span_starts.push_back(work);
            (count, work, min_timestamp) = (count + RANGE_LENGTH, end_work, end_timestamp);
        }
        if count == 0 {
            return Ok(0);
        }
        let allowed_work = (tip_work - work) / self.block_count;
        let max_work =
            find_max_header_work(headers, (base_height, base_work), tip_work, allowed_work)?;
        Ok(if max_work == allowed_work { count } else { 0 })
    }
}
