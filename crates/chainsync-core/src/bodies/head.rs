//! Keeps the progress promise for the *head* run, the lowest one that is not written.
//!
//! Its requests ignore credits and the congestion controller. While no copy is arriving in time,
//! their number doubles at a fixed interval, so that liars cost a total time and not one each.

use super::distribution::Distribution;
use super::hedge::{
    HEDGE_SLACK, MAX_ATTEMPT_COUNT, compute_drain_time, estimate_waste, is_worth_duplicating,
};
use super::pass::{Offer, Pass};
use super::pieces::supports_pieces;
use super::source::Source;
use super::window::{Attempt, Slot, SlotKey};
use super::{Failure, Reconnect};
use crate::meter::Seconds;
use crate::peers::PeerTable;
use crate::tree::Result;
use crate::{BlockId, MemoryClass, PeerId, Run};

/// The fan-out doubles at this interval, so 49 stallers cost about 3 s in total.
const DOUBLING_INTERVAL: Seconds = 0.4;
/// After this long, the run also goes to peers whose estimates look no better.
const FAN_OUT_AGE: Seconds = 1.5;
/// A commit gap that justifies duplicates beyond their budget, and one that threatens the promise.
const LONG_GAP: Seconds = 10.0;
const CRITICAL_GAP: Seconds = 23.0;
/// After one piece has been the head for this long, or its body for [`LONG_GAP`], peers that cannot
/// send pieces may be asked for the whole body.
const PIECE_TIMEOUT: Seconds = 4.0;
/// While a copy is arriving, each other peer is tried at most once in this time.
const RETRY_INTERVAL: Seconds = 8.0;
/// A copy is compared with the others after this long plus the following round trips.
const TRIAL_TIME: Seconds = 0.4;
const TRIAL_ROUND_TRIPS: f64 = 3.0;
/// Transfers on a full link differ by less than this factor.
const MAX_SHED_RATE_RATIO: f64 = 4.0;
/// Time for the rates to settle after connections were closed.
const SHEDDING_INTERVAL: Seconds = 1.0;
/// Closing a connection must gain more than this, which exceeds the cost of a reconnect.
const MIN_SHEDDING_GAIN: Seconds = 3.0;
/// The driver frees memory asynchronously, within this time.
const REVOCATION_INTERVAL: Seconds = 0.05;
/// A request that completes within this time frees its memory sooner by completing.
const IMMINENT_TIME: Seconds = 0.5;

/// Bounds the cost of repairs that no peer holds.
const MAX_REPAIR_SCAN_COUNT: usize = 16;

/// The state of one request for the head run.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    pub(super) attempt: Attempt,
    pub(super) arrival: Seconds,
    length: f64,
    pub(super) received_bytes: f64,
    /// Whether its bytes are arriving, or those of a reply that it is queued behind.
    pub(super) is_delivering: bool,
}

/// Returns the state of each request for `slot`, by ascending arrival. An overdue reply is trusted
/// less, however close it seems.
pub(super) fn collect_progress(now: Seconds, peers: &PeerTable, slot: &Slot) -> Vec<Progress> {
    let describe = |attempt: &Attempt| {
        let link = &peers[&attempt.peer].link;
        let reply = link.iter_replies(now).find(|reply| reply.id == attempt.id);
        Progress {
            attempt: *attempt,
            arrival: reply.map_or(0.0, |reply| reply.arrival.max(now - attempt.expected_at)),
            length: reply.map_or(0.0, |reply| reply.length as f64),
            received_bytes: reply.map_or(0.0, |reply| reply.received as f64),
            is_delivering: reply.is_none() || link.is_delivering(now, attempt.id),
        }
    };
    let mut progress: Vec<_> = slot.attempts.iter().map(describe).collect();
    progress.sort_by(|left, right| left.arrival.total_cmp(&right.arrival));
    progress
}

