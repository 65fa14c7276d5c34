//! Assigns queued runs to the peers that have credit, as far as the congestion controller allows.
//!
//! A run is *due* when the requests in height order would reach it at the current rate. A peer
//! takes the run with the least laxity among those that it can deliver about in time. So fast peers
//! get the next blocks, slow peers get distant ones, and large bodies start early.

use super::congestion::Load;
use super::distribution::Distribution;
use super::pass::{Offer, Pass};
use super::window::{SIZE_CLASS_COUNT, Slot};
use super::write_limit::WriteLimit;
use crate::meter::Seconds;
use crate::peers::link::TransferState;
use crate::tree::Result;
use crate::{Bottleneck, MemoryClass, PeerId};

/// How much later than due, or than from another peer, a run may be expected to arrive.
const ARRIVAL_SLACK: Seconds = 0.3;
/// A run must be in time even if it takes this multiple of the estimate. Slow start, loss and
/// competing transfers make errors of that size common. See `journal/real-tcp.md`.
const ARRIVAL_MARGIN: f64 = 2.0;
/// No run is too urgent for a peer that needs at most this multiple of the best peer's time.
const MAX_ARRIVAL_RATIO: f64 = 1.25;
/// A peer's credit lasts for a number of round trips plus a delay. It is highest where an idle peer
/// costs rate, which also lets TCP double its window, and lowest where it takes memory from others.
const PEER_LIMITED_CREDIT: (f64, Seconds) = (2.25, 0.06);
const LINK_LIMITED_CREDIT: (f64, Seconds) = (1.25, 0.06);
const MEMORY_LIMITED_CREDIT: (f64, Seconds) = (1.1, 0.01);
/// Subflows deepen a credit only up to the time in which all peers deliver this part of the budget.
/// What the others deliver while a request waits must fit the executor's cache.
const MAX_REORDERING_BUDGET_FRACTION: f64 = 0.4;
/// Runs of one size class that are examined for one request, which bounds its cost.
const MAX_SCAN_COUNT: usize = 256;
/// Ordinary requests leave this much of a connection's pipeline to headers and the head run.
const RESERVED_REQUEST_COUNT: usize = 16;
/// Most blocks that a peer owes if it sends each by itself. None of them can be cancelled.
const MAX_REQUESTED_BLOCK_COUNT: usize = 2048;
/// A peer that is too slow for every run is assumed twice as fast after each such idle time. The time
/// doubles with each failure.
const MEASUREMENT_LIFETIME: Seconds = 10.0;
/// Peers that hold only the first queued runs get those to themselves if they sum to this part of
/// the rate, which bounds how much commits slow down meanwhile.
const MIN_PARTIAL_RATE_FRACTION: f64 = 0.125;
/// A limit counts as the bottleneck for this long after it last stopped a request.
const BOTTLENECK_TIMEOUT: Seconds = 0.5;

#[derive(Debug, Default)]
pub(super) struct Assigner {
    /// The limit that last stopped a request, and when.
    bottleneck: Option<(Bottleneck, Seconds)>,
    /// Time for which the requested bytes occupy the link.
    queue_delay: Seconds,
    write_limit: WriteLimit,
}

impl Assigner {
    pub(super) fn get_bottleneck(&self, now: Seconds) -> Option<Bottleneck> {
        self.bottleneck.filter(|(_, at)| now - at < BOTTLENECK_TIMEOUT).map(|(limit, _)| limit)
    }

    pub(super) fn add_written_bytes(&mut self, now: Seconds, bytes: usize) {
        self.write_limit.add_written_bytes(now, bytes);
    }

    pub(super) fn queue_delay(&self) -> Seconds {
        self.queue_delay
    }

    pub(super) fn assign_runs(
        &mut self,
        pass: &mut Pass,
        distribution: &Distribution,
    ) -> Result<()> {
        self.queue_delay = 0.0;
        if pass.window().has_queued_runs()
            && let Some(bottleneck) = self.fill_credits(pass, distribution)?
        {
            self.bottleneck = Some((bottleneck, pass.now()));
        }
        Ok(())
    }

