//! The congestion controller: one limit on what all peers together send over the shared downlink.
//!
//! A full link gives each transfer an equal part, so transfers beyond those that fill it only make
//! every body slower. The controller tracks the *saturation point*: the fewest concurrent transfers
//! that reached the highest rate. It allows twice as many. If the peers are the limit, the rate
//! then doubles and the point moves up; if the link is, both stay. See `journal/congestion.md`.

use std::collections::BTreeMap;

use crate::PeerId;
use crate::meter::{DecayingMaximum, Meter, Seconds};

/// A sample spans several progress reports of each transfer, and on a slow link several packets.
const MIN_SAMPLE_TIME: Seconds = 0.2;
const MAX_SAMPLE_TIME: Seconds = 1.0;
const MIN_SAMPLE_BYTES: f64 = 50e3;
/// Rates that differ by less than this part count as equal.
const RATE_TOLERANCE: f64 = 0.12;
const INITIAL_TRANSFER_COUNT: f64 = 3.0;
/// Fewer low samples are ignored: transfers of equal length end together, and the next start slowly.
const MIN_LOW_SAMPLE_COUNT: u64 = 3;
/// Growth of an expiring saturation point with each sample.
const EXPIRY_FACTOR: f64 = 1.03;
/// Allows one transfer besides much slower ones.
const MIN_TRANSFER_LIMIT: f64 = 1.3;
/// A transfer below this part of a typical one's rate is limited by its peer.
const MIN_FAIR_SHARE: f64 = 0.4;
/// A lower saturation point leaves nothing to drain.
const MIN_DRAINED_COUNT: f64 = 1.7;
/// The link counts as saturated when this multiple of the saturation point gains nothing.
const SATURATION_RATIO: f64 = 1.5;
/// Bytes in flight up to the bandwidth-delay product plus this delay need no limit on transfers.
const TARGET_DELAY: Seconds = 0.1;
/// Above this delay, the controller tests whether fewer transfers fill the link.
const DRAIN_DELAY: Seconds = 4.0;
/// The same once the link is known to be full, where the test costs next to nothing.
const SATURATED_DRAIN_DELAY: Seconds = 1.2;
/// Above this delay it gives up some of the rate, to keep the progress promise.
const CRITICAL_DELAY: Seconds = 20.0;
/// Time from a drain that lowered the rate to the next one. It quadruples each time, unless
/// the rate has fallen by itself since.
const MIN_DRAIN_BACKOFF: Seconds = 5.0;
const MAX_DRAIN_BACKOFF: Seconds = 60.0;
/// For this long after a drain, the limit follows the current number of transfers.
const RECOVERY_TIME: Seconds = 2.0;
/// The rate estimate is a maximum that decays with this time constant.
const RATE_DECAY_TIME: Seconds = 2.0;

/// A total rate, and the mean number of concurrent transfers that delivered it. A transfer that is
/// slower than the others counts as a fraction.
#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    rate: f64,
    transfer_count: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mode {
    /// Tests whether more transfers raise the rate.
    Probe,
    /// Adds few transfers, because the link is full, or because slow start would be taken for a gain.
    Hold,
    /// Tests whether fewer transfers keep the rate.
    Drain,
    /// Leaves the link to the head run.
    Critical,
}

impl Mode {
    /// The limit on transfers as a multiple of the saturation point.
    fn get_gain(self) -> f64 {
        match self {
            Self::Probe => 2.0,
            Self::Hold => 1.5,
            Self::Drain => 0.7,
            Self::Critical => 0.0,
        }
    }
}

/// What is requested from the peers that are sending.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    pub(super) transfer_count: f64,
    pub(super) bytes: f64,
}

#[derive(Debug)]
pub(super) struct CongestionController {
    meter: Meter,
    peak_rate: DecayingMaximum,
    updated_at: Seconds,
    /// The open sample: its start, all payload bytes, and each peer's body bytes and busy time.
    sampled_at: Seconds,
    sample_bytes: f64,
    transfers: BTreeMap<PeerId, (f64, Seconds)>,
    /// The sum of the admitted transfer counts, and the number of its terms.
    admitted: (f64, f64),
    latest: Sample,
    /// The transfers that the latest sample measured or that were admitted, whichever are more.
    latest_count: f64,
    saturation: Sample,
    /// Among the samples at about that rate: the rate with the fewest transfers, and one with many.
    narrow_rate: f64,
    widest: Sample,
    /// Consecutive samples below the rate of the saturation point.
    low_count: u64,
    /// When the rate last rose by far more than noise.
    grown_at: Seconds,
    /// The rate at which more transfers last gained nothing.
    link_rate: f64,
    mode: Mode,
    /// Whether each transfer is becoming faster, as in slow start.
    is_accelerating: bool,
    /// When it last drained, and when it may drain again.
    drained_at: Option<Seconds>,
    drain_at: Seconds,
    drain_backoff: Seconds,
}