#[derive(Debug, Default)]
pub(super) struct HeadMonitor {
    /// First height of the head run, since when it is the head, and since when it has had a request.
    height: u64,
    since: Seconds,
    requested_at: Option<Seconds>,
    /// The first slot at that height, and since when it is the first.
    slot: (SlotKey, Seconds),
    /// The expected commit gap, if fewer competing transfers would shorten it.
    delay: Seconds,
    /// When the previous head run was complete.
    completed_at: Seconds,
    revoked_at: Seconds,
    shed_at: Seconds,
}

impl HeadMonitor {
    pub(super) fn delay(&self) -> Seconds {
        self.delay
    }

    /// Sends and cancels requests for the head run. `allowance` is the bytes that duplicates may
    /// waste. Returns the connections that delay the run.
    pub(super) fn advance(
        &mut self,
        pass: &mut Pass,
        distribution: &Distribution,
        allowance: Option<f64>,
    ) -> Result<Vec<(PeerId, Reconnect)>> {
        let head = find_head(pass).filter(|slot| !slot.is_verified);
        let height = head.map_or(0, |slot| slot.run.first_height);
        if height != self.height {
            if self.height != 0 {
                self.completed_at = pass.now();
            }
            (self.height, self.since, self.requested_at) = (height, pass.now(), None);
        }
        self.delay = 0.0;
        if head.is_none() {
            return Ok(Vec::new());
        }
        self.follow_pieces(pass);
        while self.add_attempt(pass, distribution, allowance)? {}
        let now = pass.now();
        let progress = collect_progress(now, pass.context.peers, self.get_slot(pass));

        let has_fair_share = |it: &Progress| {
            it.is_delivering
                && pass
                    .congestion
                    .has_fair_share(pass.context.peers[&it.attempt.peer].link.get_rate())
        };
        let is_shared = progress.iter().any(has_fair_share);
        let key = self.get_slot(pass).key();
        pass.transfers.window.modify(key, |slot| {
            for (attempt, progress) in slot.attempts.iter_mut().zip(&progress) {
                // A full link is no peer's fault. Otherwise the time falls with the estimate, or a
                // reply that always looks imminent would be overdue only after its first estimate.
                let is_new = now == self.since || now - progress.attempt.sent_at < FAN_OUT_AGE;
                let expected_at =
                    if (is_new || pass.congestion.is_saturated()) && has_fair_share(progress) {
                        now + pass.context.peers[&progress.attempt.peer]
                            .link
                            .estimate_arrival(now, progress.attempt.id)
                    } else {
                        progress.attempt.expected_at.min(now + 2.0 * progress.arrival + HEDGE_SLACK)
                    };
                *attempt = Attempt { expected_at, ..progress.attempt };
            }
        });
        let Some(best) = progress.iter().find(|it| it.is_delivering) else { return Ok(Vec::new()) };
        let body = BodyProgress::new(pass, self.get_slot(pass).run, best);
        let gap = now - self.since + body.arrival;
        if allowance.is_some_and(|bytes| {
            progress.iter().skip(1).map(|it| it.received_bytes).sum::<f64>() > bytes
        }) {
            let is_link_short = pass.congestion.is_saturated();
            cancel_slow_copies(pass, &progress, if is_link_short { 1 } else { 2 });
        }
        if is_shared {
            self.delay = gap - pass.executor_backlog;
        }
        let is_due = now - self.shed_at.max(self.since + FAN_OUT_AGE) > SHEDDING_INTERVAL;
        Ok(if is_due && now + body.arrival > self.get_deadline() {
            self.shed_transfers(pass, best, &body)
        } else {
            Vec::new()
        })
    }

    /// Each piece gets its own fan-out, but the age stays that of the body.
    fn follow_pieces(&mut self, pass: &mut Pass) {
        let (now, slot) = (pass.now(), self.get_slot(pass));
        if slot.key() != self.slot.0 {
            (self.slot, self.requested_at) = ((slot.key(), now), None);
        }
        if (now - self.slot.1 > PIECE_TIMEOUT || now - self.since > LONG_GAP)
            && pass.iter_peers().any(|it| !supports_pieces(it.1) && it.1.has_run(slot.run))
        {
            let run = slot.run;
            if slot.part().is_some() {
                cov_mark::hit!(divided_head_is_requested_whole);
            }
            pass.transfers.window.add_whole_slot(run);
        }
    }

