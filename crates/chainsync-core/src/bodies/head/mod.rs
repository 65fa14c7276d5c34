//! Keeps the progress promise for the *head* run, the lowest one that is not written.
//!
//! Its requests ignore credits and the congestion controller. While no copy is arriving in time,
//! their number doubles at a fixed interval, so that liars cost a total time and not one each.

mod estimate;
mod revocation;
mod shedding;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeSet;

use self::estimate::HeadEstimate;
pub(super) use self::estimate::{Progress, collect_progress};
use self::revocation::revoke_reservations;
use self::shedding::{BodyProgress, TransferLimit, find_blocked_sender};
use super::Reconnect;
use super::distribution::Distribution;
use super::hedge::MAX_ATTEMPT_COUNT;
use super::pass::{Offer, Pass};
use super::pieces::supports_pieces;
use super::source::Trust;
use super::window::{Attempt, Slot, SlotKey};
use crate::fan_out::FanOut;
use crate::meter::Seconds;
use crate::tree::Result;
use crate::{BlockId, MemoryClass, PeerId, Run};

/// With this, 49 stallers cost about 3 s in total.
const FAN_OUT: FanOut = FanOut::new(2, 0.4);
/// After this long, only copies that are arriving count, and idle peers may get a trial.
const FAN_OUT_AGE: Seconds = 1.5;
/// A commit gap that justifies any waste, and one that threatens the promise.
const LONG_GAP: Seconds = 10.0;
const CRITICAL_GAP: Seconds = 23.0;
/// A copy that is complete after a longer gap does not keep the promise.
const MAX_GAP: Seconds = 30.0;
/// A peer that cannot send pieces must start from the first byte, so it gets the whole body once
/// the pieces have been the head for this long, or for [`FAN_OUT_AGE`] if their gap will be long.
const PIECES_TIMEOUT: Seconds = 4.0;
/// A copy is compared with the others after this long plus the following round trips.
const TRIAL_TIME: Seconds = 0.4;
const TRIAL_ROUND_TRIPS: f64 = 3.0;
/// A more trusted copy is preferred if it takes at most this multiple of the first one's time.
const MAX_ARRIVAL_RATIO: f64 = 1.25;
/// A reply is overdue this long after twice the lowest estimate that it has had.
const OVERDUE_DELAY: Seconds = 1.0;
/// An upper estimate of what replacing a connection costs.
const RECONNECT_TIME: Seconds = 3.0;
/// Other transfers are closed to keep the gap below this, which leaves time for a second copy.
const SHEDDING_GAP: Seconds = 15.0;
/// Time for the rates to settle after connections were closed.
const SHEDDING_INTERVAL: Seconds = 1.0;
/// The driver frees memory asynchronously, within this time.
const REVOCATION_INTERVAL: Seconds = 0.05;
/// Bounds the cost of repairs that no peer holds.
const MAX_REPAIR_SCAN_COUNT: usize = 16;

/// A slot of the head run, and since when it has had a request.
#[derive(Clone, Copy, Debug)]
struct Target {
    key: SlotKey,
    requested_at: Option<Seconds>,
}

#[derive(Debug, Default)]
pub(super) struct HeadMonitor {
    /// First height of the head run, and since when it is the head.
    height: u64,
    since: Seconds,
    /// Its whole slot and its first slot of pieces, as far as it has them. Each has its own fan-out.
    targets: Vec<Target>,
    /// The expected commit gap, and the same if fewer competing transfers would shorten it.
    gap: Seconds,
    delay: Seconds,
    /// When the previous head run was complete.
    completed_at: Seconds,
    revoked_at: Seconds,
    shed_at: Seconds,
    limit: Option<TransferLimit>,
    /// The peers whose replies are expected to complete it.
    senders: BTreeSet<PeerId>,
}

impl HeadMonitor {
    pub(super) fn delay(&self) -> Seconds {
        self.delay
    }

    /// Whether this component sends the duplicates for the slot at `key`.
    pub(super) fn is_target(&self, key: SlotKey) -> bool {
        self.targets.iter().any(|target| target.key == key)
    }