    /// Gives requests to the peers in order of latency. Returns the limit that stopped it, if any.
    fn fill_credits(
        &mut self,
        pass: &mut Pass,
        distribution: &Distribution,
    ) -> Result<Option<Bottleneck>> {
        let bottleneck = self.get_bottleneck(pass.now());
        let mut plan = Plan::new(pass, distribution, bottleneck);
        self.queue_delay = plan.load.bytes / plan.total_rate;
        let unwritten_bytes = pass.window().estimate_verified_bytes();
        plan.max_load_bytes = self.write_limit.update(
            pass.now(),
            unwritten_bytes,
            (pass.congestion.get_rate(), plan.round_trip),
            pass.context.memory.budget().limit(),
        );
        let mut bottleneck = None;
        for index in 0..plan.offers.len() {
            bottleneck = plan.fill_credit(pass, index)?;
            if bottleneck.is_some() {
                break;
            }
        }
        let is_held_by_disk = 2.0 * unwritten_bytes > pass.context.memory.budget().used() as f64;
        Ok(bottleneck.map(|it| {
            if it == Bottleneck::Memory && is_held_by_disk { Bottleneck::Disk } else { it }
        }))
    }
}

/// The estimates that one pass assigns by.
struct Plan<'a> {
    distribution: &'a Distribution,
    offers: Vec<Offer>,
    load: Load,
    /// What the disk allows.
    max_load_bytes: f64,
    total_rate: f64,
    /// The mean over the sending peers, weighted by their rates.
    round_trip: Seconds,
    /// Runs below this height are left to the peers that hold no others.
    shared_height: u64,
    /// The limit that recently stopped requests; without one, the peers are the limit.
    bottleneck: Option<Bottleneck>,
}

impl<'a> Plan<'a> {
    fn new(pass: &Pass, distribution: &'a Distribution, bottleneck: Option<Bottleneck>) -> Self {
        let offers = pass.collect_offers();
        let (mut rate_sum, mut round_trip_sum) = (f64::MIN_POSITIVE, 0.0);
        for offer in offers.iter().filter(|offer| pass.is_sending(offer.peer)) {
            let link = pass.get_peer(offer.peer).0.link();
            rate_sum += link.get_rate();
            round_trip_sum += link.get_rate() * link.round_trip;
        }
        // At the start, single peers are measured sooner than the total.
        let best_rate = offers.first().map_or(0.0, |offer| offer.rate);
        let mut plan = Self {
            distribution,
            offers,
            load: Load::default(),
            max_load_bytes: f64::INFINITY,
            total_rate: pass.congestion.get_rate().max(best_rate),
            round_trip: round_trip_sum / rate_sum,
            shared_height: 0,
            bottleneck,
        };
        for index in 0..plan.offers.len() {
            let id = plan.offers[index].peer;
            if pass.is_sending(id) {
                plan.load.bytes += pass.get_peer(id).0.link().get_backlog();
                plan.load.transfer_count += compute_weight(pass, id);
            }
        }
        if bottleneck.is_none() && pass.congestion.get_share().is_none() {
            plan.shared_height = plan.find_shared_height(pass);
        }
        plan
    }

    /// Sends requests to the peer of the offer at `index`. Returns a limit that also stops later peers.
    fn fill_credit(&mut self, pass: &mut Pass, index: usize) -> Result<Option<Bottleneck>> {
        let id = self.offers[index].peer;
        let has_work = self.distribution.is_assignable(pass, id)
            || pass.window().iter_background(0).next().is_some();
        if !has_work || !self.has_credit(pass, id) {
            return Ok(None);
        }
        let transfer_count = self.load.transfer_count
            + if pass.is_sending(id) { 0.0 } else { compute_weight(pass, id) };
        while self.has_credit(pass, id)
            && let Some(slot) = self.choose_run(pass, index)
        {
            if self.load.bytes > self.max_load_bytes {
                return Ok(Some(Bottleneck::Disk));
            }
            let bytes = self.load.bytes + pass.estimate_request_length(&self.offers[index], slot);
            let is_urgent =
                pass.admission.is_late && slot.run.first_height == pass.admission.height;
            let is_prefetch = slot.run.first_height > pass.context.commit_limit;
            if (is_prefetch && pass.context.prefetch_window.is_some_and(|window| bytes > window))
                || !pass
                    .congestion
                    .allows(Load { transfer_count, bytes, is_urgent }, self.round_trip)
            {
                return Ok(Some(Bottleneck::Link));
            }
            let (peer, source) = pass.get_peer(id);
            let other_bytes = self.load.bytes - peer.link().get_backlog();
            // The share of failing peers may be smaller than one body. Without a head run, only the
            // lowest background run can then show that such a peer works again.
            let is_lowest_background = slot.run.first_height <= pass.window().consumed_height()
                && pass.window().slots().keys().next() == Some(&slot.key());
            let class =
                if is_lowest_background { MemoryClass::Body } else { source.get_memory_class() };
            if !pass.request(id, slot.key(), class)?
                && !self.request_open_part(pass, index, class)?
            {
                return Ok((class == MemoryClass::Body).then_some(Bottleneck::Memory));
            }
            let (peer, source) = pass.get_peer(id);
            let bytes = other_bytes + peer.link().get_backlog();
            self.load = Load { transfer_count, bytes, is_urgent };
            self.offers[index] = pass.create_offer(id, peer, source);
        }
        Ok(None)
    }

