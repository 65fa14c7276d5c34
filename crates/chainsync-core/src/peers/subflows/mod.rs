//! Decides how many subflows each peer is asked for. See `journal/subflows.md`.
//!
//! Nothing that a receiver sees tells a full link from a full TCP window, so the controller tries:
//! it requests subflows, and keeps them only if the node then stores bodies faster. From then
//! on the count follows the peer's rate, because far more windows than it needs overflow a queue.
//!
//! A trial needs a baseline. Measuring one takes seconds, so a node with few, distant peers first
//! makes an *early* trial, against what their default socket buffers could carry at most.

mod history;
mod path;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;

use history::{HISTORY_LENGTH, RateHistory};
use path::{Path, RATE_PER_SUBFLOW, is_buffer_limited, limit_count};

use super::{Peer, PeerTable};
use crate::PeerId;
use crate::meter::Seconds;
use crate::wire::{Features, MAX_SUBFLOW_COUNT, Message, SubflowMessage};

/// On a shorter path, one connection with default buffers carries over 5 Gbit/s.
const MIN_ROUND_TRIP: Seconds = 0.004;
/// The bytes per round trip that Linux's default send buffer allows.
const DEFAULT_WINDOW: f64 = 3e6;
/// Peers that such buffers limit get enough windows for this rate in all.
const ASSUMED_LINK_RATE: f64 = 1.25e9;
/// Peers are checked for an early trial at this interval, which is about one doubling of slow start.
const CHECK_INTERVAL: Seconds = 0.05;
/// The first count in a measured trial, and the same after a failed trial, which may have had too many.
const INITIAL_COUNT: usize = 8;
const RETRY_COUNT: usize = 3;
/// Rates are sampled once in this many round trips, within the following bounds.
const PERIOD_ROUND_TRIPS: f64 = 3.0;
const MIN_PERIOD: Seconds = 0.5;
const MAX_PERIOD: Seconds = 1.5;
/// The length of a trial. The handshakes and slow start take the periods before the history.
const TRIAL_PERIOD_COUNT: usize = 3 + HISTORY_LENGTH;
/// An early trial may start before the first body, so it goes on while the rate is not level.
const MAX_EARLY_PERIOD_COUNT: usize = 3 * TRIAL_PERIOD_COUNT;
/// A rate that rises by more than this factor from one period to the next is in slow start.
const MAX_STEADY_GROWTH: f64 = 1.25;
/// Subflows deepen a peer's credit, so a trial needs free memory for this much time at its rate.
/// Otherwise it displaces the executor's cache.
const TRIAL_MEMORY_TIME: Seconds = 1.0;
/// A trial covers peers with about this rate in all. On a full link, deeper credits only reorder
/// the bodies, which then cost memory and reads.
const MAX_TRIAL_RATE: f64 = 250e6;
/// Subflows must raise the rate by this factor.
const MIN_GAIN: f64 = 1.1;
/// The delay after a trial doubles with each one that fails.
const MIN_TRIAL_DELAY: Seconds = 10.0;
const MAX_TRIAL_DELAY: Seconds = 300.0;
/// Subflows may have broken a connection that ends this soon after they were requested.
const MIN_LIFETIME: Seconds = 60.0;
/// The delay ends once the rate leaves these multiples of what it was, as after a reconnect.
const UNCHANGED_RATE_RATIOS: Range<f64> = 0.6..1.25;

/// Consecutive failures, and the time until which they delay the next trial.
#[derive(Clone, Copy, Debug, Default)]
struct Backoff {
    failure_count: i32,
    end: Seconds,
}

impl Backoff {
    fn restart(&mut self, now: Seconds, has_failed: bool) {
        self.failure_count = if has_failed { self.failure_count.saturating_add(1) } else { 0 };
        self.end = now + (MIN_TRIAL_DELAY * 2f64.powi(self.failure_count)).min(MAX_TRIAL_DELAY);
    }
}

#[derive(Debug)]
struct Trial {
    period_count: usize,
    /// The node's rate before it, or `None` for an early trial.
    baseline_rate: Option<f64>,
}

