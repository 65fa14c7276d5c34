//! Assigns queued runs to peers that have credit.
//!
//! A run is *due* when the commit front would reach it at the current rate. A peer takes the run
//! with the least laxity among those that it can deliver about in time. So fast peers get the
//! next blocks, slow peers get distant ones, and large bodies start early.

use super::Coordinator;
use crate::meter::Seconds;
use crate::peer::Peer;
use crate::tree::Result;
use crate::window::Slot;
use crate::wire::MAX_PIPELINED_REQUESTS;
use crate::{MemoryClass, PeerId, Run, Storage};

/// How much later than due a run may be expected to arrive.
const ASSIGNMENT_SLACK: Seconds = 0.3;
/// A run must be in time even if it takes this multiple of the estimate. Slow start, loss and
/// competing flows make errors of that size common, and each late run costs a duplicate. See
/// `journal/real-tcp.md`.
const ARRIVAL_MARGIN: f64 = 2.0;
/// A peer that is too slow for every queued run gets the farthest one after this idle time,
/// because only a request can show that it became faster.
const PROBE_INTERVAL: Seconds = 1.0;
/// While memory is short, an idle peer is measured again after this long at the latest.
const MAX_ESTIMATE_AGE: Seconds = 600.0;
/// The next measurement starts after this long even if the last one has not finished.
const MAX_PROBE_TIME: Seconds = 5.0;
/// The peers in use may sum to this multiple of the recent rate. Above 1 so that the rate can
/// grow; bounded so that a slow disk does not fill the budget with unwritten bodies.
const LOAD_GAIN: f64 = 2.0;
const MIN_LOAD: f64 = 300e6;
/// Most peers that send bodies at once. Each flow gets an equal part of a full link, so more of
/// them only make every body slower. Trickling peers, below this part of the rate, are not counted.
const MAX_FLOW_COUNT: usize = 50;
const MIN_FLOW_LOAD_FRACTION: f64 = 0.0005;
/// Requests stop when unwritten bodies equal this much time at the maximum load.
const MIN_WRITE_QUEUE_TIME: Seconds = 0.1;
/// If a quarter of the budget has room, they stop only after this much time at the recent rate.
/// Peers and the link cannot make up for the time that they idle during a pause of the disk.
const MAX_WRITE_QUEUE_TIME: Seconds = 2.0;
/// Peers that hold only the first queued runs get those to themselves if they sum to this part of
/// the recent rate, which bounds how much the commit front slows down meanwhile.
const MIN_PARTIAL_RATE_FRACTION: f64 = 0.125;
/// Such a peer counts only if it sends the largest body within this time. Its runs are requested
/// shortly before they are due, so a slower one causes commit gaps and duplicates.
const MAX_PARTIAL_TRANSFER_TIME: Seconds = 0.3;

/// Replies are ordered, so a body above the commit limit delays the headers that would raise that
/// limit. One that takes longer than this is requested only from an idle peer without an open claim.
const MAX_HEADER_DELAY: Seconds = 1.0;

/// Queued runs that a pass considers, which bounds its cost.
const MAX_CANDIDATE_COUNT: usize = 1024;

/// A queued run.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub(super) run: Run,
    pub(super) length: f64,
    pub(super) due: Seconds,
    has_failed: bool,
    is_taken: bool,
}

/// Whether a pass may go on to the next peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Continue,
    /// Stopping lets memory accumulate for a large body.
    OutOfMemory,
}

/// Converts the unwritten bytes before a run into the time until it is due.
#[derive(Debug)]
pub(super) struct DueClock {
    rate: f64,
    due: Seconds,
}

impl DueClock {
    /// Returns when the next slot, of `length` bytes, is due.
    pub(super) fn advance(&mut self, length: f64) -> Seconds {
        self.due += length / self.rate;
        self.due
    }
}

impl<S: Storage> Coordinator<S> {
    pub(super) fn start_due_clock(&self) -> DueClock {
        let best_rate = self.peers.values().map(|peer| peer.link.get_rate()).fold(1.0, f64::max);
        let rate = if self.counters.stored_bytes < 1 << 24 { best_rate } else { 1.0 };
        DueClock { rate: rate.max(self.bodies.peak_rate), due: 0.0 }
    }

