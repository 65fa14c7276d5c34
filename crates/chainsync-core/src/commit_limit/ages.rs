//! Tracks for how long the blocks of the main log have been on the best chain.

use std::collections::VecDeque;

use crate::BlockId;
use crate::meter::Seconds;
use crate::timeouts::{HOLD_DURATION, SILENCE_TIMEOUT};

/// Heights that are reached within this time share one sample, which bounds `samples`.
const SAMPLE_INTERVAL: Seconds = 0.25;

#[derive(Clone, Debug, Default)]
pub(super) struct HeaderAges {
    /// Each height was on the best chain no later than its time. Both ascend.
    samples: VecDeque<(Seconds, u64)>,
    aged_height: u64,
}

impl HeaderAges {
    /// Returns the highest block that has been on the best chain for [`HOLD_DURATION`].
    pub(super) fn get_aged_height(&self) -> u64 {
        self.aged_height
    }

    /// Returns the highest block that has been on the best chain since `time`.
    pub(super) fn find_height_since(&self, time: Seconds) -> u64 {
        let sample = self.samples.iter().rfind(|sample| sample.0 <= time);
        sample.map_or(0, |sample| sample.1).max(self.aged_height)
    }

    /// Records that the main log is on the best chain up to `height`, and no further.
    pub(super) fn record_height(&mut self, now: Seconds, height: u64) {
        self.truncate_to(height);
        match self.samples.back_mut() {
            Some((time, last_height)) if now < *time => *last_height = height,
            Some((_, last_height)) if *last_height >= height => {}
            _ => self.samples.push_back((now + SAMPLE_INTERVAL, height)),
        }
        while let Some((_, height)) = self.samples.pop_front_if(|it| now >= it.0 + HOLD_DURATION) {
            self.aged_height = self.aged_height.max(height);
        }
    }

    /// Forgets the ages of the blocks above `height`.
    pub(super) fn truncate_to(&mut self, height: u64) {
        self.aged_height = self.aged_height.min(height);
        self.samples.iter_mut().for_each(|sample| sample.1 = sample.1.min(height));
    }
}

/// The ages of the best chain when another branch replaced it.
#[derive(Debug)]
pub(super) struct DisplacedAges {
    pub(super) tip: BlockId,
    pub(super) ages: HeaderAges,
    pub(super) displaced_at: Seconds,
    /// Whether a block has failed execution since.
    pub(super) has_rejection: bool,
}

impl DisplacedAges {
    /// Claims below the other branch are not fetched, and one may have ended unseen after this time.
    pub(super) fn is_expired(&self, now: Seconds) -> bool {
        now - self.displaced_at >= SILENCE_TIMEOUT
    }

    /// Returns the ages without the time since `displaced_at`.
    pub(super) fn resume_ages(mut self, now: Seconds) -> HeaderAges {
        self.ages.samples.iter_mut().for_each(|sample| sample.0 += now - self.displaced_at);
        self.ages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_ages_from_its_arrival_and_a_reorg_resets_its_age() {
        let mut ages = HeaderAges::default();
        ages.record_height(0.0, 100);
        ages.record_height(10.0, 200);
        ages.truncate_to(150);
        let heights = [20.0, 25.0, 35.0, 45.0].map(|now| {
            ages.record_height(now, 300);
            ages.get_aged_height()
        });
        assert_eq!(heights, [0, 100, 150, 300]);
    }
}
