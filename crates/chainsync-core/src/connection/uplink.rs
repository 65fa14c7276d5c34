//! The limits that all connections share when they serve.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Budget, Memory, MemoryClass, TokenBucket, UploadScheduler};

const MAX_QUOTA_BYTES: usize = 256 << 20;
/// Room for a header reply, or for a run with the buffers that it is assembled from.
const MAX_ASSEMBLY_BYTES: usize = 2 << 20;
/// Unused upload rate that is carried over, so that timer delays do not lower the mean rate.
const MAX_BURST: Duration = Duration::from_millis(20);
/// For this long after a load finds no memory, connections with a blocked socket release theirs.
const SHORTAGE_PERIOD: Duration = Duration::from_secs(1);

/// Why a reply is loaded, which decides how much of the serving quota it may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoadKind {
    /// It is the next reply of its connection.
    Next,
    /// It is partly sent, and was released.
    Reload,
    /// Other replies precede it.
    ReadAhead,
}

/// The upload limit.
#[derive(Debug)]
struct RateLimit {
    rate: u64,
    bucket: TokenBucket,
    /// The end of the last turn.
    busy_until: Duration,
    /// Totals of the bytes that were sent without a turn, and of those that were made up for. The
    /// debt is shared, so that a reconnect does not erase it.
    borrowed_bytes: u64,
    repaid_bytes: u64,
    /// The last time that bytes were borrowed.
    borrowed_at: Duration,
}

impl RateLimit {
    fn repay_from_idle_time(&mut self, now: Duration) {
        let idle_bytes = now.saturating_sub(self.busy_until).as_secs_f64() * self.rate as f64;
        self.repaid_bytes += (idle_bytes as u64).min(self.borrowed_bytes - self.repaid_bytes);
        self.busy_until = self.busy_until.max(now);
    }

    fn acquire_turn(&mut self, length: usize, now: Duration) -> (usize, Duration) {
        let length = length.min((self.rate / 100).clamp(1, 1 << 20) as usize);
        self.repay_from_idle_time(now);
        self.bucket.refill(now);
        let delay = self.bucket.compute_delay(0.0);
        self.bucket.charge(length as f64);
        self.busy_until = now + self.bucket.compute_delay(0.0) + MAX_BURST;
        (length, now + delay)
    }
}

/// The memory quota, admission control and rate limit of one server.
#[derive(Debug)]
pub struct Uplink {
    /// Caps the memory that replies hold. It is not a share of the budget, because a reply from
    /// the cache holds memory that is reserved there already.
    quota: Budget,
    /// The share of `quota` for released payloads. It leaves room for the largest new reply, so
    /// that slow readers take turns among themselves.
    reload_quota: Budget,
    memory: Memory,
    /// The last time that the head run, or a load other than read-ahead, found no memory.
    shortage_at: Mutex<Option<Duration>>,
    rate_limit: Option<Mutex<RateLimit>>,
    served_bytes: AtomicU64,
    busy_reply_count: AtomicU64,
    /// Covers queued requests beyond those that fit in a connection's own reservation.
    pub(super) queue_budget: Budget,
    /// The same for control frames that wait to be sent.
    pub(super) output_budget: Budget,
    pub(super) scheduler: Mutex<UploadScheduler>,
}

impl Uplink {
    /// Creates the limits for `memory`. `bytes_per_second` must not be 0.
    pub fn new(memory: &Memory, bytes_per_second: Option<u64>) -> Self {
        let budget = memory.budget();
        // Read-ahead may use half, and the other half must hold the largest reply.
        let max_reply_bytes = memory.get_headroom(MemoryClass::Auxiliary) + MAX_ASSEMBLY_BYTES;
        let quota_bytes = (budget.limit() / 4).min(MAX_QUOTA_BYTES).max(2 * max_reply_bytes);
        let quota = Budget::new(quota_bytes);
        let create_limit = |rate: u64| {
            let bucket = TokenBucket::new(rate as f64, rate as f64 * MAX_BURST.as_secs_f64());
            Mutex::new(RateLimit {
                rate,
                bucket,
                busy_until: Duration::ZERO,
                borrowed_bytes: 0,
                repaid_bytes: 0,
                borrowed_at: Duration::ZERO,
            })
        };
        Self {
            reload_quota: quota.create_share(quota_bytes - max_reply_bytes),
            quota,
            memory: memory.clone(),
            shortage_at: Mutex::default(),
            rate_limit: bytes_per_second.map(create_limit),
            served_bytes: AtomicU64::default(),
            busy_reply_count: AtomicU64::default(),
            queue_budget: budget.create_share(budget.limit() / 64),
            output_budget: budget.create_share(budget.limit() / 32),
            scheduler: Mutex::default(),
        }
    }

