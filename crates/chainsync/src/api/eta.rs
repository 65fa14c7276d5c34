//! Estimates when the committed height reaches a commit limit that is itself rising.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Long enough to smooth group commits, and short enough to follow a change in block size.
const ESTIMATION_WINDOW: Duration = Duration::from_secs(30);
/// A rise of the target that has ended this long ago was header sync, not growth of the chain.
const GROWTH_WINDOW: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
struct Sample {
    time: Instant,
    committed_height: u64,
    target_height: u64,
}

#[derive(Debug)]
pub(super) struct EtaEstimator {
    /// Oldest first.
    samples: VecDeque<Sample>,
    block_interval: Duration,
    has_snapshot: bool,
}

impl EtaEstimator {
    pub(super) fn new(block_interval: Duration) -> Self {
        Self { samples: VecDeque::new(), block_interval, has_snapshot: false }
    }

    /// The height jumps when the executor starts from a snapshot, which says nothing about the rate.
    pub(super) fn set_has_snapshot(&mut self, has_snapshot: bool) {
        if std::mem::replace(&mut self.has_snapshot, has_snapshot) != has_snapshot {
            self.samples.clear();
        }
    }

    /// Returns `None` unless the node commits faster than the chain grows.
    pub(super) fn estimate_seconds(
        &mut self,
        now: Instant,
        (committed_height, commit_limit): (u64, u64),
        totals: &BTreeMap<u64, u64>,
    ) -> Option<u64> {
        let target_height =
            totals.keys().next_back().map_or(commit_limit, |it| commit_limit.max(*it));
        let samples = &mut self.samples;
        if samples.back().is_none_or(|last| now - last.time >= SAMPLE_INTERVAL) {
            samples.push_back(Sample { time: now, committed_height, target_height });
        }
        // Leading samples without progress are header sync or a stall, not the commit rate.
        while samples.get(1).is_some_and(|second| {
            now - second.time > ESTIMATION_WINDOW
                || second.committed_height == samples[0].committed_height
        }) {
            samples.pop_front();
        }
        let first = samples.front().filter(|first| now - first.time >= SAMPLE_INTERVAL)?;
        let recent = samples.iter().rfind(|it| now - it.time >= GROWTH_WINDOW).unwrap_or(first);
        let measure_distance =
            |low, high| estimate_total(totals, high) - estimate_total(totals, low);
        let compute_rate =
            |low, high, time: Duration| measure_distance(low, high) / time.as_secs_f64();
        let [mean_growth_rate, recent_growth_rate] =
            [first, recent].map(|it| compute_rate(it.target_height, target_height, now - it.time));
        // Blocks may be too rare to be measured.
        let nominal_rate = compute_rate(target_height, target_height + 1, self.block_interval);
        let net_rate = compute_rate(first.committed_height, committed_height, now - first.time)
            - mean_growth_rate.min(recent_growth_rate).max(nominal_rate);
        (net_rate > 0.0 && committed_height < target_height)
            .then(|| (measure_distance(committed_height, target_height) / net_rate).ceil() as u64)
    }
}

/// Returns the bytes up to `height`, plus one for each block, so that without `totals` it counts
/// blocks. It is linear between two entries, and continues at the slope of the last tenth.
fn estimate_total(totals: &BTreeMap<u64, u64>, height: u64) -> f64 {
    let find_lower = |height| totals.range(..height).next_back().unwrap_or((&0, &0));
    let (low, high) = match (totals.range(height..).next(), totals.last_key_value()) {
        (Some(high), _) => (find_lower(*high.0), high),
        (None, Some(last)) => (find_lower(last.0 - last.0 / 10), last),
        (None, None) => return height as f64,
    };
    let slope = high.1.saturating_sub(*low.1) as f64 / (high.0 - low.0).max(1) as f64;
    *low.1 as f64 + slope * (height - low.0) as f64 + height as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eta_ignores_header_sync_and_follows_a_rate_change() {
        let (start, mut estimator) = (Instant::now(), EtaEstimator::new(Duration::MAX));
        let mut sample = |second, height| {
            estimator.estimate_seconds(
                start + Duration::from_secs(second),
                (height, 10_000),
                &BTreeMap::new(),
            )
        };
        assert!((0..=10).all(|second| sample(second, 0).is_none()));
        let etas: Vec<_> = (1..=10).map(|second| sample(10 + second, 100 * second)).collect();
        assert_eq!((etas[0], etas[9]), (Some(99), Some(90)));
        let etas: Vec<_> =
            (1..=100).map(|second| sample(20 + second, 1000 + 10 * second)).collect();
        assert_eq!(etas[99], Some(800));
    }

    #[test]
    fn eta_includes_the_blocks_that_a_growing_chain_adds_meanwhile() {
        let estimate_after_10_seconds = |block_interval, get_limit: fn(u64) -> u64| {
            let (start, mut estimator) = (Instant::now(), EtaEstimator::new(block_interval));
            let sample = |second| {
                let now = start + Duration::from_secs(second);
                estimator.estimate_seconds(now, (100 * second, get_limit(second)), &BTreeMap::new())
            };
            (0..=10).map(sample).collect::<Vec<_>>()[10]
        };
        assert_eq!(estimate_after_10_seconds(Duration::MAX, |second| 1220 + 80 * second), Some(51));
        assert_eq!(estimate_after_10_seconds(Duration::MAX, |second| 1220 + 101 * second), None);
        assert_eq!(estimate_after_10_seconds(Duration::from_millis(20), |_| 2000), Some(20));
        // Header sync ends after 4 s.
        assert_eq!(estimate_after_10_seconds(Duration::MAX, |it| 1000 * it.min(4)), Some(30));
    }

    #[test]
    fn eta_counts_bytes_on_a_chain_whose_blocks_grow() {
        let totals = BTreeMap::from([(100_000, 100_000_000), (200_000, 100_100_000_000)]);
        let start = Instant::now();
        let sample = |second, limit, totals| {
            let mut estimator = EtaEstimator::new(Duration::MAX);
            estimator.estimate_seconds(start, (0, limit), totals);
            estimator.estimate_seconds(
                start + Duration::from_secs(second),
                (10_000 * second, limit),
                totals,
            )
        };
        assert_eq!(sample(0, 0, &totals), None);
        // At 10 MB/s, and although header sync has not reached the last checkpoint.
        assert_eq!(sample(5, 60_000, &totals), Some(9996));
        assert_eq!(sample(5, 300_000, &totals), Some(19_986));
        assert_eq!(sample(5, 200_000, &BTreeMap::new()), Some(15));
    }
}
