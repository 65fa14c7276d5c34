//! Which further request for the head run is worth sending, and to whom first.

use super::plan::{Plan, is_adequate};
use super::progress::Progress;
use super::{CRITICAL_GAP, LONG_GAP, MAX_BODY_TIME, MAX_GAP, RECONNECT_TIME};
use crate::bodies::hedge::{DUPLICATE_MARGIN, Deadline, GRACE_TIME, Transfer};
use crate::bodies::pass::{Offer, Pass};
use crate::bodies::source::Trust;
use crate::bodies::window::Slot;
use crate::meter::Seconds;

/// While a copy is arriving, each other peer gets a trial at most once in this time.
const RETRY_INTERVAL: Seconds = 5.0;

/// A summary of the requests for one slot of the head run, which takes constant time to update.
#[derive(Debug)]
pub(super) struct HeadEstimate<'a> {
    plan: &'a Plan,
    /// Whether only copies that are arriving count. Otherwise each new staller would postpone the
    /// next request.
    is_fanning_out: bool,
    /// The earliest copy of the slot that counts, and the earliest that the whole run can be complete.
    best: Transfer,
    min_arrival: Option<Seconds>,
    /// Whether a peer that has delivered a body has a request.
    pub(super) has_proven_attempt: bool,
    /// The highest trust among the copies that are timely or about to start.
    trust: Option<Trust>,
    /// The bytes that a further peer would have to send to complete the run.
    pub(super) missing_bytes: f64,
}

impl<'a> HeadEstimate<'a> {
    pub(super) fn new(pass: &Pass, plan: &'a Plan, slot: &Slot, is_fanning_out: bool) -> Self {
        let window = pass.window();
        let parts = window.iter_run(slot.run).filter(|it| it.part().is_some());
        let part_bytes = slot.part().map(|_| parts.map(|it| window.estimate_length(it)).sum());
        let arrivals = plan.iter_arriving().map(|it| it.min_arrival.min(it.arrival));
        let expected = plan.copies.iter().filter(|it| it.is_timely || !it.progress.is_delivering);
        let mut estimate = Self {
            plan,
            is_fanning_out,
            best: Transfer::absent(window.estimate_length(slot), f64::INFINITY),
            min_arrival: arrivals.min_by(f64::total_cmp),
            has_proven_attempt: false,
            trust: expected.map(|it| it.trust).max(),
            missing_bytes: part_bytes.unwrap_or(plan.length),
        };
        for attempt in &slot.attempts {
            estimate.count_copy(pass, &Progress::new(pass.now(), pass.context.peers, *attempt));
        }
        estimate
    }

    fn count_copy(&mut self, pass: &Pass, progress: &Progress) {
        self.has_proven_attempt |= pass.get_peer(progress.attempt.peer).1.record.is_proven;
        let has_had_time = progress.transfer.received_bytes > 0.0 && self.plan.age > GRACE_TIME;
        let is_counted = progress.is_delivering || !(self.is_fanning_out || has_had_time);
        if is_counted && progress.transfer.arrival < self.best.arrival {
            self.best = progress.transfer;
        }
    }

    /// Accounts for a request that was just sent.
    pub(super) fn add_request(&mut self, pass: &Pass, progress: &Progress) {
        self.count_copy(pass, progress);
        self.trust = self.trust.max(Some(pass.get_peer(progress.attempt.peer).1.record.trust));
    }

    fn create_deadline(&self, pass: &Pass) -> Deadline {
        let backlog = pass.executor_backlog.min(LONG_GAP);
        Deadline {
            gap_start: backlog - self.plan.age,
            idle_start: backlog + pass.idle_start,
            other_waste: 0.0,
            total_rate: pass.congestion.get_rate(),
        }
    }

    /// Whether no offer is worth requesting yet.
    pub(super) fn is_on_time(&self, pass: &Pass) -> bool {
        let deadline = self.create_deadline(pass);
        let may_recover = self.plan.age < GRACE_TIME && deadline.idle_start > GRACE_TIME;
        self.has_proven_attempt && (may_recover || self.best.arrival <= deadline.get_free_time())
    }

    fn is_too_slow(&self, max_rate: Option<f64>) -> bool {
        max_rate.is_some_and(|rate| self.plan.age + self.missing_bytes / rate > MAX_GAP)
    }