impl CongestionController {
    pub(super) fn new(now: Seconds) -> Self {
        Self {
            meter: Meter::new(0.4),
            peak_rate: DecayingMaximum::new(RATE_DECAY_TIME),
            updated_at: now,
            sampled_at: now,
            sample_bytes: 0.0,
            transfers: BTreeMap::new(),
            admitted: (0.0, 0.0),
            latest: Sample::default(),
            latest_count: INITIAL_TRANSFER_COUNT,
            saturation: Sample { rate: 0.0, transfer_count: INITIAL_TRANSFER_COUNT },
            narrow_rate: 0.0,
            widest: Sample::default(),
            low_count: 0,
            grown_at: now,
            link_rate: 0.0,
            mode: Mode::Probe,
            is_accelerating: false,
            drained_at: None,
            drain_at: now,
            drain_backoff: MIN_DRAIN_BACKOFF,
        }
    }

    /// Records payload bytes of any kind.
    pub(super) fn add_bytes(&mut self, now: Seconds, bytes: f64) {
        self.meter.add(now, bytes);
        self.sample_bytes += bytes;
    }

    /// Records that `bytes` of them were bodies, which `peer` sent in `busy_time`.
    pub(super) fn add_transfer(&mut self, peer: PeerId, bytes: f64, busy_time: Seconds) {
        let transfer = self.transfers.entry(peer).or_default();
        *transfer = (transfer.0 + bytes, transfer.1 + busy_time);
    }

    /// `delay` is the time for which concurrent transfers may keep a commit waiting.
    pub(super) fn update(&mut self, now: Seconds, delay: Seconds) {
        self.peak_rate.add(now, self.meter.get_rate(now));
        self.updated_at = now;
        let duration = now - self.sampled_at;
        let is_long = self.sample_bytes < MIN_SAMPLE_BYTES && !self.transfers.is_empty();
        // Long transfers end rarely, so a longer sample loses no time and has less noise.
        let steady_time =
            (delay.min(now - self.grown_at) / 4.0).clamp(MIN_SAMPLE_TIME, MAX_SAMPLE_TIME / 2.0);
        if duration >= if is_long { MAX_SAMPLE_TIME } else { steady_time } {
            if let Some(sample) = self.compute_sample(duration) {
                self.apply_sample(now, sample);
                // Without a delay to avoid, the point expires, in case a noisy sample has set it.
                if delay < SATURATED_DRAIN_DELAY / 2.0
                    && self.saturation.transfer_count < sample.transfer_count
                {
                    self.saturation.transfer_count *= EXPIRY_FACTOR;
                }
            }
            self.transfers.clear();
            (self.sampled_at, self.sample_bytes, self.admitted) = (now, 0.0, (0.0, 0.0));
        }
        let max_delay = if self.is_saturated() { SATURATED_DRAIN_DELAY } else { DRAIN_DELAY };
        let may_drain = now >= self.drain_at && self.saturation.transfer_count > MIN_DRAINED_COUNT;
        self.mode = match delay {
            CRITICAL_DELAY.. if self.is_saturated() => Mode::Critical,
            CRITICAL_DELAY..
                if self.low_count == 0 || self.latest_count >= self.saturation.transfer_count =>
            {
                Mode::Drain
            }
            _ if delay > max_delay && may_drain => Mode::Drain,
            _ if delay > SATURATED_DRAIN_DELAY && (self.is_accelerating || self.is_saturated()) => {
                Mode::Hold
            }
            _ => Mode::Probe,
        };
        if self.is_draining() {
            self.drained_at = Some(now);
        }
    }

    /// Records how many transfers are admitted, in the unit of [`Load::transfer_count`].
    pub(super) fn add_admitted_count(&mut self, transfer_count: f64) {
        self.admitted = (self.admitted.0 + transfer_count, self.admitted.1 + 1.0);
    }