    /// Most bytes that all replies hold together.
    pub fn get_quota_limit(&self) -> usize {
        self.quota.limit()
    }

    /// Returns the budget for a load, and the bytes of the serving quota that it must leave free.
    pub fn select_quota(&self, kind: LoadKind) -> (&Budget, usize) {
        match kind {
            LoadKind::Next => (&self.quota, 0),
            LoadKind::Reload => (&self.reload_quota, 0),
            LoadKind::ReadAhead => (&self.quota, self.quota.limit() / 2),
        }
    }

    /// Returns the bytes of the budget that a connection's queues leave to the head run.
    pub(super) fn get_queue_headroom(&self) -> usize {
        self.memory.get_headroom(MemoryClass::Auxiliary)
    }

    /// Records that a reader waits for memory.
    pub fn record_shortage(&self, now: Duration) {
        *self.shortage_at.lock() = Some(now);
    }

    /// Whether connections with a blocked socket must release their replies.
    pub fn has_shortage(&self, now: Duration) -> bool {
        if self.memory.budget().take_release_request() {
            self.record_shortage(now);
        }
        self.shortage_at.lock().is_some_and(|time| now < time + SHORTAGE_PERIOD)
    }

    /// Takes a turn under the upload limit: returns how many of `length` bytes may be sent, and
    /// from when. Turns are short and in order of arrival, so connections share the rate equally.
    pub fn acquire_turn(&self, length: usize, now: Duration) -> (usize, Duration) {
        self.rate_limit.as_ref().map_or((length, now), |it| it.lock().acquire_turn(length, now))
    }

    /// Bytes of payloads and skeletons sent so far.
    pub fn get_served_bytes(&self) -> u64 {
        self.served_bytes.load(Relaxed)
    }

    /// Requests answered with `Busy` so far.
    pub fn get_busy_reply_count(&self) -> u64 {
        self.busy_reply_count.load(Relaxed)
    }

    pub(super) fn record_sent(&self, now: Duration, length: usize) {
        self.served_bytes.fetch_add(length as u64, Relaxed);
        self.scheduler.lock().record_sent(now, length);
    }

    pub(super) fn record_skeleton(&self, length: usize) {
        self.served_bytes.fetch_add(length as u64, Relaxed);
    }

    pub(super) fn record_busy_reply(&self) {
        self.busy_reply_count.fetch_add(1, Relaxed);
    }
}

/// The turns that a connection has taken for a reply that has not started. They outlast a cancel,
/// so a client whose requests time out is served in the end.
#[derive(Debug, Default)]
pub(super) struct UploadCredit {
    bytes: usize,
    /// The start of the last turn.
    valid_at: Duration,
    /// The total of borrowed bytes when the reply began to wait. It does not wait for later ones.
    awaited_bytes: Option<u64>,
    /// Whether the connection has asked to borrow. Only then do its replies wait for the debt.
    is_borrower: bool,
    /// Whether its current reply has waited for the debt.
    has_repaid: bool,
}

impl UploadCredit {
    /// Takes turns until they cover `length` bytes. Returns the time of the next call, unless they do.
    pub(super) fn accumulate_turns(
        &mut self,
        uplink: &Uplink,
        length: usize,
        now: Duration,
    ) -> Option<Duration> {
        while self.valid_at <= now && self.bytes < length {
            let (bytes, valid_at) = uplink.acquire_turn(length - self.bytes, now);
            (self.bytes, self.valid_at) = (self.bytes + bytes, valid_at);
        }
        (self.valid_at > now).then_some(self.valid_at)
    }

