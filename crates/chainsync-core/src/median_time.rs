//! The median timestamp of recent ancestors, which bounds a header's timestamp from below.

use crate::Ancestor;

impl Ancestor {
    /// Computes the median timestamp of the last `span` of `ancestors`: the upper median for an
    /// even count, and 0 for none.
    pub fn compute_median_time(ancestors: &[Self], span: usize) -> u64 {
        let recent = &ancestors[ancestors.len().saturating_sub(span)..];
        let timestamps = recent.iter().map(|ancestor| ancestor.timestamp);
        timestamps
            .filter(|time| Self::is_median_time_at_most(recent, span, *time))
            .min()
            .unwrap_or(0)
    }

    /// Whether [`Ancestor::compute_median_time`] is at most `timestamp`. Counts instead of
    /// sorting, which takes a few nanoseconds.
    #[inline]
    pub fn is_median_time_at_most(ancestors: &[Self], span: usize, timestamp: u64) -> bool {
        let recent = &ancestors[ancestors.len().saturating_sub(span)..];
        let count = recent.iter().filter(|ancestor| ancestor.timestamp <= timestamp).count();
        count > recent.len() / 2 || recent.is_empty()
    }
}
