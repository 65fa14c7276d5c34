//! The one clock that every timer of the coordinator reads.

use std::time::Duration;

use crate::Now;
use crate::meter::Seconds;

/// A longer gap between readings means that this process was paused, which is no peer's fault.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(500);
/// What a pause counts for. Above 0, so that timers still expire in a process that is always slow.
const COUNTED_PAUSE: Duration = Duration::from_millis(100);
/// A longer gap between readings has delayed a pass, because even an idle node makes one every 100 ms.
const DELAY_THRESHOLD: Duration = Duration::from_millis(150);
/// After this many seconds between readings, by either clock, peers may have closed their connections.
/// The monotonic clock may stop while a machine is suspended.
const SUSPENSION_SECONDS: u64 = 10;

/// Wall time, and a monotonic time that stops while the process is paused, as of the last input.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Clock {
    reading: Now,
    paused_time: Duration,
    /// By how much the wall clock has advanced beyond the monotonic one, in steps.
    stepped_time: Duration,
    delay: Option<Seconds>,
    was_suspended: bool,
}

impl Clock {
    pub(crate) fn new(reading: Now) -> Self {
        Self { reading, ..Self::default() }
    }

    pub(crate) fn advance(&mut self, reading: Now) {
        let gap = reading.monotonic.saturating_sub(self.reading.monotonic);
        if gap > PAUSE_THRESHOLD {
            self.paused_time += gap - COUNTED_PAUSE;
            self.delay = Some(Seconds::INFINITY);
        } else if gap > DELAY_THRESHOLD {
            *self.delay.get_or_insert(0.0) += gap.as_secs_f64();
        }
        let wall_gap = reading.unix_seconds.saturating_sub(self.reading.unix_seconds);
        self.was_suspended |= gap.as_secs().max(wall_gap) >= SUSPENSION_SECONDS;
        // The wall clock is truncated to seconds.
        self.stepped_time += Duration::from_secs(wall_gap.saturating_sub(1)).saturating_sub(gap);
        self.reading = reading;
    }

    /// Returns whether two readings since the last call were [`SUSPENSION_SECONDS`] apart.
    pub(crate) fn take_suspension(&mut self) -> bool {
        std::mem::take(&mut self.was_suspended)
    }

    /// Returns for how long this process was delayed since the last call, or infinity after a pause.
    pub(crate) fn take_delay(&mut self) -> Option<Seconds> {
        self.delay.take()
    }

    pub(crate) fn now(&self) -> Seconds {
        self.reading.monotonic.saturating_sub(self.paused_time).as_secs_f64()
    }

    /// A monotonic time for leases, which a pause must not extend. It includes forward steps of the
    /// wall clock, because a suspension of the machine may leave no other trace.
    pub(crate) fn get_elapsed(&self) -> Duration {
        self.reading.monotonic + self.stepped_time
    }

    /// May step in either direction.
    pub(crate) fn unix_seconds(&self) -> u64 {
        self.reading.unix_seconds
    }

    /// Converts a time of this clock to the driver's monotonic time.
    pub(crate) fn convert_to_monotonic(&self, time: Seconds) -> Duration {
        Duration::from_secs_f64(time.max(0.0)) + self.paused_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_stops_the_clock_and_shifts_deadlines() {
        let mut clock = Clock::new(Now::default());
        for milliseconds in [400, 10_400] {
            clock.advance(Now { monotonic: Duration::from_millis(milliseconds), unix_seconds: 10 });
        }
        assert_eq!((clock.now(), clock.unix_seconds()), (0.5, 10));
        assert_eq!(clock.convert_to_monotonic(1.0), Duration::from_millis(10_900));
    }

    #[test]
    fn delay_is_reported_once_and_is_infinite_for_a_pause() {
        let mut clock = Clock::new(Now::default());
        let delays = [100, 350, 450, 2000].map(|milliseconds| {
            clock.advance(Now { monotonic: Duration::from_millis(milliseconds), unix_seconds: 10 });
            clock.take_delay()
        });
        assert_eq!(delays, [None, Some(0.25), None, Some(Seconds::INFINITY)]);
    }
}