    /// The same until the bytes of [`UploadCredit::borrow_bytes`] are repaid.
    pub(super) fn repay_debt(&mut self, uplink: &Uplink, now: Duration) -> Option<Duration> {
        let mut limit = uplink.rate_limit.as_ref().filter(|_| self.is_borrower)?.lock();
        self.has_repaid = true;
        limit.repay_from_idle_time(now);
        let awaited_bytes = *self.awaited_bytes.get_or_insert(limit.borrowed_bytes);
        while self.valid_at <= now && limit.repaid_bytes < awaited_bytes {
            let debt = (awaited_bytes - limit.repaid_bytes) as usize;
            let (bytes, valid_at) = limit.acquire_turn(debt, now);
            limit.repaid_bytes += bytes as u64;
            self.valid_at = valid_at;
        }
        (self.valid_at > now).then_some(self.valid_at)
    }

    /// Adds `length` to the debt, unless there is a recent one that the current reply has not waited
    /// for. An older one belongs to closed connections, and only idle time would repay it.
    pub(super) fn borrow_bytes(&mut self, uplink: &Uplink, length: usize, now: Duration) -> bool {
        let Some(mut limit) = uplink.rate_limit.as_ref().map(Mutex::lock) else { return true };
        limit.repay_from_idle_time(now);
        self.is_borrower = true;
        let debt_seconds = (limit.borrowed_bytes - limit.repaid_bytes) as f64 / limit.rate as f64;
        let is_allowed =
            self.has_repaid || now.saturating_sub(limit.borrowed_at).as_secs_f64() >= debt_seconds;
        if is_allowed {
            limit.borrowed_at = now;
            limit.borrowed_bytes += length as u64;
        }
        is_allowed
    }

    pub(super) fn consume_bytes(&mut self, length: usize) {
        self.awaited_bytes = None;
        self.bytes = self.bytes.saturating_sub(length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connection_that_has_not_borrowed_does_not_wait_for_the_debt() {
        let uplink = Uplink::new(&Memory::with_max_body_length(Budget::new(0), 0), Some(1000));
        assert!(UploadCredit::default().borrow_bytes(&uplink, 10_000, Duration::ZERO));
        let mut credit = UploadCredit::default();
        assert_eq!(credit.repay_debt(&uplink, Duration::ZERO), None);
        assert!((0..2).all(|_| !credit.borrow_bytes(&uplink, 1, Duration::ZERO)));
    }

    #[test]
    fn unpaid_debt_of_a_closed_connection_does_not_refuse_borrowers_forever() {
        let uplink = Uplink::new(&Memory::with_max_body_length(Budget::new(0), 0), Some(1000));
        assert!(UploadCredit::default().borrow_bytes(&uplink, 10_000, Duration::ZERO));
        // Other clients fill the next 20 s, so no idle time repays the debt.
        (0..2000).for_each(|_| _ = uplink.acquire_turn(10, Duration::ZERO));
        let results = [9, 10, 19]
            .map(|it| UploadCredit::default().borrow_bytes(&uplink, 1, Duration::from_secs(it)));
        assert_eq!(results, [false, true, false]);
    }

    #[test]
    #[should_panic(expected = "bug 411: a request stays behind a paced reply for 30 s")]
    fn large_debt_of_a_closed_connection_does_not_delay_a_request_for_30_seconds() {
        let uplink = Uplink::new(&Memory::with_max_body_length(Budget::new(0), 0), Some(25_000));
        assert!(UploadCredit::default().borrow_bytes(&uplink, 1_000_000, Duration::ZERO));
        // Other clients fill the next 60 s.
        (0..6000).for_each(|_| _ = uplink.acquire_turn(250, Duration::ZERO));
        let is_allowed = UploadCredit::default().borrow_bytes(&uplink, 1, Duration::from_secs(30));
        assert!(is_allowed, "bug 411: a request stays behind a paced reply for 30 s");
    }

    #[test]
    fn borrowed_bytes_are_repaid_at_the_limit_by_idle_time_and_by_any_borrower() {
        for idle_seconds in [0, 4] {
            let uplink = Uplink::new(&Memory::with_max_body_length(Budget::new(0), 0), Some(1000));
            UploadCredit::default().borrow_bytes(&uplink, 10_000, Duration::from_secs(100));
            let (mut credit, mut now) =
                (UploadCredit::default(), Duration::from_secs(100 + idle_seconds));
            assert!(!credit.borrow_bytes(&uplink, 1, now));
            while let Some(time) = credit.repay_debt(&uplink, now) {
                now = time;
            }
            assert!((now.as_secs_f64() - 110.0).abs() < 0.1, "repaid at {now:?}");
        }
    }
}