    /// Requests pieces of a body that already has its memory. Returns whether it did.
    fn request_open_part(&self, pass: &mut Pass, index: usize, class: MemoryClass) -> Result<bool> {
        let offer = &self.offers[index];
        let part = pass
            .window()
            .iter_queued_parts()
            .take(MAX_SCAN_COUNT)
            .find(|slot| self.may_request(pass, offer, slot))
            .map(Slot::key);
        part.map_or(Ok(false), |key| pass.request(offer.peer, key, class))
    }

    /// Lagging peers and those on a fork are useful only until the runs that they hold are taken.
    /// Returns the height above those runs, if such peers are fast enough to take them all.
    fn find_shared_height(&self, pass: &Pass) -> u64 {
        let end_height = pass.window().end_height().min(pass.context.commit_limit);
        let (mut rate, mut height) = (0.0, u64::MAX);
        for offer in &self.offers {
            let (peer, source) = pass.get_peer(offer.peer);
            if peer.common_height() < end_height
                && source.is_reliable()
                && !source.requests.is_empty()
            {
                (rate, height) = (rate + offer.rate, height.min(peer.common_height() + 1));
            }
        }
        if rate > MIN_PARTIAL_RATE_FRACTION * self.total_rate { height } else { 0 }
    }

    fn has_credit(&self, pass: &Pass, id: PeerId) -> bool {
        let (now, (peer, source)) = (pass.now(), pass.get_peer(id));
        let link = peer.link();
        if !pass.is_ready(id) {
            return false;
        }
        let max_count = peer.capabilities().get_max_request_count() - RESERVED_REQUEST_COUNT;
        match link.get_state(now) {
            TransferState::Idle => true,
            _ if link.is_draining(now) || link.get_request_count() >= max_count => false,
            _ if link.get_request_count() + source.further_block_counts.values().sum::<usize>()
                >= MAX_REQUESTED_BLOCK_COUNT =>
            {
                false
            }
            // A peer that ignores header requests may still serve bodies, and only the reply to a
            // later request shows that a silent peer skipped one.
            TransferState::Overdue if source.requests.is_empty() => true,
            TransferState::Overdue => link.get_request_count() == 1 && source.is_reliable(),
            TransferState::Stalled => false,
            TransferState::Active => {
                let (round_trip_count, delay) = match self.bottleneck {
                    None => PEER_LIMITED_CREDIT,
                    Some(Bottleneck::Memory) => MEMORY_LIMITED_CREDIT,
                    Some(_) => LINK_LIMITED_CREDIT,
                };
                let time = round_trip_count * link.round_trip + delay;
                let budget_time = pass.context.memory.budget().limit() as f64 / self.total_rate;
                let spare_time = (MAX_REORDERING_BUDGET_FRACTION * budget_time - time).max(0.0);
                let credit = link.get_rate().max(link.get_recent_rate())
                    * (time + link.get_reordering_delay().min(spare_time));
                link.get_active_backlog() < credit.min(source.get_max_credit())
            }
        }
    }

    fn may_request(&self, pass: &Pass, offer: &Offer, slot: &Slot) -> bool {
        self.distribution.is_assignable(pass, offer.peer)
            && self.distribution.is_eligible(offer.peer, slot)
            && pass.is_available(offer.peer, slot)
    }

