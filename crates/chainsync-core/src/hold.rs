//! The hold: delays blocks that the work rule allows, so that a heavier chain can arrive first.
//!
//! It is a second defense, against a forger with more work than the rule assumes. It only ever
//! lowers the commit limit, and all that it delays within one commit gap shares one deadline.

use crate::meter::Seconds;

/// Time from the start of a commit gap to the deadline: the 20 s of an adequately fast peer and its
/// handshake. It must leave time for a body within the 30 s of the progress promise.
pub(crate) const HOLD_DURATION: Seconds = 24.0;
/// Least time from the first held block to the deadline, for a gap that header sync has used up.
const MIN_HOLD_DURATION: Seconds = 4.0;
/// A gap has not begun while the node has had nothing to fetch or commit for this long.
const IDLE_TIMEOUT: Seconds = 3.0;
/// A peer has this long, beyond two round trips, to show its next headers.
pub(crate) const REPLY_TIMEOUT: Seconds = 2.5;

/// An attempt to prove a chain that is heavier than the best one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Challenge {
    /// The blocks up to this height are on both chains.
    pub(crate) common_height: u64,
    /// Whether the next block is known to differ.
    pub(crate) has_forked: bool,
    /// The work that has arrived, as a fraction of the best chain's work above `common_height`.
    pub(crate) progress: f64,
    pub(crate) started_at: Seconds,
    /// The time up to here does not count, because it had no headers of its own to send.
    pub(crate) excused_until: Seconds,
    /// It needs no progress for this long.
    pub(crate) grace_period: Seconds,
}

impl Challenge {
    /// Returns a challenge that may concern any block, and has shown nothing since `started_at`.
    pub(crate) fn new(started_at: Seconds) -> Self {
        Self {
            common_height: 0,
            has_forked: false,
            progress: 0.0,
            started_at,
            excused_until: Seconds::NEG_INFINITY,
            grace_period: REPLY_TIMEOUT,
        }
    }

    /// Whether it can still be complete within [`HOLD_DURATION`]. The required progress is
    /// quadratic in time, which leaves slack for slow start, whole batches and rising difficulty.
    pub(crate) fn is_on_pace(&self, now: Seconds) -> bool {
        let elapsed = (now - self.started_at.max(self.excused_until) - self.grace_period).max(0.0);
        self.progress.min(1.0) >= (elapsed / (HOLD_DURATION - self.grace_period)).powi(2)
    }
}

/// The state of the node that the hold reads.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct HoldInput {
    /// Blocks up to this height are never held.
    pub(crate) base_height: u64,
    /// The highest block that the work rule allows.
    pub(crate) height: u64,
    /// Above this height the chain has a low work rate, and waits even without a challenge.
    pub(crate) full_rate_height: u64,
    pub(crate) committed_height: u64,
    pub(crate) is_receiving_headers: bool,
}

#[derive(Debug)]
pub(crate) struct Hold {
    /// The blocks up to this height are not held, now or later.
    height: u64,
    committed_height: u64,
    gap_started_at: Seconds,
    /// When a block was first held in this gap.
    held_at: Option<Seconds>,
    is_holding: bool,
    active_at: Seconds,
}

impl Hold {
    pub(crate) fn new(now: Seconds, height: u64) -> Self {
        Self {
            height,
            committed_height: 0,
            gap_started_at: now,
            held_at: None,
            is_holding: false,
            active_at: now,
        }
    }

    pub(crate) fn height(&self) -> u64 {
        self.height
    }

    /// Whether blocks have been held for longer than [`MIN_HOLD_DURATION`].
    pub(crate) fn is_prolonged(&self, now: Seconds) -> bool {
        self.is_holding && self.held_at.is_some_and(|held_at| now - held_at > MIN_HOLD_DURATION)
    }

    /// Makes the blocks above `height` subject to the hold again.
    pub(crate) fn lower_to(&mut self, height: u64) {
        self.height = self.height.min(height);
    }