    /// Whether the peer of `offer` is trusted more than those of all copies, and must not wait for
    /// them to fail. A liar's copy can look fine until its last byte.
    pub(super) fn is_fallback_due(&self, pass: &Pass, offer: &Offer) -> bool {
        let record = &pass.get_peer(offer.peer).1.record;
        let gap = self.plan.age + self.plan.primary.as_ref().map_or(0.0, |it| it.min_arrival);
        let duration = (self.missing_bytes / offer.rate).min(MAX_BODY_TIME);
        self.trust.map_or(record.trust > 0 && self.is_fanning_out, |trust| record.trust > trust)
            && gap > LONG_GAP.min(CRITICAL_GAP - duration)
            && !self.is_too_slow(record.max_rate)
    }

    /// Whether to request the run from the peer of `offer`. This is the rule for all duplicates,
    /// except that a long gap makes waste free, and replaces the estimates that liars can distort.
    pub(super) fn is_worth_requesting(&self, pass: &Pass, offer: &Offer) -> bool {
        let (plan, source) = (self.plan, pass.get_peer(offer.peer).1);
        let (record, is_idle) = (&source.record, !pass.is_sending(offer.peer));
        if self.is_fallback_due(pass, offer) {
            return true;
        } else if plan.is_contended() && !is_idle && source.requests.is_empty() {
            // It is sending a cancelled reply, and is about to be closed.
            return false;
        }
        let Some(min_arrival) =
            self.min_arrival.filter(|it| self.is_fanning_out && plan.age + it > LONG_GAP)
        else {
            // With nothing else to request, only a duplicate can measure a peer.
            let is_trial = self.is_fanning_out
                && !pass.window().has_queued_runs()
                && (record.rate, record.tried_at) == (None, None);
            let offer = Offer { rate: if is_trial { f64::INFINITY } else { offer.rate }, ..*offer };
            return self.create_deadline(pass).is_worth_duplicating(&self.best, &offer);
        };
        // A peer may be faster than it was measured, which only a trial can show.
        let is_lost = plan.age + min_arrival > MAX_GAP;
        let rate = match record.max_rate {
            _ if is_idle && is_lost => f64::INFINITY,
            Some(max_rate) => max_rate,
            None if plan.is_contended()
                && (is_idle || plan.age + min_arrival > MAX_BODY_TIME + RECONNECT_TIME) =>
            {
                plan.capacity.rate
            }
            None if is_idle => f64::INFINITY,
            None => offer.rate,
        };
        let max_arrival = match is_lost {
            true => min_arrival,
            false if plan.needs_backup() => {
                (MAX_GAP - plan.age).min(MAX_BODY_TIME + RECONNECT_TIME)
            }
            false => min_arrival / DUPLICATE_MARGIN,
        };
        // A new connection skips the peer's queue.
        offer.start.min(RECONNECT_TIME) + self.missing_bytes / rate < max_arrival
            && record.tried_at.is_none_or(|at| pass.now() - at > RETRY_INTERVAL.min(plan.age))
    }

    /// Returns the order in which to ask. Where a failure costs much of the gap, trust comes before
    /// speed, and equal peers are asked in turn: liars that refuse keep good estimates.
    pub(super) fn compute_rank(&self, pass: &Pass, offer: &Offer) -> impl Ord + use<> {
        let (plan, (peer, source)) = (self.plan, pass.get_peer(offer.peer));
        let tried_at = source.record.tried_at.filter(|at| pass.now() - at <= plan.age);
        let is_busy = offer.start > RECONNECT_TIME && pass.is_sending(offer.peer);
        // A rate can be measured too low, so it counts for less than a failure until it is measured again.
        let (is_too_slow, trust) = (self.is_too_slow(source.record.max_rate), source.record.trust);
        let prospect = (
            (is_too_slow && tried_at.is_some(), trust < 0, is_too_slow),
            -trust,
            is_busy,
            tried_at.map(f64::to_bits),
        );
        let is_slow = !is_adequate(plan.capacity.get_max_rate(source), plan.length);
        (
            (plan.is_contended() || plan.age > GRACE_TIME).then_some(prospect),
            peer.is_in_debt(),
            plan.is_contended().then_some((is_slow, source.draw.to_bits())),
            offer.estimate_arrival(self.best.length).to_bits(),
        )
    }
}
