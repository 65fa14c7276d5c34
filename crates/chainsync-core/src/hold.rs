//! The hold: delays blocks that the work rule allows, so that a heavier chain can arrive first.
//!
//! It is a second defense, against a forger with more work than the rule assumes. It only ever
//! lowers the commit limit, and all that it delays within one commit gap shares one deadline.
//! Only positive evidence releases a block before that: a majority, and no open challenge.
//! Released blocks wait again only for a contest, until they are irreversible.

use std::ops::Range;

use crate::meter::Seconds;
use crate::timeouts::{
    HOLD_DURATION, MAX_REJECTION_DEADLINE, MIN_HOLD_DURATION, SUPPLIER_HOLD_DURATION,
};

/// Released blocks that are not committed this long after the deadline wait for something else.
const OVERDUE_DURATION: Seconds = 6.0;
/// With less time left in the gap, a rejection gets the whole least hold, beyond the progress promise.
const MIN_REJECTION_DURATION: Seconds = 1.0;

/// What header sync reads of the hold.
#[derive(Clone, Debug)]
pub(crate) struct HoldState {
    /// Blocks up to this height are never held.
    pub(crate) base_height: u64,
    /// From the commit limit to what that would be without the hold.
    pub(crate) held_heights: Range<u64>,
    /// The highest block of the main log that is on the best chain.
    pub(crate) best_height: u64,
    /// Whether the age of blocks bounds [`HoldInput::releasable_height`].
    pub(crate) has_min_age: bool,
    /// From this time on, only conflicting work that was verified earlier holds released blocks.
    pub(crate) contest_deadline: Seconds,
    /// The deadline, while blocks wait without a challenge; see [`HoldInput::supported_height`].
    pub(crate) support_deadline: Option<Seconds>,
}

/// What header sync tells the hold.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Challenges {
    /// See [`HoldInput::challenge_height`].
    pub(crate) height: Option<u64>,
    /// See [`HoldInput::contest_height`].
    pub(crate) contest_height: Option<u64>,
    /// The blocks up to this height have completed the wait without a challenge, under earlier deadlines.
    pub(crate) waited_height: u64,
}

/// The state of the node that the hold reads.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct HoldInput {
    /// Blocks up to this height are never held.
    pub(crate) base_height: u64,
    /// The highest block that the work rule allows.
    pub(crate) height: u64,
    /// Blocks above this height wait even without a challenge. They have a low work rate, or they are
    /// new and at most half of the listed sources confirm them.
    pub(crate) supported_height: u64,
    /// The deadline releases no higher block. Such a block has no majority, and has arrived late in the gap.
    pub(crate) releasable_height: u64,
    /// The lowest height that the best chain shares with a peer whose heavier claim is open.
    pub(crate) challenge_height: Option<u64>,
    /// The same for the challengers that hold blocks even after their release.
    pub(crate) contest_height: Option<u64>,
    pub(crate) committed_height: u64,
    /// The earliest time at which a peer that has the allowed blocks began to prove its claim.
    pub(crate) supplied_since: Option<Seconds>,
}

/// What is known about the time since the last commit.
#[derive(Clone, Copy, Debug)]
struct Gap {
    started_at: Seconds,
    /// When a block was first held.
    held_at: Option<Seconds>,
    /// The least [`HoldInput::supplied_since`] from then on, and at most `held_at`.
    supplied_since: Seconds,
    /// The least time from `held_at` to the deadline.
    min_duration: Seconds,
    /// The deadline is not before this time.
    min_deadline: Seconds,
    /// When the deadline first released blocks.
    expired_at: Option<Seconds>,
    has_rejection: bool,
}

impl Gap {
    fn new(now: Seconds) -> Self {
        let supplied_since = Seconds::INFINITY;
        Self {
            started_at: now,
            held_at: None,
            supplied_since,
            min_duration: MIN_HOLD_DURATION,
            min_deadline: now,
            expired_at: None,
            has_rejection: false,
        }
    }

    fn record_wait(&mut self, now: Seconds, supplied_since: Option<Seconds>) {
        self.held_at.get_or_insert(now);
        self.supplied_since = self.supplied_since.min(supplied_since.unwrap_or(now));
    }

    /// Starts the least hold again. Lighter chains are fetched throughout a hold, so the time by which
    /// a contest has delayed the rejection beyond the deadline was theirs too.
    fn record_rejection(&mut self, now: Seconds) {
        let end = (self.started_at + MAX_REJECTION_DEADLINE)
            .max(self.compute_deadline() + MIN_HOLD_DURATION);
        if end - now >= MIN_REJECTION_DURATION {
            self.min_duration = MIN_HOLD_DURATION.min(end - now);
        }
        self.held_at = None;
    }

    /// The progress promise counts from the last commit, but only while a peer could deliver the
    /// blocks. So time in which other peers sent other headers does not shorten the hold.
    fn compute_deadline(&self) -> Seconds {
        let least = self.held_at.unwrap_or(Seconds::INFINITY) + self.min_duration;
        (self.started_at + HOLD_DURATION)
            .max(self.supplied_since + SUPPLIER_HOLD_DURATION)
            .max(least)
            .max(self.min_deadline)
    }
}

