//! The hold: delays blocks that the work rule allows, so that a heavier chain can arrive first.
//!
//! It is a second defense, against a forger with more work than the rule assumes. It only ever
//! lowers the commit limit, and all that it delays within one commit gap shares one deadline.

use crate::meter::Seconds;
use crate::timeouts::{HOLD_DURATION, MIN_HOLD_DURATION};

/// A gap has not begun while the node has had nothing to fetch or commit for this long.
const IDLE_TIMEOUT: Seconds = 3.0;

/// The state of the node that the hold reads.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct HoldInput {
    /// Blocks up to this height are never held.
    pub(crate) base_height: u64,
    /// The highest block that the work rule allows.
    pub(crate) height: u64,
    /// Above this height the chain has a low work rate, and waits even without a challenge.
    pub(crate) full_rate_height: u64,
    /// The lowest height that the best chain shares with a peer whose heavier claim is open.
    pub(crate) challenge_height: Option<u64>,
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

    /// Sets a new deadline, after this node has voided a proof. No peer can cause that without a
    /// chain that is heavier than the honest one.
    pub(crate) fn restart(&mut self, now: Seconds) {
        (self.gap_started_at, self.held_at) = (now, None);
    }

    /// Releases the blocks that need not wait any longer. Returns whether the deadline did.
    pub(crate) fn update(&mut self, now: Seconds, input: HoldInput) -> bool {
        self.track_gap(now, input);
        let held_at = self.held_at.unwrap_or(now);
        let deadline = (self.gap_started_at + HOLD_DURATION).max(held_at + MIN_HOLD_DURATION);
        let unchallenged_height =
            input.full_rate_height.min(input.challenge_height.unwrap_or(u64::MAX));
        self.height = self.height.max(unchallenged_height).max(input.base_height);
        let has_expired = self.height < input.height && now >= deadline;
        if has_expired {
            tracing::debug!(now, ?input, "the deadline releases the held blocks");
            self.height = input.height;
        }
        self.is_holding = self.height < input.height;
        if self.is_holding {
            self.held_at = Some(held_at);
        }
        has_expired
    }

    fn track_gap(&mut self, now: Seconds, input: HoldInput) {
        let has_committed = input.committed_height > self.committed_height;
        if !self.is_holding && (has_committed || now - self.active_at > IDLE_TIMEOUT) {
            self.restart(now);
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
        challenge_height: None,
        committed_height: 0,
        is_receiving_headers: false,
    };
    const LOW_RATE: HoldInput = HoldInput { full_rate_height: 0, ..FULL_RATE };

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
            (hold.update(now, HoldInput { is_receiving_headers: true, ..input }), hold.height())
        });
        assert_eq!(results, [(false, 40), (false, 40), (true, 100), (false, 100)]);
    }

    #[test]
    fn only_a_commit_renews_the_deadline() {
        let mut hold = Hold::new(0.0, 0);
        assert_eq!(find_release_time(&mut hold, 0, LOW_RATE), 24);
        hold.lower_to(0);
        assert_eq!(find_release_time(&mut hold, 25, LOW_RATE), 25);
        let input = HoldInput { height: 200, committed_height: 100, ..LOW_RATE };
        assert_eq!(find_release_time(&mut hold, 26, input), 50);
    }

    #[test]
    fn header_sync_counts_toward_the_deadline_and_idle_time_does_not() {
        for (seconds, is_receiving_headers, expected) in
            [(10, true, 24), (22, true, 26), (100, false, 124)]
        {
            let mut hold = Hold::new(0.0, 0);
            let input = HoldInput { is_receiving_headers, ..HoldInput::default() };
            (0..seconds).for_each(|second| _ = hold.update(second.into(), input));
            assert_eq!(find_release_time(&mut hold, seconds, LOW_RATE), expected);
        }
    }
}
