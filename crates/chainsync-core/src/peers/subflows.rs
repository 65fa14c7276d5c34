//! Decides how many subflows each peer is asked for. See `journal/subflows.md`.
//!
//! Nothing that a receiver sees tells a full link from a full TCP window, so the controller tries:
//! it requests subflows, and keeps them only if the node then stores bodies faster. From then
//! on the count follows the peer's rate, because far more windows than it needs overflow a queue.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;

use super::link::Link;
use super::{Peer, PeerTable};
use crate::PeerId;
use crate::meter::Seconds;
use crate::wire::{Features, MAX_SUBFLOW_COUNT, Message, SubflowMessage};

/// On a shorter path, one connection with default buffers carries over 5 Gbit/s.
const MIN_ROUND_TRIP: Seconds = 0.004;
/// A connection that carries fewer bytes per round trip is not limited by its window, unless over
/// 1% of its packets are lost.
const MIN_WINDOW: f64 = 16e3;
/// With more bytes per round trip, socket buffers are the likely limit, and a trial starts as soon
/// as slow start ends. Other peers wait until the node's rate is level, which takes longer.
const MIN_BUFFER_WINDOW: f64 = 1.5e6;
/// A peer that has requests for a smaller part of the time is not limited by its window.
const MIN_BUSY_FRACTION: f64 = 0.6;
/// A peer gets one subflow for each this many bytes per second that it delivers. Subflows finish
/// their writes together, so with more of them a slow peer would seem silent.
const RATE_PER_SUBFLOW: f64 = 50e3;
/// The first count of a peer, and the same after a failed trial, which may have had too many.
const INITIAL_COUNT: usize = 8;
const RETRY_COUNT: usize = 3;
/// The *utilization* is a subflow's rate over that of the single connection. The count aims at the
/// first value, and does not change by the following factors.
const TARGET_UTILIZATION: f64 = 0.25;
const IGNORED_COUNT_RATIOS: Range<f64> = 0.7..1.2;
/// Above this utilization, the windows are still the limit, and the count rises at once.
const FULL_UTILIZATION: f64 = 0.7;
/// Otherwise it follows an average over this time, because a lost packet pauses all subflows.
const MEAN_RATE_TIME: Seconds = 6.0;
/// Rates are sampled once in this many round trips, within the following bounds.
const PERIOD_ROUND_TRIPS: f64 = 3.0;
const MIN_PERIOD: Seconds = 0.5;
const MAX_PERIOD: Seconds = 1.5;
/// The periods that a rate is averaged over.
const HISTORY_LENGTH: usize = 4;
/// The longest trial. The handshakes and slow start take the periods before the history.
const TRIAL_PERIOD_COUNT: usize = 3 + HISTORY_LENGTH;
/// A rate that rises by more than this factor from one period to the next is in slow start.
const MAX_STEADY_GROWTH: f64 = 1.25;
/// Subflows deepen a peer's credit, so a trial needs free memory for this much time at its rate.
/// Otherwise it displaces the executor's cache.
const TRIAL_MEMORY_TIME: Seconds = 1.0;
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

/// The rates of a byte counter in the latest periods, newest first.
#[derive(Clone, Copy, Debug, Default)]
struct RateHistory {
    total_bytes: u64,
    rates: [f64; HISTORY_LENGTH],
}

impl RateHistory {
    fn add_period(&mut self, total_bytes: u64, period: Seconds) {
        self.rates.rotate_right(1);
        self.rates[0] = (total_bytes - self.total_bytes) as f64 / period;
        self.total_bytes = total_bytes;
    }

    /// Whether the later half of the history is about as fast as the earlier half.
    fn is_level(&self) -> bool {
        let [later, earlier] = [0, 2].map(|index| self.rates[index] + self.rates[index + 1]);
        later < MIN_GAIN * earlier
    }

    fn compute_recent_rate(&self) -> f64 {
        f64::midpoint(self.rates[0], self.rates[1])
    }

    /// The mean, or the recent rate if the rate has risen.
    fn estimate_rate(&self) -> f64 {
        let mean = self.rates.iter().sum::<f64>() / HISTORY_LENGTH as f64;
        mean.max(self.compute_recent_rate())
    }
}

#[derive(Debug, Default)]
struct Path {
    history: RateHistory,
    count: usize,
    /// The peer's rate before it had subflows.
    single_rate: f64,
    mean_rate: f64,
    /// Whether its subflows are those of the current trial.
    is_on_trial: bool,
    /// The peer's address and the time of the request, until its subflows are closed.
    opening: Option<(SocketAddr, Seconds)>,
}

impl Path {
    fn add_period(&mut self, total_bytes: u64, period: Seconds) {
        self.history.add_period(total_bytes, period);
        let weight = 1.0 - (-period / MEAN_RATE_TIME).exp();
        self.mean_rate += weight * (self.history.rates[0] - self.mean_rate);
        if self.is_on_trial || self.is_fully_utilized() {
            self.mean_rate = self.history.estimate_rate();
        }
    }

    /// Whether both of the last two periods were, so that one burst does not count.
    fn is_fully_utilized(&self) -> bool {
        let rate = self.history.rates[0].min(self.history.rates[1]);
        self.count > 0 && rate >= FULL_UTILIZATION * self.count as f64 * self.single_rate
    }

