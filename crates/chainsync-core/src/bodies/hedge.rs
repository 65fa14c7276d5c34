//! The rule for duplicate requests, and its application to the runs above the head run.
//!
//! Bodies are staged on disk, so a late run costs no time to tip until the link or the executor has
//! nothing else to do. A duplicate is sent only if the delay that it saves outweighs the link time
//! that it wastes. See `journal/duplicates.md`.

use std::collections::BTreeMap;

use super::distribution::Distribution;
use super::head::HeadMonitor;
use super::pass::{Offer, Pass};
use super::trim::compute_drain_time;
use super::window::SlotKey;
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::peers::link::Reply;
use crate::tree::Result;

/// The link time that one second of commit gap is worth, up to [`MAX_SHORT_GAP`] and beyond it. The
/// first admits only duplicates that waste next to nothing, as of a silent or trickling reply.
const SHORT_GAP_WEIGHT: f64 = 0.002;
const LONG_GAP_WEIGHT: f64 = 0.1;
const MAX_SHORT_GAP: Seconds = 3.0;
/// A duplicate is assumed to take this multiple of its estimate, plus the following delay.
pub(super) const DUPLICATE_MARGIN: f64 = 1.5;
const DUPLICATE_DELAY: Seconds = 0.05;
/// Estimates err by this much, so a run is late only if it is expected this long after it is due.
const MIN_LATENESS: Seconds = 0.5;
/// TCP pauses for most of this time after a timeout or to probe the round trip, and then delivers
/// what is in its send buffer. So a peer that has delivered may be this late while waiting is free.
pub(super) const GRACE_TIME: Seconds = 1.5;
/// A late run may recover, so it is duplicated only once it is due within this time plus twice a
/// typical transfer, and only by a peer that can start within this time.
const HEDGE_HORIZON: Seconds = 1.5;
/// Most requests in flight for a run that is not the head.
pub(super) const MAX_ATTEMPT_COUNT: usize = 3;
/// Only this many peers with the lowest latency are considered, which bounds the cost of a late run.
const MAX_CANDIDATE_COUNT: usize = 64;

/// One request for a run.
#[derive(Clone, Copy, Debug)]
pub(super) struct Transfer {
    /// Time until it is complete.
    pub(super) arrival: Seconds,
    pub(super) length: f64,
    pub(super) received_bytes: f64,
    rate: f64,
    /// Time for which it would continue after a cancel, and whether that also holds before it starts.
    drain_time: Seconds,
    is_revocable: bool,
}

impl Transfer {
    /// Stands for a run of `length` bytes that nothing is received of.
    pub(super) fn absent(length: f64, arrival: Seconds) -> Self {
        Self {
            arrival,
            length,
            received_bytes: 0.0,
            rate: 0.0,
            drain_time: 0.0,
            is_revocable: true,
        }
    }

    pub(super) fn new(peer: &Peer, reply: Reply) -> Self {
        Self {
            arrival: reply.arrival,
            length: reply.length as f64,
            received_bytes: reply.received as f64,
            rate: if reply.arrival.is_finite() { peer.link().get_recent_rate() } else { 0.0 },
            drain_time: compute_drain_time(peer.link()),
            is_revocable: peer.capabilities().answers_every_request,
        }
    }

    /// Bytes that are received in vain if a duplicate completes after `duplicate_arrival`.
    fn estimate_waste(&self, duplicate_arrival: Seconds) -> f64 {
        let start = self.arrival - (self.length - self.received_bytes) / self.rate;
        // A cancel must reach the peer before the reply enters its send buffer.
        let is_queued = self.received_bytes == 0.0 && start > duplicate_arrival + self.drain_time;
        let duration = match is_queued {
            true if self.is_revocable => 0.0,
            true => self.drain_time,
            false => duplicate_arrival + self.drain_time,
        };
        self.length.min(self.received_bytes + self.rate * duration)
    }
}

