//! The congestion controller: one limit on what all peers together send over the shared downlink.
//!
//! A full link gives each transfer an equal part, so transfers beyond those that fill it only make
//! every body slower. The controller tracks the *saturation point*: the fewest concurrent transfers
//! that reached the highest rate. Once bodies queue for long, it allows twice as many. If the peers
//! are the limit, the rate then doubles and the point moves up; if the link is, both stay.
//!
//! It has two outputs: [`CongestionController::allows`] and [`CongestionController::get_share`].
//! See `journal/congestion.md`.

use std::collections::BTreeMap;

use crate::PeerId;
use crate::meter::{DecayingMaximum, Meter, Seconds};

/// A sample spans several progress reports of each transfer, and on a slow link several packets.
const MIN_SAMPLE_TIME: Seconds = 0.25;
const MAX_SAMPLE_TIME: Seconds = 1.0;
const MIN_SAMPLE_BYTES: f64 = 50e3;
/// Rates that differ by less than this part count as equal.
const RATE_TOLERANCE: f64 = 0.12;
const INITIAL_TRANSFER_COUNT: f64 = 3.0;
/// Fewer low samples are ignored: transfers of equal length end together, and the next start slowly.
const MIN_LOW_SAMPLE_COUNT: u64 = 3;
/// The link is full when this multiple of the saturation point gains nothing.
const SATURATION_RATIO: f64 = 1.5;
/// If the rate falls by this factor and the transfers remain, earlier measurements are void.
const COLLAPSE_RATIO: f64 = 4.0;
/// The limit on transfers as a multiple of the saturation point, or during a drain of their number.
const PROBE_GAIN: f64 = 2.0;
const DRAIN_GAIN: f64 = 0.7;
/// Allows one transfer besides much slower ones.
const MIN_TRANSFER_LIMIT: f64 = 1.3;
/// A transfer below this part of a typical one's rate is limited by its peer.
const MIN_FAIR_SHARE: f64 = 0.4;
/// Requests that occupy the link for less than this, plus two round trips, need no limit.
const FREE_DELAY: Seconds = 2.0;
/// From this delay until [`FREE_DELAY`], a *drain* tests whether fewer transfers fill the link.
const DRAIN_DELAY: Seconds = 3.0;
/// Above this delay it drains regardless of the backoff, to keep the progress promise.
const CRITICAL_DELAY: Seconds = 20.0;
/// Time from a drain that lowered the rate to the next one. It quadruples each time, until the rate
/// falls by itself.
const MIN_DRAIN_BACKOFF: Seconds = 5.0;
const MAX_DRAIN_BACKOFF: Seconds = 60.0;
/// The rate estimate is a maximum that decays with this time constant.
const RATE_DECAY_TIME: Seconds = 2.0;

/// A total rate, and the mean number of concurrent transfers that delivered it. A transfer that is
/// slower than the others counts as a fraction.
#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    rate: f64,
    transfer_count: f64,
    /// The peers that sent body bytes, however few.
    sender_count: usize,
}

/// Collects the next [`Sample`].
#[derive(Debug, Default)]
struct Sampler {
    started_at: Seconds,
    /// All payload bytes, and each peer's body bytes and busy time.
    bytes: f64,
    transfers: BTreeMap<PeerId, (f64, Seconds)>,
}

impl Sampler {
    fn poll_sample(&mut self, now: Seconds) -> Option<Sample> {
        let duration = now - self.started_at;
        let is_slow = self.bytes < MIN_SAMPLE_BYTES && !self.transfers.is_empty();
        if duration < if is_slow { MAX_SAMPLE_TIME } else { MIN_SAMPLE_TIME } {
            return None;
        }
        let Self { bytes, transfers, .. } =
            std::mem::replace(self, Self { started_at: now, ..Self::default() });
        let (sender_count, mut body_bytes, mut weighted_rate) = (transfers.len(), 0.0, 0.0);
        for (bytes, busy_time) in transfers.into_values() {
            body_bytes += bytes;
            // A burst after a retransmission must not look like a faster transfer.
            weighted_rate += bytes * bytes / busy_time.max(duration);
        }
        let rate = bytes / duration;
        let transfer_count = (rate * body_bytes / weighted_rate).max(1.0);
        (body_bytes > 0.0).then_some(Sample { rate, transfer_count, sender_count })
    }
}

