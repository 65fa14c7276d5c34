//! Duplicates the requests that would make the executor wait.

use super::Coordinator;
use super::bodies::Failure;
use crate::meter::Seconds;
use crate::peer::Peer;
use crate::tree::Result;
use crate::window::{Attempt, Slot};
use crate::wire::MAX_PIPELINED_REQUESTS;
use crate::{PeerId, Run, Storage};

const RESCUE_INTERVAL: Seconds = 0.01;
/// How much later than due a run may be expected before it is duplicated. Lower values shorten
/// the longest commit gap and raise the redundant bytes. The head run's age counts against it, so
/// that a duplicate to another liar does not start the wait again.
const RESCUE_SLACK: Seconds = 1.0;
/// A run that is due, or a request that completes, within this time counts as imminent.
const IMMINENT_TIME: Seconds = 0.5;
/// In a swarm, only the head run is rescued: after the first delay from relays, and after the
/// second from any peer. Sooner, and every node would fetch it from the sources.
const SWARM_RELAY_DELAY: Seconds = 0.5;
const SWARM_SOURCE_DELAY: Seconds = 6.0;
/// The head run fans out in a swarm only if it would otherwise take longer than this in total.
const SWARM_MAX_WAIT: Seconds = 15.0;
/// The head block's fan-out doubles at this interval, so 49 stallers cost about 3 s in total.
const DOUBLING_INTERVAL: Seconds = 0.4;
/// Most requests in flight for a run that is not the head.
const MAX_DISTANT_ATTEMPTS: usize = 3;
/// A run that is due later than this is not duplicated yet.
const RESCUE_HORIZON: Seconds = 1.5;
/// After this long, the head block also goes to peers whose estimates look no better.
const EXPLORATION_AGE: Seconds = 1.5;
/// After this long, it also goes to peers that have other requests.
const STARVATION_AGE: Seconds = 4.5;

/// How far the search for another peer goes, in increasing order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Search {
    /// Relays that are expected to finish sooner.
    FasterRelays,
    /// Peers that are expected to finish sooner.
    FasterPeers,
    /// Also idle peers, whatever their estimates.
    IdlePeers,
    AllPeers,
}

impl<S: Storage> Coordinator<S> {
    /// Time until the attempt completes. An overdue one is trusted less, however close it seems,
    /// and least if the peer answers later requests instead.
    pub(super) fn estimate_attempt(&self, attempt: &Attempt) -> Seconds {
        let link = &self.peers[&attempt.peer].link;
        // If the total rate has fallen too, the silence is probably the local link's. In a swarm,
        // replies wait for other nodes' uploads.
        if link.is_withheld(self.now, attempt.id)
            && self.download_meter.get_rate(self.now) > 0.5 * self.bodies.peak_rate
            && !self.is_in_swarm()
        {
            return f64::INFINITY;
        }
        let arrival = link.estimate_arrival(self.now, attempt.id);
        let overdue_factor = if link.is_overtaken(attempt.id) { 4.0 } else { 1.0 };
        let delay = overdue_factor * (self.now - attempt.expected_at);
        if arrival == 0.0 { 0.0 } else { arrival.max(delay) }
    }

    /// Time until the first attempt for the slot completes; infinite if it has none.
    pub(super) fn estimate_slot(&self, slot: &Slot) -> Seconds {
        let arrivals = slot.attempts.iter().map(|attempt| self.estimate_attempt(attempt));
        if slot.is_verified { 0.0 } else { arrivals.fold(f64::INFINITY, f64::min) }
    }