/// What a delay of a run costs. Times are relative to now.
#[derive(Clone, Copy, Debug)]
pub(super) struct Deadline {
    /// When commits start to wait for the run.
    pub(super) gap_start: Seconds,
    /// When waiting starts to cost time to tip.
    pub(super) idle_start: Seconds,
    /// Bytes that the duplicates of other runs waste, which the same delay calls for.
    pub(super) other_waste: f64,
    /// The bytes per second by which waste converts to time.
    pub(super) total_rate: f64,
}

impl Deadline {
    /// Time within which an arrival costs nothing.
    pub(super) fn get_free_time(&self) -> Seconds {
        self.idle_start.min(self.gap_start + MIN_LATENESS).max(DUPLICATE_DELAY)
    }

    /// Whether a request to the peer of `offer` pays for itself, if `best` is the run's earliest.
    pub(super) fn is_worth_duplicating(&self, best: &Transfer, offer: &Offer) -> bool {
        let arrival = offer.estimate_arrival(best.length);
        let latest_arrival = DUPLICATE_MARGIN * arrival + DUPLICATE_DELAY;
        let compute_saving = |start: Seconds| (best.arrival - latest_arrival.max(start)).max(0.0);
        let gain = compute_saving(self.idle_start)
            + LONG_GAP_WEIGHT * compute_saving(self.gap_start + MAX_SHORT_GAP)
            + SHORT_GAP_WEIGHT * compute_saving(self.gap_start + MIN_LATENESS);
        gain > (self.other_waste + best.estimate_waste(arrival)) / self.total_rate.max(offer.rate)
    }
}

/// Duplicates the late runs other than the head run, lowest first.
pub(super) fn duplicate_late_runs(
    pass: &mut Pass,
    distribution: &Distribution,
    head: &HeadMonitor,
) -> Result<()> {
    let (total_rate, mut offers) = (pass.congestion.get_rate(), None);
    let queued_bytes = pass.window().estimate_queued_bytes();
    // When the lower runs will be complete. A gap lasts only from then.
    let mut previous_arrival: Seconds = 0.0;
    let mut other_waste = 0.0;
    for (key, (count, best)) in collect_late_runs(pass) {
        let (window, slot) = (pass.window(), &pass.window().slots()[&key]);
        let is_background = slot.run.first_height <= window.consumed_height();
        let backlog = if is_background { 0.0 } else { pass.executor_backlog };
        let due = backlog + window.estimate_distance(slot).clamp(0.0, queued_bytes) / total_rate;
        let transfer_time = best.length / pass.congestion.get_transfer_rate().max(1.0);
        if count < slot.attempts.len() {
            other_waste += best.estimate_waste(transfer_time);
            continue;
        }
        if due > HEDGE_HORIZON + 2.0 * transfer_time {
            continue;
        }
        let deadline = Deadline {
            gap_start: due.max(previous_arrival),
            idle_start: due.max(backlog + pass.idle_start),
            other_waste,
            total_rate,
        };
        previous_arrival = previous_arrival.max(best.arrival.min(2.0 * transfer_time));
        let may_recover = deadline.idle_start > GRACE_TIME
            && slot.attempts.iter().any(|it| {
                pass.get_peer(it.peer).1.record.is_proven
                    && pass.now() < it.expected_at + GRACE_TIME
            });
        if may_recover || count >= MAX_ATTEMPT_COUNT || head.is_target(key) {
            continue;
        }
        let offers = offers.get_or_insert_with(|| collect_candidates(pass));
        let compute_arrival = |offer: &Offer| offer.estimate_arrival(best.length);
        let useful = offers.iter_mut().filter(|offer| {
            deadline.is_worth_duplicating(&best, offer)
                && pass.get_peer(offer.peer).0.link().estimate_start(pass.now()) < HEDGE_HORIZON
                && pass.is_available(offer.peer, slot)
                && distribution.is_eligible(offer.peer, slot)
        });
        if let Some(offer) = useful.min_by(|a, b| compute_arrival(a).total_cmp(&compute_arrival(b)))
        {
            tracing::debug!(now = pass.now(), ?key, ?best, ?deadline, ?offer, "duplicate");
            pass.request(offer.peer, key, pass.get_peer(offer.peer).1.get_memory_class())?;
            other_waste += best.estimate_waste(compute_arrival(offer));
            let (peer, source) = pass.get_peer(offer.peer);
            *offer = pass.create_offer(offer.peer, peer, source);
        }
    }
    Ok(())
}