#[derive(Debug)]
pub(crate) struct SubflowController {
    /// For all peers together.
    max_count: usize,
    checked_at: Seconds,
    sampled_at: Seconds,
    period: Seconds,
    history: RateHistory,
    paths: BTreeMap<PeerId, Path>,
    trial: Option<Trial>,
    /// When the history no longer includes the subflows of a failed early trial.
    baseline_at: Seconds,
    /// After trials without a gain.
    backoff: Backoff,
    /// After connections to an address that ended while their subflows were new.
    address_backoffs: BTreeMap<SocketAddr, Backoff>,
    /// The higher of the rates before and at the end of the last trial.
    tried_rate: f64,
}

fn can_have_subflows(peer: &Peer) -> bool {
    !peer.is_inbound()
        && peer.capabilities().features.contains(Features::SUBFLOWS)
        && peer.link().round_trip >= MIN_ROUND_TRIP
}

/// Returns the highest rate of `peers` with one connection each and default buffers.
fn compute_window_rate<'a>(peers: impl IntoIterator<Item = &'a Peer>) -> f64 {
    peers.into_iter().map(|peer| DEFAULT_WINDOW / peer.link().round_trip.max(MIN_ROUND_TRIP)).sum()
}

fn iter_outbound(peers: &PeerTable) -> impl Iterator<Item = &Peer> {
    peers.values().filter(|peer| !peer.is_inbound())
}

impl SubflowController {
    pub(crate) fn new(max_count: usize) -> Self {
        Self {
            max_count,
            checked_at: 0.0,
            sampled_at: 0.0,
            period: MIN_PERIOD,
            history: RateHistory::default(),
            paths: BTreeMap::new(),
            trial: None,
            baseline_at: 0.0,
            backoff: Backoff::default(),
            address_backoffs: BTreeMap::new(),
            tried_rate: 0.0,
        }
    }

    /// Whether [`SubflowController::update`] is to be called.
    pub(crate) fn is_due(&self, now: Seconds) -> bool {
        now >= self.checked_at + CHECK_INTERVAL
    }

    /// `stored_bytes` counts the distinct verified bodies. `is_peer_limited` is whether neither the
    /// link nor anything local is known to limit the download. `free_bytes` is the unreserved budget.
    pub(crate) fn update(
        &mut self,
        now: Seconds,
        peers: &mut PeerTable,
        stored_bytes: u64,
        is_peer_limited: bool,
        free_bytes: usize,
    ) {
        self.checked_at = now;
        self.remove_closed_paths(now, peers);
        if now >= self.sampled_at + self.period {
            self.sample_rates(now, peers, stored_bytes);
            self.advance_trial(now, peers);
            if self.trial.is_none() {
                self.resize_paths(peers, is_peer_limited);
                // A steady rate that windows limit can be mistaken for a full link.
                if is_peer_limited || now > self.backoff.end + MAX_TRIAL_DELAY {
                    self.start_trial(now, peers, free_bytes as f64);
                }
            }
        }
        if is_peer_limited {
            self.extend_early_trial(now, peers, free_bytes as f64);
        }
        for (&id, path) in &self.paths {
            if peers.get_mut(&id).is_some_and(|peer| peer.link_mut().set_subflow_count(path.count))
            {
                tracing::debug!(address = %peers[&id].address(), path.count, "requesting subflows");
                peers.send(id, Message::Subflow(SubflowMessage::Request(path.count as u8)));
            }
        }
    }

    /// A middlebox may break subflows and spare the first connection, so their failure is remembered.
    fn remove_closed_paths(&mut self, now: Seconds, peers: &PeerTable) {
        self.address_backoffs.retain(|_, backoff| now < backoff.end + MAX_TRIAL_DELAY);
        self.paths.retain(|id, path| {
            let peer = peers.get(id);
            if peer.is_some_and(|peer| path.count == 0 && !peer.link().has_subflows()) {
                path.opening = None;
            } else if let (None, Some((address, opened_at))) = (peer, path.opening)
                && now < opened_at + MIN_LIFETIME
            {
                self.address_backoffs.entry(address).or_default().restart(now, true);
            }
            peer.is_some()
        });
    }