    fn compute_sample(&self, duration: Seconds) -> Option<Sample> {
        let transfers = self.transfers.values();
        let (bytes, weighted_rate) = transfers.fold((0.0, 0.0), |sums, (bytes, busy_time)| {
            (sums.0 + bytes, sums.1 + bytes * bytes / busy_time.max(duration / 4.0))
        });
        let transfer_count =
            self.sample_bytes.min(2.0 * bytes) / duration / (weighted_rate / bytes);
        (bytes > 0.0).then_some(Sample { rate: self.sample_bytes / duration, transfer_count })
    }

    fn apply_sample(&mut self, now: Seconds, sample: Sample) {
        tracing::trace!(now, ?sample, ?self.saturation, ?self.mode, "rate sample");
        let (previous_rate, was_saturated) = (self.get_transfer_rate(), self.is_saturated());
        self.latest = sample;
        self.peak_rate.add(now, sample.rate);
        self.is_accelerating = self.get_transfer_rate() > (1.0 + RATE_TOLERANCE) * previous_rate;
        let count = sample.transfer_count.max(self.admitted.0 / self.admitted.1).max(1.0);
        self.latest_count = count;
        let (rate_ratio, count_ratio) =
            (sample.rate / self.saturation.rate, count / self.saturation.transfer_count);
        let has_kept_rate = rate_ratio > 1.0 - RATE_TOLERANCE / 2.0;
        let was_draining = self.drained_at.is_some_and(|at| now - at < MAX_SAMPLE_TIME);
        if was_draining && !has_kept_rate && count_ratio < 1.0 && now >= self.drain_at {
            self.drain_at = now + self.drain_backoff;
            self.drain_backoff = (4.0 * self.drain_backoff).min(MAX_DRAIN_BACKOFF);
        }
        self.low_count = if rate_ratio < 1.0 - RATE_TOLERANCE { self.low_count + 1 } else { 0 };
        if rate_ratio > 1.0 + RATE_TOLERANCE {
            if rate_ratio > SATURATION_RATIO {
                self.grown_at = now;
            }
            if !was_saturated {
                self.drain_at = self.drain_at.max(now + MAX_SAMPLE_TIME);
            }
            // Transfers that did not raise the rate in proportion are not needed for it.
            let growth = count_ratio.min(rate_ratio * (1.0 + RATE_TOLERANCE)).max(1.0);
            self.set_saturation(Sample {
                transfer_count: growth * self.saturation.transfer_count,
                ..sample
            });
        } else if self.low_count == 0 {
            self.apply_equal_rate(sample, has_kept_rate.then_some(count));
        } else if self.low_count >= MIN_LOW_SAMPLE_COUNT {
            (self.link_rate, self.widest) = (0.0, Sample::default());
            // Fewer transfers do not explain this rate, so the link or the peers have slowed down.
            if rate_ratio < (1.0 - RATE_TOLERANCE) * count_ratio.min(1.0) {
                self.set_saturation(Sample { transfer_count: count, ..sample });
                if rate_ratio * SATURATION_RATIO < count_ratio.min(1.0) {
                    (self.drain_at, self.drain_backoff) = (now, MIN_DRAIN_BACKOFF);
                }
            }
        }
    }

    /// Applies a sample at about the rate of the saturation point. `count` is its number of transfers,
    /// if the rate is close enough to lower the point.
    fn apply_equal_rate(&mut self, sample: Sample, count: Option<f64>) {
        let (is_draining, point) = (self.is_draining(), &mut self.saturation);
        if let Some(count) = count.filter(|count| *count < point.transfer_count) {
            (point.transfer_count, self.narrow_rate) = (count, sample.rate);
        } else if !is_draining && sample.transfer_count >= point.transfer_count {
            // A noisy sample may have set the rate too high.
            point.rate += (sample.rate - point.rate).min(0.0) / 4.0;
        }
        let wide_count = SATURATION_RATIO * point.transfer_count;
        if sample.transfer_count > self.widest.transfer_count.min(wide_count) {
            self.widest = sample;
        }
        let min_rate = (1.0 - RATE_TOLERANCE / 2.0) * point.rate.max(self.widest.rate);
        if self.widest.transfer_count > wide_count
            && self.widest.rate.min(self.narrow_rate) > min_rate
        {
            self.link_rate = sample.rate;
        }
    }

