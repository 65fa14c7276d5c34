//! How many blocks above the executor's position are released to it. See `journal/release-lead.md`.

use crate::meter::Seconds;

/// The execution time that the lead covers, before the latencies around the executor are added.
const MIN_DURATION: Seconds = 1.0;
/// A longer sync is a pause of the disk, which no lead should bridge.
const MAX_COMMIT_LATENCY: Seconds = 4.0;
/// The lead before the first measurement.
const INITIAL_BLOCK_COUNT: f64 = 64.0;
/// Each round changes the lead by at least this factor, so that two rounds show the fixed latency.
const MIN_STEP: f64 = 1.5;
/// A few quick blocks release only a few more.
const MAX_GROWTH: f64 = 4.0;

/// A release that is timed until its last block is executed.
#[derive(Clone, Copy, Debug)]
struct Round {
    started_at: Seconds,
    executed_height: u64,
    released_height: u64,
}

/// A window like that of delay-based congestion control: it grows after a round that took less
/// than the target, and shrinks after any other.
#[derive(Debug)]
pub(super) struct ReleaseLead {
    block_count: f64,
    round: Option<Round>,
    /// The blocks of the last round, and the time that they took.
    last_sample: (f64, Seconds),
    /// The part of that time which does not depend on the number of blocks, such as a flush or a timer.
    fixed_latency: Seconds,
    commit_latency: Seconds,
}

impl Default for ReleaseLead {
    fn default() -> Self {
        Self {
            block_count: INITIAL_BLOCK_COUNT,
            round: None,
            last_sample: (0.0, 0.0),
            fixed_latency: 0.0,
            commit_latency: 0.0,
        }
    }
}

impl ReleaseLead {
    /// Starts a round, unless one is in progress.
    pub(super) fn record_release(
        &mut self,
        now: Seconds,
        executed_height: u64,
        released_height: u64,
    ) {
        if released_height > executed_height {
            self.round.get_or_insert(Round { started_at: now, executed_height, released_height });
        }
    }

    /// Discards the round in progress, whose blocks are withdrawn.
    pub(super) fn cancel_round(&mut self) {
        self.round = None;
    }

    pub(super) fn record_execution(&mut self, now: Seconds, height: u64) {
        let Some(round) = self.round else { return };
        let count = height.saturating_sub(round.executed_height) as f64;
        let duration = now - round.started_at;
        if height >= round.released_height {
            self.round = None;
            self.finish_round(count, duration);
        } else if self.compute_target_ratio(duration) < 1.0 {
            // An executor that has slowed down may need a long time for the rest of the round.
            self.block_count = self.block_count.min(count);
        }
    }

    fn finish_round(&mut self, count: f64, duration: Seconds) {
        let (last_count, last_duration) =
            std::mem::replace(&mut self.last_sample, (count, duration));
        // The intercept of the line through both samples, if they are far enough apart.
        if (count - last_count).abs() > 0.25 * count {
            let intercept = (last_duration * count - duration * last_count) / (count - last_count);
            self.fixed_latency = intercept.min(last_duration).max(0.0);
        }
        self.fixed_latency = self.fixed_latency.min(duration);
        let ratio = self.compute_target_ratio(duration);
        // Rounds of a single block alone would never show a fixed latency.
        self.block_count = if ratio >= 1.0 || count == 1.0 {
            self.block_count.max((count * ratio.clamp(MIN_STEP, MAX_GROWTH)).ceil())
        } else {
            count * ratio.min(1.0 / MIN_STEP)
        };
    }

    /// Returns the target for the execution time of a round, over that of a round of `duration`. An
    /// acknowledgement waits for the commit in progress, and its release for the next.
    fn compute_target_ratio(&self, duration: Seconds) -> f64 {
        let target = MIN_DURATION + self.fixed_latency + 2.0 * self.commit_latency;
        target / (duration - self.fixed_latency).max(0.0)
    }

    pub(super) fn record_commit(&mut self, duration: Seconds) {
        self.commit_latency = duration.min(MAX_COMMIT_LATENCY);
    }

