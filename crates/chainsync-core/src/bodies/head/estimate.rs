//! What the requests for the head run promise, and which further request is worth sending.

use super::{CRITICAL_GAP, LONG_GAP, RECONNECT_TIME};
use crate::bodies::hedge::{DUPLICATE_MARGIN, Deadline, GRACE_TIME, Transfer};
use crate::bodies::pass::{Offer, Pass};
use crate::bodies::source::Trust;
use crate::bodies::window::{Attempt, Slot};
use crate::meter::Seconds;
use crate::peers::PeerTable;
use crate::peers::link::Reply;

/// While a copy is arriving, each other peer gets a trial at most once in this time.
const RETRY_INTERVAL: Seconds = 8.0;

/// The state of one request.
#[derive(Clone, Copy, Debug)]
pub(in crate::bodies) struct Progress {
    pub(in crate::bodies) attempt: Attempt,
    pub(in crate::bodies) transfer: Transfer,
    /// Whether its bytes are arriving, or those of a reply that it is queued behind.
    pub(in crate::bodies) is_delivering: bool,
}

impl Progress {
    pub(super) fn get_trust(&self, pass: &Pass) -> Trust {
        pass.get_peer(self.attempt.peer).1.get_trust(pass.now())
    }

    /// An overdue reply is trusted less, however close it seems.
    pub(super) fn new(now: Seconds, peers: &PeerTable, attempt: Attempt) -> Self {
        let peer = &peers[&attempt.peer];
        let Some(reply) = peer.link().iter_replies(now).find(|reply| reply.id == attempt.id) else {
            return Self { attempt, transfer: Transfer::absent(0.0, 0.0), is_delivering: true };
        };
        let arrival = reply.arrival.max(now - attempt.expected_at);
        let transfer = Transfer::new(peer, Reply { arrival, ..reply });
        Self { attempt, transfer, is_delivering: peer.link().is_delivering(now, attempt.id) }
    }
}

/// Returns the state of each request for `slot`, by ascending arrival.
pub(in crate::bodies) fn collect_progress(
    now: Seconds,
    peers: &PeerTable,
    slot: &Slot,
) -> Vec<Progress> {
    let mut progress: Vec<_> =
        slot.attempts.iter().map(|attempt| Progress::new(now, peers, *attempt)).collect();
    progress.sort_by(|left, right| left.transfer.arrival.total_cmp(&right.transfer.arrival));
    progress
}

/// A summary of the requests for one slot of the head run, which takes constant time to update.
#[derive(Debug)]
pub(super) struct HeadEstimate {
    /// Time for which the run has been the head.
    age: Seconds,
    /// Whether only copies that are arriving count. Otherwise each new staller would postpone the
    /// next request.
    is_fanning_out: bool,
    /// For each [`Trust`], the earliest copy that counts from a peer that has at least that.
    best: [Transfer; 4],
    /// Whether a peer that has delivered a body has a request.
    has_proven_attempt: bool,
    /// The same for whether further copies would only slow down one that a full link delays.
    is_link_limited: [bool; 4],
    /// Since when the transfers are limited. An earlier trial shared the link with too many.
    pub(super) limited_at: Option<Seconds>,
    /// The commit gap that the later pieces of the run cause, whenever this slot is complete.
    pub(super) min_gap: Seconds,
}

impl HeadEstimate {
    /// `progress` is in ascending order of arrival.
    pub(super) fn new(
        pass: &Pass,
        slot: &Slot,
        progress: &[Progress],
        (age, is_fanning_out): (Seconds, bool),
    ) -> Self {
        let length = pass.window().estimate_length(slot);
        let absent = Transfer::absent(length, f64::INFINITY);
        let is_link_limited = Trust::ALL.map(|trust| {
            let is_counted =
                |it: &&Progress| it.is_delivering && it.get_trust(pass).contains(trust);
            progress.iter().find(is_counted).is_some_and(|best| {
                let remaining_bytes = best.transfer.length - best.transfer.received_bytes;
                pass.congestion
                    .is_link_limited(pass.get_peer(best.attempt.peer).0.link().get_rate())
                    && remaining_bytes / pass.congestion.get_rate()
                        < (CRITICAL_GAP - age).max(RECONNECT_TIME)
            })
        });
        let mut estimate = Self {
            age,
            is_fanning_out,
            best: [absent; 4],
            has_proven_attempt: false,
            is_link_limited,
            limited_at: None,
            min_gap: 0.0,
        };
        progress.iter().for_each(|it| estimate.add_progress(pass, it));
        estimate
    }