    fn sample_rates(&mut self, now: Seconds, peers: &PeerTable, stored_bytes: u64) {
        let period = now - std::mem::replace(&mut self.sampled_at, now);
        self.history.add_period(stored_bytes, period);
        let mut round_trip: Seconds = 0.0;
        for (id, peer) in peers.iter() {
            if can_have_subflows(peer) || self.paths.contains_key(id) {
                let path = self.paths.entry(*id).or_default();
                path.add_period(peer.link().received_bytes, period);
                if path.history.rates[0] >= RATE_PER_SUBFLOW {
                    round_trip = round_trip.max(peer.link().round_trip);
                }
            }
        }
        self.period = (PERIOD_ROUND_TRIPS * round_trip).clamp(MIN_PERIOD, MAX_PERIOD);
    }

    /// Returns an equal part of the free subflows for each of `peer_count` peers.
    fn compute_share(&self, peer_count: usize) -> usize {
        let used_count: usize = self.paths.values().map(|path| path.count).sum();
        (self.max_count - used_count) / peer_count.max(1)
    }

    /// Returns the subflows for each peer that raise their default windows to [`ASSUMED_LINK_RATE`].
    fn compute_buffer_count(&self, peers: &PeerTable) -> usize {
        let count = (ASSUMED_LINK_RATE / compute_window_rate(iter_outbound(peers))) as usize;
        count.min(MAX_SUBFLOW_COUNT).min(self.max_count / iter_outbound(peers).count().max(1))
    }

    /// Adapts the count of each peer that has subflows to its rate.
    fn resize_paths(&mut self, peers: &PeerTable, may_grow: bool) {
        let buffer_count = self.compute_buffer_count(peers);
        let find_target = |(id, path): (&PeerId, &Path)| {
            (path.count > 0)
                .then(|| (*id, path.compute_target_count(peers[id].link(), buffer_count)))
        };
        let targets: Vec<_> = self.paths.iter().filter_map(find_target).collect();
        let growing_count = targets.iter().filter(|it| it.1 > self.paths[&it.0].count).count();
        let share = if may_grow { self.compute_share(growing_count) } else { 0 };
        for (id, count) in targets {
            self.paths.entry(id).and_modify(|path| path.count = count.min(path.count + share));
        }
    }

    /// Returns the factor by which the peers' rates have fallen below their estimates, as they do for
    /// seconds while loss shrinks the windows of slow start. Stored bytes are too bursty to show it.
    fn compute_trend(&self) -> f64 {
        let histories = self.paths.values().map(|path| path.history);
        histories.clone().map(|it| it.compute_recent_rate()).sum::<f64>()
            / histories.map(|it| it.estimate_rate()).sum::<f64>()
    }

    fn is_address_usable(&self, now: Seconds, peer: &Peer) -> bool {
        self.address_backoffs.get(&peer.address()).is_none_or(|backoff| now >= backoff.end)
    }

    /// Gives subflows to each new peer whose slow start is about to fill its send buffer. Their
    /// handshakes then overlap its last doublings.
    fn extend_early_trial(&mut self, now: Seconds, peers: &PeerTable, free_bytes: f64) {
        let max_count = self.compute_buffer_count(peers);
        if max_count < 2
            || TRIAL_MEMORY_TIME * compute_window_rate(iter_outbound(peers)) > free_bytes
            || self.backoff.failure_count > 0
            || self.trial.as_ref().is_some_and(|trial| trial.baseline_rate.is_some())
        {
            return;
        }
        for (id, peer) in peers.iter().filter(|(_, peer)| can_have_subflows(peer)) {
            let link = peer.link();
            if link.is_measured()
                && link.get_request_count() > 0
                && is_buffer_limited(link, link.get_recent_rate())
                && !self.paths.get(id).is_some_and(Path::has_been_tried)
                && self.is_address_usable(now, peer)
                && let count @ 2.. = max_count.min(self.compute_share(1))
            {
                let path = self.paths.entry(*id).or_default();
                path.start_trial(now, peer, count, compute_window_rate([peer]));
                self.trial = Some(Trial { period_count: 0, baseline_rate: None });
            }
        }
    }

