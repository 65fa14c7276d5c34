//! Commit gaps, recovery times and stalls, derived from a node's samples.

use std::ops::Range;

use chainsync_core::SyncState;
use serde::Serialize;

use super::record::{NodeRecord, Sample};

/// The time between two commits, or from the start to the first, or from the last to the end.
#[derive(Clone, Debug, PartialEq)]
pub struct Gap {
    /// The whole interval.
    pub interval: Range<f64>,
    /// The part of the interval in which a commit could be expected.
    pub counted_seconds: f64,
    /// The committed height during the interval.
    pub height: u64,
}

/// A period in which every sample reported a stall.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Stall {
    /// The first sample's time.
    pub start_seconds: f64,
    /// From the first sample to the last.
    pub duration_seconds: f64,
    /// From the last commit, or the last time that the node was synced, to the first sample.
    pub delay_seconds: f64,
    /// Cores used on average.
    pub cpu_cores: f64,
    /// The `stall_code` that was reported longest without a change.
    pub code: Option<String>,
    /// The last `stall_reason` with that code.
    pub reason: Option<String>,
}

/// Returns the value that `fraction` of `values` do not exceed (nearest rank).
pub fn compute_percentile(values: impl Iterator<Item = f64>, fraction: f64) -> Option<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    let rank = (values.len() as f64 * fraction).ceil() as usize;
    values.get(rank.max(1) - 1).copied()
}

impl NodeRecord {
    /// The samples up to the node's outcome.
    pub fn get_measured_samples(&self) -> &[Sample] {
        &self.samples[..self.samples.partition_point(|sample| sample.seconds <= self.end_seconds)]
    }

    /// Iterates over the samples that show a new commit. A height that a restart recovers from
    /// disk was committed earlier, so it does not count.
    fn list_commits(&self) -> impl Iterator<Item = &Sample> {
        let samples = self.get_measured_samples();
        samples.iter().enumerate().filter_map(|(index, sample)| {
            let previous_height = match index.checked_sub(1).map(|index| &samples[index]) {
                Some(previous) if previous.wipe_count != sample.wipe_count => 0,
                Some(previous) if previous.restart_count != sample.restart_count => return None,
                Some(previous) => previous.status.committed_height,
                None => 0,
            };
            (sample.status.committed_height > previous_height).then_some(sample)
        })
    }

    /// Returns the wait for the first commit, followed by every later gap.
    pub fn compute_gaps(&self) -> Vec<Gap> {
        let commits = self.list_commits().map(|it| (it.seconds, it.status.committed_height));
        let mut boundaries: Vec<(f64, u64)> = [(0.0, 0)].into_iter().chain(commits).collect();
        if boundaries.len() == 1 || boundaries[boundaries.len() - 1].0 < self.end_seconds {
            boundaries.push((self.end_seconds, 0));
        }
        let build_gap = |pair: &[(f64, u64)]| {
            let interval = pair[0].0..pair[1].0;
            let counted_seconds = interval.end - interval.start - self.sum_excluded(&interval);
            Gap { interval, counted_seconds: counted_seconds.max(0.0), height: pair[0].1 }
        };
        boundaries.windows(2).map(build_gap).collect()
    }

    fn sum_excluded(&self, interval: &Range<f64>) -> f64 {
        let first = self.excluded_intervals.partition_point(|other| other.end <= interval.start);
        self.excluded_intervals[first..]
            .iter()
            .take_while(|other| other.start < interval.end)
            .map(|other| other.end.min(interval.end) - other.start.max(interval.start))
            .sum()
    }

    /// Returns the time from `seconds` to the next commit, if there is one.
    pub fn measure_time_to_commit(&self, seconds: f64) -> Option<f64> {
        self.list_commits().find(|sample| sample.seconds > seconds).map(|it| it.seconds - seconds)
    }

    /// Returns the longest time from a restart to the next commit.
    pub fn compute_max_recovery(&self) -> Option<f64> {
        let times = self.restart_times.iter();
        times.filter_map(|seconds| self.measure_time_to_commit(*seconds)).reduce(f64::max)
    }

    /// Returns the longest period in which one process reported a stall.
    pub fn find_longest_stall(&self) -> Option<Stall> {
        let is_same_period = |first: &Sample, second: &Sample| {
            first.is_stalled() && second.is_stalled() && first.restart_count == second.restart_count
        };
        let measure = |period: &[Sample]| period[period.len() - 1].seconds - period[0].seconds;
        let periods = self.samples.chunk_by(is_same_period).filter(|period| period[0].is_stalled());
        let period = periods.max_by(|first, second| measure(first).total_cmp(&measure(second)))?;
        let (first, last) = (period.first()?, period.last()?);

        let synced = self.samples.iter().filter(|it| it.status.state == SyncState::Synced);
        let progress_times = self.list_commits().chain(synced).map(|sample| sample.seconds);
        let last_progress =
            progress_times.filter(|time| *time <= first.seconds).fold(0.0, f64::max);
        // The code changes for a moment when the cause ends, before the next commit ends the stall.
        let parts =
            period.chunk_by(|first, second| first.status.stall_code == second.status.stall_code);
        let status = &parts.max_by_key(|part| part.len())?.last()?.status;
        Some(Stall {
            start_seconds: first.seconds,
            duration_seconds: measure(period),
            delay_seconds: first.seconds - last_progress,
            cpu_cores: (last.cpu_seconds - first.cpu_seconds) / measure(period).max(1.0),
            code: status.stall_code.clone(),
            reason: status.stall_reason.clone(),
        })
    }

    /// Returns the commit rate over the last tenth of the bytes, divided by the rate over the first
    /// tenth after the first commit. `sum_bytes` maps a height to the body bytes up to it.
    pub fn compute_last_tenth_ratio(&self, sum_bytes: impl Fn(u64) -> u64) -> Option<f64> {
        let to_point = |it: &Sample| (it.seconds, sum_bytes(it.status.committed_height) as f64);
        let points: Vec<(f64, f64)> = self.list_commits().map(to_point).collect();
        let (first, last) = (*points.first()?, *points.last()?);
        let tenth = last.1 / 10.0;
        let first_end = *points.iter().find(|point| point.1 >= first.1 + tenth)?;
        let last_start = *points.iter().rfind(|point| point.1 <= last.1 - tenth)?;
        let compute_rate = |from: (f64, f64), to: (f64, f64)| (to.1 - from.1) / (to.0 - from.0);
        Some(compute_rate(last_start, last) / compute_rate(first, first_end))
    }
}
