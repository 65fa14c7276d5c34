//! How long the head run is left to the members.
//!
//! All members of a site wait for the same run, so they act in turns, and later for a long run. What
//! an adequately fast peer needs for that run limits the wait.

use super::horizon::find_body_length;
use crate::bodies::pass::Pass;
use crate::bodies::pieces::supports_pieces;
use crate::meter::Seconds;
use crate::timeouts::{FED_SEARCH_WAIT, PROOF_DURATION};

/// The head run may take this multiple of its time on the link, because it takes several hops.
const HEAD_TIME_FACTOR: f64 = 3.0;
/// The part of the progress promise's spare time that members may use up.
const MAX_GRACE_FRACTION: f64 = 0.7;
/// Time for the requests that precede the head run to finish, and for its own to start.
const SWITCH_TIME: Seconds = 2.0;
/// Members keep a late run until none of its pieces has arrived for this long. A whole site that
/// turned to its sources would get it later.
const STALL_TIMEOUT: Seconds = 5.0;
/// A node that members do not supply waits for this long, and then only while it could still have the
/// run by the following age.
const MIN_UNSUPPLIED_AGE: Seconds = 3.0;
const MAX_UNSUPPLIED_GAP: Seconds = 8.0;

/// How long this node leaves the head run to the others.
#[derive(Clone, Copy, Debug)]
pub(super) enum Wait {
    /// `turn_time` is what the members before this node get. It is less if the node `is_unsupplied`.
    InTurn { turn_time: Seconds, is_unsupplied: bool },
    /// As long as the progress promise allows, even if a shorter wait has ended.
    Longest,
}

#[derive(Debug, Default)]
pub(super) struct HeadDeadline {
    /// The first height of the head run, and since when it is the head.
    head: (u64, Seconds),
    hedge_delay: Seconds,
    search_grace_time: Seconds,
    /// Its missing bytes, and when they last fell.
    progress: (f64, Seconds),
    is_missed: bool,
    /// Whether `is_missed` was set at the end of the grace time, and not earlier for lack of a supply.
    is_expired: bool,
}

impl HeadDeadline {
    /// The age from which the head run may be requested from any peer.
    pub(super) fn hedge_delay(&self) -> Seconds {
        self.hedge_delay
    }

    /// Time beyond [`FED_SEARCH_WAIT`] before other addresses are dialed.
    pub(super) fn search_grace_time(&self) -> Seconds {
        self.search_grace_time
    }

    /// When the last piece of the head run arrived, or else when it became the head.
    pub(super) fn progressed_at(&self) -> Seconds {
        self.progress.1
    }

    /// When the members failed to deliver the head run in time, if they have.
    pub(super) fn get_missed_time(&self) -> Option<Seconds> {
        self.is_missed.then_some(self.head.1 + self.hedge_delay)
    }

    /// Whether the members have failed to deliver the head run in time.
    pub(super) fn is_missed(&self) -> bool {
        self.is_missed
    }

    /// If the node `is_at_tip`, no piece postpones the deadline. A member chooses when pieces
    /// arrive, and no failure detector judges its rate there.
    pub(super) fn update(&mut self, pass: &Pass, link_rate: f64, wait: Wait, is_at_tip: bool) {
        let (window, Some(slot)) = (pass.window(), pass.window().get_requestable_head()) else {
            *self = Self::default();
            return;
        };
        if self.head.0 != slot.run.first_height {
            (self.head, self.is_missed) = ((slot.run.first_height, pass.now()), false);
        }
        let (turn_time, is_unsupplied) = match wait {
            Wait::InTurn { turn_time, is_unsupplied } => (turn_time, is_unsupplied),
            Wait::Longest => {
                self.is_missed &= self.is_expired;
                (f64::INFINITY, false)
            }
        };
        let missing_bytes: f64 =
            window.iter_run(slot.run).map(|it| window.estimate_length(it)).sum();
        let max_length = pass.chain.max_body_length() as f64;
        let length = find_body_length(slot).map_or(max_length, |length| length as f64);
        let compute_grace_time = |missing_bytes: f64| {
            let spare_time = (1.0 - missing_bytes / max_length).max(0.0) * PROOF_DURATION;
            (HEAD_TIME_FACTOR * length / link_rate + turn_time).min(MAX_GRACE_FRACTION * spare_time)
        };
        self.search_grace_time = compute_grace_time(length);
        if missing_bytes < self.progress.0 || self.head.1 == pass.now() {
            self.progress = (missing_bytes, pass.now());
        }
        if !self.is_missed {
            // A peer without pieces must start from the first byte.
            let is_resumable =
                slot.length.is_some() && pass.context.peers.values().all(supports_pieces);
            let grace_time = compute_grace_time(if is_resumable { missing_bytes } else { length });
            let (age, transfer_time) =
                (pass.now() - self.head.1, missing_bytes / pass.congestion.get_rate());
            self.hedge_delay = FED_SEARCH_WAIT + grace_time;
            let is_stalled = pass.now() - self.progress.1 > STALL_TIMEOUT;
            let is_late = (is_stalled && age + SWITCH_TIME > self.hedge_delay)
                || (is_at_tip && age > self.hedge_delay);
            self.is_expired = is_late;
            self.is_missed = is_late
                || (is_unsupplied
                    && age > MIN_UNSUPPLIED_AGE
                    && age + transfer_time > MAX_UNSUPPLIED_GAP);
            if self.is_missed {
                self.hedge_delay = age;
            }
        }
    }
}