    /// Gives subflows to the peers that have none and may gain. Those that loss limits wait until the
    /// node's rate is level, which takes longer than slow start.
    fn start_trial(&mut self, now: Seconds, peers: &PeerTable, free_bytes: f64) {
        let ([last_rate, previous_rate, ..], rate) =
            (self.history.rates, self.history.estimate_rate());
        let has_changed = !UNCHANGED_RATE_RATIOS.contains(&(rate / self.tried_rate));
        if now < self.baseline_at
            || (now < self.backoff.end && !has_changed)
            || last_rate >= MAX_STEADY_GROWTH * previous_rate
        {
            return;
        }
        let is_level = self.history.is_level();
        let is_candidate = |id: &PeerId, path: &Path| {
            let link = peers[id].link();
            path.count == 0
                && self.is_address_usable(now, &peers[id])
                && path.is_window_limited(link)
                && (is_level || is_buffer_limited(link, path.history.rates[0]))
        };
        let trend = self.compute_trend();
        let mut candidates: Vec<_> = (self.paths.iter().filter(|it| is_candidate(it.0, it.1)))
            .map(|(id, path)| (*id, trend * path.history.estimate_rate()))
            .collect();
        // The largest windows are the most likely to be at their limit.
        candidates.sort_by_key(|(id, rate)| Reverse((rate * peers[id].link().round_trip) as u64));
        let share = self.compute_share(candidates.len());
        let is_retry = self.backoff.failure_count == 1 && !has_changed;
        let max_count = share.min(if is_retry { RETRY_COUNT } else { INITIAL_COUNT });
        let mut trial_rate = 0.0;
        for (id, single_rate) in candidates {
            if let count @ 2.. = limit_count(max_count, single_rate)
                && trial_rate < MAX_TRIAL_RATE
                && TRIAL_MEMORY_TIME * (trial_rate + single_rate) <= free_bytes
            {
                trial_rate += single_rate;
                self.paths.entry(id).or_default().start_trial(now, &peers[&id], count, single_rate);
                self.trial = Some(Trial { period_count: 0, baseline_rate: Some(trend * rate) });
            }
        }
    }

    /// Closes the trial's subflows unless the node's rate has risen. The trial ends early if all of
    /// them are fully utilized.
    fn advance_trial(&mut self, now: Seconds, peers: &PeerTable) {
        let Some(trial) = &mut self.trial else { return };
        trial.period_count += 1;
        let rate = self.history.estimate_rate();
        let baseline_rate = trial.baseline_rate.unwrap_or_else(|| {
            compute_window_rate(peers.values().filter(|it| it.link().has_recent_payload(now)))
        });
        let has_gain = rate > MIN_GAIN * baseline_rate;
        let is_settled = |path: &Path| !path.is_on_trial || path.is_fully_utilized();
        let is_rising = trial.baseline_rate.is_none() && !has_gain && !self.history.is_level();
        if trial.period_count < if is_rising { MAX_EARLY_PERIOD_COUNT } else { TRIAL_PERIOD_COUNT }
            && !(has_gain && self.paths.values().all(is_settled))
        {
            return;
        }
        for path in self.paths.values_mut() {
            if std::mem::take(&mut path.is_on_trial) && !has_gain {
                path.count = 0;
            }
        }
        // An early trial also fails if packet loss keeps the windows below their default.
        if has_gain || trial.baseline_rate.is_some() {
            self.tried_rate = rate.max(baseline_rate);
            self.backoff.restart(now, !has_gain);
        } else {
            self.baseline_at = now + (HISTORY_LENGTH + 1) as f64 * self.period;
        }
        self.trial = None;
    }
}