    pub(super) fn rescue_late_runs(&mut self) -> Result<()> {
        self.update_quota_height();
        let head = self.get_head_run();
        let head_height = head.map_or(0, |run| run.first_height);
        if head_height != self.bodies.head_height {
            (self.bodies.head_height, self.bodies.head_since) = (head_height, self.now);
        }
        // A starved head run must reach a new peer before this pass gives it another run.
        let is_starved = head.is_some() && self.now - self.bodies.head_since > STARVATION_AGE;
        if self.now - self.bodies.rescued_at < RESCUE_INTERVAL && !is_starved {
            return Ok(());
        }
        self.bodies.rescued_at = self.now;
        self.advance_head_deadlines();
        if self.is_in_swarm() {
            let head = head.filter(|head| head.first_height <= self.get_quota_height());
            return head.map_or(Ok(()), |head| self.rescue_in_swarm(head));
        }
        let mut clock = self.start_due_clock();
        let (mut late_runs, mut max_late_length) = (Vec::new(), 0.0);
        for slot in
            self.window.slots.range(..=self.limit.unheld_height().max(head_height)).map(|s| s.1)
        {
            let due = clock.advance(self.window.estimate_length(slot));
            let is_head = Some(slot.run) == head;
            let is_late = if slot.is_queued() {
                is_head || (slot.has_failed() && due < IMMINENT_TIME)
            } else {
                let age = if is_head { self.now - self.bodies.head_since } else { 0.0 };
                self.estimate_slot(slot) > due.min(RESCUE_HORIZON) + (RESCUE_SLACK - age).max(0.0)
            };
            if is_late {
                late_runs.push(slot.run);
                max_late_length = self.window.estimate_length(slot).max(max_late_length);
            }
            if due > RESCUE_HORIZON && slot.run.first_height >= head_height {
                break;
            }
        }
        self.limit_flows_for_late_run(max_late_length);
        let quota_height = self.get_quota_height();
        for run in late_runs.into_iter().filter(|run| run.first_height <= quota_height) {
            if Some(run) == head {
                while self.fan_out_head(run, self.bodies.head_since)? {}
            } else {
                while self.add_attempt(run, MAX_DISTANT_ATTEMPTS, Search::FasterPeers)? {}
            }
        }
        self.control_congestion();
        Ok(())
    }

    /// Lowers `expected_at` of the head run's attempts as their estimates fall. Otherwise a reply
    /// that always looks imminent would become overdue only after its first estimate, of any length.
    fn advance_head_deadlines(&mut self) {
        let Some(slot) = self.window.slots.get_mut(&self.bodies.head_height) else { return };
        for attempt in &mut slot.attempts {
            let arrival = self.peers[&attempt.peer].link.estimate_arrival(self.now, attempt.id);
            attempt.expected_at = attempt.expected_at.min(self.now + 2.0 * arrival + RESCUE_SLACK);
        }
    }

    fn rescue_in_swarm(&mut self, head: Run) -> Result<()> {
        let age = self.now - self.bodies.head_since;
        let remaining = self.estimate_slot(&self.window.slots[&head.first_height]);
        if age > SWARM_SOURCE_DELAY && age + remaining > SWARM_MAX_WAIT {
            // Copies that are being sent cannot be cancelled. Dozens of them would fill the link
            // and make the next head late as well, so they grow by one a second.
            let fan_out_age = age - SWARM_SOURCE_DELAY;
            while (self.count_reliable_attempts(head) as f64) < 2.0 + fan_out_age
                && self.fan_out_head(head, self.now - fan_out_age)?
            {}
        } else if age > SWARM_RELAY_DELAY && remaining > SWARM_SOURCE_DELAY {
            self.add_attempt(head, MAX_DISTANT_ATTEMPTS, Search::FasterRelays)?;
        }
        if age > 2.0 * SWARM_SOURCE_DELAY {
            self.control_congestion();
        }
        Ok(())
    }

    /// Attempts on peers that have delivered before and are sending now.
    fn count_reliable_attempts(&self, run: Run) -> usize {
        let attempts =
            self.window.slots.get(&run.first_height).into_iter().flat_map(|slot| &slot.attempts);
        let peers = attempts.map(|attempt| &self.peers[&attempt.peer]);
        peers.filter(|peer| peer.is_reliable() && self.is_flowing(peer)).count()
    }

