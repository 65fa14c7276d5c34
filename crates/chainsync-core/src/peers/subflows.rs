//! Decides how many subflows each peer is asked for. See `journal/subflows.md`.
//!
//! Nothing that a receiver sees tells a full link from a full TCP window, so the controller tries:
//! it requests subflows, and keeps them only if the node then stores bodies faster.

use std::collections::BTreeMap;

use super::{Peer, PeerTable};
use crate::PeerId;
use crate::meter::Seconds;
use crate::wire::{Features, MAX_SUBFLOW_COUNT, Message, SubflowMessage};

/// On a shorter path, one connection with default buffers carries over 5 Gbit/s.
const MIN_ROUND_TRIP: Seconds = 0.004;
/// A peer gets one subflow for each this many bytes per second that it delivers. Subflows finish
/// their writes together, so with more of them a slow peer would seem silent.
const RATE_PER_SUBFLOW: f64 = 50e3;
/// Rates are sampled once in this many round trips, within the following bounds.
const PERIOD_ROUND_TRIPS: f64 = 4.0;
const MIN_PERIOD: Seconds = 0.5;
const MAX_PERIOD: Seconds = 1.5;
/// After a change, the handshakes and slow start take this many periods.
const SETTLING_PERIOD_COUNT: usize = 3;
/// A rate is judged by its mean over this many periods.
const JUDGED_PERIOD_COUNT: usize = 4;
/// A rate that rises by more than this factor from one period to the next is in slow start.
const MAX_STEADY_GROWTH: f64 = 1.25;
/// Subflows must raise the rate by this factor.
const MIN_GAIN: f64 = 1.1;
/// The delay after a trial doubles with each one that fails.
const MIN_TRIAL_DELAY: Seconds = 10.0;
const MAX_TRIAL_DELAY: Seconds = 300.0;
/// The delay ends once the rate falls below this part of what it was, as after a reconnect.
const RETRY_RATE_FRACTION: f64 = 0.7;

/// The rates of a byte counter in the latest periods, newest first.
#[derive(Clone, Copy, Debug, Default)]
struct RateHistory {
    total_bytes: u64,
    rates: [f64; JUDGED_PERIOD_COUNT],
}

impl RateHistory {
    fn add_period(&mut self, total_bytes: u64, period: Seconds) {
        self.rates.rotate_right(1);
        self.rates[0] = (total_bytes - self.total_bytes) as f64 / period;
        self.total_bytes = total_bytes;
    }

    fn compute_mean(&self) -> f64 {
        self.rates.iter().sum::<f64>() / JUDGED_PERIOD_COUNT as f64
    }

    /// The rate to beat. It errs upward, because slow start may be in the history.
    fn compute_baseline(&self) -> f64 {
        self.compute_mean().max(f64::midpoint(self.rates[0], self.rates[1]))
    }
}

/// A number of subflows, and the rate that a peer had with it.
#[derive(Clone, Copy, Debug, Default)]
struct Baseline {
    count: usize,
    rate: f64,
}

#[derive(Debug, Default)]
struct Path {
    history: RateHistory,
    count: usize,
    /// The peer's rate before it had subflows.
    single_rate: f64,
}

#[derive(Debug)]
struct Trial {
    remaining_period_count: usize,
    node_rate: f64,
    baselines: BTreeMap<PeerId, Baseline>,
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
    trial_delay: Seconds,
    next_trial_at: Seconds,
    /// Below this rate the next trial need not wait.
    retry_rate: f64,
}

fn can_have_subflows(peer: &Peer) -> bool {
    !peer.is_inbound
        && peer.capabilities.features.contains(Features::SUBFLOWS)
        && peer.link.round_trip >= MIN_ROUND_TRIP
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
            trial_delay: MIN_TRIAL_DELAY,
            next_trial_at: 0.0,
            retry_rate: 0.0,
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
        if let Some(trial) = &mut self.trial {
            trial.remaining_period_count -= 1;
        }
        if let Some(trial) = self.trial.take_if(|trial| trial.remaining_period_count == 0) {
            self.finish_trial(now, &trial);
        }
        if self.trial.is_none() {
            for path in self.paths.values_mut() {
                if path.history.compute_mean() < MIN_GAIN * path.single_rate {
                    path.count = 0;
                }
            }
            let [rate, previous_rate, ..] = self.history.rates;
            let is_due = now >= self.next_trial_at || self.history.compute_mean() < self.retry_rate;
            if is_peer_limited && is_due && rate < MAX_STEADY_GROWTH * previous_rate {
                self.start_trial(peers);
            }
        }
        for (&id, path) in &self.paths {
            if peers.get_mut(&id).is_some_and(|peer| peer.link.set_subflow_count(path.count)) {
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
                history.add_period(peer.link.received_bytes, period);
                if history.rates[0] >= RATE_PER_SUBFLOW {
                    round_trip = round_trip.max(peer.link.round_trip);
                }
            }
        }
        self.period = (PERIOD_ROUND_TRIPS * round_trip).clamp(MIN_PERIOD, MAX_PERIOD);
    }

    /// Gives each busy peer an equal share of the free subflows, if that at least doubles its own.
    fn start_trial(&mut self, peers: &PeerTable) {
        let compute_limit = |path: &Path| {
            ((path.history.compute_baseline() / RATE_PER_SUBFLOW) as usize).min(MAX_SUBFLOW_COUNT)
        };
        let is_doubled = |path: &Path, count: usize| count >= 2 * path.count.max(1);
        let free_count = self.max_count - self.paths.values().map(|path| path.count).sum::<usize>();
        let candidates: Vec<_> = (self.paths.iter_mut())
            .filter(|(id, path)| {
                peers[id].link.has_body_request() && is_doubled(path, compute_limit(path))
            })
            .collect();
        let share = free_count.checked_div(candidates.len()).unwrap_or(0);
        let mut baselines = BTreeMap::new();
        for (id, path) in candidates {
            let count = compute_limit(path).min(path.count + share);
            if is_doubled(path, count) {
                let rate = path.history.compute_baseline();
                baselines.insert(*id, Baseline { count: path.count, rate });
                if std::mem::replace(&mut path.count, count) == 0 {
                    path.single_rate = rate;
                }
            }
        }
        self.trial = (!baselines.is_empty()).then(|| Trial {
            remaining_period_count: SETTLING_PERIOD_COUNT + JUDGED_PERIOD_COUNT,
            node_rate: self.history.compute_baseline(),
            baselines,
        });
    }

    /// A peer keeps its new subflows if both its own rate and the node's have risen.
    fn finish_trial(&mut self, now: Seconds, trial: &Trial) {
        let rate = self.history.compute_mean();
        let has_gain = rate >= MIN_GAIN * trial.node_rate;
        tracing::debug!(
            rate,
            trial.node_rate,
            peer_count = trial.baselines.len(),
            "tried subflows"
        );
        for (id, baseline) in &trial.baselines {
            if let Some(path) = self.paths.get_mut(id)
                && !(has_gain && path.history.compute_mean() >= MIN_GAIN * baseline.rate)
            {
                path.count = baseline.count;
            }
        }
        self.trial_delay = match has_gain {
            true => MIN_TRIAL_DELAY,
            false => (2.0 * self.trial_delay).min(MAX_TRIAL_DELAY),
        };
        self.next_trial_at = now + self.trial_delay;
        self.retry_rate = RETRY_RATE_FRACTION * rate;
    }
}
