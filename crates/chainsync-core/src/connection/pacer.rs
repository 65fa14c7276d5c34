//! Limits the upload rate while uploads delay the node's own requests.
//!
//! A round trip does not tell in which direction its queue is. So the pacer lowers the rate, and
//! takes a delay that remains at about half the rate for another queue's. See `journal/upload-pacing.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use super::TICK_INTERVAL;
use crate::PeerId;

/// A shorter queue costs a download little, and delayed acknowledgements can look like one.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// TCP varies a queue that it fills by this factor.
const FOREIGN_DELAY_MARGIN: f64 = 1.5;
/// The factor for each period. It halves the delay in two minutes, so that it is tested again.
const FOREIGN_DELAY_DECAY: f64 = 0.994;
/// Delayed periods in a row that start a limit, and periods at the lowest limit that end it.
const CONFIRMATION_COUNT: u32 = 3;
/// Bytes per second. A slower upload is never limited.
const MIN_UPLOAD_RATE: f64 = 40_000.0;
/// The factor for each delayed period.
const DECREASE_FACTOR: f64 = 0.8;
/// The lowest limit, as a fraction of the rate at which the delay arose.
const MIN_RATE_FRACTION: f64 = 0.5;
/// Below this fraction, the send buffers have drained and the uplink has no queue.
const DRAINED_RATE_FRACTION: f64 = 0.65;
/// The limit grows by this fraction times the number of periods without delay.
const INCREASE_STEP: f64 = 0.01;
/// After this many, it has grown 70 times, and ends.
const MAX_UNDELAYED_COUNT: u32 = 30;

/// What the transport has measured of one connection in one [`TICK_INTERVAL`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PathSample {
    /// Acknowledged bytes per second.
    pub upload_rate: f64,
    /// The round trip above its minimum, if the node awaits a reply on the connection.
    pub queue_delay: Option<Duration>,
}

/// Derives one limit from the samples of all connections.
#[derive(Debug, Default)]
pub(super) struct Pacer {
    samples: BTreeMap<PeerId, (Duration, PathSample)>,
    next_period_at: Duration,
    /// Bytes per second.
    limit: Option<f64>,
    /// The delay that a lower upload rate did not remove.
    foreign_delay: Duration,
    /// The mean upload rate of the first [`CONFIRMATION_COUNT`] of the current delayed periods.
    full_rate: f64,
    /// The longest delay of the current delayed periods.
    peak_delay: Duration,
    /// Periods in a row: delayed ones, delayed ones with a drained uplink, and undelayed ones.
    delayed_count: u32,
    drained_count: u32,
    undelayed_count: u32,
    /// Periods in a row in which uploads were below half of the limit.
    unused_count: u32,
}

impl Pacer {
    pub(super) fn limit(&self) -> Option<u64> {
        self.limit.map(|rate| rate as u64)
    }

    /// Whether uploads have delayed requests, and still use the limit that followed.
    pub(super) fn is_uplink_full(&self, now: Duration) -> bool {
        self.limit.is_some()
            && self.unused_count < CONFIRMATION_COUNT
            && now < self.next_period_at + 2 * TICK_INTERVAL
    }

    pub(super) fn add_sample(&mut self, now: Duration, peer: PeerId, sample: PathSample) {
        self.samples.insert(peer, (now, sample));
        if now < self.next_period_at {
            return;
        }
        self.next_period_at = now + TICK_INTERVAL;
        self.samples.retain(|_, (time, _)| now < *time + 2 * TICK_INTERVAL);
        let samples = self.samples.values().map(|(_, sample)| sample);
        // The uplink delays every connection, and a peer's own queue only one.
        let mut delays: Vec<_> = samples.clone().filter_map(|it| it.queue_delay).collect();
        delays.sort();
        let median = delays.get(delays.len().saturating_sub(1) / 2).copied();
        self.finish_period(samples.map(|it| it.upload_rate).sum(), median.unwrap_or_default());
    }

