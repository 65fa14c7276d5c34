//! The subflows of one peer, and the number that its rate calls for.

use std::net::SocketAddr;
use std::ops::Range;

use super::MIN_GAIN;
use super::history::RateHistory;
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::peers::link::Link;
use crate::wire::MAX_SUBFLOW_COUNT;

/// A connection that carries fewer bytes per round trip is not limited by its window, unless over
/// 1% of its packets are lost.
const MIN_WINDOW: f64 = 16e3;
/// With more bytes per round trip, socket buffers are the likely limit, rather than loss.
const MIN_BUFFER_WINDOW: f64 = 1.5e6;
/// A peer that has requests for a smaller part of the time is not limited by its window.
const MIN_BUSY_FRACTION: f64 = 0.6;
/// A peer gets one subflow for each this many bytes per second that it delivers. Subflows finish
/// their writes together, so with more of them a slow peer would seem silent.
pub(super) const RATE_PER_SUBFLOW: f64 = 50e3;
/// The *utilization* is a subflow's rate over that of the single connection. The count aims at the
/// first value, and does not change by the following factors.
const TARGET_UTILIZATION: f64 = 0.25;
const IGNORED_COUNT_RATIOS: Range<f64> = 0.7..1.2;
/// Above this utilization, the windows are still the limit, and the count rises at once.
const FULL_UTILIZATION: f64 = 0.7;
/// Otherwise it follows an average over this time, because a lost packet pauses all subflows.
const MEAN_RATE_TIME: Seconds = 6.0;

#[derive(Debug, Default)]
pub(super) struct Path {
    pub(super) history: RateHistory,
    pub(super) count: usize,
    /// The peer's rate before it had subflows.
    single_rate: f64,
    mean_rate: f64,
    /// Whether its subflows are those of the current trial.
    pub(super) is_on_trial: bool,
    /// The peer's address and the time of the request, until its subflows are closed.
    pub(super) opening: Option<(SocketAddr, Seconds)>,
}

impl Path {
    /// Puts `count` subflows on trial. One connection carries `single_rate`.
    pub(super) fn start_trial(
        &mut self,
        now: Seconds,
        peer: &Peer,
        count: usize,
        single_rate: f64,
    ) {
        (self.count, self.single_rate, self.is_on_trial) = (count, single_rate, true);
        self.opening = Some((peer.address(), now));
    }

    /// Whether it has ever had subflows.
    pub(super) fn has_been_tried(&self) -> bool {
        self.single_rate > 0.0
    }

    pub(super) fn add_period(&mut self, total_bytes: u64, period: Seconds) {
        self.history.add_period(total_bytes, period);
        let weight = 1.0 - (-period / MEAN_RATE_TIME).exp();
        self.mean_rate += weight * (self.history.rates[0] - self.mean_rate);
        if self.is_on_trial || self.is_fully_utilized() {
            self.mean_rate = self.history.estimate_rate();
        }
    }

    /// Whether both of the last two periods were, so that one burst does not count.
    pub(super) fn is_fully_utilized(&self) -> bool {
        let rate = self.history.rates[0].min(self.history.rates[1]);
        self.count > 0 && rate >= FULL_UTILIZATION * self.count as f64 * self.single_rate
    }

    /// Returns the count that the rate of a peer with subflows calls for. `buffer_count` is the
    /// least for a peer whose socket buffers were its limit: loss then lowers the rate of each
    /// subflow, and a count that followed it would lower the rate further.
    pub(super) fn compute_target_count(&self, link: &Link, buffer_count: usize) -> usize {
        let speedup = self.mean_rate / self.single_rate;
        let min_count = if is_buffer_limited(link, self.single_rate) { buffer_count } else { 0 };
        let count = (speedup / TARGET_UTILIZATION).ceil().max(min_count as f64);
        if speedup < MIN_GAIN || !link.has_subflows() {
            0
        } else if IGNORED_COUNT_RATIOS.contains(&(count / self.count as f64)) {
            self.count
        } else {
            limit_count(count as usize, self.mean_rate)
        }
    }

    /// Whether the window of a peer without subflows may be its limit.
    pub(super) fn is_window_limited(&self, link: &Link) -> bool {
        let rate = self.history.estimate_rate();
        rate * link.round_trip >= MIN_WINDOW && rate >= MIN_BUSY_FRACTION * link.get_rate()
    }
}

/// Whether socket buffers are the likely limit of one connection that carries `rate`.
pub(super) fn is_buffer_limited(link: &Link, rate: f64) -> bool {
    rate * link.round_trip >= MIN_BUFFER_WINDOW
}

/// Returns how many of `count` subflows a peer that delivers `rate` may have.
pub(super) fn limit_count(count: usize, rate: f64) -> usize {
    count.min(MAX_SUBFLOW_COUNT).min((rate / RATE_PER_SUBFLOW) as usize)
}