    /// Returns the run for the peer of the offer at `index`.
    fn choose_run<'p>(&self, pass: &'p Pass, index: usize) -> Option<&'p Slot> {
        let (offer, window) = (&self.offers[index], pass.window());
        let peer = pass.get_peer(offer.peer).0;
        let min_height = peer.get_first_body_height();
        let end = window.find_distance(peer.find_last_held_height() + 1);
        let choose_from = |height| {
            let distances = (window.find_distance(height), end);
            let timely = self.choose_timely_run(pass, index, distances);
            timely.or_else(|| self.choose_last_run(pass, offer, distances))
        };
        let is_available = |slot: &&Slot| pass.is_available(offer.peer, slot);
        let rare = (self.shared_height > min_height).then(|| choose_from(self.shared_height));
        let slot = rare.flatten().or_else(|| choose_from(min_height));
        // Repairs and backfill yield only to runs that can be committed.
        slot.filter(|slot| slot.run.first_height <= pass.context.commit_limit)
            .or_else(|| window.iter_background(min_height).take(MAX_SCAN_COUNT).find(is_available))
            .or(slot)
    }

    /// Returns the run with the least laxity that the peer delivers in time, or about as soon as
    /// any other peer would.
    fn choose_timely_run<'p>(
        &self,
        pass: &'p Pass,
        index: usize,
        (start, end): (f64, f64),
    ) -> Option<&'p Slot> {
        let (offer, window) = (&self.offers[index], pass.window());
        let max_length = pass.get_max_request_length(offer);
        let choices = (0..SIZE_CLASS_COUNT).filter_map(|size_class| {
            let lead = ARRIVAL_MARGIN
                * offer.estimate_first_arrival(window.get_max_length(size_class)?.min(max_length));
            let min_distance = (lead - ARRIVAL_SLACK - pass.executor_backlog) * self.total_rate;
            let find_from = |start| {
                let mut slots =
                    window.iter_size_class(size_class, (start, end)).take(MAX_SCAN_COUNT);
                slots.find(|slot| self.may_request(pass, offer, slot))
            };
            let first = find_from(start)?;
            let is_in_time = |slot: &&Slot| self.is_before_deadline(pass, offer, slot);
            let is_first_in_time = is_in_time(&first);
            if !is_first_in_time && self.is_dispensable(pass, offer, first) {
                return None;
            }
            if (window.estimate_distance(first) >= min_distance && is_first_in_time)
                || !self.has_faster_peer(pass, index, first)
            {
                return Some(first);
            }
            find_from(min_distance.max(start)).filter(is_in_time)
        });
        let compute_laxity = |slot: &Slot| {
            window.estimate_distance(slot) / self.total_rate
                - ARRIVAL_MARGIN
                    * offer.estimate_first_arrival(pass.estimate_request_length(offer, slot))
        };
        choices.min_by(|left, right| compute_laxity(left).total_cmp(&compute_laxity(right)))
    }

    /// Whether a peer that ranks before the one at `index` would deliver `slot` clearly sooner.
    fn has_faster_peer(&self, pass: &Pass, index: usize, slot: &Slot) -> bool {
        let length = pass.estimate_request_length(&self.offers[index], slot);
        let arrival = self.offers[index].estimate_first_arrival(length);
        self.offers[..index].iter().any(|other| {
            MAX_ARRIVAL_RATIO * other.estimate_first_arrival(length) + ARRIVAL_SLACK < arrival
                && self.may_request(pass, other, slot)
        })
    }

    /// Whether faster peers could deliver all queued runs while the peer of `offer` sends `slot`.
    /// A full link gives them equal offers, but only the fastest speed up as the last transfers end.
    fn is_dispensable(&self, pass: &Pass, offer: &Offer, slot: &Slot) -> bool {
        let get_rate = |offer: &Offer| pass.get_peer(offer.peer).0.link().get_rate();
        let length = pass.estimate_request_length(offer, slot);
        let faster = self.offers.iter().filter(|other| {
            get_rate(other) > get_rate(offer)
                && other.start < offer.estimate_first_arrival(length)
                && pass.is_ready(other.peer)
                && self.may_request(pass, other, slot)
        });
        pass.congestion.get_share().is_some()
            && faster.map(get_rate).sum::<f64>() * length / get_rate(offer)
                > pass.window().estimate_queued_bytes()
    }

    /// Returns the farthest run of the largest size class that the peer delivers before the others
    /// have delivered everything else.
    fn choose_last_run<'p>(
        &self,
        pass: &'p Pass,
        offer: &Offer,
        distances: (f64, f64),
    ) -> Option<&'p Slot> {
        let window = pass.window();
        let (peer, source) = pass.get_peer(offer.peer);
        let idle_time = pass.now() - peer.link().active_at.max(source.requested_at.unwrap_or(0.0));
        let lifetime = MEASUREMENT_LIFETIME * f64::from(1 << source.get_failure_count().min(6));
        // Only a request can show that an idle peer has become faster.
        let rate_multiplier = if source.requests.is_empty() {
            (idle_time / lifetime).floor().min(32.0).exp2()
        } else {
            1.0
        };
        let offer = &Offer {
            rate: offer.rate * rate_multiplier,
            start: offer.start / rate_multiplier,
            ..*offer
        };
        (0..SIZE_CLASS_COUNT).rev().find_map(|size_class| {
            let slots = window.iter_size_class(size_class, distances).rev().take(MAX_SCAN_COUNT);
            let mut slots = slots.take_while(|slot| self.is_before_deadline(pass, offer, slot));
            slots.find(|slot| self.may_request(pass, offer, slot))
        })
    }

    /// Whether the peer would deliver `slot` before the others have delivered all queued runs.
    fn is_before_deadline(&self, pass: &Pass, offer: &Offer, slot: &Slot) -> bool {
        let bytes = pass.window().estimate_queued_bytes() + self.load.bytes;
        // On a full link the others can do without the peer, and it must not delay the end.
        let margin = if pass.congestion.get_share().is_some() { ARRIVAL_MARGIN } else { 1.0 };
        margin * offer.estimate_first_arrival(pass.estimate_request_length(offer, slot))
            < pass.executor_backlog + ARRIVAL_SLACK + bytes / self.total_rate
    }
}