/// What is requested from the peers that are sending.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    pub(super) transfer_count: f64,
    pub(super) bytes: f64,
    /// Whether the newest request is for the run that commits wait for. A drain only delays that,
    /// unless the link is full.
    pub(super) is_urgent: bool,
}

#[derive(Debug)]
pub(super) struct CongestionController {
    meter: Meter,
    peak_rate: DecayingMaximum,
    sampler: Sampler,
    latest: Sample,
    saturation: Sample,
    /// Consecutive samples at a low rate that fewer transfers do not explain. Enough of them show
    /// that the link or the peers have slowed down.
    low_count: u64,
    /// The rate at which more transfers last gained nothing. It outlasts a dip or a burst, after
    /// which there may be too few peers to find it again.
    link_rate: f64,
    /// When the rate last fell by [`COLLAPSE_RATIO`].
    collapsed_at: Option<Seconds>,
    is_draining: bool,
    /// When it may drain again, and the time from the next failed drain to that.
    drain_at: Seconds,
    drain_backoff: Seconds,
}

impl CongestionController {
    pub(super) fn new(now: Seconds) -> Self {
        Self {
            meter: Meter::new(0.4),
            peak_rate: DecayingMaximum::new(RATE_DECAY_TIME),
            sampler: Sampler { started_at: now, ..Sampler::default() },
            latest: Sample { transfer_count: 1.0, ..Sample::default() },
            saturation: Sample { transfer_count: INITIAL_TRANSFER_COUNT, ..Sample::default() },
            low_count: 0,
            link_rate: 0.0,
            collapsed_at: None,
            is_draining: false,
            drain_at: now,
            drain_backoff: MIN_DRAIN_BACKOFF,
        }
    }

    /// Records payload bytes of any kind.
    pub(super) fn add_bytes(&mut self, now: Seconds, bytes: f64) {
        self.meter.add(now, bytes);
        self.sampler.bytes += bytes;
    }

    /// Records that `bytes` of them were bodies, which `peer` sent in `busy_time`.
    pub(super) fn add_transfer(&mut self, peer: PeerId, bytes: f64, busy_time: Seconds) {
        let transfer = self.sampler.transfers.entry(peer).or_default();
        *transfer = (transfer.0 + bytes, transfer.1 + busy_time);
    }

    /// `delay` is the time for which concurrent transfers may keep a commit waiting.
    pub(super) fn update(&mut self, now: Seconds, delay: Seconds) {
        self.peak_rate.add(now, self.meter.get_rate(now));
        if let Some(sample) = self.sampler.poll_sample(now) {
            self.apply_sample(now, sample);
        }
        let (latest, point) = (self.latest, self.saturation);
        let is_starved = latest.transfer_count < point.transfer_count
            && latest.rate < (1.0 - RATE_TOLERANCE) * point.rate;
        let is_critical = delay > CRITICAL_DELAY && !is_starved;
        let max_delay = if self.is_draining { FREE_DELAY } else { DRAIN_DELAY };
        self.is_draining = is_critical || (delay >= max_delay && now >= self.drain_at);
    }

