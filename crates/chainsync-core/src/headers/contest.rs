//! Decides whether a challenger keeps blocks from being committed that the hold has released.
//!
//! A claim alone does so for the time of one proof, and never beyond the deadline of a commit gap.
//! Verified conflicting work does so beyond that deadline, for a time in proportion to the work. Both
//! times accumulate across commits, or a liar could allow only a few blocks in each gap.

use crate::Work;
use crate::meter::Seconds;
use crate::timeouts::{HOLD_DURATION, PROOF_CREDIT, PROOF_DURATION, SILENCE_TIMEOUT};

/// A branch needs no work in proportion for this long, because its first reply is short.
const GRACE_DURATION: Seconds = SILENCE_TIMEOUT;
/// The unused time of earlier replies that is kept. It covers two outages, and keeps a liar from
/// sending its work at once and then dripping.
const MAX_SAVED_TIME: Seconds = 8.0;
/// The same after a failed claim, which no short outage causes. It covers one retry after a reorg.
const RETRY_DURATION: Seconds = 1.0;
/// Headers earn at most this many times what their work does, so that cheap ones cannot stretch a gap.
const MAX_HEADER_VALUE_RATIO: f64 = 4.0;

/// The verified headers of a challenger that conflict with the best chain.
#[derive(Clone, Copy, Debug)]
pub(super) struct ConflictingWork {
    /// The total work at the fork, at the challenger's pin, and at the heavier tip of the best chain.
    pub(super) fork: Work,
    pub(super) pin: Work,
    pub(super) tip: Work,
    /// Its headers above the fork, as a part of its claim or of a longer best chain. Those with less work
    /// than the header at the fork count in proportion.
    /// An honest chain whose difficulty rises has its work at the end.
    pub(super) header_fraction: f64,
    /// Bytes of the headers from the fork to the pin.
    pub(super) length: f64,
    /// The same up to its claimed tip.
    pub(super) claimed_length: f64,
}

impl ConflictingWork {
    /// Returns the time that the pin's work above `base` earns.
    fn compute_credit(&self, base: Work) -> Seconds {
        let work = self.pin.saturating_sub(base.max(self.fork));
        let work_value = PROOF_CREDIT / f64::from(self.tip - self.fork);
        let header_value =
            HOLD_DURATION * self.header_fraction / f64::from(self.pin.saturating_sub(self.fork));
        f64::from(work) * header_value.max(work_value).min(MAX_HEADER_VALUE_RATIO * work_value)
    }
}

/// What a challenger has verified, and how much of the link it gets for more.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evidence {
    pub(super) work: Option<ConflictingWork>,
    /// See [`super::link_share::LinkShare::compute_share`].
    pub(super) link_share: f64,
    /// The bytes per second of new conflicting headers that this share must bring.
    pub(super) min_rate: f64,
    /// Whether its claim has failed since its last new header.
    pub(super) has_failed: bool,
}

#[derive(Clone, Copy, Debug)]
struct Conflict {
    verified_at: Seconds,
    /// The link time that all its work has earned, and that its latest work leaves it.
    total_credit: Seconds,
    recent_credit: Seconds,
    max_work: Work,
    /// See [`ConflictingWork::length`].
    length: f64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Contest {
    /// The highest block that the work rule allowed when it first contested one.
    end_height: Option<u64>,
    /// Time for which it has contested blocks.
    claim_time: Seconds,
    /// The used part of [`GRACE_DURATION`], and the time of the whole link that it has had since.
    grace_time: Seconds,
    link_time: Seconds,
    /// The bytes of conflicting headers that the time with a reduced share must have brought.
    due_length: f64,
    /// Lasts as long as the challenge, because a reconnect may move the pin below the fork.
    conflict: Option<Conflict>,
}

impl Contest {
    /// Counts `elapsed` of a challenge. `contested_height` is the highest allowed block, if the
    /// challenger may have another.
    pub(super) fn update(
        &mut self,
        (now, elapsed): (Seconds, Seconds),
        contested_height: Option<u64>,
        Evidence { work, link_share, min_rate, has_failed }: Evidence,
    ) {
        self.end_height = self.end_height.or(contested_height);
        self.claim_time += contested_height.map_or(0.0, |_| elapsed);
        match self.conflict {
            Some(_) if self.grace_time < GRACE_DURATION => self.grace_time += elapsed,
            // A reply that is never finished, or adds no work, gets its share of the link too.
            Some(conflict) if link_share < 1.0 && self.due_length < conflict.length => {
                self.link_time += elapsed * link_share;
                self.due_length += elapsed * min_rate;
            }
            Some(_) => self.link_time += elapsed,
            None => {}
        }
        let Some(work) = work else { return };
        let new = Conflict {
            verified_at: now,
            total_credit: 0.0,
            recent_credit: Seconds::INFINITY,
            max_work: Work::ZERO,
            length: 0.0,
        };
        let conflict = self.conflict.get_or_insert(new);
        conflict.total_credit = work.compute_credit(work.fork);
        if work.pin > conflict.max_work {
            let saved_credit = conflict.recent_credit.min(self.link_time + MAX_SAVED_TIME);
            // Any header keeps the pace, because the work may resume after a section of low difficulty.
            let header_credit =
                PROOF_CREDIT * (work.length - conflict.length) / work.claimed_length;
            conflict.recent_credit =
                saved_credit + work.compute_credit(conflict.max_work).max(header_credit);
            (conflict.max_work, conflict.length) = (work.pin, work.length);
        }
        if has_failed {
            conflict.recent_credit = conflict.recent_credit.min(self.link_time + RETRY_DURATION);
        }
    }

    /// Records that its challenge has ended.
    pub(super) fn end_conflict(&mut self) {
        self.conflict = None;
    }

    /// Gives its next conflicting branch the whole time.
    pub(super) fn reset_conflict(&mut self) {
        *self =
            Self { end_height: self.end_height, claim_time: self.claim_time, ..Self::default() };
    }

    /// Whether all blocks that it has contested are at or below `base_height`.
    pub(super) fn is_settled(&self, base_height: u64) -> bool {
        self.end_height.is_none_or(|height| height <= base_height)
    }

    pub(super) fn has_claim_time(&self) -> bool {
        self.claim_time < PROOF_DURATION
    }

    /// Whether conflicting work was verified before `deadline`, and has kept pace with its time.
    pub(super) fn has_enough_work(&self, deadline: Seconds) -> bool {
        self.conflict.is_some_and(|it| {
            let max_time =
                it.total_credit.min(it.recent_credit).min(HOLD_DURATION - GRACE_DURATION);
            it.verified_at < deadline && self.link_time < max_time
        })
    }
}