    /// Returns the count that the rate of a peer with subflows calls for.
    fn compute_target_count(&self, link: &Link) -> usize {
        let speedup = self.mean_rate / self.single_rate;
        let count = (speedup / TARGET_UTILIZATION).ceil();
        if speedup < MIN_GAIN || !link.has_subflows() {
            0
        } else if IGNORED_COUNT_RATIOS.contains(&(count / self.count as f64)) {
            self.count
        } else {
            limit_count(count as usize, self.mean_rate)
        }
    }

    /// Whether the window of a peer without subflows may be its limit.
    fn is_window_limited(&self, link: &Link) -> bool {
        let rate = self.history.estimate_rate();
        rate * link.round_trip >= MIN_WINDOW && rate >= MIN_BUSY_FRACTION * link.get_rate()
    }
}

/// Returns how many of `count` subflows a peer that delivers `rate` may have.
fn limit_count(count: usize, rate: f64) -> usize {
    count.min(MAX_SUBFLOW_COUNT).min((rate / RATE_PER_SUBFLOW) as usize)
}

#[derive(Debug)]
struct Trial {
    period_count: usize,
    /// The node's rate before it.
    baseline_rate: f64,
}

#[derive(Debug)]
pub(crate) struct SubflowController {
    /// For all peers together.
    max_count: usize,
    sampled_at: Seconds,
    period: Seconds,
    history: RateHistory,
    paths: BTreeMap<PeerId, Path>,
    trial: Option<Trial>,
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

impl SubflowController {
    pub(crate) fn new(max_count: usize) -> Self {
        Self {
            max_count,
            sampled_at: 0.0,
            period: MIN_PERIOD,
            history: RateHistory::default(),
            paths: BTreeMap::new(),
            trial: None,
            backoff: Backoff::default(),
            address_backoffs: BTreeMap::new(),
            tried_rate: 0.0,
        }
    }

    /// Whether [`SubflowController::update`] is to be called.
    pub(crate) fn is_due(&self, now: Seconds) -> bool {
        now >= self.sampled_at + self.period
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
        self.remove_closed_paths(now, peers);
        self.sample_rates(now, peers, stored_bytes);
        self.advance_trial(now);
        if self.trial.is_none() {
            self.resize_paths(peers, is_peer_limited);
            // A steady rate that windows limit can be mistaken for a full link.
            if is_peer_limited || now > self.backoff.end + MAX_TRIAL_DELAY {
                self.start_trial(now, peers, free_bytes as f64);
            }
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

    /// Adapts the count of each peer that has subflows to its rate.
    fn resize_paths(&mut self, peers: &PeerTable, may_grow: bool) {
        let find_target = |(id, path): (&PeerId, &Path)| {
            (path.count > 0).then(|| (*id, path.compute_target_count(peers[id].link())))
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

    /// Gives subflows to the peers that have none and may gain.
    fn start_trial(&mut self, now: Seconds, peers: &PeerTable, mut free_bytes: f64) {
        let ([last_rate, previous_rate, ..], rate) =
            (self.history.rates, self.history.estimate_rate());
        let has_changed = !UNCHANGED_RATE_RATIOS.contains(&(rate / self.tried_rate));
        if (now < self.backoff.end && !has_changed)
            || last_rate >= MAX_STEADY_GROWTH * previous_rate
        {
            return;
        }
        let is_level = self.history.is_level();
        let is_candidate = |id: &PeerId, path: &Path| {
            let link = peers[id].link();
            path.count == 0
                && self.address_backoffs.get(&peers[id].address()).is_none_or(|it| now >= it.end)
                && path.is_window_limited(link)
                && (is_level || path.history.rates[0] * link.round_trip >= MIN_BUFFER_WINDOW)
        };
        let share =
            self.compute_share(self.paths.iter().filter(|it| is_candidate(it.0, it.1)).count());
        let is_retry = self.backoff.failure_count == 1 && !has_changed;
        let max_count = share.min(if is_retry { RETRY_COUNT } else { INITIAL_COUNT });
        let trend = self.compute_trend();
        for (id, path) in self.paths.iter_mut().filter(|it| is_candidate(it.0, it.1)) {
            let single_rate = trend * path.history.estimate_rate();
            if let count @ 2.. = limit_count(max_count, single_rate)
                && TRIAL_MEMORY_TIME * single_rate <= free_bytes
            {
                free_bytes -= TRIAL_MEMORY_TIME * single_rate;
                (path.count, path.single_rate, path.is_on_trial) = (count, single_rate, true);
                path.opening = Some((peers[id].address(), now));
                self.trial = Some(Trial { period_count: 0, baseline_rate: trend * rate });
            }
        }
    }

    /// Closes the trial's subflows unless the node's rate has risen. The trial ends early if all of
    /// them are fully utilized.
    fn advance_trial(&mut self, now: Seconds) {
        let Some(trial) = &mut self.trial else { return };
        trial.period_count += 1;
        let rate = self.history.estimate_rate();
        let has_gain = rate >= MIN_GAIN * trial.baseline_rate;
        let is_settled = |path: &Path| !path.is_on_trial || path.is_fully_utilized();
        if trial.period_count < TRIAL_PERIOD_COUNT
            && !(has_gain && self.paths.values().all(is_settled))
        {
            return;
        }
        for path in self.paths.values_mut() {
            if std::mem::take(&mut path.is_on_trial) && !has_gain {
                path.count = 0;
            }
        }
        self.tried_rate = rate.max(trial.baseline_rate);
        self.trial = None;
        self.backoff.restart(now, !has_gain);
    }
}
