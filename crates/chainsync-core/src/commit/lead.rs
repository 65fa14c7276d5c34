//! How many blocks above the executor's position are released to it.

use crate::meter::Seconds;

/// The execution time that the lead covers, before the latencies around the executor are added.
const MIN_DURATION: Seconds = 1.0;
/// The lead covers two intervals between acknowledgements, up to this length each.
const MAX_INTERVAL: Seconds = 1.0;
/// A longer sync is a pause of the disk, which no lead should bridge.
const MAX_COMMIT_LATENCY: Seconds = 4.0;
/// A shorter measurement counts as this long, so a few quick blocks release only a few more.
const MIN_BUSY_TIME: Seconds = 0.125;
/// The lead before the first measurement.
const INITIAL_BLOCK_COUNT: f64 = 64.0;

/// Measures the executor while it has blocks, so that a short lead does not limit its own growth.
#[derive(Debug)]
pub(super) struct ReleaseLead {
    /// The blocks of about the last [`MIN_DURATION`] of execution, and the time that they took.
    block_count: f64,
    busy_time: Seconds,
    /// The blocks of the last acknowledgement, and the time that they took.
    last_sample: (f64, Seconds),
    /// The part of that time which does not depend on the number of blocks, such as a flush or a timer.
    fixed_latency: Seconds,
    /// Whether the last two samples were too similar to show that part, so that the next must be smaller.
    is_probing: bool,
    commit_latency: Seconds,
}

impl Default for ReleaseLead {
    fn default() -> Self {
        Self {
            block_count: INITIAL_BLOCK_COUNT * MIN_BUSY_TIME / MIN_DURATION,
            busy_time: 0.0,
            last_sample: (0.0, 0.0),
            fixed_latency: 0.0,
            is_probing: false,
            commit_latency: 0.0,
        }
    }
}

impl ReleaseLead {
    pub(super) fn record_execution(&mut self, block_count: u64, duration: Seconds) {
        let weight = (-duration / MIN_DURATION).exp();
        let busy_time = weight * self.busy_time + duration;
        let scale = MIN_DURATION / busy_time.max(MIN_DURATION);
        self.block_count = scale * (weight * self.block_count + block_count as f64);
        self.busy_time = scale * busy_time;
        let (count, (last_count, last_duration)) = (block_count as f64, self.last_sample);
        self.last_sample = (count, duration);
        self.fixed_latency = self.fixed_latency.min(duration);
        // The intercept of the line through both samples, if they are far enough apart.
        if (count - last_count).abs() > 0.1 * count {
            let intercept = (last_duration * count - duration * last_count) / (count - last_count);
            self.fixed_latency = intercept.min(duration).min(last_duration).max(0.0);
        }
        // At an interval of twice MAX_INTERVAL, each lead would equal the previous one.
        self.is_probing = duration.min(last_duration) > 1.5 * MAX_INTERVAL
            && self.fixed_latency <= 0.5 * MAX_INTERVAL
            && (count - last_count).abs() < count / 3.0;
    }

    pub(super) fn record_commit(&mut self, duration: Seconds) {
        self.commit_latency = duration.min(MAX_COMMIT_LATENCY);
    }

    /// At least 1. An acknowledgement waits for the commit in progress, and its release for the next.
    pub(super) fn count_blocks(&self) -> u64 {
        let (last_count, interval) = self.last_sample;
        // While the execution is a small part of each interval, the lead grows twice as fast.
        let factor = if self.fixed_latency > 0.75 * interval { 2.0 } else { 1.0 };
        let latency =
            interval.min(MAX_INTERVAL).max(factor * self.fixed_latency) + self.commit_latency;
        let rate = self.block_count / self.busy_time.max(MIN_BUSY_TIME);
        // Samples of a single block alone would never show a fixed latency.
        let min_count = if last_count == 1.0 { 2 } else { 1 };
        let duration = if self.is_probing { MIN_DURATION } else { MIN_DURATION.max(2.0 * latency) };
        ((rate * duration).ceil() as u64).max(min_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lead_follows_the_execution_rate_in_both_directions() {
        let mut lead = ReleaseLead::default();
        for (block_count, duration, expected) in
            [(100, 0.01, 10_000), (1, 0.1, 10), (1, 20.0, 1), (100, 0.01, 10_000)]
        {
            (0..2000).for_each(|_| lead.record_execution(block_count, duration));
            assert!(lead.count_blocks().abs_diff(expected) <= 1, "{expected}: {lead:?}");
        }
    }

    #[test]
    fn lead_grows_for_an_executor_that_acknowledges_each_grant_after_a_fixed_delay() {
        for delay in [0.0, 0.05, 1.0, 2.0, 5.0, 10.0, 25.0] {
            let mut lead = ReleaseLead::default();
            lead.record_execution(1, 1000.0);
            (0..20).for_each(|_| lead.record_execution(lead.count_blocks(), delay));
            assert!(lead.count_blocks() > 5000, "{delay}: {lead:?}");
        }
    }

    #[test]
    fn lead_grows_for_an_executor_that_acknowledges_about_every_two_seconds() {
        for delays in [&[2.0][..], &[1.9], &[2.15], &[2.0, 2.4, 1.9, 2.1], &[1.8, 2.2]] {
            let mut lead = ReleaseLead::default();
            for delay in delays.iter().cycle().take(10) {
                lead.record_execution(lead.count_blocks(), *delay);
            }
            assert!(lead.count_blocks() > 5000, "{delays:?}: {lead:?}");
        }
    }

    #[test]
    #[should_panic(expected = "bug 493: the lead does not grow")]
    fn lead_grows_for_an_executor_that_acknowledges_each_block_after_a_fixed_delay() {
        let mut lead = ReleaseLead::default();
        for _ in 0..8 {
            for index in 0..lead.count_blocks() {
                lead.record_execution(1, if index == 0 { 3.0 } else { 1e-5 });
            }
        }
        assert!(lead.count_blocks() > 5000, "bug 493: the lead does not grow: {lead:?}");
    }

    #[test]
    fn lead_stays_constant_for_an_executor_whose_flush_latency_is_known() {
        let mut lead = ReleaseLead::default();
        for index in 0..30 {
            let block_count = lead.count_blocks();
            assert!(index < 20 || block_count.abs_diff(300) <= 5, "{lead:?}");
            lead.record_execution(block_count, 3.0 + block_count as f64 / 100.0);
        }
    }

    #[test]
    fn lead_stays_constant_for_an_executor_whose_flush_takes_just_under_a_second() {
        for flush_duration in [0.6, 0.8, 0.9] {
            let mut lead = ReleaseLead::default();
            for index in 0..30 {
                assert!(index < 20 || !lead.is_probing, "{lead:?}");
                let block_count = lead.count_blocks();
                lead.record_execution(block_count, flush_duration + block_count as f64 / 200.0);
            }
        }
    }

    #[test]
    fn lead_stays_short_for_a_slow_executor_that_acknowledges_whole_grants() {
        let mut lead = ReleaseLead::default();
        for _ in 0..20 {
            let block_count = lead.count_blocks();
            assert!((50..=110).contains(&block_count), "{lead:?}");
            lead.record_execution(block_count, block_count as f64 / 50.0);
        }
    }
}