    /// At least 1.
    pub(super) fn count_blocks(&self) -> u64 {
        (self.block_count as u64).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Releases the whole lead, which is acknowledged at once after `compute_duration(block_count)`.
    fn run_round(
        lead: &mut ReleaseLead,
        compute_duration: impl Fn(f64) -> Seconds,
    ) -> (f64, Seconds) {
        let block_count = lead.count_blocks();
        lead.record_release(0.0, 0, block_count);
        lead.record_execution(compute_duration(block_count as f64), block_count);
        lead.last_sample
    }

    /// After 10 rounds, the lead must alternate between two constant values, which enclose `expected`
    /// and are one [`MIN_STEP`] apart. Each may be off by one block, and so may the target that each
    /// of those rounds measures.
    #[track_caller]
    fn assert_settles(
        lead: &mut ReleaseLead,
        expected: f64,
        compute_duration: impl Fn(f64) -> Seconds,
    ) {
        let counts = Vec::from_iter((0..30).map(|index| {
            let (count, duration) = run_round(lead, &compute_duration);
            let target = count * lead.compute_target_ratio(duration);
            assert!(index < 10 || (target - expected).abs() <= 1.0, "{expected}: {target}");
            count
        }));
        let (low, high) = (counts[10].min(counts[11]), counts[10].max(counts[11]));
        assert!((low - 1.0..=high + 1.0).contains(&expected), "{expected}: {counts:?}");
        assert!(high <= (low + 1.0) * MIN_STEP, "{counts:?}");
        assert!((12..30).all(|it| (counts[it] - counts[10 + it % 2]).abs() <= 1.0), "{counts:?}");
    }

    #[test]
    fn lead_follows_the_execution_rate_in_both_directions() {
        let mut lead = ReleaseLead::default();
        for (rate, expected) in [(1e4, 10_000.0), (10.0, 10.0), (0.05, 1.0), (1e4, 10_000.0)] {
            assert_settles(&mut lead, expected, |count| count / rate);
        }
    }

    #[test]
    fn lead_settles_for_an_executor_whose_flush_latency_is_known() {
        for (flush_duration, rate) in [(0.6, 200.0), (0.8, 200.0), (0.9, 200.0), (3.0, 100.0)] {
            let expected = rate * (MIN_DURATION + flush_duration);
            assert_settles(&mut ReleaseLead::default(), expected, |it| flush_duration + it / rate);
        }
    }

    #[test]
    fn lead_shrinks_during_a_round_that_exceeds_the_target() {
        let mut lead = ReleaseLead::default();
        lead.record_release(0.0, 100, 164);
        lead.record_execution(1.1, 103);
        assert_eq!(lead.count_blocks(), 3);
    }

    #[test]
    fn lead_grows_for_an_executor_that_acknowledges_each_grant_after_a_fixed_delay() {
        for delay in [0.0, 0.05, 1.0, 2.0, 5.0, 10.0, 25.0] {
            let mut lead = ReleaseLead::default();
            run_round(&mut lead, |_| 1000.0);
            (0..20).for_each(|_| _ = run_round(&mut lead, |_| delay));
            assert!(lead.count_blocks() > 5000, "{delay}: {lead:?}");
        }
    }

    #[test]
    fn lead_grows_for_an_executor_that_acknowledges_about_every_two_seconds() {
        for delays in [&[2.0][..], &[1.9], &[2.15], &[2.0, 2.4, 1.9, 2.1], &[1.8, 2.2]] {
            let mut lead = ReleaseLead::default();
            for delay in delays.iter().cycle().take(10) {
                run_round(&mut lead, |_| *delay);
            }
            assert!(lead.count_blocks() > 5000, "{delays:?}: {lead:?}");
        }
    }

    #[test]
    fn lead_grows_for_an_executor_that_acknowledges_each_block_after_a_fixed_delay() {
        let mut lead = ReleaseLead::default();
        for _ in 0..8 {
            lead.record_release(0.0, 0, lead.count_blocks());
            for height in 1..=lead.count_blocks() {
                lead.record_execution(3.0 + height as f64 * 1e-5, height);
            }
        }
        assert!(lead.count_blocks() > 5000, "{lead:?}");
    }

    #[test]
    fn executor_that_flushes_after_each_grant_spends_most_of_its_time_executing() {
        // The shares that a lead of 2 s, or of twice the flush, would give.
        for (flush_duration, rate, min_share) in
            [(0.6, 200.0, 0.7), (0.8, 200.0, 0.6), (0.9, 200.0, 0.55), (3.0, 100.0, 0.5)]
        {
            let mut lead = ReleaseLead::default();
            let rounds =
                (0..30).map(|_| run_round(&mut lead, |count| flush_duration + count / rate));
            let (counts, durations): (Vec<_>, Vec<_>) = rounds.unzip();
            let share =
                counts[10..].iter().sum::<f64>() / rate / durations[10..].iter().sum::<f64>();
            assert!(share >= min_share, "{flush_duration}: {share}");
            assert!(
                counts.iter().all(|count| count / rate <= 1.51 * (1.0 + flush_duration)),
                "{counts:?}"
            );
        }
    }

    #[test]
    fn lead_stays_short_for_a_slow_executor_that_acknowledges_whole_grants() {
        let mut lead = ReleaseLead::default();
        for _ in 0..20 {
            assert!((33..=76).contains(&lead.count_blocks()), "{lead:?}");
            run_round(&mut lead, |count| count / 50.0);
        }
    }
}
