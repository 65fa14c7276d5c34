//! Decides when compression does not pay: without spare CPU time, or on incompressible bodies.

use std::time::Duration;

use chainsync_core::TokenBucket;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::system::count_cores;

/// Above this utilization, further work would delay the work that is there.
const MAX_UTILIZATION: f64 = 0.6;
/// The time over which utilization is averaged.
const BURST_SECONDS: f64 = 0.2;
const MAX_SKIPPED_COUNT: u32 = 256;

/// Tells whether a set of cores or threads has been below [`MAX_UTILIZATION`] lately.
#[derive(Debug)]
pub(super) struct Headroom {
    bucket: TokenBucket,
    capacity: f64,
    busy_time: Duration,
}

impl Headroom {
    pub(super) fn new(thread_count: usize) -> Self {
        let rate = MAX_UTILIZATION * thread_count as f64;
        let capacity = rate * BURST_SECONDS;
        Self { bucket: TokenBucket::new(rate, capacity), capacity, busy_time: Duration::ZERO }
    }

    /// `busy_time` is the total of all threads since the start.
    pub(super) fn is_available(&mut self, now: Duration, busy_time: Duration) -> bool {
        self.bucket.charge(busy_time.saturating_sub(self.busy_time).as_secs_f64());
        self.busy_time = self.busy_time.max(busy_time);
        let balance = self.bucket.refill(now);
        // A long overload must not outlast its cause.
        self.bucket.deposit((-self.capacity - balance).max(0.0));
        balance > 0.0
    }
}

/// The [`Headroom`] of this process on its cores.
#[derive(Debug)]
pub(super) struct CpuHeadroom(Mutex<(Headroom, Duration, bool)>);

impl CpuHeadroom {
    /// Reading the process's CPU time visits each of its threads.
    const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

    pub(super) fn new() -> Self {
        Self(Mutex::new((Headroom::new(count_cores()), Duration::ZERO, true)))
    }

    pub(super) fn is_available(&self, now: Duration) -> bool {
        let (headroom, sample_at, is_available) = &mut *self.0.lock();
        if now >= *sample_at {
            let cpu_time = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
            *is_available = headroom.is_available(now, cpu_time);
            *sample_at = now + Self::SAMPLE_INTERVAL;
        }
        *is_available
    }
}

/// Skips exponentially more payloads after each that did not shrink.
#[derive(Debug, Default)]
pub(super) struct Backoff {
    next_skipped_count: u32,
    remaining_count: u32,
}

impl Backoff {
    /// Counts one payload, and returns whether to compress it.
    pub(super) fn admit_payload(&mut self) -> bool {
        let is_admitted = self.remaining_count == 0;
        self.remaining_count = self.remaining_count.saturating_sub(1);
        is_admitted
    }

    pub(super) fn record_outcome(&mut self, has_shrunk: bool) {
        self.remaining_count = if has_shrunk { 0 } else { self.next_skipped_count };
        self.next_skipped_count =
            if has_shrunk { 0 } else { (2 * self.remaining_count).clamp(1, MAX_SKIPPED_COUNT) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headroom_follows_the_recent_utilization() {
        let (mut headroom, mut now, mut busy_time) =
            (Headroom::new(2), Duration::ZERO, Duration::ZERO);
        let mut run_phase = |(step_count, utilization): (u32, f64)| {
            let step = Duration::from_millis(10);
            (0..step_count).fold(false, |_, _| {
                (now, busy_time) = (now + step, busy_time + step.mul_f64(2.0 * utilization));
                headroom.is_available(now, busy_time)
            })
        };
        let phases = [(1000, 0.5), (10, 1.0), (50, 1.0), (10_000, 0.7), (50, 0.2)];
        assert_eq!(phases.map(&mut run_phase), [true, true, false, false, true]);
    }

    #[test]
    fn incompressible_chain_is_sampled_and_one_such_body_skips_nothing() {
        let mut backoff = Backoff::default();
        let mut count_attempts = |has_shrunk: fn(u32) -> bool| {
            let attempt =
                |index| backoff.admit_payload().then(|| backoff.record_outcome(has_shrunk(index)));
            (0..10_000).filter_map(attempt).count()
        };
        assert!(count_attempts(|_| false) < 50);
        assert!(count_attempts(|_| true) >= 10_000 - MAX_SKIPPED_COUNT as usize);
        assert_eq!(count_attempts(|index| index % 2 == 0), 10_000);
    }
}