    /// Sends and cancels requests for the head run. Returns the connections that delay it.
    pub(super) fn advance(
        &mut self,
        pass: &mut Pass,
        distribution: &Distribution,
        is_hedging: bool,
    ) -> Result<Vec<(PeerId, Reconnect)>> {
        self.update_targets(pass);
        let mut is_refused = false;
        for index in 0..self.targets.len() {
            self.update_expected_times(pass, self.targets[index].key);
            is_refused |= self.add_attempts(pass, distribution, index, is_hedging)?;
        }
        // A request may have divided or split the run.
        self.update_targets(pass);
        let mut copies = Vec::new();
        for Target { key, .. } in &self.targets {
            let slot = &pass.window().slots()[key];
            let mut progress = collect_progress(pass.now(), pass.context.peers, slot);
            let remaining_time = self.since + MAX_GAP - pass.now();
            cancel_slow_copies(pass, &mut progress, remaining_time);
            sort_by_trust(pass, &mut progress);
            copies.push(progress);
        }
        let reconnects = self.find_delaying_peers(pass, &copies, distribution.get_hedge_delay());
        if let Some(limit) = self.limit {
            let ids = pass.context.peers.keys();
            let count =
                ids.filter(|id| !self.senders.contains(id) && pass.is_sending(**id)).count();
            let needs_transfer = is_refused
                || pass.window().iter_heights(self.height..self.height + 1).any(Slot::is_queued);
            pass.spare_transfer_count =
                if needs_transfer { 0 } else { (limit.count - 1).saturating_sub(count) };
            pass.head_height = self.height;
        }
        Ok(reconnects)
    }

    /// Updates the estimates of the gap. `copies` are the requests for each target. The run is left
    /// to the members of a fleet for `hedge_delay`.
    fn find_delaying_peers(
        &mut self,
        pass: &Pass,
        copies: &[Vec<Progress>],
        hedge_delay: Seconds,
    ) -> Vec<(PeerId, Reconnect)> {
        let bodies = self.targets.iter().zip(copies).filter_map(|(target, copies)| {
            let best = copies.iter().find(|it| it.is_delivering)?;
            Some(BodyProgress::new(pass, &pass.window().slots()[&target.key], best))
        });
        let bodies: Vec<_> = bodies.collect();
        self.senders = bodies.iter().flat_map(|body| body.senders.iter().copied()).collect();
        let max_arrival = self.since + MAX_GAP - pass.now();
        let trusted = copies.iter().filter_map(|it| find_trusted_copy(pass, it, max_arrival));
        self.senders.extend(trusted.map(|attempt| attempt.peer));
        (self.gap, self.delay) = (f64::INFINITY, 0.0);
        let Some(body) = bodies.iter().min_by(|left, right| left.arrival.total_cmp(&right.arrival))
        else {
            return Vec::new();
        };
        let (now, remaining_time) = (pass.now(), self.get_deadline() - pass.now());
        self.gap = now - self.since + body.arrival;
        if copies.iter().flatten().any(|copy| has_fair_share(pass, copy)) {
            self.delay = self.gap - pass.executor_backlog;
        }
        if now - self.shed_at.max(self.since + FAN_OUT_AGE) <= SHEDDING_INTERVAL {
            return Vec::new();
        }
        let blocked = copies.iter().filter_map(|copies| {
            // The length of a reply that has not started may be unknown, so this leaves a margin.
            let max_arrival = self.since + LONG_GAP - now;
            Trust::ALL.into_iter().find_map(|trust| {
                let trusted = copies.iter().filter(|copy| copy.get_trust(pass).contains(trust));
                find_blocked_sender(pass, trusted, max_arrival)
            })
        });
        let mut reconnects: Vec<_> = blocked.map(|id| (id, Reconnect::HeadOfLine)).collect();
        let is_late = body.arrival > remaining_time.max(RECONNECT_TIME);
        if is_late && self.delay > 0.0 && now - self.since >= hedge_delay {
            self.limit.get_or_insert(TransferLimit::new(pass));
        }
        if let Some(limit) = &mut self.limit {
            limit.update(pass, body, remaining_time);
            if is_late && reconnects.is_empty() {
                reconnects = limit.shed_transfers(pass, &self.senders, copies.iter().flatten());
            }
            self.shed_at = now;
        }
        if !reconnects.is_empty() {
            tracing::debug!(now, ?reconnects, ?self.limit, "connections delay the head run");
            self.shed_at = now;
        }
        reconnects
    }

