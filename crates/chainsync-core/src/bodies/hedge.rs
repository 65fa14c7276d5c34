//! Queues late runs again, within a budget for duplicate bytes, and ends useless transfers.

use std::collections::BTreeMap;

use super::Reconnect;
use super::pass::{Pass, Transfers};
use super::window::SlotKey;
use crate::PeerId;
use crate::meter::Seconds;
use crate::peers::link::{Link, TransferState};

/// How much later than due a run may be expected before it is duplicated. Lower values shorten
/// the longest commit gap and raise the redundant bytes.
pub(super) const HEDGE_SLACK: Seconds = 1.0;
/// A late run is duplicated only once it is due within this time plus twice a typical transfer.
const HEDGE_HORIZON: Seconds = 1.5;
/// Most requests in flight for a run that is not the head.
pub(super) const MAX_ATTEMPT_COUNT: usize = 3;
/// Part of the delivered bytes that duplicates may waste.
const DUPLICATE_FRACTION: f64 = 0.025;
/// The balance of duplicate bytes, as time at the current rate: what may be borrowed, and the
/// bound on both savings and debt.
const OVERDRAFT_TIME: Seconds = 0.25;
const MAX_BALANCE_TIME: Seconds = 2.0;
/// Requests whose replies would start later than this are cancelled. That happens when bodies turn
/// out far longer, or a peer far slower, than when they were requested.
const MAX_QUEUE_TIME: Seconds = 8.0;
/// A connection is replaced if cancelled replies would occupy it for longer than this plus the
/// following round trips, which is the cost of a handshake and slow start.
const MAX_DRAIN_TIME: Seconds = 0.5;
const RECONNECT_ROUND_TRIPS: f64 = 8.0;

/// Whether a request that completes after `arrival` is worth sending for a run that is otherwise
/// complete after `current_arrival`.
pub(super) fn is_worth_duplicating(current_arrival: Seconds, arrival: Seconds) -> bool {
    1.5 * arrival + 0.05 < current_arrival
}

/// The requests for one run that are expected to take longer than [`HEDGE_SLACK`].
#[derive(Clone, Copy, Debug)]
struct SlowAttempts {
    count: usize,
    arrival: Seconds,
    length: f64,
    received_bytes: f64,
}

#[derive(Debug, Default)]
pub(super) struct Hedger {
    /// Duplicate bytes that may still be received. Silent peers use none.
    balance: f64,
    /// The slots that the last scan queued again.
    late_keys: Vec<SlotKey>,
    /// The mean length that the links' queues were last updated with.
    mean_length: f64,
}

impl Hedger {
    pub(super) fn add_useful_bytes(&mut self, bytes: f64) {
        self.balance += DUPLICATE_FRACTION * bytes;
    }

    pub(super) fn add_wasted_bytes(&mut self, bytes: f64) {
        self.balance -= bytes;
    }

    /// Bytes that new duplicates may waste at the total rate `rate`; negative while in debt.
    pub(super) fn get_allowance(&self, rate: f64) -> f64 {
        self.balance + OVERDRAFT_TIME * rate
    }

    /// Updates the links' expected reply lengths once the mean length has changed severalfold.
    pub(super) fn update_lengths(&mut self, pass: &mut Pass) {
        let Transfers { window, sources } = &*pass.transfers;
        if (1.0 / 3.0..3.0).contains(&(self.mean_length / window.mean_length())) {
            return;
        }
        self.mean_length = window.mean_length();
        for (peer, source) in pass.context.peers.values_mut().zip(sources.values()) {
            let find_slot = |request| window.slots().get(source.requests.get(&request)?);
            peer.link.update_lengths(|id| Some(window.estimate_length(find_slot(id)?) as usize));
        }
    }

    /// Cancels requests that are queued too deep. Returns the connections that cancelled replies
    /// would occupy for long, unless draining them is cheap: only closing a connection stops a
    /// reply that has started, or any reply in a protocol without a cancel message.
    pub(super) fn trim_queues(&self, pass: &mut Pass) -> Vec<(PeerId, Reconnect)> {
        let (now, mut cancels, mut reconnects) = (pass.now(), Vec::new(), Vec::new());
        let mut cancelled_rate = 0.0;
        for (id, peer, _) in pass.iter_peers() {
            let link = &peer.link;
            if link.get_state(now) != TransferState::Active
                || !link.has_recent_payload(now)
                || link.is_in_slow_start(now)
            {
                continue;
            }
            let drain_time = link.estimate_cancelled_time();
            if drain_time > compute_drain_time(link) {
                reconnects.push((id, Reconnect::CancelledReplies));
                cancelled_rate += link.get_recent_rate();
            }
            let replies = link.iter_replies(now).filter(|reply| reply.arrival.is_finite());
            let deep = replies.skip_while(|reply| reply.arrival < MAX_QUEUE_TIME).skip(2);
            cancels.extend(deep.map(|reply| (id, reply.id)));
        }
        cancels.into_iter().for_each(|(id, request)| pass.cancel(id, request));
        let is_cheap = !pass.congestion.is_saturated()
            && self.balance > 0.0
            && cancelled_rate < DUPLICATE_FRACTION * pass.congestion.get_rate();
        if is_cheap || pass.window().slots().is_empty() { Vec::new() } else { reconnects }
    }

