//! Keeps commits going when the node's own link is too slow to share between all peers.
//!
//! Fifty flows on a slow link each get a fiftieth of it, and the head block takes fifty times as
//! long as it must. From the inside that looks like fifty slow peers, so the coordinator runs an
//! experiment: it closes the other flows. If the total rate holds, the link was the limit.
//!
//! On a fast link only the largest bodies are too slow, and it is enough to let other flows end.

use super::Coordinator;
use crate::Storage;
use crate::link::Link;
use crate::meter::Seconds;
use crate::window::Attempt;

/// By this age the head block has been tried on every peer.
const SHEDDING_AGE: Seconds = 5.5;
/// Flows are closed only if the head block needs longer than this still.
const MAX_REMAINING_TIME: Seconds = 6.0;
/// While the link is the limit, the number of flows lets a body arrive in about this time.
const TARGET_TRANSFER_TIME: Seconds = 2.0;
/// A head block that is still far from complete after this long is tried on every peer again: the
/// remaining flow may be a liar's, or faster peers may have come back.
const MAX_EXCLUSIVE_TIME: Seconds = 9.0;
/// While the link is the limit, a head block that takes at most this long in total is left alone.
const MAX_HEAD_TIME: Seconds = 18.0;
/// A connection is replaced if the bodies queued before the head block would delay it beyond this
/// age, and by at least `MIN_QUEUE_DELAY`, which exceeds the cost of a reconnect.
const MAX_QUEUED_HEAD_TIME: Seconds = 22.0;
const MIN_QUEUE_DELAY: Seconds = 4.0;
/// Time between experiments, in which the head block is tried on every peer again.
const MIN_RETRY_DELAY: Seconds = 3.0;
/// The same after an experiment that showed that the peers are the limit.
const REFUTED_RETRY_DELAY: Seconds = 10.0;
/// Time for the rate to settle after flows were closed.
const SETTLING_TIME: Seconds = 2.0;

/// While a run is late on a full link, the number of flows lets it arrive by this age of the head
/// run, within the following bounds on its transfer time.
const TARGET_HEAD_TIME: Seconds = 1.2;
const MIN_LATE_TRANSFER_TIME: Seconds = 0.25;
const MAX_LATE_TRANSFER_TIME: Seconds = 0.8;
/// Fewer flows than this rarely fill a link, so a run that needs fewer gets no limit.
const MIN_LIMITED_FLOW_COUNT: f64 = 5.0;
/// The link counts as full if the sending peers have been this many times faster than they are.
const MIN_SLOWDOWN: f64 = 1.05;
/// The limit applies only while the total rate stays above this part of its maximum under it.
const MIN_RATE_FRACTION: f64 = 0.9;

/// A limit on the number of flows, which gives a late run a larger part of the link.
#[derive(Clone, Copy, Debug)]
pub(super) struct FlowLimit {
    flow_count: usize,
    /// The highest total rate since the limit was set.
    peak_rate: f64,
}

#[derive(Debug, Default)]
pub(super) struct State {
    /// The total rate when flows were last closed, while the link still seems to be the limit.
    link_rate: Option<f64>,
    shed_at: Seconds,
    /// No experiment starts before this time.
    retry_at: Seconds,
}

impl State {
    pub(super) fn is_link_limited(&self) -> bool {
        self.link_rate.is_some()
    }

    fn end_experiment(&mut self, retry_at: Seconds) {
        *self = Self { retry_at, ..Self::default() };
    }
}

impl<S: Storage> Coordinator<S> {
    fn get_max_flow_count(&self) -> f64 {
        let rate = self.download_meter.get_rate(self.now);
        let has_settled = self.now - self.congestion.shed_at > SETTLING_TIME;
        let min_count = if has_settled { 2.0 } else { 1.0 };
        (rate * TARGET_TRANSFER_TIME / self.window.mean_length.max(1.0)).max(min_count)
    }

    /// Whether another peer may start sending.
    pub(super) fn has_spare_flow(&self) -> bool {
        let flows = self.peers.values().filter(|peer| peer.is_sending_bodies(self.now));
        self.congestion.link_rate.is_none()
            || flows.count() as f64 + 1.0 <= self.get_max_flow_count()
    }

    /// Sets the flow limit for the longest late run, which has `length` bytes; 0 if there is none.
    pub(super) fn limit_flows_for_late_run(&mut self, length: f64) {
        let previous = self.bodies.flow_limit.take();
        if length == 0.0 {
            return;
        }
        let senders = self.peers.values().filter(|peer| peer.is_sending_bodies(self.now));
        let (rate, unshared_rate) = senders.fold((0.0, 0.0), |(rate, unshared_rate), peer| {
            let link = &peer.link;
            (rate + link.get_rate(), unshared_rate + link.peak_rate.max(link.get_rate()))
        });
        // At start the peers' rates are known sooner than the total.
        let max_flow_count = self.bodies.peak_rate.max(rate) * MAX_LATE_TRANSFER_TIME / length;
        if unshared_rate > MIN_SLOWDOWN * rate && max_flow_count > MIN_LIMITED_FLOW_COUNT {
            let time = TARGET_HEAD_TIME - (self.now - self.bodies.head_since);
            let time = time.clamp(MIN_LATE_TRANSFER_TIME, MAX_LATE_TRANSFER_TIME);
            let flow_count = self.bodies.peak_rate * time / length;
            let total_rate = self.download_meter.get_rate(self.now);
            self.bodies.flow_limit = Some(FlowLimit {
                flow_count: flow_count.max(MIN_LIMITED_FLOW_COUNT) as usize,
                peak_rate: previous.map_or(0.0, |limit| limit.peak_rate).max(total_rate),
            });
        }
    }