    fn has_credit(&self, peer: &Peer) -> bool {
        let link = &peer.link;
        let has_room = match link.get_request_count() {
            0 => true,
            _ if link.is_draining(self.now) => false,
            // Only the reply to a later request shows that a silent peer skipped this one.
            1 if link.is_reply_overdue(self.now) && peer.is_reliable() => true,
            // A peer that ignores header requests may still serve bodies.
            _ if peer.body_requests.is_empty() && link.is_reply_overdue(self.now) => true,
            count => {
                count < MAX_PIPELINED_REQUESTS / 2
                    && link.get_active_backlog() < peer.get_body_credit()
                    && link.is_sending(self.now)
            }
        };
        has_room && peer.resume_at <= self.now && peer.common_height > 0
    }

    /// The part of its rate that a peer's outstanding requests will use.
    fn compute_load(&self, peer: &Peer) -> f64 {
        let link = &peer.link;
        if !link.is_sending(self.now) {
            return 0.0;
        }
        link.get_rate() * (link.get_backlog() / link.get_credit()).min(1.0)
    }

    pub(super) fn assign_runs(&mut self) -> Result<()> {
        let decay = ((self.bodies.peak_rate_at - self.now) / 2.0).exp();
        let rate = self.download_meter.get_rate(self.now);
        self.bodies.peak_rate = rate.max(self.bodies.peak_rate * decay);
        self.bodies.peak_rate_at = self.now;
        let ready = self.peers.iter().filter(|(_, peer)| self.has_credit(peer));
        let mut order: Vec<_> = ready.map(|(id, peer)| (*id, peer.link.get_rate())).collect();
        if order.is_empty() || self.window.slots.is_empty() {
            return Ok(());
        }
        order.sort_by(|left, right| right.1.total_cmp(&left.1));
        self.prioritize_probe(&mut order);
        let (mut candidates, unwritten_bytes) = self.collect_candidates();
        self.bodies.has_more_candidates = candidates.len() == MAX_CANDIDATE_COUNT;
        let peer_load: f64 = self.peers.values().map(|peer| self.compute_load(peer)).sum();
        let max_load = (LOAD_GAIN * self.bodies.peak_rate).max(MIN_LOAD);
        let write_load = max_load * unwritten_bytes / self.compute_write_queue_limit(max_load);
        let mut spare_load = max_load - peer_load - write_load;
        if spare_load <= 0.0 && write_load > max_load / 8.0 {
            self.bodies.disk_wait_at = Some(self.now);
        }
        if spare_load > 0.0 && self.has_spare_flow() && self.is_in_swarm() {
            let ids = order.into_iter().map(|(id, _)| id).collect();
            return self.assign_in_swarm(ids, &mut candidates);
        }
        let min_load = MIN_FLOW_LOAD_FRACTION * self.bodies.peak_rate;
        let mut flow_count =
            self.peers.values().filter(|peer| self.compute_load(peer) > min_load).count();
        let common_count = self.count_runs_of_partial_peers(&candidates);
        for (id, _) in order {
            let previous_load = self.compute_load(&self.peers[&id]);
            let was_flowing = previous_load > min_load;
            if self.is_flow_limit_reached(flow_count - usize::from(was_flowing)) {
                continue;
            }
            if !was_flowing && flow_count >= MAX_FLOW_COUNT {
                self.bodies.flow_wait_at = Some(self.now);
                continue;
            }
            let choose = |this: &mut Self, candidates: &[Candidate]| {
                let rare = this.choose_run(id, &candidates[common_count..]);
                let index = rare.map(|index| common_count + index);
                index.or_else(|| (common_count > 0).then(|| this.choose_run(id, candidates))?)
            };
            if spare_load <= 0.0
                || !self.has_spare_flow()
                || self.fill_credit(id, &mut candidates, choose)? == Outcome::OutOfMemory
            {
                break;
            }
            let load = self.compute_load(&self.peers[&id]);
            spare_load -= load - previous_load;
            flow_count += usize::from(!was_flowing && load > min_load);
        }
        Ok(())
    }

    /// Unwritten bytes at which no more bodies are requested.
    fn compute_write_queue_limit(&self, max_load: f64) -> f64 {
        let limit = MAX_WRITE_QUEUE_TIME * self.bodies.peak_rate;
        limit.min(self.memory.budget().limit() as f64 / 4.0).max(MIN_WRITE_QUEUE_TIME * max_load)
    }