    /// When the run must be complete. Commits may already have waited for its header.
    fn get_deadline(&self) -> Seconds {
        self.completed_at.max(self.since - LONG_GAP) + CRITICAL_GAP - MIN_SHEDDING_GAIN
    }

    fn get_slot<'p>(&self, pass: &'p Pass) -> &'p Slot {
        pass.window().get_head(self.height - 1).expect("requests never remove the head run")
    }

    /// Requests the run from one more peer if it needs one. Returns whether it did.
    fn add_attempt(
        &mut self,
        pass: &mut Pass,
        distribution: &Distribution,
        allowance: Option<f64>,
    ) -> Result<bool> {
        let (now, slot) = (pass.now(), self.get_slot(pass));
        let is_first = slot.attempts.is_empty();
        if !is_first {
            self.requested_at.get_or_insert(now);
        }
        let Some(allowance) = allowance.or(is_first.then_some(0.0)) else { return Ok(false) };
        let Some(id) = self.choose_peer(pass, distribution, allowance) else {
            return if is_first { self.split_for_partial_holder(pass) } else { Ok(false) };
        };
        // Duplicates leave the reserve to the executor, which frees memory.
        let class = if is_first { MemoryClass::Head } else { MemoryClass::Body };
        if !pass.request(id, slot.key(), class)? {
            self.revoke_reservations(pass);
            return Ok(false);
        }
        if !is_first {
            pass.transfers.sources.entry(id).and_modify(|it| it.record.tried_at = Some(now));
        }
        Ok(true)
    }

    fn choose_peer(
        &self,
        pass: &Pass,
        distribution: &Distribution,
        allowance: f64,
    ) -> Option<PeerId> {
        let (now, slot) = (pass.now(), self.get_slot(pass));
        let progress = collect_progress(now, pass.context.peers, slot);
        let outlook = Outlook::new(pass, slot, &progress, self.since);
        let hedge_at = self.since + distribution.get_hedge_delay();
        let hedge_age = now - self.requested_at.unwrap_or(now).max(hedge_at);
        let max_count = (1.0 + hedge_age / DOUBLING_INTERVAL).exp2() as usize;
        if outlook.arrival
            <= (self.since + HEDGE_SLACK + pass.executor_backlog.min(LONG_GAP) - now).max(0.0)
        {
            return None;
        }
        let is_fanning_out = hedge_age > FAN_OUT_AGE && outlook.gap > LONG_GAP;
        // Without other runs to request, nothing else shows how fast an unknown peer is.
        let is_probing = hedge_age > FAN_OUT_AGE
            && !pass.congestion.is_saturated()
            && !pass.window().has_queued_runs();
        let offers = pass.collect_offers().into_iter().filter(|offer| {
            let (peer, source) = pass.get_peer(offer.peer);
            let may_try = is_fanning_out || (is_probing && source.requested_at.is_none());
            let is_useful = || {
                outlook.is_faster(pass, offer, allowance)
                    || (may_try && outlook.is_worth_trying(pass, offer))
            };
            ((progress.len() < max_count.max(MAX_ATTEMPT_COUNT) && is_useful())
                || outlook.is_proven_faster(pass, source, offer))
                && pass.is_available(offer.peer, slot)
                && (now >= hedge_at || distribution.is_eligible(offer.peer))
                && (source.get_failure_count() > 0
                    || (peer.resume_at <= now && !source.is_backing_off(now)))
        });
        // Liars that refuse keep good estimates. With memory for few attempts they would exclude a
        // distant peer, so the fan-out takes the peers in turn.
        let compute_rank = |offer: &Offer| {
            let tried_at = pass.get_peer(offer.peer).1.record.tried_at;
            let turn = tried_at.filter(|at| is_fanning_out && *at >= self.since).unwrap_or(0.0);
            let has_failed = hedge_age > FAN_OUT_AGE && slot.has_peer_failed(offer.peer);
            (has_failed, turn.to_bits(), offer.estimate_arrival(outlook.length).to_bits())
        };
        offers.min_by_key(compute_rank).map(|offer| offer.peer)
    }

    /// Splits the run if peers hold only its first blocks. Returns whether it did.
    fn split_for_partial_holder(&self, pass: &mut Pass) -> Result<bool> {
        let run = self.get_slot(pass).run;
        let first = Run { last: BlockId { height: run.first_height, ..run.last }, ..run };
        let ends = pass
            .context
            .peers
            .values()
            .filter(|peer| peer.has_run(first) && !peer.has_run(run))
            .map(|peer| {
                let contiguous_height = peer.claim.last_body_height.unwrap_or(u64::MAX);
                contiguous_height.min(peer.common_height).max(run.first_height)
            });
        let Some(end) = ends.max() else { return Ok(false) };
        pass.split(run.first_height, (end + 1 - run.first_height) as usize).map(|()| true)
    }

    /// Frees memory for the run: first from the farthest requests, then from its own slowest.
    fn revoke_reservations(&mut self, pass: &mut Pass) {
        let (now, head, memory) = (pass.now(), self.get_slot(pass), pass.context.memory);
        if now - self.revoked_at < REVOCATION_INTERVAL {
            return;
        }
        self.revoked_at = now;
        let required = pass.compute_reservation(head).0 + memory.get_headroom(MemoryClass::Body);
        let (mut available, mut revoked) = (memory.budget().available(), Vec::new());
        for slot in pass.window().slots().values().rev().filter(|slot| slot.run != head.run) {
            for progress in collect_progress(now, pass.context.peers, slot) {
                if available < required && progress.arrival > IMMINENT_TIME {
                    available += pass.compute_reservation(slot).1;
                    revoked.push(progress.attempt);
                }
            }
        }
        if revoked.is_empty() {
            let mut progress = collect_progress(now, pass.context.peers, head);
            progress.retain(|it| has_had_trial(pass, it));
            for Progress { attempt, .. } in progress.into_iter().skip(1) {
                let request = (attempt.peer, attempt.id);
                pass.transfers.fail(now, pass.context.peers, request, Failure::Timeout);
            }
        }
        revoked.into_iter().for_each(|attempt| pass.cancel(attempt.peer, attempt.id));
    }

    /// Returns the connections to close so that `best` completes in time. This discards partial
    /// transfers, so it is the last resort, for a link that has become far slower.
    fn shed_transfers(
        &mut self,
        pass: &Pass,
        best: &Progress,
        body: &BodyProgress,
    ) -> Vec<(PeerId, Reconnect)> {
        let (now, Attempt { peer: id, id: request, .. }) = (pass.now(), best.attempt);
        let peer = pass.get_peer(id).0;
        self.shed_at = now;
        let attempts = &self.get_slot(pass).attempts;
        let others = pass.iter_peers().filter(|it| {
            // A far faster transfer shows that the link is not what limits the run.
            !body.senders.contains(&it.0)
                && (pass.congestion.is_saturated()
                    || it.1.link.get_rate() < MAX_SHED_RATE_RATIO * peer.link.get_rate())
                && attempts.iter().all(|attempt| {
                    attempt.peer != it.0
                        || it.1.link.estimate_queue_delay(attempt.id) > MIN_SHEDDING_GAIN
                })
                && it.1.link.has_recent_payload(now)
                && it.1.link.has_body_request()
        });
        // The bytes that each other transfer takes from the link before the run is complete.
        let mut others: Vec<_> = others
            .map(|(id, peer, _)| {
                (id, peer.link.get_backlog().min(peer.link.get_rate() * body.arrival))
            })
            .collect();
        others.sort_by(|left, right| right.1.total_cmp(&left.1));
        let rate = pass.congestion.get_current_rate(now);
        let other_bytes: f64 = others.iter().map(|(_, bytes)| bytes).sum();
        let mut excess_bytes = other_bytes + body.rate * body.arrival
            - rate * (self.get_deadline() - now).max(MIN_SHEDDING_GAIN);
        if self.delay > 0.0
            && excess_bytes > 0.0
            && other_bytes > rate * MIN_SHEDDING_GAIN
            && !pass.congestion.has_spare_capacity()
        {
            let shed = others.into_iter().take_while(|(_, bytes)| {
                excess_bytes -= bytes;
                excess_bytes + bytes > 0.0
            });
            return shed.map(|(id, _)| (id, Reconnect::Congestion)).collect();
        }
        // Replies are ordered, so only a new connection puts the run before earlier requests.
        let is_blocked =
            !peer.is_inbound && peer.link.estimate_queue_delay(request) > MIN_SHEDDING_GAIN;
        Vec::from_iter(is_blocked.then_some((id, Reconnect::HeadOfLine)))
    }
}

