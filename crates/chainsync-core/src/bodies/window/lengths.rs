//! Estimates the lengths of bodies from those that were written.

use crate::Run;
use crate::wire::MAX_RUN_BYTES;

/// The means are averages over about this many runs.
const MEAN_SAMPLE_COUNT: f64 = 32.0;
/// A body of this multiple of the mean starts a step.
const STEP_RATIO: f64 = 16.0;
/// The lower half of the blocks that may be on either side of a step counts as short, up to this many.
const MAX_GUESSED_COUNT: u64 = 1024;

/// A rise in the lengths. Missing bodies below it must not be taken for long ones, or a peer would
/// get few of them in each round trip. Nor may they lower the mean, or it would get too many above.
#[derive(Clone, Copy, Debug)]
pub(super) struct Step {
    /// The highest block that is known to be below the step, and the mean length there.
    pub(super) short_height: u64,
    pub(super) short_length: f64,
    /// The lowest block that is known to be above it.
    pub(super) long_height: u64,
}

#[derive(Debug)]
pub(super) struct Lengths {
    /// Moving averages over written runs.
    pub(super) mean_length: f64,
    mean_block_count: f64,
    sample_count: f64,
    pub(super) step: Option<Step>,
}

impl Default for Lengths {
    fn default() -> Self {
        let mean_length = MAX_RUN_BYTES as f64;
        Self { mean_length, mean_block_count: 1.0, sample_count: 0.0, step: None }
    }
}

impl Lengths {
    pub(super) fn get_mean_body_length(&self) -> f64 {
        self.mean_length / self.mean_block_count
    }

    /// Returns the mean length around `height`, if that is probably below the step.
    pub(super) fn find_short_length(&self, height: u64) -> Option<f64> {
        let Step { short_height, short_length, long_height } = self.step?;
        let max_height = short_height.midpoint(long_height).min(short_height + MAX_GUESSED_COUNT);
        (height <= max_height).then_some(short_length)
    }

    /// Lets the next run replace the means.
    pub(super) fn reset_means(&mut self) {
        self.sample_count = 0.0;
    }

    /// Records that `run` has `length` bytes.
    pub(super) fn add_run(&mut self, run: Run, length: usize) {
        self.sample_count = (self.sample_count + 1.0).min(MEAN_SAMPLE_COUNT);
        self.mean_length += (length.max(1) as f64 - self.mean_length) / self.sample_count;
        self.mean_block_count +=
            (run.block_count() as f64 - self.mean_block_count) / self.sample_count;
    }

    /// The same where headers have no lengths. `lower_height` is the next written block below it.
    pub(super) fn add_estimated_run(&mut self, run: Run, length: usize, lower_height: u64) {
        let (height, body_length) = (run.first_height, length as f64 / run.block_count() as f64);
        let short_length = self.get_mean_body_length();
        match &mut self.step {
            Some(step) if height < step.long_height => {
                if body_length <= STEP_RATIO * step.short_length {
                    step.short_height = step.short_height.max(run.last.height);
                    return;
                }
                (step.short_height, step.long_height) =
                    (step.short_height.min(lower_height), height);
            }
            Some(step) if short_length > 2.0 * step.short_length => {}
            _ if body_length > STEP_RATIO * short_length => {
                self.step =
                    Some(Step { short_height: lower_height, short_length, long_height: height });
            }
            _ => {}
        }
        self.add_run(run, length);
    }

    /// Forgets a step that no block above `height` is below.
    pub(super) fn remove_step_up_to(&mut self, height: u64) {
        self.step.take_if(|step| step.long_height <= height);
    }
}