    /// Returns how many of the first candidates to leave to peers that lack the last one, such as
    /// lagging peers and those on a fork. They are useful only until those runs are taken.
    fn count_runs_of_partial_peers(&self, candidates: &[Candidate]) -> usize {
        let [first, .., last] = candidates else { return 0 };
        let min_rate = self.chain.max_body_length() as f64 / MAX_PARTIAL_TRANSFER_TIME;
        let partial_peers = self.peers.values().filter(|peer| {
            peer.link.get_rate() > min_rate
                && self.is_proven_source(peer)
                && peer.holds(first.run)
                && !peer.holds(last.run)
        });
        let (rate, count) = partial_peers.fold((0.0, usize::MAX), |(rate, count), peer| {
            let held_count = candidates.partition_point(|candidate| peer.holds(candidate.run));
            (rate + peer.link.get_rate(), count.min(held_count))
        });
        if rate > MIN_PARTIAL_RATE_FRACTION * self.bodies.peak_rate { count } else { 0 }
    }

    /// While memory or flows are short, only the first peers get requests, and a faster one that was
    /// measured on a busy link would never be found. So one long-idle peer at a time goes first.
    fn prioritize_probe(&mut self, order: &mut [(PeerId, f64)]) {
        let wait_times = [self.bodies.memory_wait_at, self.bodies.flow_wait_at];
        let is_selective = wait_times.into_iter().flatten().any(|at| self.now - at < 1.0);
        let probed = self.bodies.probed_peer.and_then(|id| self.peers.get(&id));
        if !is_selective
            || probed.is_some_and(|peer| {
                peer.is_sending_bodies(self.now)
                    && self.now - self.bodies.probed_at < MAX_PROBE_TIME
            })
        {
            return;
        }
        let is_stale = |peer: &Peer| {
            let max_idle_time = (0.75 * (self.now - peer.connected_at)).min(MAX_ESTIMATE_AGE);
            peer.failure_count == 0
                && peer.body_requests.is_empty()
                && self.now - peer.link.active_at > max_idle_time
        };
        if let Some(index) = order.iter().position(|(id, _)| is_stale(&self.peers[id])) {
            (self.bodies.probed_peer, self.bodies.probed_at) = (Some(order[index].0), self.now);
            order[..=index].rotate_right(1);
        }
    }

    /// Requests the runs that `choose` returns until the peer's credit is used.
    pub(super) fn fill_credit(
        &mut self,
        id: PeerId,
        candidates: &mut [Candidate],
        choose: impl Fn(&mut Self, &[Candidate]) -> Option<usize>,
    ) -> Result<Outcome> {
        while self.has_credit(&self.peers[&id]) {
            let Some(index) = choose(self, candidates) else { break };
            let peer = &self.peers[&id];
            let share = match (peer.failure_count, peer.verified_bytes) {
                (0 | 1, 1..) => None,
                (0, 0) => Some(self.memory.get_share(MemoryClass::UnprovenBody).clone()),
                _ => Some(self.memory.get_share(MemoryClass::SuspectBody).clone()),
            };
            let budget = share.clone().unwrap_or_else(|| self.memory.budget().clone());
            let first_height = candidates[index].run.first_height;
            if self.request_run(id, first_height, &budget, self.get_headroom())? {
                candidates[index].is_taken = true;
            } else if share.is_none() {
                self.bodies.memory_wait_at = Some(self.now);
                return Ok(Outcome::OutOfMemory);
            } else {
                break;
            }
        }
        Ok(Outcome::Continue)
    }

    /// Returns the queued runs within the staging quota, and the bytes waiting to be written.
    fn collect_candidates(&self) -> (Vec<Candidate>, f64) {
        let mut clock = self.start_due_clock();
        let head_height = self.get_head_run().map_or(0, |run| run.first_height);
        // Blocks that cannot be committed yet must not slow down the last ones that can.
        let limit = self.limit.unheld_height();
        let max_height = if head_height <= limit { limit } else { u64::MAX };
        let max_height = max_height.min(self.get_quota_height());
        let (mut candidates, mut unwritten_bytes) = (Vec::with_capacity(MAX_CANDIDATE_COUNT), 0.0);
        for slot in self.window.slots.range(..=max_height).map(|(_, slot)| slot) {
            let length = self.window.estimate_length(slot);
            let due = clock.advance(length);
            if slot.is_verified {
                unwritten_bytes += length;
            } else if slot.is_queued() {
                let (run, has_failed) = (slot.run, slot.has_failed());
                candidates.push(Candidate { run, length, due, has_failed, is_taken: false });
                if candidates.len() == MAX_CANDIDATE_COUNT {
                    break;
                }
            }
        }
        (candidates, unwritten_bytes)
    }