#[derive(Debug)]
pub(crate) struct Hold {
    /// The blocks up to this height are released, and held only by a contest.
    height: u64,
    contest_height: u64,
    /// The blocks up to this height were released in an earlier process.
    stored_height: u64,
    committed_height: u64,
    gap: Gap,
    /// The same for contests. It counts all time in which blocks are allowed, held or not.
    contest_gap: Gap,
    /// The last time at which a block was held or contested.
    delayed_at: Seconds,
    is_delayed: bool,
    is_overdue: bool,
    is_holding: bool,
    /// Since when blocks have been allowed without a commit.
    waiting_since: Option<Seconds>,
}

impl Hold {
    pub(crate) fn new(now: Seconds, stored_height: u64) -> Self {
        Self {
            height: 0,
            contest_height: u64::MAX,
            stored_height,
            committed_height: 0,
            gap: Gap::new(now),
            contest_gap: Gap::new(now),
            delayed_at: now,
            is_delayed: false,
            is_overdue: false,
            is_holding: false,
            waiting_since: None,
        }
    }

    pub(crate) fn height(&self) -> u64 {
        self.height.min(self.contest_height)
    }

    /// Returns the height up to which blocks wait again only for a challenge.
    pub(crate) fn get_waited_height(&self) -> u64 {
        self.height.max(self.stored_height)
    }

    /// Whether a contest stops commits, [`MIN_HOLD_DURATION`] after its deadline. No claim alone does.
    pub(crate) fn is_stalled(&self, now: Seconds) -> bool {
        self.is_delayed
            && self.contest_height <= self.committed_height
            && now > self.get_contest_deadline() + MIN_HOLD_DURATION
    }

    /// Whether the deadline has released blocks, and none has been committed since.
    pub(crate) fn has_expired(&self) -> bool {
        self.gap.expired_at.is_some()
    }

    /// Whether those blocks wait for a body or the executor, which has ended the progress promise for this gap.
    pub(crate) fn is_release_overdue(&self, now: Seconds) -> bool {
        self.gap.expired_at.is_some_and(|time| now > time + OVERDUE_DURATION)
    }

    pub(crate) fn get_deadline(&self) -> Seconds {
        self.gap.compute_deadline()
    }

    /// See [`HoldState::contest_deadline`].
    pub(crate) fn get_contest_deadline(&self) -> Seconds {
        self.contest_gap.compute_deadline()
    }

    /// Returns the time since a block was first held in this gap, while one is.
    pub(crate) fn get_held_time(&self, now: Seconds) -> Option<Seconds> {
        self.gap.held_at.filter(|_| self.is_holding).map(|time| now - time)
    }

    /// Whether allowed blocks have waited for half of [`MIN_HOLD_DURATION`], held or not.
    pub(crate) fn is_prolonged(&self, now: Seconds) -> bool {
        self.waiting_since.is_some_and(|time| now - time > MIN_HOLD_DURATION / 2.0)
    }

    /// Makes the blocks above `height` subject to the hold again.
    pub(crate) fn lower_to(&mut self, height: u64) {
        self.height = self.height.min(height);
        self.stored_height = self.stored_height.min(height);
    }

    /// Sets a new deadline, after a local cause has voided a proof.
    pub(crate) fn restart(&mut self, now: Seconds) {
        (self.gap, self.contest_gap) = (Gap::new(now), Gap::new(now));
    }

    /// Gives the next best chain the least hold, once in a gap, after the best has failed execution.
    pub(crate) fn handle_rejection(&mut self, now: Seconds) {
        if !std::mem::replace(&mut self.gap.has_rejection, true) {
            self.gap.record_rejection(now);
            self.contest_gap.record_rejection(now);
        }
    }

    /// Keeps the deadline from ending a round of dials before `time`. It releases new blocks too.
    pub(crate) fn await_round(&mut self, time: Seconds) {
        (self.gap.min_deadline, self.contest_gap.min_deadline) = (time, time);
    }

    /// Releases the blocks that need not wait any longer. Returns whether the deadline did.
    pub(crate) fn update(&mut self, now: Seconds, input: HoldInput) -> bool {
        let previous_height = std::mem::replace(&mut self.committed_height, input.committed_height);
        let has_committed = input.committed_height > previous_height;
        // The commits below a held block do not move its deadline.
        if has_committed && (!self.is_holding || self.has_expired()) {
            self.restart(now);
        }
        let waiting_since = self.waiting_since.filter(|_| !has_committed).unwrap_or(now);
        self.waiting_since = (input.height > input.committed_height).then_some(waiting_since);
        let unchallenged_height =
            input.supported_height.min(input.challenge_height.unwrap_or(u64::MAX));
        self.height = self.height.max(unchallenged_height).max(input.base_height);
        self.is_holding = self.height < input.height;
        self.update_contest(now, input, has_committed);
        if !self.is_holding {
            return false;
        }
        let gap = &mut self.gap;
        gap.record_wait(now, input.supplied_since);
        let height = input.height.min(input.releasable_height);
        let is_released = now >= gap.compute_deadline() && height > self.height;
        if is_released {
            tracing::debug!(now, ?input, "the deadline releases the held blocks");
            (self.height, self.is_holding) = (height, height < input.height);
            gap.expired_at.get_or_insert(now);
        }
        is_released
    }