    pub(super) fn add_progress(&mut self, pass: &Pass, progress: &Progress) {
        let trust = progress.get_trust(pass);
        self.has_proven_attempt |= trust.contains(Trust::PROVEN);
        if self.is_fanning_out && !progress.is_delivering {
            return;
        }
        for (best, min_trust) in self.best.iter_mut().zip(Trust::ALL) {
            if trust.contains(min_trust) && progress.transfer.arrival < best.arrival {
                *best = progress.transfer;
            }
        }
    }

    pub(super) fn age(&self) -> Seconds {
        self.age
    }

    pub(super) fn best(&self) -> &Transfer {
        &self.best[Trust::NONE.index()]
    }

    pub(super) fn has_proven_attempt(&self) -> bool {
        self.has_proven_attempt
    }

    /// Whether the commit gap will be so long that the promise counts for more than waste.
    pub(super) fn is_gap_long(&self) -> bool {
        self.min_gap.max(self.age + self.best().arrival) > LONG_GAP
    }

    fn create_deadline(&self, pass: &Pass) -> Deadline {
        let backlog = pass.executor_backlog.min(LONG_GAP);
        Deadline {
            gap_start: backlog - self.age,
            idle_start: backlog + pass.idle_start,
            other_waste: 0.0,
            total_rate: pass.congestion.get_rate(),
        }
    }

    /// Whether no offer is worth requesting yet.
    pub(super) fn is_on_time(&self, pass: &Pass) -> bool {
        let deadline = self.create_deadline(pass);
        let may_recover =
            self.has_proven_attempt && self.age < GRACE_TIME && deadline.idle_start > GRACE_TIME;
        may_recover || self.best[Trust::PROVEN.index()].arrival <= deadline.get_free_time()
    }

    /// Whether to request the run from the peer of `offer`. This is the rule for all duplicates,
    /// except that a long gap makes waste free, and replaces the estimates that liars can distort.
    pub(super) fn is_worth_requesting(&self, pass: &Pass, offer: &Offer) -> bool {
        // A liar's copy can look fine until its last byte, when a slow peer would be too late. So
        // a peer then competes only with the copies of peers that are trusted as much.
        let is_last_chance = self.age + 2.0 * self.best().length / offer.rate > CRITICAL_GAP;
        let trust = match is_last_chance || self.is_gap_long() {
            true => pass.get_peer(offer.peer).1.get_trust(pass.now()),
            false => Trust::NONE,
        };
        let (best, is_link_limited) =
            (&self.best[trust.index()], self.is_link_limited[trust.index()]);
        let gap = self.min_gap.max(self.age + best.arrival);
        let mut deadline = self.create_deadline(pass);
        let mut offer = *offer;
        if self.is_fanning_out && (gap > LONG_GAP || !pass.window().has_queued_runs()) {
            offer.rate *=
                self.find_rate_multiplier(pass, &offer, if is_link_limited { 0.0 } else { gap });
        }
        if gap > LONG_GAP && !is_link_limited {
            deadline.total_rate = f64::INFINITY;
        }
        if gap > CRITICAL_GAP && !is_link_limited {
            // A new connection skips the peer's queue, and any gain may keep the promise.
            offer.start = offer.start.min(RECONNECT_TIME) / DUPLICATE_MARGIN;
            offer.rate *= DUPLICATE_MARGIN;
        }
        deadline.is_worth_duplicating(best, &offer)
    }

    /// An idle peer may be faster than it was measured, which only a trial can show. `gap` is the
    /// commit gap that a faster peer could shorten.
    fn find_rate_multiplier(&self, pass: &Pass, offer: &Offer, gap: Seconds) -> f64 {
        let (now, (peer, source)) = (pass.now(), pass.get_peer(offer.peer));
        let is_sending = peer.link().has_recent_payload(now) && !source.requests.is_empty();
        let trial_age = source.record.tried_at.map(|at| now - at);
        let interval = self.limited_at.map_or(self.age, |at| now - at).min(RETRY_INTERVAL);
        if is_sending || trial_age.is_some_and(|it| it < interval) {
            1.0
        } else if source.record.rate.is_none() && trial_age.is_none() {
            f64::INFINITY
        } else if gap <= LONG_GAP {
            1.0
        } else if gap > CRITICAL_GAP && (self.limited_at.is_some() || 2.0 * self.age > CRITICAL_GAP)
        {
            f64::INFINITY
        } else {
            DUPLICATE_MARGIN
        }
    }
}