fn collect_candidates(pass: &Pass) -> Vec<Offer> {
    let offers = pass.collect_offers().into_iter();
    offers.filter(|offer| pass.is_ready(offer.peer)).take(MAX_CANDIDATE_COUNT).collect()
}

/// Returns, for each slot with requests that may be late, their number and the earliest one.
fn collect_late_runs(pass: &Pass) -> BTreeMap<SlotKey, (usize, Transfer)> {
    let min_arrival = MIN_LATENESS.min(pass.executor_backlog + pass.idle_start);
    let mut runs = BTreeMap::new();
    for (_, peer, source) in pass.iter_peers().filter(|it| !it.2.requests.is_empty()) {
        for reply in peer.link().iter_replies(pass.now()).filter(|it| it.arrival > min_arrival) {
            let Some(key) = source.requests.get(&reply.id) else { continue };
            let transfer = Transfer::new(peer, reply);
            let (count, best) = runs.entry(*key).or_insert((0, transfer));
            *count += 1;
            if transfer.arrival < best.arrival {
                *best = transfer;
            }
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PeerId;

    const OFFER: Offer =
        Offer { peer: PeerId(0), start: 0.1, rate: 10e6, latency: 0.2, has_pieces: false };
    /// A full link of 1 Gbit/s, with much other work.
    const DEADLINE: Deadline =
        Deadline { gap_start: 0.0, idle_start: 30.0, other_waste: 0.0, total_rate: 125e6 };

    /// Returns a body of 2 MB that is half received.
    fn create_transfer(arrival: Seconds) -> Transfer {
        let rate = 1e6 / arrival;
        Transfer { received_bytes: 1e6, rate, drain_time: 1.0, ..Transfer::absent(2e6, arrival) }
    }

    #[test]
    fn progressing_transfer_is_duplicated_only_for_a_long_gap_or_an_idle_link() {
        assert!(!DEADLINE.is_worth_duplicating(&create_transfer(2.9), &OFFER));
        assert!(DEADLINE.is_worth_duplicating(&create_transfer(4.0), &OFFER));
        let deadline = Deadline { idle_start: 0.5, ..DEADLINE };
        assert!(deadline.is_worth_duplicating(&create_transfer(1.0), &OFFER));
    }

    #[test]
    fn withheld_reply_is_duplicated_at_once() {
        assert!(DEADLINE.is_worth_duplicating(&Transfer::absent(2e6, f64::INFINITY), &OFFER));
    }

    #[test]
    fn one_delay_pays_only_once_for_many_duplicates() {
        let deadline = Deadline { idle_start: 0.5, other_waste: 100e6, ..DEADLINE };
        assert!(!deadline.is_worth_duplicating(&create_transfer(1.0), &OFFER));
    }

    #[test]
    fn queued_reply_is_wasted_only_if_no_cancel_can_stop_it() {
        let queued = Transfer { rate: 1e6, drain_time: 1.0, ..Transfer::absent(1e6, 5.0) };
        assert_eq!(queued.estimate_waste(0.5), 0.0);
        assert_eq!(Transfer { is_revocable: false, ..queued }.estimate_waste(0.5), 1e6);
        assert_eq!(Transfer { arrival: 2.0, ..queued }.estimate_waste(0.5), 1e6);
    }
}