/// The state of the head run with all its pieces.
struct BodyProgress {
    /// The best sender of each piece that is arriving, and their total rate.
    senders: Vec<PeerId>,
    rate: f64,
    arrival: Seconds,
}

impl BodyProgress {
    /// `first` is the best request for the first slot of `run`.
    fn new(pass: &Pass, run: Run, first: &Progress) -> Self {
        let (mut senders, mut missing_bytes) =
            (vec![first.attempt.peer], first.length - first.received_bytes);
        let later_parts =
            pass.window().iter_run(run).take_while(|slot| slot.part().is_some()).skip(1);
        for slot in later_parts {
            let progress = collect_progress(pass.now(), pass.context.peers, slot);
            let best = progress.iter().find(|it| it.is_delivering && it.received_bytes > 0.0);
            missing_bytes +=
                pass.window().estimate_length(slot) - best.map_or(0.0, |it| it.received_bytes);
            senders.extend(best.map(|it| it.attempt.peer).filter(|id| *id != first.attempt.peer));
        }
        let rate: f64 = senders.iter().map(|id| pass.get_peer(*id).0.link.get_rate()).sum();
        Self { senders, rate, arrival: first.arrival.max(missing_bytes / rate) }
    }
}

/// What the current requests for the head run promise.
struct Outlook {
    /// Since when the run is the head.
    since: Seconds,
    length: f64,
    /// The earliest estimate of all requests.
    arrival: Seconds,
    /// The same among peers that have delivered a body.
    proven_arrival: Seconds,
    /// The first to complete of those that are arriving. The estimate of any other is unconfirmed:
    /// if it counted, each new staller would postpone the next request.
    best: Option<Progress>,
    /// Whether no request is old enough to show its rate.
    is_unconfirmed: bool,
    /// The commit gap if `best` keeps its estimate.
    gap: Seconds,
    /// Whether further copies would only slow down one that a full link delays.
    is_link_limited: bool,
}