    /// Adds an attempt for the head run, which has been late since `late_at`. Returns whether it
    /// did. The number of attempts and the set of eligible peers grow with the delay.
    fn fan_out_head(&mut self, head: Run, late_at: Seconds) -> Result<bool> {
        let Some(slot) = self.window.slots.get(&head.first_height) else { return Ok(false) };
        let age = self.now - late_at.max(slot.requested_at.unwrap_or(self.now));
        // The estimate of a reply that has not started is unconfirmed: if it counted, each new
        // staller would postpone the next request, and they would be tried in turn.
        let is_arriving = |attempt: &Attempt| {
            let link = &self.peers[&attempt.peer].link;
            // A full link makes an honest reply overdue too, so at first only its rate counts.
            let arrival = if age <= STARVATION_AGE {
                link.estimate_arrival(self.now, attempt.id)
            } else {
                self.estimate_attempt(attempt)
            };
            link.is_delivering(self.now, attempt.id, DOUBLING_INTERVAL)
                && arrival <= EXPLORATION_AGE
        };
        let is_imminent = self.estimate_slot(slot) == 0.0 || slot.attempts.iter().any(is_arriving);
        let search = if is_imminent || age <= EXPLORATION_AGE {
            Search::FasterPeers
        } else if age <= STARVATION_AGE {
            Search::IdlePeers
        } else {
            Search::AllPeers
        };
        let max_count = (1.0 + age / DOUBLING_INTERVAL).exp2() as usize;
        self.add_attempt(head, max_count.max(MAX_DISTANT_ATTEMPTS), search)
    }

    /// Whether `slot` may have one more attempt, up to `max_count`.
    fn has_attempt_room(&self, slot: &Slot, max_count: usize, is_head: bool) -> bool {
        if slot.attempts.is_empty() {
            return is_head || self.has_spare_flow();
        }
        // While the local link is the limit, a duplicate only halves the rate of the first copy.
        let is_sending = |attempt: &Attempt| self.peers[&attempt.peer].link.is_sending(self.now);
        slot.attempts.len() < max_count
            && !(self.congestion.is_link_limited() && slot.attempts.iter().any(is_sending))
            && self.has_spare_flow()
            && !self.config.policy.timeouts_only
    }

