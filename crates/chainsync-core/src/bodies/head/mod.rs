//! Keeps the progress promise for the *head* run, the lowest one that is not written.
//!
//! Its requests ignore credits and the congestion controller. While no copy is arriving in time,
//! their number doubles at a fixed interval, so that liars cost a total time and not one each. If the
//! link is too slow for that, it is reserved for one *primary* copy. See `journal/late-head.md`.

mod capacity;
mod estimate;
mod plan;
mod progress;
mod revocation;
mod shedding;
#[cfg(test)]
mod tests;

use self::capacity::{Capacity, EQUAL_RATE_RATIO, SETTLING_TIME};
use self::estimate::HeadEstimate;
use self::plan::{Forecast, Plan};
pub(super) use self::progress::{Progress, collect_progress};
use self::revocation::revoke_reservations;
use super::Reconnect;
use super::distribution::Distribution;
use super::hedge::MAX_ATTEMPT_COUNT;
use super::pass::{Admission, Offer, Pass};
use super::pieces::supports_pieces;
use super::window::{Slot, SlotKey};
use crate::fan_out::FanOut;
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::tree::Result;
use crate::{BlockId, MemoryClass, PeerId, Run};

/// With this, 49 stallers cost about 3 s in total.
const FAN_OUT: FanOut = FanOut::new(2, 0.4);
/// After this long, only copies that are arriving count, and idle peers may get a trial.
const FAN_OUT_AGE: Seconds = 1.5;
/// The same if the arriving copies are too slow for an adequately fast peer. The fan-out is still
/// small then, so on a slow link a trial measures its peer rather than one of dozens of equal parts.
const SLOW_FAN_OUT_AGE: Seconds = 0.6;
/// A commit gap that justifies any waste, and one that threatens the promise.
const LONG_GAP: Seconds = 10.0;
const CRITICAL_GAP: Seconds = 26.0;
/// A copy that is complete after a longer gap does not keep the promise.
const MAX_GAP: Seconds = 29.5;
/// A peer that cannot send pieces must start from the first byte, so it waits for them only this long.
const PIECES_TIMEOUT: Seconds = 4.0;
/// An adequately fast peer delivers any body in this time.
const MAX_BODY_TIME: Seconds = 20.0;
/// A reply is overdue this long after twice the lowest estimate that it has had.
const OVERDUE_DELAY: Seconds = 1.0;
/// An upper estimate of what replacing a connection costs.
const RECONNECT_TIME: Seconds = 3.0;
/// One transfer beyond the limit tests this often whether the link carries more.
const PROBE_INTERVAL: Seconds = 15.0;
/// So many equally slow transfers can look like a full link.
const MIN_DOUBTFUL_COUNT: usize = 8;
/// The driver frees memory asynchronously, within this time.
const REVOCATION_INTERVAL: Seconds = 0.05;
/// A run that lacks memory at this age takes it from data that must then be fetched or loaded again.
const STARVATION_AGE: Seconds = 3.0;
/// From this age on, the requests get [`MAX_BODY_TIME`] without a split, which would cancel them. A
/// liar could otherwise cause one at any moment.
const MAX_SPLIT_AGE: Seconds = LONG_GAP + 1.0;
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
    probed_at: Seconds,
    /// When it last had a timely copy.
    timely_at: Seconds,
    /// The length of the run, or of the previous one while there is none.
    length: f64,
    capacity: Capacity,
    /// The height for which the capacity was last measured anew.
    reset_height: u64,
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
        self.capacity.update(pass);
        self.update_targets(pass);
        let is_overdue =
            is_hedging && pass.now() - self.since > distribution.get_hedge_delay() + FAN_OUT_AGE;
        if is_overdue {
            self.split_late_run(pass, pass.now() - self.since - distribution.get_hedge_delay())?;
            self.extend_timeouts(pass);
        }
        for index in 0..self.targets.len() {
            self.update_expected_times(pass, self.targets[index].key);
            self.restore_reserve(pass, self.targets[index].key);
            self.add_attempts(pass, distribution, index, is_hedging)?;
        }
        // A request may have divided or split the run.
        self.update_targets(pass);
        let mut plan = Plan::new(pass, self);
        plan.cancel_slow_copies(pass);
        self.timely_at = plan.get_timely_primary().map_or(self.timely_at, |_| pass.now());
        self.gap =
            plan.age + plan.iter_arriving().map(|it| it.arrival).fold(f64::INFINITY, f64::min);
        let is_shared = plan.iter_arriving().any(|it| has_fair_share(pass, it));
        self.delay = if is_shared { self.gap - pass.executor_backlog } else { 0.0 };
        // Until then, the run is left to the members of a fleet.
        let is_own_wait = plan.age >= distribution.get_hedge_delay();
        let is_late = is_own_wait && self.gap.is_finite() && self.gap > LONG_GAP;
        let is_exclusive = (is_late
            || (is_own_wait && plan.is_contended() && plan.primary.is_some()))
            && pass.window().iter_heights(self.height..self.height + 1).any(Slot::is_queued);
        let senders = plan.primary.as_ref().map(|it| it.senders.clone()).unwrap_or_default();
        pass.admission = Admission {
            height: self.height,
            is_late,
            is_exclusive,
            senders,
            ..Admission::default()
        };
        let reconnects = self.find_delaying_peers(pass, &plan, is_own_wait);
        if self.capacity.experiment.is_some() {
            pass.admission.spare_count = Some(0);
        } else if is_own_wait && self.capacity.is_confirmed() {
            plan.limit_admission(pass);
            if pass.admission.spare_count == Some(0)
                && plan.is_trusted()
                && pass.now() > self.shed_at.max(self.probed_at) + PROBE_INTERVAL
            {
                (pass.admission.spare_count, self.probed_at) = (Some(1), pass.now());
            }
        }
        Ok(reconnects)
    }

    /// Lets the peers that hold only the first blocks of a late run compete with those that claim all.
    fn split_late_run(&mut self, pass: &mut Pass, age: Seconds) -> Result<()> {
        let Some(target) = self.targets.first() else { return Ok(()) };
        let run = pass.window().slots()[&target.key].run;
        // Each split cancels the requests, so these limits bound how often a liar can cause that.
        let max_count = if age < MAX_SPLIT_AGE {
            run.block_count() / 2
        } else if age > MAX_SPLIT_AGE + MAX_BODY_TIME {
            1
        } else {
            return Ok(());
        };
        let min_count = iter_held_counts(pass, run).min();
        if let Some(count) = min_count.filter(|_| self.gap > LONG_GAP) {
            pass.split(run.first_height, count.min(max_count))?;
            self.length = 0.0;
            self.update_targets(pass);
        }
        Ok(())
    }

    /// Keeps the requests of silent peers, since an adequately fast one may start its reply late.
    /// The fan-out does not wait for them.
    fn extend_timeouts(&self, pass: &mut Pass) {
        for target in &self.targets {
            for attempt in &pass.transfers.window.slots()[&target.key].attempts {
                if let Some(peer) = pass.context.peers.get_mut(&attempt.peer) {
                    peer.link_mut().extend_timeout(attempt.id);
                }
            }
        }
    }

    /// Returns the connections to close. That discards partial transfers, so it is the last resort.
    fn find_delaying_peers(
        &mut self,
        pass: &mut Pass,
        plan: &Plan,
        may_shed: bool,
    ) -> Vec<(PeerId, Reconnect)> {
        let is_due = plan.age > FAN_OUT_AGE && pass.now() - self.shed_at > 2.0 * SETTLING_TIME;
        let primary = plan.primary.as_ref().filter(|it| is_due && it.progress.is_delivering);
        let Some(primary) = primary else { return Vec::new() };
        let (now, id, is_shared) = (pass.now(), primary.senders[0], has_fair_share(pass, primary));
        // Its sender's rate may have been recorded on a link that has slowed down.
        if may_shed
            && is_shared
            && !primary.is_timely
            && plan.age > LONG_GAP / 2.0
            && self.reset_height != self.height
        {
            self.reset_height = self.height;
            self.capacity.reset_rates(pass, id);
            return Vec::new();
        }
        let mut reconnects = Vec::new();
        if may_shed
            && self.capacity.get_idle_time() == 0.0
            && (is_shared || self.capacity.is_confirmed())
        {
            let ids = plan.list_excess_peers(pass);
            let rate = pass.get_peer(id).0.link().get_recent_rate();
            let is_equal = rate > EQUAL_RATE_RATIO * pass.congestion.get_transfer_rate();
            let is_doubtful = is_equal && ids.len() >= MIN_DOUBTFUL_COUNT;
            if is_doubtful || !(ids.is_empty() || self.capacity.is_confirmed()) {
                self.capacity.experiment.get_or_insert((now, id, rate));
            }
            reconnects.extend(ids.into_iter().map(|id| (id, Reconnect::Congestion)));
        }
        // The length of a reply that has not started may be unknown, so this leaves a margin.
        let is_blocked = |it: &&Forecast| it.is_blocked && plan.age + it.arrival > LONG_GAP;
        let earliest = plan.iter_arriving().min_by_key(|it| it.min_arrival.to_bits());
        let blocked = [primary].into_iter().chain(earliest).find(is_blocked);
        reconnects.extend(blocked.map(|it| (it.senders[0], Reconnect::HeadOfLine)));
        if !reconnects.is_empty() {
            tracing::debug!(now, ?reconnects, ?primary, ?self.capacity, "connections delay the head run");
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
            (self.height, self.since, self.gap) = (height, now, f64::INFINITY);
        }
        if let Some(slot) = head {
            // A liar that announced the length may be gone.
            let min_length = if self.since == now { 0.0 } else { self.length };
            self.length = estimate_run_length(pass, slot).max(min_length);
        }
        let previous = std::mem::take(&mut self.targets);
        let Some((run, is_divided)) = head.map(|slot| (slot.run, slot.part().is_some())) else {
            return;
        };
        if is_divided && self.needs_whole_body(pass, run) {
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

    /// Whether a peer without pieces would be faster than those of `run`, or can wait no longer.
    fn needs_whole_body(&self, pass: &Pass, run: Run) -> bool {
        let age = pass.now() - self.since;
        let is_held = |slot| pass.context.peers.values().any(|it| pass.is_held_by(it, slot));
        let has_supplier = || pass.window().iter_run(run).all(is_held);
        let is_known = self.gap.is_finite() || age > FAN_OUT_AGE;
        let arrival = std::cell::LazyCell::new(|| {
            if is_known || !has_supplier() { self.gap - age } else { 0.0 }
        });
        let mut peers =
            pass.context.peers.values().filter(|it| !supports_pieces(it) && it.has_run(run));
        peers.any(|it| {
            age > PIECES_TIMEOUT || self.length / it.link().get_rate() + FAN_OUT_AGE < *arrival
        })
    }

    /// Requests the target at `index` from each further peer that it needs.
    fn add_attempts(
        &mut self,
        pass: &mut Pass,
        distribution: &Distribution,
        index: usize,
        is_hedging: bool,
    ) -> Result<()> {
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
        let is_too_slow = self.gap.is_finite() && self.gap > MAX_BODY_TIME;
        let is_fanning_out = hedge_age > if is_too_slow { SLOW_FAN_OUT_AGE } else { FAN_OUT_AGE };
        let max_count = FAN_OUT.compute_limit(hedge_age).max(MAX_ATTEMPT_COUNT);
        let plan = Plan::new(pass, self);
        let mut estimate = HeadEstimate::new(pass, &plan, slot, is_fanning_out);
        if estimate.is_on_time(pass) {
            return Ok(());
        }
        let mut spare_count =
            plan.count_spare_copies(estimate.missing_bytes, now - self.timely_at.max(self.since));
        let is_candidate = |offer: &Offer| {
            (attempt_count == 0 || (is_hedging && estimate.is_worth_requesting(pass, offer)))
                && pass.is_available(offer.peer, slot)
                && !(is_fallback && supports_pieces(pass.get_peer(offer.peer).0))
                && (now >= hedge_at || distribution.is_eligible(offer.peer, slot))
                && may_ask(pass, offer.peer, is_fanning_out || attempt_count == 0)
        };
        let mut offers: Vec<_> = pass.iter_offers().filter(is_candidate).collect();
        if offers.is_empty() && attempt_count == 0 && slot.part().is_none() {
            let count = iter_held_counts(pass, slot.run).max();
            return count.map_or(Ok(()), |count| pass.split(key.height, count));
        }
        offers.sort_by_cached_key(|offer| estimate.compute_rank(pass, offer));
        for offer in offers {
            // Liars that fill the fan-out must not keep out every peer that has delivered.
            let is_exempt =
                !estimate.has_proven_attempt && pass.get_peer(offer.peer).1.record.is_proven;
            let is_allowed = is_hedging
                && (attempt_count < max_count || is_exempt)
                && (spare_count > 0 || estimate.is_fallback_due(pass, &offer));
            // The whole body and its pieces are copies of each other.
            let is_duplicate =
                attempt_count > 0 || (plan.is_contended() && plan.get_timely_primary().is_some());
            if is_duplicate && !(is_allowed && estimate.is_worth_requesting(pass, &offer)) {
                continue;
            }
            // Duplicates leave the reserve to the executor, which frees memory.
            let attempts = &pass.window().slots()[&key].attempts;
            let has_memory = attempts.iter().any(|it| it.reserved_at.is_some());
            let class = if has_memory { MemoryClass::Body } else { MemoryClass::Head };
            if !pass.request(offer.peer, key, class)? {
                self.revoke_memory(pass, key);
                break;
            }
            if attempt_count > 0 {
                tracing::debug!(now, ?key, ?plan.primary, ?offer, "duplicate of the head run");
                pass.transfers
                    .sources
                    .entry(offer.peer)
                    .and_modify(|it| it.record.tried_at = Some(now));
            }
            // The request may have divided or split the slot.
            let slot =
                pass.window().slots().get(&key).filter(|it| it.attempts.len() > attempt_count);
            let Some(attempt) = slot.and_then(|slot| slot.find_attempt(offer.peer)) else { break };
            estimate.add_request(pass, &Progress::new(now, pass.context.peers, attempt));
            (attempt_count, spare_count) = (attempt_count + 1, spare_count.saturating_sub(1));
        }
        Ok(())
    }

    /// Keeps room for one reply to the released requests for the slot at `key`.
    fn restore_reserve(&mut self, pass: &mut Pass, key: SlotKey) {
        let slot = &pass.window().slots()[&key];
        if slot.attempts.iter().any(|it| it.reserved_at.is_none())
            && pass.context.memory.budget().available() < pass.compute_reservation(slot).0
        {
            self.revoke_memory(pass, key);
        }
    }

    /// Frees memory for the slot at `key`, unless the last revocation is still taking effect.
    fn revoke_memory(&mut self, pass: &mut Pass, key: SlotKey) {
        if pass.now() - self.revoked_at >= REVOCATION_INTERVAL
            && pass.window().slots().contains_key(&key)
        {
            self.revoked_at = pass.now();
            revoke_reservations(pass, key, pass.now() - self.since > STARVATION_AGE);
        }
    }

    /// Moves the time at which each request for the slot at `key` is overdue. Neither an early
    /// estimate nor a full link is a peer's fault. Otherwise the time only falls once a reply slows
    /// down, or one that always looks imminent would be overdue only after its first estimate.
    fn update_expected_times(&self, pass: &mut Pass, key: SlotKey) {
        let now = pass.now();
        for Progress { attempt, transfer, is_delivering } in
            collect_progress(now, pass.context.peers, &pass.window().slots()[&key])
        {
            let (link, age) = (pass.get_peer(attempt.peer).0.link(), now - attempt.sent_at);
            let (arrival, rate) = (link.estimate_arrival(now, attempt.id), link.get_recent_rate());
            let is_sharing = now == self.since
                || age < FAN_OUT_AGE
                || (self.capacity.is_confirmed() && self.capacity.get_idle_time() == 0.0);
            let is_steady =
                age > RECONNECT_TIME && (1.0..2.0 * rate * age).contains(&transfer.received_bytes);
            let is_excused = (is_sharing && pass.congestion.has_fair_share(rate))
                || is_steady
                || link.is_in_slow_start(now);
            let expected_at = if is_excused && is_delivering {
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

/// Returns the run that a commit waits for, or else the lowest repair or backfill whose first block
/// a peer holds.
fn find_head<'p>(pass: &'p Pass) -> Option<&'p Slot> {
    let (window, head) = (pass.window(), pass.window().get_requestable_head());
    let is_held =
        |slot: &&Slot| pass.context.peers.values().any(|peer| has_first_block(peer, slot.run));
    let mut repairs =
        window.iter_heights(0..window.consumed_height() + 1).take(MAX_REPAIR_SCAN_COUNT);
    head.filter(|slot| slot.run.first_height <= pass.context.commit_limit)
        .or_else(|| repairs.find(is_held))
        .or(head)
}

fn has_first_block(peer: &Peer, run: Run) -> bool {
    peer.has_run(Run { last: BlockId { height: run.first_height, ..run.last }, ..run })
}

/// For each peer that holds only the first blocks of `run`, returns their number.
fn iter_held_counts(pass: &Pass, run: Run) -> impl Iterator<Item = usize> {
    let holders =
        pass.context.peers.values().filter(move |it| has_first_block(it, run) && !it.has_run(run));
    holders.map(move |peer| {
        let contiguous_height = peer.claim().last_body_height.unwrap_or(u64::MAX);
        contiguous_height.min(peer.common_height()).saturating_sub(run.first_height) as usize + 1
    })
}

/// Whether the peer `id` may be asked for the head run, which `is_urgent` if it has no copy in time.
/// The backoffs that failures and waste earn must not break the promise.
fn may_ask(pass: &Pass, id: PeerId, is_urgent: bool) -> bool {
    match pass.get_peer(id) {
        (peer, _) if peer.is_in_debt() => is_urgent,
        (_, source) => source.get_failure_count() > 0 || pass.is_ready(id),
    }
}

fn has_fair_share(pass: &Pass, copy: &Forecast) -> bool {
    pass.congestion.has_fair_share(pass.get_peer(copy.senders[0]).0.link().get_rate())
}

/// Returns the length of the whole run that `slot` belongs to. Without one in the header, a reply tells.
fn estimate_run_length(pass: &Pass, slot: &Slot) -> f64 {
    if let Some(part) = slot.part() {
        let length = part.assembly.find_body_length();
        return length.map_or(pass.window().get_mean_body_length(), |it| it as f64);
    }
    let attempts = slot.attempts.iter().filter(|_| slot.length.is_none());
    let mut copies = attempts.map(|it| Progress::new(pass.now(), pass.context.peers, *it));
    copies
        .find(Progress::is_receiving)
        .map_or(pass.window().estimate_length(slot), |it| it.transfer.length)
}