    fn set_saturation(&mut self, point: Sample) {
        (self.saturation, self.narrow_rate, self.widest) = (point, point.rate, Sample::default());
    }

    /// Whether a request may be sent that brings the total to `load`. `round_trip` is the mean of
    /// the sending peers.
    pub(super) fn allows(&self, load: Load, round_trip: Seconds) -> bool {
        let window = self.get_rate() * (Mode::Probe.get_gain() * round_trip + TARGET_DELAY);
        // Growing back step by step after a drain finds a saturation point that the drain skipped.
        let is_recovering = !self.is_draining()
            && self.drained_at.is_some_and(|at| self.updated_at - at < RECOVERY_TIME);
        let base_count = self.saturation.transfer_count.min(if is_recovering {
            self.latest_count
        } else {
            f64::INFINITY
        });
        let max_count = (self.mode.get_gain() * base_count
            + if self.is_draining() { 0.0 } else { 0.5 })
        .max(MIN_TRANSFER_LIMIT);
        load.transfer_count <= max_count
            || (load.bytes < window && self.mode == Mode::Probe && !self.is_saturated())
    }

    pub(super) fn is_draining(&self) -> bool {
        matches!(self.mode, Mode::Drain | Mode::Critical)
    }

    /// The payload rate over the last few tenths of a second.
    pub(super) fn get_current_rate(&self, now: Seconds) -> f64 {
        self.meter.get_rate(now)
    }

    /// The total rate to plan with.
    pub(super) fn get_rate(&self) -> f64 {
        self.peak_rate.latest_value().max(1.0)
    }

    /// The rate of a typical transfer in the last sample.
    pub(super) fn get_transfer_rate(&self) -> f64 {
        self.latest.rate / self.latest.transfer_count.max(1.0)
    }

    /// Whether a transfer at `rate` is about as fast as the others, so that the link may be its limit.
    pub(super) fn has_fair_share(&self, rate: f64) -> bool {
        rate > MIN_FAIR_SHARE * self.get_transfer_rate()
    }

    /// Whether a transfer at `rate` has its share of a full link, so that no other would be faster.
    pub(super) fn is_link_limited(&self, rate: f64) -> bool {
        self.is_saturated() && self.has_fair_share(rate)
    }

    /// Whether a transfer at `rate` may take the link from one at `other_rate`. A far faster transfer
    /// shows that the link is not what limits the other.
    pub(super) fn may_share_link(&self, rate: f64, other_rate: f64) -> bool {
        self.is_saturated() || rate < 4.0 * other_rate
    }

    /// Whether a transfer at `rate` is so much faster than the others that it should never wait.
    pub(super) fn is_dominant(&self, rate: f64) -> bool {
        self.mode != Mode::Critical
            && !self.is_saturated()
            && rate > SATURATION_RATIO * self.get_transfer_rate()
    }

    /// Whether the rate is about one at which more transfers have gained nothing.
    pub(super) fn is_saturated(&self) -> bool {
        (self.latest.rate - self.link_rate).abs() < 2.0 * RATE_TOLERANCE * self.link_rate
    }

    /// Whether the link has recently carried clearly more than in the last sample.
    pub(super) fn has_spare_capacity(&self) -> bool {
        self.latest.rate < (1.0 - 2.0 * RATE_TOLERANCE) * self.saturation.rate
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
                    controller.allows(Load { transfer_count, bytes: transfer_count * length }, 0.05)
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
                controller.add_admitted_count(count.into());
                controller.update(self.now, f64::from(count) * length / rate);
                if step >= 200 {
                    (rate_sum, max_count) = (rate_sum + rate, max_count.max(count));
                }
            }
            (rate_sum / 200.0, max_count)
        }
    }

    #[test]
    fn slow_link_is_filled_by_few_of_many_fast_peers() {
        let mut network = Network::new();
        let (rate, count) = network.run(1e6, 10e6, 1e6);
        assert!(rate == 1e6 && count <= 2, "{rate} B/s from {count} transfers");
        assert!(network.controller.is_saturated());
    }

    #[test]
    fn slow_peers_are_all_used_although_each_transfer_is_long() {
        let mut network = Network::new();
        let (rate, count) = network.run(1e9, 100e3, 1e6);
        assert!(rate > 0.97 * 20e6 && count == PEER_COUNT, "{rate} B/s from {count} transfers");
        assert!(!network.controller.is_saturated());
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
