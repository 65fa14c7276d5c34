//! Limits the bytes that are requested and not yet written, so that each write admits a request.
//!
//! A limit on the write queue alone would stop all peers and then give each its whole credit at
//! once. That burst evicts the executor's cache, and reading it back takes the disk from writes.
//!
//! Memory bridges a pause of the disk, so a pause may use the whole budget. Against a disk that is
//! steadily slower than the link it gains nothing, and would only displace the cache and serving.
//! See `journal/cache.md`.

use crate::meter::{DecayingMaximum, Meter, Seconds};

/// A shorter write queue limits nothing, and this length is always allowed.
const MIN_QUEUE_BYTES: f64 = 30e6;
/// The steady queue is this much time at the download rate, within the following part of the budget.
const STEADY_TIME: Seconds = 2.0;
const MAX_STEADY_FRACTION: f64 = 0.25;
/// The disk is paused while it writes below this part of the download rate, averaged over the
/// following time. Reading back what the cache has lost can halve its rate, and is no pause.
const PAUSE_RATE_FRACTION: f64 = 0.1;
const WRITE_RATE_TIME: Seconds = 0.2;
/// After a pause the limit returns this slowly, so the link stays busy while the disk catches up.
const RECOVERY_TIME: Seconds = 20.0;

#[derive(Debug)]
pub(super) struct WriteLimit {
    write_meter: Meter,
    paused_bytes: DecayingMaximum,
}

impl Default for WriteLimit {
    fn default() -> Self {
        Self {
            write_meter: Meter::new(WRITE_RATE_TIME),
            paused_bytes: DecayingMaximum::new(RECOVERY_TIME),
        }
    }
}

impl WriteLimit {
    pub(super) fn add_written_bytes(&mut self, now: Seconds, bytes: usize) {
        self.write_meter.add(now, bytes as f64);
    }

    /// Returns the most bytes that may be in flight while the disk has `unwritten_bytes` to write.
    /// `round_trip` is the mean of the sending peers.
    pub(super) fn update(
        &mut self,
        now: Seconds,
        unwritten_bytes: f64,
        (download_rate, round_trip): (f64, Seconds),
        budget: usize,
    ) -> f64 {
        if unwritten_bytes <= MIN_QUEUE_BYTES {
            return f64::INFINITY;
        }
        let write_rate = self.write_meter.get_rate(now);
        if write_rate < PAUSE_RATE_FRACTION * download_rate {
            self.paused_bytes.add(now, unwritten_bytes);
            return f64::INFINITY;
        }
        let steady_bytes = (STEADY_TIME * download_rate).min(MAX_STEADY_FRACTION * budget as f64);
        let queue_bytes = steady_bytes.max(MIN_QUEUE_BYTES).max(self.paused_bytes.get_value(now));
        queue_bytes - unwritten_bytes + round_trip * write_rate
    }
}