    fn update_contest(&mut self, now: Seconds, input: HoldInput, has_committed: bool) {
        self.contest_height = input.contest_height.unwrap_or(u64::MAX).max(input.base_height);
        let is_delayed = self.height() < input.height;
        let was_delayed = std::mem::replace(&mut self.is_delayed, is_delayed);
        if has_committed && (!was_delayed || now >= self.get_contest_deadline()) {
            self.contest_gap = Gap::new(now);
        }
        if is_delayed {
            self.delayed_at = now;
        }
        if self.waiting_since.is_some() {
            self.contest_gap.record_wait(now, input.supplied_since);
        }
        // A missing body or executor has ended the progress promise for this gap. The forger may be
        // withholding that body until the deadline has passed, so the next challenger gets a new one.
        let overdue_at = self.get_contest_deadline().max(self.delayed_at) + OVERDUE_DURATION;
        self.is_overdue = (self.is_overdue || now > overdue_at)
            && self.waiting_since.is_some()
            && !(has_committed || is_delayed);
        if self.is_overdue {
            self.contest_gap.started_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL_RATE: HoldInput = HoldInput {
        base_height: 0,
        height: 100,
        supported_height: 100,
        releasable_height: 100,
        challenge_height: None,
        contest_height: None,
        committed_height: 0,
        supplied_since: Some(0.0),
    };
    const LOW_RATE: HoldInput = HoldInput { supported_height: 0, ..FULL_RATE };

    /// Returns the first second from `start` on at which all of `input` is released.
    fn find_release_time(hold: &mut Hold, start: u32, input: HoldInput) -> u32 {
        let is_released = |second: &u32| {
            hold.update(f64::from(*second), input);
            hold.height() == input.height
        };
        (start..1000).find(is_released).unwrap()
    }

    #[test]
    fn full_rate_chain_waits_only_for_a_challenge_below_its_limit() {
        let times = [None, Some(100), Some(99)].map(|challenge_height| {
            let input = HoldInput { challenge_height, ..FULL_RATE };
            find_release_time(&mut Hold::new(0.0, 0), 0, input)
        });
        assert_eq!(times, [0, 0, 24]);
    }

    #[test]
    fn challenge_holds_the_blocks_above_its_fork_and_the_deadline_releases_all() {
        let mut hold = Hold::new(0.0, 0);
        let results = [(0.0, 40), (1.0, 0), (24.0, 0), (25.0, 0)].map(|(now, height)| {
            let input = HoldInput { challenge_height: Some(height), ..FULL_RATE };
            (hold.update(now, input), hold.height())
        });
        assert_eq!(results, [(false, 40), (false, 40), (true, 100), (false, 100)]);
    }

    #[test]
    fn only_a_commit_renews_the_deadline() {
        let mut hold = Hold::new(0.0, 0);
        assert_eq!(find_release_time(&mut hold, 0, LOW_RATE), 24);
        hold.lower_to(0);
        assert_eq!(find_release_time(&mut hold, 25, LOW_RATE), 25);
        let input =
            HoldInput { height: 200, releasable_height: 200, committed_height: 100, ..LOW_RATE };
        assert_eq!(find_release_time(&mut hold, 26, input), 50);
    }

    #[test]
    fn only_the_time_of_the_held_chain_counts_toward_the_deadline() {
        let cases =
            [(10, Some(0.0), 24), (22, Some(0.0), 26), (26, Some(25.0), 46), (99, None, 120)];
        for (start, supplied_since, expected) in cases {
            let input = HoldInput { supplied_since, ..LOW_RATE };
            assert_eq!(find_release_time(&mut Hold::new(0.0, 0), start, input), expected);
        }
    }

    #[test]
    fn only_the_first_rejection_in_a_gap_earns_the_least_hold() {
        let mut hold = Hold::new(0.0, 0);
        let times = [0, 25, 30].map(|start| {
            let time = find_release_time(&mut hold, start, LOW_RATE);
            hold.lower_to(0);
            hold.handle_rejection(time.into());
            time
        });
        assert_eq!(times, [24, 29, 30]);
    }

    /// A new challenger's first conflicting header can delay the execution by 3 s.
    #[test]
    fn least_hold_after_a_contest_and_a_rejection_ends_within_the_gap() {
        let times = [24, 27, 28, 40].map(|rejected_at| {
            let mut hold = Hold::new(0.0, 0);
            find_release_time(&mut hold, 0, LOW_RATE);
            hold.lower_to(0);
            hold.handle_rejection(rejected_at.into());
            find_release_time(&mut hold, rejected_at, LOW_RATE)
        });
        assert_eq!(times, [28, 29, 29, 44]);
    }
}