    fn update_targets(&mut self, pass: &mut Pass) {
        let (now, head) = (pass.now(), find_head(pass).filter(|slot| !slot.is_verified));
        let height = head.map_or(0, |slot| slot.run.first_height);
        if height != self.height {
            if self.height != 0 {
                self.completed_at = now;
            }
            (self.height, self.since, self.limit) = (height, now, None);
        }
        let previous = std::mem::take(&mut self.targets);
        let Some((run, is_divided)) = head.map(|slot| (slot.run, slot.part().is_some())) else {
            return;
        };
        if is_divided
            && now - self.since > if self.gap > LONG_GAP { FAN_OUT_AGE } else { PIECES_TIMEOUT }
            && pass.iter_peers().any(|(_, peer, _)| !supports_pieces(peer) && peer.has_run(run))
        {
            cov_mark::hit!(divided_head_is_requested_whole);
            pass.transfers.window.add_whole_slot(run);
        }
        for slot in pass.window().iter_run(run).filter(|slot| !slot.is_verified) {
            let target = previous.iter().find(|target| target.key == slot.key());
            self.targets.push(*target.unwrap_or(&Target { key: slot.key(), requested_at: None }));
            if slot.part().is_some() {
                break;
            }
        }
    }

    /// When the run must be complete. Commits may already have waited for its header.
    fn get_deadline(&self) -> Seconds {
        self.completed_at.max(self.since - LONG_GAP) + SHEDDING_GAP
    }

    /// Requests the target at `index` from each further peer that it needs. Returns whether the
    /// limit on transfers has left one out.
    fn add_attempts(
        &mut self,
        pass: &mut Pass,
        distribution: &Distribution,
        index: usize,
        is_hedging: bool,
    ) -> Result<bool> {
        // Peers that can send pieces complete a divided body by those.
        let is_fallback = index + 1 < self.targets.len();
        let (now, target) = (pass.now(), &mut self.targets[index]);
        let (key, slot) = (target.key, &pass.window().slots()[&target.key]);
        let mut attempt_count = slot.attempts.len();
        if attempt_count > 0 {
            target.requested_at.get_or_insert(now);
        }
        let hedge_at = self.since + distribution.get_hedge_delay();
        let hedge_age = now - target.requested_at.unwrap_or(now).max(hedge_at);
        let is_fanning_out = hedge_age > FAN_OUT_AGE;
        let max_count = FAN_OUT.compute_limit(hedge_age).max(MAX_ATTEMPT_COUNT);
        let progress = collect_progress(now, pass.context.peers, slot);
        let mut estimate =
            HeadEstimate::new(pass, slot, &progress, (now - self.since, is_fanning_out));
        estimate.limited_at = self.limit.map(|it| it.started_at);
        estimate.min_gap =
            if self.gap.is_finite() && slot.part().is_some() { self.gap } else { 0.0 };
        let max_sending_count = self.compute_copy_limit();
        let mut sending_count =
            progress.iter().filter(|it| pass.is_sending(it.attempt.peer)).count();
        if estimate.is_on_time(pass) {
            return Ok(false);
        }
        let is_candidate = |offer: &Offer| {
            (attempt_count == 0 || (is_hedging && estimate.is_worth_requesting(pass, offer)))
                && pass.is_available(offer.peer, slot)
                && !(is_fallback && offer.has_pieces)
                && (now >= hedge_at || distribution.is_eligible(offer.peer, slot))
                && may_ask(pass, offer.peer, is_fanning_out || attempt_count == 0)
        };
        let mut offers: Vec<_> = pass.iter_offers().filter(is_candidate).collect();
        if offers.is_empty() && attempt_count == 0 && slot.part().is_none() {
            return split_for_partial_holder(pass, slot.run).map(|()| false);
        }
        offers.sort_by_cached_key(|offer| compute_rank(pass, slot, &estimate, offer));
        let mut is_refused = false;
        for offer in offers {
            // Liars that fill the fan-out must not keep out every peer that has delivered.
            let is_exempt =
                !estimate.has_proven_attempt() && pass.get_peer(offer.peer).1.record.is_proven;
            let is_allowed = is_hedging && (attempt_count < max_count || is_exempt);
            if attempt_count > 0 && !(is_allowed && estimate.is_worth_requesting(pass, &offer)) {
                continue;
            }
            if sending_count >= max_sending_count
                && pass.get_peer(offer.peer).1.record.rate.is_some()
            {
                is_refused = true;
                continue;
            }
            // Duplicates leave the reserve to the executor, which frees memory.
            let class = if attempt_count == 0 { MemoryClass::Head } else { MemoryClass::Body };
            if !pass.request(offer.peer, key, class)? {
                self.revoke_memory(pass, key);
                break;
            }
            if attempt_count > 0 {
                tracing::debug!(now, ?key, ?estimate, ?offer, "duplicate of the head run");
                pass.transfers
                    .sources
                    .entry(offer.peer)
                    .and_modify(|it| it.record.tried_at = Some(now));
            }
            // The request may have divided or split the slot.
            let slot =
                pass.window().slots().get(&key).filter(|it| it.attempts.len() > attempt_count);
            let Some(attempt) = slot.and_then(|slot| slot.find_attempt(offer.peer)) else { break };
            estimate.add_progress(pass, &Progress::new(now, pass.context.peers, attempt));
            (attempt_count, sending_count) = (attempt_count + 1, sending_count + 1);
        }
        Ok(is_refused)
    }

