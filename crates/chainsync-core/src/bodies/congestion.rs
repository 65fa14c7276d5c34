//! The congestion controller: one limit on what all peers together send over the shared downlink.
//!
//! A full link gives each transfer an equal part, so transfers beyond those that fill it only make
//! every body slower. The controller tracks the *saturation point*: the fewest concurrent transfers
//! that reached the highest rate. It allows twice as many. If the peers are the limit, the rate
//! then doubles and the point moves up; if the link is, both stay. See `journal/congestion.md`.

use std::collections::BTreeMap;

use crate::PeerId;
use crate::meter::{Meter, Seconds};

/// A sample spans several progress reports of each transfer, and on a slow link several packets.
const MIN_SAMPLE_TIME: Seconds = 0.2;
const MAX_SAMPLE_TIME: Seconds = 1.0;
const MIN_SAMPLE_BYTES: f64 = 50e3;
/// Rates that differ by less than this part count as equal.
const RATE_TOLERANCE: f64 = 0.12;
const INITIAL_TRANSFER_COUNT: f64 = 3.0;
/// The limit as a multiple of the saturation point: normally, and while draining.
const PROBE_GAIN: f64 = 2.0;
const DRAIN_GAIN: f64 = 0.7;
/// A lower saturation point leaves nothing to drain.
const MIN_DRAINED_COUNT: f64 = 1.7;
/// The link counts as saturated when this multiple of the saturation point gains nothing.
const SATURATION_RATIO: f64 = 1.4;
/// Bytes in flight up to the bandwidth-delay product plus this delay need no limit on transfers.
const TARGET_DELAY: Seconds = 0.1;
/// Above this delay, the controller tests whether fewer transfers fill the link.
const DRAIN_DELAY: Seconds = 1.2;
/// Above this delay it gives up some of the rate, to keep the progress promise.
const CRITICAL_DELAY: Seconds = 20.0;
/// Time from a drain that lowered the rate to the next one. It doubles each time.
const MIN_DRAIN_BACKOFF: Seconds = 4.0;
const MAX_DRAIN_BACKOFF: Seconds = 60.0;
/// The rate estimate is a maximum that decays with this time constant.
const RATE_DECAY_TIME: Seconds = 2.0;

/// A total rate, and the mean number of concurrent transfers that delivered it. A transfer that is
/// slower than the others counts as a fraction.
#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    rate: f64,
    transfer_count: f64,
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
    peak_rate: f64,
    updated_at: Seconds,
    /// The open sample: its start, all payload bytes, and each peer's body bytes and busy time.
    sampled_at: Seconds,
    sample_bytes: f64,
    transfers: BTreeMap<PeerId, (f64, Seconds)>,
    latest: Sample,
    saturation: Sample,
    /// The rate at which more transfers last gained nothing.
    link_rate: f64,
    /// The limit as a multiple of the saturation point.
    gain: f64,
    drain_at: Seconds,
    drain_backoff: Seconds,
}

impl CongestionController {
    pub(super) fn new(now: Seconds) -> Self {
        Self {
            meter: Meter::new(0.4),
            peak_rate: 0.0,
            updated_at: now,
            sampled_at: now,
            sample_bytes: 0.0,
            transfers: BTreeMap::new(),
            latest: Sample::default(),
            saturation: Sample { rate: 0.0, transfer_count: INITIAL_TRANSFER_COUNT },
            link_rate: 0.0,
            gain: PROBE_GAIN,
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
        let decay = ((self.updated_at - now) / RATE_DECAY_TIME).exp();
        self.peak_rate = self.meter.get_rate(now).max(self.peak_rate * decay);
        self.updated_at = now;
        let duration = now - self.sampled_at;
        let is_long = self.sample_bytes < MIN_SAMPLE_BYTES && !self.transfers.is_empty();
        if duration >= if is_long { MAX_SAMPLE_TIME } else { MIN_SAMPLE_TIME } {
            if let Some(sample) = self.compute_sample(duration) {
                self.apply_sample(now, sample);
            }
            self.transfers.clear();
            (self.sampled_at, self.sample_bytes) = (now, 0.0);
        }
        self.gain = match delay {
            CRITICAL_DELAY.. if self.is_saturated() => 0.0,
            CRITICAL_DELAY.. => DRAIN_GAIN,
            DRAIN_DELAY..
                if now >= self.drain_at && self.saturation.transfer_count > MIN_DRAINED_COUNT =>
            {
                DRAIN_GAIN
            }
            _ => PROBE_GAIN,
        };
    }

    fn compute_sample(&self, duration: Seconds) -> Option<Sample> {
        let transfers = self.transfers.values();
        let (bytes, weighted_rate) = transfers.fold((0.0, 0.0), |sums, (bytes, busy_time)| {
            (sums.0 + bytes, sums.1 + bytes * bytes / busy_time.max(duration / 4.0))
        });
        let transfer_count = bytes / duration / (weighted_rate / bytes);
        (bytes > 0.0).then_some(Sample { rate: self.sample_bytes / duration, transfer_count })
    }

    fn apply_sample(&mut self, now: Seconds, sample: Sample) {
        tracing::trace!(now, ?sample, ?self.saturation, self.gain, "rate sample");
        (self.latest, self.peak_rate) = (sample, self.peak_rate.max(sample.rate));
        let (point, count) = (&mut self.saturation, sample.transfer_count.max(1.0));
        let min_rate = (1.0 - RATE_TOLERANCE) * point.rate;
        if sample.rate > (1.0 + RATE_TOLERANCE) * point.rate {
            *point = Sample { transfer_count: count.max(point.transfer_count), ..sample };
            self.drain_at = self.drain_at.max(now + MAX_SAMPLE_TIME);
        } else if sample.rate >= min_rate {
            if count > SATURATION_RATIO * point.transfer_count {
                self.link_rate = sample.rate;
            }
            point.transfer_count = count.min(point.transfer_count);
        } else {
            if self.gain < PROBE_GAIN && now >= self.drain_at {
                self.drain_at = now + self.drain_backoff;
                self.drain_backoff = (2.0 * self.drain_backoff).min(MAX_DRAIN_BACKOFF);
            }
            // Fewer transfers do not explain this rate, so the link or the peers have slowed down.
            if sample.rate < min_rate * (sample.transfer_count / point.transfer_count).min(1.0) {
                *point = Sample { transfer_count: count, ..sample };
            }
        }
    }

    /// Whether a request may be sent that brings the total to `load`. `round_trip` is the mean of
    /// the sending peers.
    pub(super) fn allows(&self, load: Load, round_trip: Seconds) -> bool {
        let window = self.peak_rate * (PROBE_GAIN * round_trip + TARGET_DELAY);
        load.transfer_count < (self.gain * self.saturation.transfer_count).max(1.0) + 0.5
            || (load.bytes < window && !self.is_draining())
    }

    pub(super) fn is_draining(&self) -> bool {
        self.gain < PROBE_GAIN
    }

    /// The payload rate over the last few tenths of a second.
    pub(super) fn get_current_rate(&self, now: Seconds) -> f64 {
        self.meter.get_rate(now)
    }

    /// The total rate to plan with.
    pub(super) fn get_rate(&self) -> f64 {
        self.peak_rate.max(1.0)
    }

    /// The rate of a typical transfer in the last sample.
    pub(super) fn get_transfer_rate(&self) -> f64 {
        self.latest.rate / self.latest.transfer_count.max(1.0)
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