    /// Whether `run`, which has `length` bytes, is above the commit limit and would keep `peer` from
    /// sending headers for longer than [`MAX_HEADER_DELAY`].
    pub(super) fn would_delay_headers(&self, peer: &Peer, run: Run, length: f64) -> bool {
        let link = &peer.link;
        // A claim may be queued behind the last reply.
        let is_idle =
            || link.get_request_count() == 0 && self.now - link.active_at > link.round_trip;
        run.first_height > self.limit.unheld_height()
            && link.get_backlog() + length > MAX_HEADER_DELAY * link.get_rate()
            && (peer.owes_headers || !is_idle())
    }

    pub(super) fn is_available(&self, id: PeerId, peer: &Peer, candidate: &Candidate) -> bool {
        let admits = |slot: &Slot| slot.admits(self.now, id);
        !candidate.is_taken
            && peer.holds(candidate.run)
            && !self.would_delay_headers(peer, candidate.run, candidate.length)
            && (!candidate.has_failed || admits(&self.window.slots[&candidate.run.first_height]))
    }

    /// Returns the index of the run with the least laxity that the peer can deliver in time.
    pub(super) fn choose_run(&self, id: PeerId, candidates: &[Candidate]) -> Option<usize> {
        let peer = &self.peers[&id];
        let (start, rate) = (peer.estimate_new_arrival(self.now, 0.0), peer.link.get_rate());
        // No run is too urgent for a peer that is about as fast as the best one that holds it.
        let typical_length = self.window.mean_length;
        let estimate = |peer: &Peer| peer.estimate_new_arrival(self.now, typical_length);
        let first = candidates.iter().find(|candidate| self.is_available(id, peer, candidate))?;
        let rivals = self.peers.iter().filter(|(id, p)| self.is_available(**id, p, first));
        let best =
            rivals.map(|(_, peer)| peer).min_by(|a, b| estimate(a).total_cmp(&estimate(b)))?;
        let (best_start, best_rate) =
            (best.estimate_new_arrival(self.now, 0.0), best.link.get_rate());
        let max_lead = ARRIVAL_MARGIN * (start + self.chain.max_body_length() as f64 / rate);
        let mut choice: Option<(usize, Seconds)> = None;
        for (index, candidate) in candidates.iter().enumerate() {
            if choice.is_some_and(|(_, laxity)| candidate.due - max_lead > laxity) {
                break;
            }
            let arrival = start + candidate.length / rate;
            let best_arrival = best_start + candidate.length / best_rate;
            let laxity = candidate.due - ARRIVAL_MARGIN * arrival;
            if (laxity >= -ASSIGNMENT_SLACK || arrival <= 1.25 * best_arrival)
                && choice.is_none_or(|(_, least)| laxity < least)
                && self.is_available(id, peer, candidate)
            {
                choice = Some((index, laxity));
            }
        }
        choice.map(|(index, _)| index).or_else(|| self.choose_farthest_run(id, candidates))
    }

    /// Returns the index of the farthest run for a peer that is too late for every candidate, if
    /// it is due for a probe or only its record makes it late.
    fn choose_farthest_run(&self, id: PeerId, candidates: &[Candidate]) -> Option<usize> {
        let (peer, link) = (&self.peers[&id], &self.peers[&id].link);
        let is_probe = link.get_request_count() == 0 && self.now - link.active_at > PROBE_INTERVAL;
        // On a fast link, all candidates are due sooner than one timeout adds to an estimate.
        let is_forgiven = peer.is_reliable() && self.bodies.has_more_candidates;
        if !is_probe && !is_forgiven {
            return None;
        }
        let index = candidates.iter().rposition(|it| self.is_available(id, peer, it))?;
        let Candidate { length, due, .. } = candidates[index];
        let arrival = link.estimate_start(self.now) + length / link.get_rate();
        (due > ASSIGNMENT_SLACK && (is_probe || ARRIVAL_MARGIN * arrival < due)).then_some(index)
    }
}