    /// Whether a peer must wait for a late run while `flow_count` others are sending.
    pub(super) fn is_flow_limit_reached(&self, flow_count: usize) -> bool {
        self.bodies.flow_limit.is_some_and(|limit| {
            flow_count >= limit.flow_count
                && self.download_meter.get_rate(self.now) > MIN_RATE_FRACTION * limit.peak_rate
        })
    }

    pub(super) fn control_congestion(&mut self) {
        self.shed_flows();
        self.close_blocked_connection();
    }

    /// Returns the head run's attempt that will finish first among those on peers that deliver
    /// bytes, and its remaining time. Returns `None` until the head has been tried on every peer.
    fn find_best_head_attempt(&self) -> Option<(Attempt, Seconds)> {
        let has_settled = self.now - self.congestion.shed_at > SETTLING_TIME;
        let is_due = has_settled && self.now - self.bodies.head_since > SHEDDING_AGE;
        let head = self.window.get_head(self.commit.get_consumed_height()).filter(|_| is_due)?;
        let is_active = |it: &&Attempt| self.peers[&it.peer].link.has_recent_payload(self.now);
        let attempts = head.attempts.iter().filter(is_active);
        let estimates = attempts.map(|attempt| (*attempt, self.estimate_attempt(attempt)));
        estimates.min_by(|left, right| left.1.total_cmp(&right.1))
    }

    /// Replies are ordered and cannot be cancelled once started, so only a new connection puts the
    /// head block before the bodies that a slow peer is still sending.
    fn close_blocked_connection(&mut self) {
        let Some((attempt, remaining)) = self.find_best_head_attempt() else { return };
        let peer = &self.peers[&attempt.peer];
        if !peer.is_inbound
            && self.now - self.bodies.head_since + remaining > MAX_QUEUED_HEAD_TIME
            && peer.link.estimate_queue_delay(attempt.id) > MIN_QUEUE_DELAY
        {
            self.close_unless_holding(attempt.peer, "closed to request the head block first");
        }
    }

    fn shed_flows(&mut self) {
        let rate = self.download_meter.get_rate(self.now);
        let has_settled = self.now - self.congestion.shed_at > SETTLING_TIME;
        if let Some(link_rate) = self.congestion.link_rate.filter(|_| has_settled) {
            let wait_time = self.now - self.congestion.shed_at.max(self.bodies.head_since);
            let head = self.window.get_head(self.commit.get_consumed_height());
            let remaining = head.map_or(0.0, |head| self.estimate_slot(head));
            if wait_time > MAX_EXCLUSIVE_TIME && remaining > (MAX_HEAD_TIME - wait_time).max(3.0) {
                self.congestion.end_experiment(self.now + MIN_RETRY_DELAY);
            } else if self.bodies.peak_rate < 0.5 * link_rate {
                self.congestion.end_experiment(self.now + REFUTED_RETRY_DELAY);
            } else if self.get_max_flow_count() > self.peers.len() as f64 {
                self.congestion.end_experiment(self.now + MIN_RETRY_DELAY);
            }
        }
        let is_due = self.now >= self.congestion.retry_at
            && (self.congestion.link_rate.is_none()
                || self.bodies.head_since > self.congestion.shed_at);
        let best = self.find_best_head_attempt().filter(|_| is_due);
        let Some((Attempt { peer: kept, .. }, remaining)) = best else { return };
        // Closing the second flow at every block would throw away half of the link.
        let max_remaining = match self.congestion.link_rate {
            Some(_) => MAX_REMAINING_TIME.max(MAX_HEAD_TIME - (self.now - self.bodies.head_since)),
            None => MAX_REMAINING_TIME,
        };
        if remaining < max_remaining || self.peers[&kept].link.get_rate() > 0.7 * rate {
            return;
        }
        // Flows on a full link have similar rates. A much faster one shows that the peer is slow.
        let max_rate = 20.0 * self.peers[&kept].link.get_rate();
        let is_faster =
            |link: &Link| link.has_recent_payload(self.now) && link.get_rate() > max_rate;
        if rate > max_rate && self.peers.values().any(|peer| is_faster(&peer.link)) {
            return;
        }
        tracing::info!(rate, "the head block is slow on every peer; closing the other transfers");
        self.congestion = State { link_rate: Some(rate), shed_at: self.now, retry_at: 0.0 };
        let others = self.peers.iter().filter(|(id, p)| **id != kept && p.link.get_backlog() > 0.0);
        for id in others.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close_unless_holding(id, "closed to free the local link");
        }
    }
}