    fn apply_sample(&mut self, now: Seconds, sample: Sample) {
        tracing::trace!(now, ?sample, ?self.saturation, self.is_draining, "rate sample");
        self.latest = sample;
        self.peak_rate.add(now, sample.rate);
        let point = &mut self.saturation;
        let (rate_ratio, count_ratio) =
            (sample.rate / point.rate, sample.transfer_count / point.transfer_count);
        let has_kept_rate = rate_ratio > 1.0 - RATE_TOLERANCE / 2.0;
        // If a drain leaves only slow peers, their number may still exceed the point.
        let is_starved = count_ratio < 1.0 || SATURATION_RATIO * rate_ratio < 1.0;
        if self.is_draining && !has_kept_rate && is_starved && now >= self.drain_at {
            self.drain_at = now + self.drain_backoff;
            self.drain_backoff = (4.0 * self.drain_backoff).min(MAX_DRAIN_BACKOFF);
        }
        let is_low = rate_ratio < (1.0 - RATE_TOLERANCE) * count_ratio.min(1.0);
        self.low_count = if is_low { self.low_count + 1 } else { 0 };
        if rate_ratio > 1.0 + RATE_TOLERANCE {
            // Transfers that did not raise the rate in proportion are not needed for it.
            let growth = count_ratio.min(rate_ratio * (1.0 + RATE_TOLERANCE)).max(1.0);
            *point = Sample { transfer_count: growth * point.transfer_count, ..sample };
            self.drain_at = self.drain_at.max(now + MAX_SAMPLE_TIME);
        } else if has_kept_rate && count_ratio < 1.0 {
            point.transfer_count = point.transfer_count.midpoint(sample.transfer_count);
        } else if self.low_count == 0 && count_ratio >= 1.0 {
            // A noisy sample may have set the rate too high.
            point.rate += (sample.rate - point.rate).min(0.0) / 4.0;
            if count_ratio > SATURATION_RATIO {
                self.link_rate = sample.rate;
            }
        } else if self.low_count >= MIN_LOW_SAMPLE_COUNT {
            // The losses of a collapse leave most bytes of a sample to one transfer.
            let sender_ratio = sample.sender_count as f64 / point.transfer_count;
            *point = sample;
            if COLLAPSE_RATIO * rate_ratio < sender_ratio.min(1.0) && sample.sender_count > 2 {
                self.collapsed_at = Some(now);
                self.peak_rate = DecayingMaximum::new(RATE_DECAY_TIME);
                self.peak_rate.add(now, sample.rate);
            }
            if SATURATION_RATIO * rate_ratio < count_ratio.min(1.0) {
                (self.drain_at, self.drain_backoff) = (now, MIN_DRAIN_BACKOFF);
            }
        }
    }

    /// Whether a request may be sent that brings the total to `load`. `round_trip` is the mean of
    /// the sending peers.
    pub(super) fn allows(&self, load: Load, round_trip: Seconds) -> bool {
        if self.is_draining && !(load.is_urgent && self.get_share().is_none()) {
            let max_count = DRAIN_GAIN * self.latest.transfer_count;
            return load.transfer_count <= max_count.max(MIN_TRANSFER_LIMIT);
        }
        load.transfer_count <= PROBE_GAIN * self.saturation.transfer_count + 0.5
            || load.bytes < self.get_rate() * (2.0 * round_trip + FREE_DELAY)
    }

    /// The expected rate of a transfer if the link is full, which is when the rate is about one at
    /// which more transfers have gained nothing.
    pub(super) fn get_share(&self) -> Option<f64> {
        let is_full = self.get_rate() > (1.0 - RATE_TOLERANCE / 2.0) * self.link_rate
            && (self.latest.rate - self.link_rate).abs() < 2.0 * RATE_TOLERANCE * self.link_rate;
        is_full.then(|| self.get_transfer_rate())
    }

    /// Whether the rate has collapsed so recently that the averages still include the earlier one.
    pub(super) fn has_collapsed(&self, now: Seconds) -> bool {
        self.collapsed_at.is_some_and(|time| now - time < RATE_DECAY_TIME)
    }

    pub(super) fn link_rate(&self) -> f64 {
        self.link_rate
    }

    /// The payload rate over the last few tenths of a second.
    pub(super) fn get_current_rate(&self, now: Seconds) -> f64 {
        self.meter.get_rate(now)
    }

    /// The payload rate in the last sample.
    pub(super) fn get_sample_rate(&self) -> f64 {
        self.latest.rate
    }

    /// The total rate to plan with.
    pub(super) fn get_rate(&self) -> f64 {
        self.peak_rate.latest_value().max(1.0)
    }

    /// The rate of a typical transfer in the last sample.
    pub(super) fn get_transfer_rate(&self) -> f64 {
        self.latest.rate / self.latest.transfer_count
    }