impl Outlook {
    fn new(pass: &Pass, slot: &Slot, progress: &[Progress], since: Seconds) -> Self {
        let (age, congestion) = (pass.now() - since, pass.congestion);
        let best = progress.iter().find(|it| it.is_delivering).copied();
        let is_in_time_alone = |best: Progress| {
            congestion.has_fair_share(pass.get_peer(best.attempt.peer).0.link.get_rate())
                && (best.length - best.received_bytes) / congestion.get_rate()
                    < (CRITICAL_GAP - age).max(MIN_SHEDDING_GAIN)
        };
        Self {
            since,
            length: best.map_or(pass.window().estimate_length(slot), |best| best.length),
            arrival: progress.first().map_or(f64::INFINITY, |first| first.arrival),
            proven_arrival: progress
                .iter()
                .find(|it| pass.get_peer(it.attempt.peer).1.record.is_proven)
                .map_or(f64::INFINITY, |first| first.arrival),
            best,
            is_unconfirmed: !progress.iter().any(|it| it.is_delivering && has_had_trial(pass, it)),
            gap: age + best.map_or(f64::INFINITY, |best| best.arrival),
            is_link_limited: congestion.is_saturated() && best.is_some_and(is_in_time_alone),
        }
    }

    /// Whether the peer may get a duplicate that the budget does not cover.
    fn is_due(&self, now: Seconds, source: &Source) -> bool {
        match source.record.tried_at {
            Some(at) => !self.is_link_limited && (at < self.since || now - at > RETRY_INTERVAL),
            None => !self.is_link_limited || !source.has_delivered(),
        }
    }