    /// Releases the blocks that need not wait any longer.
    pub(crate) fn update(&mut self, now: Seconds, input: HoldInput, challenges: &[Challenge]) {
        self.track_gap(now, input);
        let held_at = self.held_at.unwrap_or(now);
        let deadline = (self.gap_started_at + HOLD_DURATION).max(held_at + MIN_HOLD_DURATION);
        let mut height = input.height;
        if now < deadline {
            // A later start earns no time, or liars would take turns with bare claims.
            let is_on_pace = |challenge: &&Challenge| {
                let started_at = challenge.started_at.min(held_at);
                Challenge { started_at, ..**challenge }.is_on_pace(now)
            };
            let open =
                challenges.iter().filter(|it| !it.has_forked || it.common_height >= self.height);
            let heights = open.filter(is_on_pace).map(|it| it.common_height);
            height = heights.fold(input.full_rate_height, u64::min);
        }
        if self.is_holding && height > self.height {
            tracing::debug!(height, now, deadline, ?challenges, "releasing held blocks");
        }
        self.height = self.height.max(height).max(input.base_height);
        self.is_holding = self.height < input.height;
        if self.is_holding {
            self.held_at = Some(held_at);
        }
    }

    fn track_gap(&mut self, now: Seconds, input: HoldInput) {
        let has_committed = input.committed_height > self.committed_height;
        if !self.is_holding && (has_committed || now - self.active_at > IDLE_TIMEOUT) {
            (self.gap_started_at, self.held_at) = (now, None);
        }
        if input.is_receiving_headers || input.height > input.committed_height {
            self.active_at = now;
        }
        self.committed_height = input.committed_height;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL_RATE: HoldInput = HoldInput {
        base_height: 0,
        height: 100,
        full_rate_height: 100,
        committed_height: 0,
        is_receiving_headers: false,
    };
    const LOW_RATE: HoldInput = HoldInput { full_rate_height: 0, ..FULL_RATE };

    /// Returns the first second from `start` on at which all of `input` is released.
    fn find_release_time(
        hold: &mut Hold,
        start: u32,
        input: HoldInput,
        create_challenge: impl Fn(Seconds) -> Option<Challenge>,
    ) -> u32 {
        let is_released = |second: &u32| {
            let now = f64::from(*second);
            hold.update(now, input, create_challenge(now).as_slice());
            hold.height() == input.height
        };
        (start..1000).find(is_released).unwrap()
    }

    #[test]
    fn full_rate_chain_waits_only_for_a_challenge_on_pace() {
        let find_time = |progress_per_second: f64| {
            find_release_time(&mut Hold::new(0.0, 0), 0, FULL_RATE, |now| {
                Some(Challenge { progress: now * progress_per_second, ..Challenge::new(0.0) })
            })
        };
        assert_eq!([0.0, 0.001, 0.05].map(find_time), [3, 4, 24]);
        assert_eq!(find_release_time(&mut Hold::new(0.0, 0), 0, FULL_RATE, |_| None), 0);
    }

    #[test]
    fn challenge_holds_only_the_blocks_above_its_fork() {
        let mut hold = Hold::new(0.0, 0);
        hold.update(0.0, FULL_RATE, &[Challenge { common_height: 40, ..Challenge::new(0.0) }]);
        hold.update(0.1, FULL_RATE, &[Challenge::new(0.0)]);
        assert_eq!(hold.height(), 40);
    }

    #[test]
    fn new_bare_claims_share_one_grace_period() {
        let create_challenge = |now| Some(Challenge::new(now));
        assert_eq!(find_release_time(&mut Hold::new(0.0, 0), 0, FULL_RATE, create_challenge), 3);
    }

    #[test]
    fn only_a_commit_renews_the_deadline() {
        let mut hold = Hold::new(0.0, 0);
        assert_eq!(find_release_time(&mut hold, 0, LOW_RATE, |_| None), 24);
        hold.lower_to(0);
        assert_eq!(find_release_time(&mut hold, 25, LOW_RATE, |_| None), 25);
        let input = HoldInput { height: 200, committed_height: 100, ..LOW_RATE };
        assert_eq!(find_release_time(&mut hold, 26, input, |_| None), 50);
    }

    #[test]
    fn header_sync_counts_toward_the_deadline_and_idle_time_does_not() {
        for (seconds, is_receiving_headers, expected) in
            [(10, true, 24), (22, true, 26), (100, false, 124)]
        {
            let mut hold = Hold::new(0.0, 0);
            let input = HoldInput { is_receiving_headers, ..HoldInput::default() };
            (0..seconds).for_each(|second| hold.update(second.into(), input, &[]));
            assert_eq!(find_release_time(&mut hold, seconds, LOW_RATE, |_| None), expected);
        }
    }
}
