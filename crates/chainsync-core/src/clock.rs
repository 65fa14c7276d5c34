//! The one clock that every timer of the coordinator reads.

use std::time::Duration;

use crate::Now;
use crate::meter::Seconds;

/// A longer gap between readings means that this process was paused, which is no peer's fault.
const PAUSE_THRESHOLD: Seconds = 0.5;

/// Monotonic time and wall time, as of the last input.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    reading: Now,
}

impl Clock {
    pub(crate) fn new(reading: Now) -> Self {
        Self { reading }
    }

    /// Returns the duration of the pause that preceded `reading`, if any.
    pub(crate) fn advance(&mut self, reading: Now) -> Option<Seconds> {
        let gap = reading.monotonic.as_secs_f64() - self.now();
        self.reading = reading;
        (gap > PAUSE_THRESHOLD).then_some(gap)
    }

    pub(crate) fn now(&self) -> Seconds {
        self.reading.monotonic.as_secs_f64()
    }

    pub(crate) fn unix_seconds(&self) -> u64 {
        self.reading.unix_seconds
    }

    /// Converts a time of this clock to the driver's monotonic time.
    pub(crate) fn convert_to_monotonic(&self, time: Seconds) -> Duration {
        Duration::from_secs_f64(time.max(0.0))
    }
}