    /// Marks the runs whose requests are all late, so that assignment gives them to a faster peer.
    pub(super) fn queue_late_runs(&mut self, pass: &mut Pass) {
        let rate = pass.congestion.get_rate();
        self.balance = self.balance.clamp(-MAX_BALANCE_TIME * rate, MAX_BALANCE_TIME * rate);
        for key in self.late_keys.drain(..) {
            pass.transfers.window.modify(key, |slot| slot.late_arrival = None);
        }
        let queued_bytes = pass.window().estimate_queued_bytes();
        // Peers that have nothing else to send lose no time by sending duplicates.
        let is_free = !pass.congestion.is_saturated() && queued_bytes < rate * HEDGE_SLACK;
        let mut allowance = self.get_allowance(rate);
        for (key, slow) in collect_slow_attempts(pass) {
            let (window, slot) = (pass.window(), &pass.window().slots()[&key]);
            // Assignment compares by the estimated length, which the reply may have shown to be wrong.
            let (length, scale) =
                (slow.length, window.estimate_length(slot) / slow.length.max(1.0));
            let transfer_time = length / pass.congestion.get_transfer_rate().max(1.0);
            let is_background = slot.run.first_height <= window.consumed_height();
            let backlog = if is_background { 0.0 } else { pass.executor_backlog };
            let due = backlog + window.estimate_distance(slot).clamp(0.0, queued_bytes) / rate;
            let waste = estimate_waste(
                length,
                slow.received_bytes,
                slow.arrival,
                transfer_time + MAX_DRAIN_TIME,
            );
            if slow.count < slot.attempts.len() {
                allowance -= waste;
            } else if slow.count < MAX_ATTEMPT_COUNT
                && slow.arrival > due + HEDGE_SLACK.max(2.0 * transfer_time)
                && due < HEDGE_HORIZON + 2.0 * transfer_time
                && (waste <= allowance || (is_free && waste < length / 2.0))
            {
                allowance -= waste;
                pass.transfers.window.modify(key, |slot| {
                    slot.late_arrival = Some(slow.arrival * scale.clamp(0.01, 1.0))
                });
                self.late_keys.push(key);
            }
        }
    }
}

/// Time for which cancelled replies are received rather than the connection replaced.
pub(super) fn compute_drain_time(link: &Link) -> Seconds {
    MAX_DRAIN_TIME + RECONNECT_ROUND_TRIPS * link.round_trip
}

/// Bytes of a reply of `length` bytes, complete after `arrival`, that are received in vain if a
/// duplicate completes after `duplicate_arrival`.
pub(super) fn estimate_waste(
    length: f64,
    received_bytes: f64,
    arrival: Seconds,
    duplicate_arrival: Seconds,
) -> f64 {
    received_bytes + (length - received_bytes).max(0.0) * (duplicate_arrival / arrival).min(1.0)
}

fn collect_slow_attempts(pass: &Pass) -> BTreeMap<SlotKey, SlowAttempts> {
    let mut runs = BTreeMap::new();
    for (_, peer, source) in pass.iter_peers() {
        let link = &peer.link;
        // A duplicate would get the same part of a full link.
        let is_link_limited = pass.congestion.is_saturated()
            && pass.congestion.has_fair_share(link.get_recent_rate())
            && link.get_state(pass.now()) == TransferState::Active;
        for reply in link
            .iter_replies(pass.now())
            .filter(|it| !is_link_limited || it.arrival.is_infinite())
            .filter(|it| it.arrival > HEDGE_SLACK)
        {
            let Some(key) = source.requests.get(&reply.id) else { continue };
            let first =
                SlowAttempts { count: 0, arrival: f64::INFINITY, length: 0.0, received_bytes: 0.0 };
            let slow = runs.entry(*key).or_insert(first);
            slow.count += 1;
            slow.length = slow.length.max(reply.length as f64);
            slow.arrival = slow.arrival.min(reply.arrival);
            slow.received_bytes += reply.received as f64;
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duplicating_a_withheld_reply_is_free_and_a_progressing_one_is_not() {
        assert_eq!(estimate_waste(1e6, 0.0, f64::INFINITY, 1.0), 0.0);
        assert_eq!(estimate_waste(1e6, 200e3, 4.0, 1.0), 400e3);
    }

    #[test]
    fn useful_bytes_repay_wasted_ones() {
        let mut hedger = Hedger::default();
        hedger.add_wasted_bytes(1e6);
        hedger.add_useful_bytes(20e6);
        assert!(hedger.get_allowance(1e6) < 0.0);
        hedger.add_useful_bytes(20e6);
        assert!(hedger.get_allowance(1e6) > 0.0);
    }
}
