//! Decides how many subflows each peer is asked for. See `journal/subflows.md`.
//!
//! Nothing that a receiver sees tells a full link from a full TCP window, so the controller tries:
//! it requests subflows, and keeps them only if the node then stores bodies faster. Far more
//! windows than the link needs overflow its queue, so the count also follows the peer's rate.

use std::collections::BTreeMap;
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
/// The *utilization* is a subflow's rate over that of the single connection. Above the first value
/// the count is quadrupled at once. Below the second, it is lowered to reach the third.
const FULL_UTILIZATION: f64 = 0.7;
const MIN_UTILIZATION: f64 = 0.15;
const TARGET_UTILIZATION: f64 = 0.4;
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
/// Subflows must raise the rate by this factor.
const MIN_GAIN: f64 = 1.1;
/// The delay after a trial doubles with each one that fails.
const MIN_TRIAL_DELAY: Seconds = 10.0;
const MAX_TRIAL_DELAY: Seconds = 300.0;
/// The delay ends once the rate leaves these multiples of what it was, as after a reconnect.
const UNCHANGED_RATE_RATIOS: Range<f64> = 0.6..1.25;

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

    /// The mean, or that of the last two periods if the rate has risen.
    fn estimate_rate(&self) -> f64 {
        let mean = self.rates.iter().sum::<f64>() / HISTORY_LENGTH as f64;
        mean.max(f64::midpoint(self.rates[0], self.rates[1]))
    }
}

#[derive(Debug, Default)]
struct Path {
    history: RateHistory,
    count: usize,
    /// The peer's rate before it had subflows.
    single_rate: f64,
    /// The count and the rate before the current trial, if it raised the count.
    baseline: Option<(usize, f64)>,
}

impl Path {
    /// The rate in multiples of the single connection's.
    fn compute_speedup(&self) -> f64 {
        self.history.estimate_rate() / self.single_rate
    }

    fn is_fully_utilized(&self) -> bool {
        self.count > 0 && self.compute_speedup() >= FULL_UTILIZATION * self.count as f64
    }

    fn remove_excess(&mut self, link: &Link) {
        let speedup = self.compute_speedup();
        if speedup < MIN_GAIN || !link.has_subflows() {
            self.count = 0;
        } else if speedup < MIN_UTILIZATION * self.count as f64 {
            self.count = (speedup / TARGET_UTILIZATION).ceil() as usize;
        }
    }

    /// Returns the count to try next, if the peer's windows may be its limit.
    fn propose_count(
        &self,
        link: &Link,
        initial_count: usize,
        growth_factor: usize,
    ) -> Option<usize> {
        let rate = self.history.estimate_rate();
        let count = match self.count {
            0 => initial_count,
            count => growth_factor * count,
        };
        let count = count.min(MAX_SUBFLOW_COUNT).min((rate / RATE_PER_SUBFLOW) as usize);
        let is_limited =
            rate * link.round_trip >= MIN_WINDOW && rate >= MIN_BUSY_FRACTION * link.get_rate();
        (is_limited && self.is_worth_trying(count)).then_some(count)
    }