    fn finish_period(&mut self, upload_rate: f64, delay: Duration) {
        self.foreign_delay = self.foreign_delay.mul_f64(FOREIGN_DELAY_DECAY);
        let is_limit_unused = self.limit.is_some_and(|limit| 2.0 * upload_rate < limit);
        self.unused_count = if is_limit_unused { self.unused_count + 1 } else { 0 };
        if delay <= MAX_QUEUE_DELAY + self.foreign_delay.mul_f64(FOREIGN_DELAY_MARGIN) {
            (self.full_rate, self.delayed_count, self.drained_count) = (0.0, 0, 0);
            self.peak_delay = Duration::ZERO;
            self.undelayed_count = self.undelayed_count.saturating_add(1);
            let factor = 1.0 + INCREASE_STEP * f64::from(self.undelayed_count);
            let is_needed = self.undelayed_count < MAX_UNDELAYED_COUNT;
            self.limit = self.limit.filter(|_| is_needed).map(|rate| factor * rate);
            return;
        }
        if self.limit.is_none() && upload_rate < MIN_UPLOAD_RATE {
            self.delayed_count = 0;
            return;
        }
        (self.delayed_count, self.undelayed_count) = (self.delayed_count.saturating_add(1), 0);
        if self.delayed_count <= CONFIRMATION_COUNT {
            self.full_rate += (upload_rate - self.full_rate) / f64::from(self.delayed_count);
        }
        self.peak_delay = self.peak_delay.max(delay);
        let is_drained = upload_rate <= DRAINED_RATE_FRACTION * self.full_rate.max(MIN_UPLOAD_RATE);
        self.drained_count = if is_drained { self.drained_count + 1 } else { 0 };
        if self.drained_count >= CONFIRMATION_COUNT && is_limit_unused {
            // The uplink or the demand has fallen, so the rate is measured anew.
            (self.limit, self.delayed_count, self.drained_count) = (None, 0, 0);
        } else if self.drained_count >= CONFIRMATION_COUNT {
            // The limit stays if it has removed most of the delay.
            self.limit = self.limit.filter(|_| 2 * delay < self.peak_delay);
            self.foreign_delay = delay;
        } else if self.limit.is_some() || self.delayed_count >= CONFIRMATION_COUNT {
            let rate = DECREASE_FACTOR * self.limit.unwrap_or(f64::INFINITY).min(self.full_rate);
            self.limit = Some(rate.max(MIN_RATE_FRACTION * self.full_rate.max(MIN_UPLOAD_RATE)));
        }
        tracing::debug!(upload_rate, ?delay, ?self.limit, "requests are delayed");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPLINK_RATE: f64 = 125_000.0;

    /// An uplink that queues one second, behind send buffers that hold four more.
    #[derive(Default)]
    struct Link {
        pacer: Pacer,
        now: Duration,
        backlog_seconds: f64,
    }

    impl Link {
        /// Returns the mean upload rate and the mean delay in the uplink, with unlimited demand.
        fn run_for(&mut self, seconds: u32, capacity: f64, foreign_seconds: f64) -> (f64, f64) {
            let (mut rate_sum, mut delay_sum) = (0.0, 0.0);
            for _ in 0..seconds {
                self.now += TICK_INTERVAL;
                let load =
                    self.backlog_seconds + self.pacer.limit.unwrap_or(f64::INFINITY) / capacity;
                self.backlog_seconds = (load - 1.0).clamp(0.0, 5.0);
                let (upload_rate, delay) =
                    (capacity * load.min(1.0), self.backlog_seconds.min(1.0));
                let queue_delay = Some(Duration::from_secs_f64(delay + foreign_seconds));
                self.pacer.add_sample(self.now, PeerId(1), PathSample { upload_rate, queue_delay });
                (rate_sum, delay_sum) = (rate_sum + upload_rate, delay_sum + delay);
            }
            (rate_sum / f64::from(seconds), delay_sum / f64::from(seconds))
        }
    }

    #[test]
    fn uplink_keeps_a_short_queue_and_most_of_its_rate_as_that_changes() {
        let mut link = Link::default();
        for capacity in [1.0, 100.0, 10.0].map(|factor| factor * UPLINK_RATE) {
            link.run_for(30, capacity, 0.0);
            let (rate, delay) = link.run_for(120, capacity, 0.0);
            assert!(rate > 0.85 * capacity && delay < 0.1, "{capacity}: {rate}, {delay} s");
            assert!(link.pacer.is_uplink_full(link.now));
        }
    }

    #[test]
    fn uplink_is_full_for_as_long_as_uploads_use_the_limit() {
        let mut link = Link::default();
        link.run_for(30, UPLINK_RATE, 0.0);
        // The limit takes longer to reach a rate that was underestimated.
        for capacity in [[1.0; 60], [1.5; 60]].concat() {
            link.run_for(1, capacity * UPLINK_RATE, 0.0);
            assert!(link.pacer.is_uplink_full(link.now), "{:?}", link.pacer);
        }
        for _ in 0..CONFIRMATION_COUNT {
            link.now += TICK_INTERVAL;
            link.pacer.add_sample(link.now, PeerId(1), PathSample::default());
        }
        assert!(!link.pacer.is_uplink_full(link.now));
    }

    #[test]
    fn queue_in_the_downlink_costs_uploads_little() {
        let mut link = Link::default();
        let (rate, _) = link.run_for(600, UPLINK_RATE, 2.0);
        assert!(rate > 0.85 * UPLINK_RATE, "{rate}");
    }

    #[test]
    fn minority_of_delayed_peers_causes_no_limit() {
        let mut pacer = Pacer::default();
        for (seconds, id) in (0..20).flat_map(|seconds| (0..4).map(move |id| (seconds, id))) {
            let sample =
                PathSample { upload_rate: 1e6, queue_delay: Some(Duration::from_secs(id / 2)) };
            pacer.add_sample(Duration::from_secs(seconds), PeerId(id), sample);
            assert_eq!(pacer.limit(), None);
        }
    }
}
