//! The rate of a connection, and whether it is in slow start.

use super::Link;
use crate::meter::Seconds;

/// Rate assumed before the first reply. Low, so that the first header request is small.
const INITIAL_RATE: f64 = 30_000.0;
/// Busy time over which rate samples decay. It spans several losses on a long path: each one halts
/// delivery and then releases a burst, and a shorter time takes both for changes of the rate.
const RATE_TIME_CONSTANT: Seconds = 2.0;
/// Added to the measured busy time, so that a short burst cannot suggest an unbounded rate.
const BURST_TIME: Seconds = 0.004;
/// A second average follows changes sooner. It replaces the first when they differ by more than the
/// following factors, as after slow start or when a fast peer starts to trickle.
const RECENT_TIME_CONSTANT: Seconds = 0.2;
const STEADY_RATE_RATIOS: std::ops::Range<f64> = 0.3..2.0;
/// Less busy time and fewer bytes than these may be one burst, which shows no rate.
const MIN_MEASURED_TIME: Seconds = 0.1;
const MIN_MEASURED_BYTES: f64 = 250e3;
/// TCP starts slowly after this much idle time. That lasts for at most the following round trips,
/// and at most the following time, because a peer controls its round trip.
const SLOW_START_IDLE_TIME: Seconds = 0.5;
const MAX_SLOW_START_ROUND_TRIPS: f64 = 8.0;
const MAX_SLOW_START_TIME: Seconds = 2.0;
/// Slow start goes on while the recent rate exceeds this multiple of the average.
const SLOW_START_RATE_RATIO: f64 = 1.5;

/// Bytes and the busy time in which they arrived, both decaying with later busy time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Average {
    bytes: f64,
    time: Seconds,
}

impl Default for Average {
    fn default() -> Self {
        Self::new(INITIAL_RATE, 0.0)
    }
}

impl Average {
    /// Starts at `rate`, with the weight of a measurement over `time`.
    fn new(rate: f64, time: Seconds) -> Self {
        Self { bytes: rate * (time + BURST_TIME), time }
    }

    fn add(&mut self, bytes: f64, time: Seconds, time_constant: Seconds) {
        let decay = (-time / time_constant).exp();
        *self = Self { bytes: self.bytes * decay + bytes, time: self.time * decay + time };
    }

    fn get_rate(&self) -> f64 {
        (self.bytes / (self.time + BURST_TIME)).max(1.0)
    }
}

impl Link {
    /// Begins slow start if a request at `now` finds the connection new or idle.
    pub(super) fn expect_slow_start(&mut self, now: Seconds) {
        if self.has_been_idle(now) || !self.is_measured() {
            self.slow_start_until =
                now + (MAX_SLOW_START_ROUND_TRIPS * self.round_trip).min(MAX_SLOW_START_TIME);
        }
    }

    pub(super) fn add_sample(&mut self, now: Seconds, sent_at: Seconds, bytes: usize) -> Seconds {
        self.round_trip = self.round_trip.min((now - sent_at).max(0.0));
        let busy_time = (now - self.active_at.max(sent_at + self.round_trip)).max(0.0);
        let is_reordering = self.add_pause(now, busy_time);
        let delay = self.get_reordering_delay();
        self.average.add(bytes as f64, busy_time, RATE_TIME_CONSTANT + 2.0 * delay);
        self.recent_average.add(bytes as f64, busy_time, RECENT_TIME_CONSTANT + delay);
        if self.get_recent_rate() > SLOW_START_RATE_RATIO * self.get_rate() {
            self.slow_start_until =
                self.slow_start_until.max(now + (2.0 * self.round_trip).min(SLOW_START_IDLE_TIME));
        }
        let ratio = self.get_recent_rate() / self.get_rate();
        if ratio >= STEADY_RATE_RATIOS.end || (ratio < STEADY_RATE_RATIOS.start && !is_reordering) {
            self.average = self.recent_average;
        }
        self.active_at = now;
        self.received_bytes += bytes as u64;
        busy_time
    }

    /// Replaces the rate estimate by a guess, which lasts about as long as TCP's slow start.
    pub(crate) fn assume_rate(&mut self, rate: f64) {
        self.average = Average::new(rate, self.round_trip.min(MIN_MEASURED_TIME) / 2.0);
        self.recent_average = self.average;
    }

    /// Payload bytes per second while the peer has something to send.
    pub(crate) fn get_rate(&self) -> f64 {
        self.average.get_rate()
    }

    /// The same over the last few tenths of a second.
    pub(crate) fn get_recent_rate(&self) -> f64 {
        self.recent_average.get_rate()
    }

    /// Whether the next reply would begin with slow start.
    pub(crate) fn has_been_idle(&self, now: Seconds) -> bool {
        self.queue.is_empty() && now - self.active_at > SLOW_START_IDLE_TIME
    }

    /// Whether the rate may still double in each round trip.
    pub(crate) fn is_in_slow_start(&self, now: Seconds) -> bool {
        now < self.slow_start_until
    }

    /// Whether the rate estimate rests on more than one burst.
    pub(crate) fn is_measured(&self) -> bool {
        self.average.time > MIN_MEASURED_TIME || self.average.bytes > MIN_MEASURED_BYTES
    }
}