    /// Returns how many copies of a target may be in transfer before a measured peer gets none.
    fn compute_copy_limit(&self) -> usize {
        // A trial slows the best copy, so it needs room, or a copy that is too late in any case.
        self.limit.map_or(usize::MAX, |limit| {
            limit.count.max(if limit.earliest_at > self.since + MAX_GAP { 2 } else { 1 })
        })
    }

    /// Frees memory for the slot at `key`, unless the last revocation is still taking effect.
    fn revoke_memory(&mut self, pass: &mut Pass, key: SlotKey) {
        if pass.now() - self.revoked_at >= REVOCATION_INTERVAL
            && pass.window().slots().contains_key(&key)
        {
            self.revoked_at = pass.now();
            revoke_reservations(pass, key);
        }
    }

    /// Moves the time at which each request for the slot at `key` is overdue. Neither an early
    /// estimate nor a full link is a peer's fault. Otherwise the time only falls, or a reply that
    /// always looks imminent would be overdue only after its first estimate.
    fn update_expected_times(&self, pass: &mut Pass, key: SlotKey) {
        let now = pass.now();
        for attempt in pass.window().slots()[&key].attempts.clone() {
            let link = pass.get_peer(attempt.peer).0.link();
            let arrival = link.estimate_arrival(now, attempt.id);
            let is_new = now == self.since || now - attempt.sent_at < FAN_OUT_AGE;
            let is_sharing = is_new || self.limit.is_some_and(|limit| limit.is_link_full);
            let is_excused = (is_sharing && pass.congestion.has_fair_share(link.get_recent_rate()))
                || link.is_in_slow_start(now)
                || pass.congestion.is_link_limited(link.get_rate());
            let expected_at = if is_excused && link.is_delivering(now, attempt.id) {
                now + arrival
            } else {
                attempt.expected_at.min(now + 2.0 * arrival + OVERDUE_DELAY)
            };
            pass.transfers
                .window
                .modify(key, |slot| slot.set_expected_time(attempt.peer, expected_at));
        }
    }
}

/// Returns the run that a commit waits for, or else the lowest repair or backfill that a peer holds.
fn find_head<'p>(pass: &'p Pass) -> Option<&'p Slot> {
    let (window, head) = (pass.window(), pass.window().get_requestable_head());
    let is_held = |slot: &&Slot| pass.context.peers.values().any(|peer| peer.has_run(slot.run));
    let mut repairs =
        window.iter_heights(0..window.consumed_height() + 1).take(MAX_REPAIR_SCAN_COUNT);
    head.filter(|slot| slot.run.first_height <= pass.context.commit_limit)
        .or_else(|| repairs.find(is_held))
        .or(head)
}

/// Splits `run` if peers hold only its first blocks.
fn split_for_partial_holder(pass: &mut Pass, run: Run) -> Result<()> {
    let first = Run { last: BlockId { height: run.first_height, ..run.last }, ..run };
    let holders = pass.context.peers.values().filter(|it| it.has_run(first) && !it.has_run(run));
    let ends = holders.map(|peer| {
        let contiguous_height = peer.claim().last_body_height.unwrap_or(u64::MAX);
        contiguous_height.min(peer.common_height()).max(run.first_height)
    });
    let Some(end) = ends.max() else { return Ok(()) };
    pass.split(run.first_height, (end + 1 - run.first_height) as usize)
}

