//! A rate limiter that any number of connections in any number of processes share.
//!
//! The shared state is one timestamp: the time at which the link has sent every charged byte. A
//! connection sends one quantum, charges it, and waits until the link has caught up with the
//! charge. That yields round-robin order among backlogged connections and no delay for sparse
//! ones. See `journal/shaping.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

/// Link time per charge on a link with many connections or a high rate.
const MIN_QUANTUM_TIME: Duration = Duration::from_micros(500);
/// A machine has the cores for that many wake-ups on this many links. More get longer quanta.
const MAX_FINE_LINK_COUNT: u32 = 60;
/// A link with few connections uses longer quanta, which save wake-ups and small writes. They
/// grow until one round-robin cycle takes `CYCLE_TIME`, or until they reach either other limit.
const CYCLE_TIME: Duration = Duration::from_millis(25);
const MAX_QUANTUM_TIME: Duration = Duration::from_millis(5);
const EFFICIENT_QUANTUM: usize = 64 * 1024;
/// A slow link sends packets of this length, unless one would take longer than `MAX_PACKET_TIME`.
const PACKET_LENGTH: usize = 1024;
const MAX_PACKET_TIME: Duration = Duration::from_millis(20);
const MAX_QUANTUM: usize = 512 * 1024;
/// Most link time that a backlogged connection recovers after a late timer, a preemption or a
/// full socket. Also the bound on any burst.
const MAX_LAG: Duration = Duration::from_millis(40);
/// How often a connection rechecks a link that passes nothing.
pub(super) const BLOCKED_POLL_INTERVAL: Duration = Duration::from_millis(10);

const UNLIMITED: u64 = u64::MAX;

/// Converts a time to the representation in shared memory.
pub(super) fn convert_to_nanoseconds(time: Duration) -> u64 {
    u64::try_from(time.as_nanos()).unwrap_or(u64::MAX)
}

/// One direction of a link.
#[derive(Debug)]
#[repr(C, align(64))]
pub struct Bucket {
    bytes_per_second: AtomicU64,
    idle_at_nanoseconds: AtomicU64,
    charged_bytes: AtomicU64,
    /// Too high after a process is killed, which only shortens the quantum.
    pub(super) flow_count: AtomicU32,
    /// The links that are busy at the same time on this machine, or 0.
    link_count: AtomicU32,
}

impl Bucket {
    /// Creates a bucket of `rate` bytes per second; `None` is unlimited.
    pub fn new(rate: Option<u64>) -> Self {
        Self {
            bytes_per_second: AtomicU64::new(rate.unwrap_or(UNLIMITED)),
            idle_at_nanoseconds: AtomicU64::new(0),
            charged_bytes: AtomicU64::new(0),
            flow_count: AtomicU32::new(0),
            link_count: AtomicU32::new(0),
        }
    }

    /// Sets the rate in bytes per second. `None` is unlimited, and 0 passes nothing.
    pub fn set_rate(&self, rate: Option<u64>) {
        self.bytes_per_second.store(rate.unwrap_or(UNLIMITED), Relaxed);
    }

    /// Lengthens the quantum so that one machine can shape `link_count` such links.
    pub fn set_link_count(&self, link_count: u32) {
        self.link_count.store(link_count, Relaxed);
    }

    /// Returns the rate in bytes per second; `None` is unlimited.
    pub fn get_rate(&self) -> Option<u64> {
        Some(self.bytes_per_second.load(Relaxed)).filter(|rate| *rate != UNLIMITED)
    }

    /// Returns the bytes that passed. Lags by less than one quantum per open connection.
    pub fn get_charged_bytes(&self) -> u64 {
        self.charged_bytes.load(Relaxed)
    }

    fn compute_quantum(&self) -> usize {
        self.get_rate().map_or(MAX_QUANTUM, |rate| {
            let compute_length = |time: Duration| (rate as f64 * time.as_secs_f64()) as usize;
            let flow_count = self.flow_count.load(Relaxed).max(1);
            let shared_time = (CYCLE_TIME / flow_count).min(MAX_QUANTUM_TIME);
            let factor = (self.link_count.load(Relaxed) / MAX_FINE_LINK_COUNT).max(1);
            (compute_length(factor * MIN_QUANTUM_TIME).min(MAX_QUANTUM))
                .max(compute_length(shared_time).min(EFFICIENT_QUANTUM))
                .max(compute_length(MAX_PACKET_TIME).clamp(1, PACKET_LENGTH))
        })
    }

    /// Queues `length` bytes, starting no sooner than `earliest`, and returns their end time.
    fn charge(&self, length: usize, earliest: Duration) -> Duration {
        self.charged_bytes.fetch_add(length as u64, Relaxed);
        let Some(rate) = self.get_rate().filter(|rate| *rate > 0) else {
            return Duration::ZERO;
        };
        let cost = (length as u64 * 1_000_000_000).div_ceil(rate);
        let compute_end = |idle_at: u64| idle_at.max(convert_to_nanoseconds(earliest)) + cost;
        let idle_at = self.idle_at_nanoseconds.update(Relaxed, Relaxed, compute_end);
        Duration::from_nanos(compute_end(idle_at))
    }
}

/// What a connection may do now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Allowance {
    /// Send up to this many bytes; at least 1.
    Send(usize),
    /// Ask again at this time.
    WaitUntil(Duration),
}

impl Allowance {
    /// Returns the allowance of two links in series.
    pub fn intersect(self, other: Self) -> Self {
        match (self, other) {
            (Self::Send(first), Self::Send(second)) => Self::Send(first.min(second)),
            (Self::WaitUntil(first), Self::WaitUntil(second)) => Self::WaitUntil(first.max(second)),
            (wait @ Self::WaitUntil(_), _) | (_, wait @ Self::WaitUntil(_)) => wait,
        }
    }
}

/// One connection's use of one [`Bucket`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Meter {
    uncharged_length: usize,
    ready_at: Duration,
    backlogged_since: Duration,
}

impl Meter {
    /// Records that the connection had nothing to send until `now`. That time earns no credit.
    pub fn mark_idle_until(&mut self, now: Duration) {
        self.backlogged_since = now;
    }

    /// Returns what `bucket` allows at `now`.
    pub fn get_allowance(&self, bucket: &Bucket, now: Duration) -> Allowance {
        match bucket.get_rate() {
            None => Allowance::Send(MAX_QUANTUM),
            Some(0) => Allowance::WaitUntil(now + BLOCKED_POLL_INTERVAL),
            Some(_) if now < self.ready_at => Allowance::WaitUntil(self.ready_at),
            Some(_) => {
                let quantum = bucket.compute_quantum();
                Allowance::Send(quantum.saturating_sub(self.uncharged_length).max(1))
            }
        }
    }

    /// Records `length` sent bytes, and charges them once they add up to a quantum.
    pub fn record_sent(&mut self, bucket: &Bucket, length: usize, now: Duration) {
        self.uncharged_length += length;
        if self.uncharged_length >= bucket.compute_quantum() {
            self.flush(bucket, now);
        }
    }

    /// Charges the bytes of an incomplete quantum. Call it when the connection closes.
    pub fn flush(&mut self, bucket: &Bucket, now: Duration) {
        let earliest = self.backlogged_since.max(now.saturating_sub(MAX_LAG));
        self.ready_at = bucket.charge(std::mem::take(&mut self.uncharged_length), earliest);
    }
}