    /// Returns the peer within `search` that should get the next attempt, regardless of credit.
    fn choose_peer(&self, slot: &Slot, search: Search, is_head: bool) -> Option<PeerId> {
        let (length, current) = (self.window.estimate_length(slot), self.estimate_slot(slot));
        let holders = self.peers.iter().filter(|(id, peer)| {
            peer.holds(slot.run)
                && slot.admits(self.now, **id)
                && !self.would_delay_headers(peer, slot.run, length)
                && self.has_queue_room(peer, is_head)
                && (peer.resume_at <= self.now || peer.failure_count > 0)
        });
        let offers = holders.filter_map(|(id, peer)| {
            let arrival = peer.estimate_new_arrival(self.now, length);
            let is_faster = 1.5 * arrival + 0.05 < current;
            let is_eligible = match search {
                Search::FasterRelays => is_faster && self.is_relay(peer),
                Search::FasterPeers => is_faster,
                Search::IdlePeers => is_faster || peer.link.get_request_count() == 0,
                Search::AllPeers => true,
            };
            // Liars that refuse or reconnect keep good estimates. With memory for few attempts they
            // would exclude a distant peer, so refusers go last and unfailed peers first, by age.
            let has_refused = search >= Search::IdlePeers && slot.was_refused_by(*id);
            let turn =
                if search == Search::AllPeers && peer.failure_count == 0 { id.0 } else { u64::MAX };
            is_eligible.then_some(((has_refused, turn), arrival, *id))
        });
        offers.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|(.., id)| id)
    }

    /// Requests a late run from one more peer. Returns whether it did.
    fn add_attempt(&mut self, run: Run, max_count: usize, search: Search) -> Result<bool> {
        let is_head = self.get_head_run().is_some_and(|it| it.first_height == run.first_height);
        let slot = self.window.slots.get(&run.first_height);
        let Some(slot) = slot.filter(|slot| self.has_attempt_room(slot, max_count, is_head)) else {
            return Ok(false);
        };
        // An earlier attempt may have split the run.
        let run = slot.run;
        let Some(id) = self.choose_peer(slot, search, is_head) else {
            if is_head && slot.is_queued() {
                self.split_unheld_run(run)?;
            }
            return Ok(false);
        };
        // Duplicates leave the reserve to the executor, which frees memory.
        let headroom = if is_head && slot.attempts.is_empty() { 0 } else { self.get_headroom() };
        if self.request_run(id, run.first_height, &self.memory.budget().clone(), headroom)? {
            return Ok(true);
        }
        if is_head {
            self.revoke_reservations(run);
        }
        Ok(false)
    }

    /// Whether a request beyond its credit may go to `peer`. Only the head run joins a long queue,
    /// and room remains for header requests.
    fn has_queue_room(&self, peer: &Peer, is_head: bool) -> bool {
        let link = &peer.link;
        link.get_request_count() < MAX_PIPELINED_REQUESTS / 8 * if is_head { 7 } else { 6 }
            && (is_head || link.estimate_start(self.now) < link.round_trip + RESCUE_HORIZON)
    }

    /// Splits a run of which peers hold only the first blocks.
    fn split_unheld_run(&mut self, run: Run) -> Result<()> {
        let first = Run { last: crate::BlockId { height: run.first_height, ..run.last }, ..run };
        let ends = self.peers.values().filter(|peer| peer.holds(first)).map(|peer| {
            let contiguous_height = peer.claim.last_body_height.unwrap_or(u64::MAX);
            contiguous_height.min(peer.common_height).max(run.first_height)
        });
        match ends.filter(|end| *end < run.last.height).max() {
            Some(end) => self.split_run(run, end + 1),
            None => Ok(()),
        }
    }

    /// Frees memory for the head run: first from the farthest requests, then from its own slowest.
    fn revoke_reservations(&mut self, head: Run) {
        // The driver frees memory asynchronously.
        if self.now - self.bodies.revoked_at < 5.0 * RESCUE_INTERVAL {
            return;
        }
        self.bodies.revoked_at = self.now;
        let slot = &self.window.slots[&head.first_height];
        let max_length = self.chain.max_body_length();
        let capacity = self.compute_reservation(head, slot.length.unwrap_or(max_length));
        let mut needed =
            (capacity + self.get_headroom()) as f64 - self.memory.budget().available() as f64;
        let mut revoked: Vec<(PeerId, _)> = Vec::new();
        for other in self.window.slots.values().rev().filter(|other| other.run != head) {
            for attempt in &other.attempts {
                // A request that is about to complete frees its memory sooner by completing.
                if needed > 0.0 && self.estimate_attempt(attempt) > IMMINENT_TIME {
                    needed -= self.window.get_reserved_length(other, max_length) as f64;
                    revoked.push((attempt.peer, attempt.id));
                }
            }
        }
        let is_tried = |attempt: &&Attempt| {
            self.now - attempt.sent_at
                > DOUBLING_INTERVAL + self.peers[&attempt.peer].link.round_trip
        };
        let mut tried: Vec<_> = slot.attempts.iter().filter(is_tried).copied().collect();
        tried.sort_by(|left, right| {
            self.estimate_attempt(left).total_cmp(&self.estimate_attempt(right))
        });
        let slowest =
            if revoked.is_empty() { tried.split_off(tried.len().min(1)) } else { Vec::new() };
        for (id, request) in revoked {
            self.withdraw_attempt(id, request);
        }
        for attempt in slowest {
            self.fail_body_request(attempt.peer, attempt.id, Failure::Timeout);
        }
    }
}
