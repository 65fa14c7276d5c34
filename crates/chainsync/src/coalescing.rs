//! Timer coalescing for a bulk download. Below several Gbit/s, a node's CPU time goes to wakeups
//! rather than to bytes, so its threads then work on one common tick. See `journal/cpu-cost.md`.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// A finished reply is replaced by a new request about one tick later. A peer's credit covers two.
pub(crate) const COALESCING_INTERVAL: Duration = Duration::from_millis(30);
/// Coalescing starts once delays have been harmless for this long.
const START_DELAY: Duration = Duration::from_secs(1);
/// A node that serves more than this part of what it downloads needs all its threads.
const MAX_SERVED_FRACTION: f64 = 0.75;
/// More header bytes between two updates mean a header sync, whose requests may be in series.
const MAX_HEADER_BYTES: u64 = 64_000;
/// About a quarter of what one network thread can receive and verify.
const THREAD_BYTES_PER_SECOND: f64 = 600e6;
/// A commit covers this many bytes, or this much time.
const COMMIT_BYTES: f64 = 48e6;
const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the first multiple of `interval` after `now`.
pub(crate) fn find_next_tick(now: Duration, interval: Duration) -> Duration {
    now + interval - Duration::from_nanos((now.as_nanos() % interval.as_nanos()) as u64)
}

/// The current mode, which the driver sets and the other threads read.
#[derive(Debug, Default)]
pub(crate) struct Coalescing {
    /// The network threads in use, or 0 while nothing is coalesced.
    thread_count: AtomicUsize,
}

impl Coalescing {
    pub(crate) fn is_active(&self) -> bool {
        self.get_thread_count().is_some()
    }

    pub(crate) fn get_thread_count(&self) -> Option<usize> {
        Some(self.thread_count.load(Relaxed)).filter(|count| *count > 0)
    }
}

/// What decides the mode.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Workload {
    /// See [`chainsync_core::Coordinator::tolerates_delay`].
    pub(crate) tolerates_delay: bool,
    pub(crate) download_rate: f64,
    /// Totals since start.
    pub(crate) header_bytes: u64,
    pub(crate) served_bytes: u64,
}

#[derive(Debug, Default)]
pub(crate) struct CoalescingPolicy {
    /// The last time at which a delay could have lowered a rate.
    urgent_at: Duration,
    /// A recent time, and the served bytes then.
    sample: (Duration, u64),
    header_bytes: u64,
}

impl CoalescingPolicy {
    /// Sets `mode`, and returns the least time between two commits.
    pub(crate) fn update(
        &mut self,
        now: Duration,
        workload: Workload,
        mode: &Coalescing,
    ) -> Duration {
        let served_bytes = (workload.served_bytes - self.sample.1) as f64;
        if now >= self.sample.0 + START_DELAY {
            self.sample = (now, workload.served_bytes);
        }
        let max_served_bytes =
            MAX_SERVED_FRACTION * workload.download_rate * START_DELAY.as_secs_f64();
        let header_bytes = workload.header_bytes.saturating_sub(self.header_bytes);
        self.header_bytes = workload.header_bytes;
        if !workload.tolerates_delay
            || header_bytes > MAX_HEADER_BYTES
            || served_bytes > max_served_bytes
        {
            self.urgent_at = now;
        }
        if now < self.urgent_at + START_DELAY {
            mode.thread_count.store(0, Relaxed);
            return Duration::ZERO;
        }
        let load = workload.download_rate / THREAD_BYTES_PER_SECOND;
        let [min_count, max_count] = [load, 1.5 * load].map(|load| load as usize + 1);
        let thread_count = mode.thread_count.load(Relaxed).clamp(min_count, max_count);
        mode.thread_count.store(thread_count, Relaxed);
        Duration::from_secs_f64(COMMIT_BYTES / workload.download_rate.max(1.0))
            .min(MAX_COMMIT_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coalescing_follows_the_rate_and_stops_for_any_urgent_work() {
        let (mut policy, mode) = (CoalescingPolicy::default(), Coalescing::default());
        let mut update = |milliseconds, tolerates_delay, download_rate, served_bytes| {
            let workload =
                Workload { tolerates_delay, download_rate, header_bytes: 0, served_bytes };
            let interval = policy.update(Duration::from_millis(milliseconds), workload, &mode);
            (mode.get_thread_count(), interval.as_millis())
        };
        assert_eq!(update(900, true, 1e8, 0), (None, 0));
        assert_eq!(update(1000, true, 1e8, 0), (Some(1), 200));
        assert_eq!(update(1100, true, 1e9, 1_000_000), (Some(2), 48));
        assert_eq!(update(1200, true, 5e8, 1_000_000), (Some(2), 96));
        assert_eq!(update(2000, true, 1e8, 90_000_000), (None, 0));
        assert_eq!(update(3000, true, 1e8, 90_000_000), (Some(1), 200));
        assert_eq!(update(3100, false, 1e8, 90_000_000), (None, 0));
    }
}