/// Returns the order in which to ask for `slot`. Liars that refuse keep good estimates. With memory
/// for few attempts they would exclude a distant peer, so a long gap takes the peers in turn.
fn compute_rank(
    pass: &Pass,
    slot: &Slot,
    estimate: &HeadEstimate,
    offer: &Offer,
) -> impl Ord + use<> {
    let (now, (peer, source)) = (pass.now(), pass.get_peer(offer.peer));
    let is_old = estimate.age() > FAN_OUT_AGE;
    let has_failed = peer.is_in_debt() || (is_old && slot.has_peer_failed(offer.peer));
    let tried_at = source
        .record
        .tried_at
        .filter(|at| is_old && estimate.is_gap_long() && now - at <= estimate.age());
    let is_unsteady = is_old && !source.get_trust(now).contains(Trust::STEADY);
    let arrival = offer.estimate_arrival(estimate.best().length);
    (has_failed, tried_at.map(f64::to_bits), is_unsteady, arrival.to_bits())
}

/// Whether the peer `id` may be asked for the head run, which `is_urgent` if it has no copy in time.
/// The backoffs that failures and waste earn must not break the promise.
fn may_ask(pass: &Pass, id: PeerId, is_urgent: bool) -> bool {
    match pass.get_peer(id) {
        (peer, _) if peer.is_in_debt() => is_urgent,
        (_, source) => source.get_failure_count() > 0 || pass.is_ready(id),
    }
}

fn has_fair_share(pass: &Pass, copy: &Progress) -> bool {
    copy.is_delivering
        && pass.congestion.has_fair_share(pass.get_peer(copy.attempt.peer).0.link().get_rate())
}

fn has_had_trial(pass: &Pass, copy: &Progress) -> bool {
    let round_trip = pass.get_peer(copy.attempt.peer).0.link().round_trip;
    let round_trip_count = if copy.transfer.received_bytes > 0.0 { TRIAL_ROUND_TRIPS } else { 1.0 };
    pass.now() - copy.attempt.sent_at > TRIAL_TIME + round_trip_count * round_trip
}

/// Orders `copies` by which to keep if the link cannot carry all: those that have had their trial,
/// and among them the most trusted that is about as early as the first.
fn sort_by_trust(pass: &Pass, copies: &mut [Progress]) {
    let first = copies.iter().find(|it| it.is_delivering && has_had_trial(pass, it));
    let max_arrival = first.map_or(0.0, |it| MAX_ARRIVAL_RATIO * it.transfer.arrival);
    copies.sort_by_cached_key(|it| {
        let is_early = it.transfer.arrival <= max_arrival;
        Reverse((has_had_trial(pass, it), is_early.then(|| it.get_trust(pass))))
    });
}

/// Returns the oldest of the most trusted `copies` that are complete within `remaining_time`.
fn find_trusted_copy(pass: &Pass, copies: &[Progress], remaining_time: Seconds) -> Option<Attempt> {
    let timely =
        copies.iter().filter(|it| it.is_delivering && it.transfer.arrival < remaining_time);
    let oldest =
        timely.max_by_key(|it| (it.get_trust(pass), Reverse(it.attempt.sent_at.to_bits())));
    oldest.map(|it| it.attempt)
}

/// Cancels the arriving `copies` except for the first two to complete, or the first on a full link.
/// A liar can look fastest and never finish. So a copy also stays if no earlier one is trusted as
/// much, or if it is the oldest of the most trusted that are complete within `remaining_time`.
fn cancel_slow_copies(pass: &mut Pass, copies: &mut Vec<Progress>, remaining_time: Seconds) {
    let oldest = find_trusted_copy(pass, copies, remaining_time);
    let mut free_count = if oldest.is_some() { 2 } else { 1 };
    let mut kept_trusts = BTreeSet::<Trust>::new();
    copies.retain(|copy| {
        let link = pass.get_peer(copy.attempt.peer).0.link();
        let is_measured = has_had_trial(pass, copy) && !link.is_in_slow_start(pass.now());
        if !(copy.is_delivering && copy.transfer.received_bytes > 0.0 && is_measured) {
            return true;
        }
        let trust = copy.get_trust(pass);
        let is_kept = free_count > 0
            || Some(copy.attempt) == oldest
            || !kept_trusts.iter().any(|it| it.contains(trust));
        kept_trusts.insert(trust);
        free_count -= if pass.congestion.is_link_limited(link.get_rate()) { 2 } else { 1 };
        if !is_kept {
            pass.cancel(copy.attempt.peer, copy.attempt.id);
        }
        is_kept
    });
}