/// The part of a transfer that the peer counts for: less than 1 if it is known to be slower than others.
fn compute_weight(pass: &Pass, id: PeerId) -> f64 {
    let (now, (peer, source)) = (pass.now(), pass.get_peer(id));
    let is_measured = source.record.rate.is_some()
        && peer.link().has_recent_payload(now)
        && !source.requests.is_empty()
        && !peer.link().is_in_slow_start(now);
    let fraction = match is_measured {
        true => peer.link().get_recent_rate() / pass.congestion.get_transfer_rate(),
        false => source.record.rate_fraction.map_or(1.0, |fraction| 2.0 * fraction),
    };
    fraction.min(1.0)
}

#[cfg(test)]
mod tests {
    use crate::bodies::fixture::Fixture;
    use crate::{Bottleneck, PeerId};

    const BUDGET: usize = 2 << 30;

    #[test]
    fn every_peer_is_kept_busy_and_each_run_is_requested_once() {
        let mut fixture = Fixture::new(320, BUDGET);
        for rate in [25e6, 5e6, 1e6, 1e6] {
            fixture.add_peer(rate, rate);
        }
        let seconds = fixture.run_to_height(320);
        assert!(seconds < 10.5, "{seconds} s for 10 s of transfer");
        assert_eq!(fixture.counters.duplicate_requests, 0);
    }

    #[test]
    fn slow_peer_gets_a_run_that_is_due_after_its_arrival() {
        let mut fixture = Fixture::new(1000, BUDGET);
        let [fast, slow] = [10e6, 500e3].map(|rate| fixture.add_peer(rate, rate));
        fixture.run_step();
        assert_eq!(fixture.servers[fast].heights[0], 1);
        assert!((20..100).contains(&fixture.servers[slow].heights[0]), "{:?}", fixture.servers);
    }

    #[test]
    fn peer_that_would_finish_after_all_others_gets_no_run() {
        let mut fixture = Fixture::new(20, BUDGET);
        let [_, slow] = [10e6, 100e3].map(|rate| fixture.add_peer(rate, rate));
        fixture.run_to_height(20);
        assert_eq!(fixture.servers[slow].heights, [0; 0]);
    }

    #[test]
    fn runs_that_a_lagging_peer_holds_are_left_to_it() {
        let mut fixture = Fixture::new(200, BUDGET);
        let [_, lagging] = [10e6; 2].map(|rate| fixture.add_peer(rate, rate));
        fixture.peers.get_mut(&PeerId(lagging as u64)).unwrap().set_common_height(100);
        fixture.run_to_height(200);
        assert!(fixture.servers[lagging].heights.len() > 90, "{:?}", fixture.servers);
    }

    #[test]
    fn short_memory_goes_to_the_fastest_peers() {
        let mut fixture = Fixture::new(1000, 5 << 20);
        let [slow, fast, _] = [2e6, 25e6, 25e6].map(|rate| fixture.add_peer(rate, rate));
        fixture.run_for(2.0);
        assert_eq!(fixture.bodies.get_bottleneck(fixture.now), Bottleneck::Memory);
        assert!(fixture.servers[slow].heights.len() <= 2, "{:?}", fixture.servers);
        assert!(fixture.servers[fast].heights.len() > 20, "{:?}", fixture.servers);
    }
}
