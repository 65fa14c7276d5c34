//! Limits the verified bodies that wait for the disk.
//!
//! Memory bridges a pause of the disk, so a pause may use the whole budget. Against a disk that is
//! steadily slower than the link it gains nothing, and would only displace the cache and serving.

use crate::meter::{DecayingMaximum, Meter, Seconds};

/// The steady limit is this much time at the download rate, within the following bytes and part of
/// the budget.
const STEADY_TIME: Seconds = 2.0;
const MIN_STEADY_BYTES: f64 = 30e6;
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

    /// Returns whether requests must wait for the disk, which has `unwritten_bytes` to write.
    pub(super) fn update(
        &mut self,
        now: Seconds,
        unwritten_bytes: f64,
        download_rate: f64,
        budget: usize,
    ) -> bool {
        if self.write_meter.get_rate(now) < PAUSE_RATE_FRACTION * download_rate {
            self.paused_bytes.add(now, unwritten_bytes);
        }
        let steady_bytes = (STEADY_TIME * download_rate).min(MAX_STEADY_FRACTION * budget as f64);
        unwritten_bytes > steady_bytes.max(MIN_STEADY_BYTES).max(self.paused_bytes.get_value(now))
    }
}