    /// Whether a transfer at `rate` is about as fast as the others, so that the link may be its limit.
    pub(super) fn has_fair_share(&self, rate: f64) -> bool {
        rate > MIN_FAIR_SHARE * self.get_transfer_rate()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Seconds = 0.05;
    const PEER_COUNT: u32 = 200;

    /// Equal peers behind one link, which divides its rate equally.
    struct Network {
        controller: CongestionController,
        now: Seconds,
    }

    impl Network {
        fn new() -> Self {
            Self { controller: CongestionController::new(0.0), now: 0.0 }
        }

        /// Transfers bodies of `length` bytes for 20 s. Returns the mean rate and the highest
        /// number of transfers in the last 10 s.
        fn run(&mut self, link_rate: f64, peer_rate: f64, length: f64) -> (f64, u32) {
            let (mut rate_sum, mut count, mut max_count) = (0.0, 0, 0);
            for step in 0..400 {
                let controller = &mut self.controller;
                let is_allowed = |count: &u32| {
                    let transfer_count = f64::from(*count);
                    let bytes = transfer_count * length;
                    controller.allows(Load { transfer_count, bytes, is_urgent: false }, 0.05)
                };
                // Transfers cannot start and end in every step.
                if step % 10 == 0 {
                    count = (1..=PEER_COUNT).take_while(is_allowed).last().unwrap();
                }
                let rate = link_rate.min(f64::from(count) * peer_rate);
                self.now += STEP;
                controller.add_bytes(self.now, rate * STEP);
                for index in 0..count {
                    controller.add_transfer(
                        PeerId(index.into()),
                        rate * STEP / f64::from(count),
                        STEP,
                    );
                }
                controller.update(self.now, f64::from(count) * length / rate);
                if step >= 200 {
                    (rate_sum, max_count) = (rate_sum + rate, max_count.max(count));
                }
            }
            (rate_sum / 200.0, max_count)
        }
    }

    #[test]
    fn planned_rate_follows_a_collapse_of_the_link_within_two_seconds() {
        let mut controller = CongestionController::new(0.0);
        for now in (1..=240).map(|index| f64::from(index) * STEP) {
            let bytes = STEP * if now < 10.0 { 25e6 } else { 5e5 };
            controller.add_bytes(now, bytes);
            (0..8).for_each(|id| controller.add_transfer(PeerId(id), bytes / 8.0, STEP));
            controller.update(now, 0.0);
            assert!(now >= 10.0 || !controller.has_collapsed(now));
        }
        assert!(controller.has_collapsed(12.0) && controller.get_rate() < 5e6, "{controller:?}");
    }

    #[test]
    fn slow_link_is_filled_by_few_of_many_fast_peers() {
        let mut network = Network::new();
        let (rate, count) = network.run(1e6, 10e6, 1e6);
        assert!(rate == 1e6 && count <= 2, "{rate} B/s from {count} transfers");
        assert!(network.controller.get_share().is_some());
    }

    #[test]
    fn slow_peers_are_all_used_although_each_transfer_is_long() {
        let mut network = Network::new();
        let (rate, count) = network.run(1e9, 100e3, 1e6);
        assert!(rate > 0.97 * 20e6 && count == PEER_COUNT, "{rate} B/s from {count} transfers");
        assert!(network.controller.get_share().is_none());
    }

    #[test]
    fn link_stays_known_to_be_full_after_a_dip() {
        let mut controller = CongestionController::new(0.0);
        controller.apply_sample(0.0, Sample { rate: 1e6, transfer_count: 3.0, sender_count: 3 });
        for rate in [1e6, 0.7e6, 0.7e6, 0.7e6, 1e6] {
            controller.apply_sample(0.0, Sample { rate, transfer_count: 9.0, sender_count: 9 });
        }
        assert_eq!(controller.saturation.transfer_count, 9.0);
        assert!(controller.get_share().is_some());
    }

    #[test]
    fn limit_follows_a_link_that_slows_down_and_recovers() {
        let mut network = Network::new();
        for link_rate in [50e6, 2e6, 50e6] {
            let (rate, count) = network.run(link_rate, 1e6, 2e6);
            assert!(rate > 0.95 * link_rate, "{rate} of {link_rate} B/s");
            assert!(
                f64::from(count) <= 3.0 * link_rate / 1e6,
                "{count} transfers at {link_rate} B/s"
            );
        }
    }
}