    /// Whether the peer's estimates justify a duplicate that may waste `allowance` bytes.
    fn is_faster(&self, pass: &Pass, offer: &Offer, allowance: f64) -> bool {
        let arrival = offer.estimate_arrival(self.length);
        is_worth_duplicating(self.arrival, arrival)
            && self.best.is_none_or(|best| {
                let drain_time = compute_drain_time(&pass.get_peer(best.attempt.peer).0.link);
                let waste = estimate_waste(
                    self.length,
                    best.received_bytes,
                    best.arrival,
                    arrival + drain_time,
                );
                (waste <= allowance && !self.is_link_limited)
                    || (self.gap > LONG_GAP && self.is_due(pass.now(), pass.get_peer(offer.peer).1))
            })
    }

    /// Whether a peer that delivers would end a long gap sooner than every copy from another such peer.
    /// Liars that look fast must not keep it waiting, or it is given a distant run meanwhile.
    fn is_proven_faster(&self, pass: &Pass, source: &Source, offer: &Offer) -> bool {
        let would_block = source.requests.is_empty()
            && self.length / offer.rate > LONG_GAP
            && !pass.congestion.is_saturated();
        let arrival = if would_block && self.is_unconfirmed {
            self.proven_arrival
        } else {
            self.best.map_or(0.0, |best| best.arrival.min(self.proven_arrival))
        };
        source.record.is_proven
            && source.get_failure_count() <= 1
            && (self.gap > LONG_GAP || (would_block && self.is_unconfirmed))
            && !self.is_link_limited
            && is_worth_duplicating(arrival, offer.estimate_arrival(self.length))
    }

    /// Whether the peer might help although its estimates do not say so.
    fn is_worth_trying(&self, pass: &Pass, offer: &Offer) -> bool {
        let (now, (peer, source)) = (pass.now(), pass.get_peer(offer.peer));
        let Some(best) = self.best else { return true };
        let (age, transfer_time) = (now - self.since, self.length / offer.rate);
        if peer.link.has_recent_payload(now) && !source.requests.is_empty() {
            return self.gap > CRITICAL_GAP && transfer_time + MIN_SHEDDING_GAIN < best.arrival;
        }
        best.arrival > FAN_OUT_AGE
            && self.is_due(now, source)
            && (source.record.rate.is_none()
                || transfer_time < best.arrival
                || age + best.arrival.min(age) > CRITICAL_GAP)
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

fn has_had_trial(pass: &Pass, progress: &Progress) -> bool {
    let round_trip = pass.get_peer(progress.attempt.peer).0.link.round_trip;
    let round_trip_count = if progress.received_bytes > 0.0 { TRIAL_ROUND_TRIPS } else { 1.0 };
    pass.now() - progress.attempt.sent_at > TRIAL_TIME + round_trip_count * round_trip
}

/// Cancels the copies that are arriving, except for the first `kept_count` to complete. A liar can look
/// fastest and never finish, so the first from a peer that has ever delivered a body stays too.
fn cancel_slow_copies(pass: &mut Pass, progress: &[Progress], kept_count: usize) {
    let is_copy =
        |it: &&Progress| it.is_delivering && it.received_bytes > 0.0 && has_had_trial(pass, it);
    let is_proven = |it: &&Progress| pass.get_peer(it.attempt.peer).1.record.is_proven;
    let proven = progress.iter().filter(is_copy).find(is_proven).map(|it| it.attempt);
    let slow = progress.iter().filter(is_copy).skip(kept_count);
    let slow: Vec<_> = slow.filter(|it| Some(it.attempt) != proven).collect();
    slow.into_iter().for_each(|it| pass.cancel(it.attempt.peer, it.attempt.id));
}