    /// Whether `count` allows enough more windows for a gain to show.
    fn is_worth_trying(&self, count: usize) -> bool {
        count as f64 > MIN_GAIN * MIN_GAIN * self.count.max(1) as f64
    }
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
    /// Consecutive trials without a gain.
    failure_count: i32,
    next_trial_at: Seconds,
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
            failure_count: 0,
            next_trial_at: 0.0,
            tried_rate: 0.0,
        }
    }

    /// Whether [`SubflowController::update`] is to be called.
    pub(crate) fn is_due(&self, now: Seconds) -> bool {
        now >= self.sampled_at + self.period
    }

    /// `stored_bytes` counts the distinct verified bodies. `is_peer_limited` is whether neither the
    /// link nor anything local is known to limit the download.
    pub(crate) fn update(
        &mut self,
        now: Seconds,
        peers: &mut PeerTable,
        stored_bytes: u64,
        is_peer_limited: bool,
    ) {
        self.sample_rates(now, peers, stored_bytes);
        self.advance_trial(now);
        if self.trial.is_none() {
            for (id, path) in self.paths.iter_mut().filter(|(_, path)| path.count > 0) {
                path.remove_excess(peers[id].link());
            }
            // A steady rate that windows limit can be mistaken for a full link.
            if is_peer_limited || now > self.next_trial_at + MAX_TRIAL_DELAY {
                self.start_trial(now, peers);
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

    fn sample_rates(&mut self, now: Seconds, peers: &PeerTable, stored_bytes: u64) {
        let period = now - std::mem::replace(&mut self.sampled_at, now);
        self.history.add_period(stored_bytes, period);
        self.paths.retain(|id, _| peers.contains_key(id));
        let mut round_trip: Seconds = 0.0;
        for (id, peer) in peers.iter() {
            if can_have_subflows(peer) || self.paths.contains_key(id) {
                let history = &mut self.paths.entry(*id).or_default().history;
                history.add_period(peer.link().received_bytes, period);
                if history.rates[0] >= RATE_PER_SUBFLOW {
                    round_trip = round_trip.max(peer.link().round_trip);
                }
            }
        }
        self.period = (PERIOD_ROUND_TRIPS * round_trip).clamp(MIN_PERIOD, MAX_PERIOD);
    }

    /// Raises the counts of the peers that may gain, by at most equal parts of the free subflows.
    fn start_trial(&mut self, now: Seconds, peers: &PeerTable) {
        let ([last_rate, previous_rate, ..], rate) =
            (self.history.rates, self.history.estimate_rate());
        let has_changed = !UNCHANGED_RATE_RATIOS.contains(&(rate / self.tried_rate));
        let is_due = (now >= self.next_trial_at || has_changed)
            && last_rate < MAX_STEADY_GROWTH * previous_rate;
        let (speedup_sum, count_sum) = (self.paths.values().filter(|path| path.count > 0))
            .fold((0.0, 0), |sums, path| (sums.0 + path.compute_speedup(), sums.1 + path.count));
        let is_growing =
            self.failure_count == 0 && speedup_sum > FULL_UTILIZATION * count_sum as f64;
        let (growth_factor, is_level) = (if is_growing { 4 } else { 2 }, self.history.is_level());
        let is_ready = |path: &Path, link: &Link| match path.count {
            0 => {
                is_due && (is_level || path.history.rates[0] * link.round_trip >= MIN_BUFFER_WINDOW)
            }
            _ => is_due || is_growing,
        };
        let initial_count = if self.failure_count == 1 { RETRY_COUNT } else { INITIAL_COUNT };
        let free_count = self.max_count - count_sum;
        let proposals: Vec<_> = (self.paths.iter_mut())
            .filter(|(id, path)| is_ready(path, peers[id].link()))
            .filter_map(|(id, it)| {
                Some((it.propose_count(peers[id].link(), initial_count, growth_factor)?, it))
            })
            .collect();
        let share = free_count.checked_div(proposals.len()).unwrap_or(0);
        for (count, path) in proposals {
            let count = count.min(path.count + share);
            if path.is_worth_trying(count) {
                path.baseline = Some((path.count, path.history.estimate_rate()));
                if std::mem::replace(&mut path.count, count) == 0 {
                    path.single_rate = path.history.estimate_rate();
                }
                self.trial = Some(Trial { period_count: 0, baseline_rate: rate });
            }
        }
    }

    /// A peer keeps its new subflows if both its own rate and the node's have risen. The trial ends
    /// early if all of them are fully utilized.
    fn advance_trial(&mut self, now: Seconds) {
        let Some(trial) = &mut self.trial else { return };
        trial.period_count += 1;
        let rate = self.history.estimate_rate();
        let has_gain = rate >= MIN_GAIN * trial.baseline_rate;
        let is_settled = |path: &Path| path.baseline.is_none() || path.is_fully_utilized();
        if trial.period_count < TRIAL_PERIOD_COUNT
            && !(has_gain && self.paths.values().all(is_settled))
        {
            return;
        }
        for path in self.paths.values_mut() {
            if let Some((count, baseline_rate)) = path.baseline.take()
                && !(has_gain && path.history.estimate_rate() >= MIN_GAIN * baseline_rate)
            {
                path.count = count;
            }
        }
        self.tried_rate = rate.max(trial.baseline_rate);
        self.trial = None;
        self.failure_count = if has_gain { 0 } else { self.failure_count.saturating_add(1) };
        self.next_trial_at =
            now + (MIN_TRIAL_DELAY * 2f64.powi(self.failure_count)).min(MAX_TRIAL_DELAY);
    }
}
