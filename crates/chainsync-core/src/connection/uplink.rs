//! The limits that all connections share when they serve.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use super::pacer::{Pacer, PathSample};
use crate::{Budget, Memory, MemoryClass, PeerId, TokenBucket, UploadScheduler};

const MAX_QUOTA_BYTES: usize = 256 << 20;
/// Room for a header reply, or for a run with the buffers that it is assembled from.
const MAX_ASSEMBLY_BYTES: usize = 2 << 20;
/// Unused upload rate that is carried over, so that timer delays do not lower the mean rate.
const MAX_BURST: Duration = Duration::from_millis(20);
/// For this long after a load finds no memory, connections with a blocked socket release theirs.
const SHORTAGE_PERIOD: Duration = Duration::from_secs(1);
/// With this many debts, any other dialed address repays the oldest, so that their sum is bounded.
const MAX_DEBT_COUNT: usize = 128;
/// For this long after a reply has blocked a request, its address gets no bodies on dialed connections.
const REFUSAL_DURATION: Duration = Duration::from_secs(60);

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
    /// The bytes that each dialed address was sent without a turn, oldest first. They outlive its
    /// connection, so that a reconnect gains nothing.
    debts: VecDeque<(SocketAddr, usize)>,
}

impl RateLimit {
    fn new(rate: u64, now: Duration) -> Self {
        let bucket = TokenBucket::new(rate as f64, rate as f64 * MAX_BURST.as_secs_f64());
        Self { rate, bucket, busy_until: now, debts: VecDeque::new() }
    }

    fn set_rate(&mut self, rate: u64, now: Duration) {
        self.bucket.refill(now);
        self.bucket.set_limit(rate as f64, rate as f64 * MAX_BURST.as_secs_f64());
        self.rate = rate;
    }

    fn repay_from_idle_time(&mut self, now: Duration) {
        let idle_time = now.saturating_sub(self.busy_until);
        let mut idle_bytes = (idle_time.as_secs_f64() * self.rate as f64) as usize;
        while idle_bytes > 0 && !self.debts.is_empty() {
            idle_bytes -= self.reduce_debt(0, idle_bytes);
        }
        self.busy_until = self.busy_until.max(now);
    }

    fn find_debt_index(&self, address: SocketAddr) -> Option<usize> {
        self.debts.iter().position(|(debtor, _)| *debtor == address)
    }

    /// Repays up to `max_bytes` of the debt at `index`, and returns how many.
    fn reduce_debt(&mut self, index: usize, max_bytes: usize) -> usize {
        let debt = &mut self.debts[index].1;
        let bytes = max_bytes.min(*debt);
        *debt -= bytes;
        if *debt == 0 {
            self.debts.remove(index);
        }
        bytes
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

/// When the [`REFUSAL_DURATION`] of each address ends.
#[derive(Debug, Default)]
struct Refusals(Mutex<BTreeMap<SocketAddr, Duration>>);

impl Refusals {
    fn insert(&self, address: SocketAddr, now: Duration) {
        let mut end_times = self.0.lock();
        end_times.retain(|_, ends_at| now < *ends_at);
        end_times.insert(address, now + REFUSAL_DURATION);
    }

    fn contains(&self, address: SocketAddr, now: Duration) -> bool {
        self.0.lock().get(&address).is_some_and(|ends_at| now < *ends_at)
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
    /// The configured limit in bytes per second.
    max_rate: Option<u64>,
    pacer: Mutex<Pacer>,
    /// The lower of those two limits.
    rate_limit: Mutex<Option<RateLimit>>,
    body_refusals: Refusals,
    header_refusals: Refusals,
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
        Self {
            reload_quota: quota.create_share(quota_bytes - max_reply_bytes),
            quota,
            memory: memory.clone(),
            shortage_at: Mutex::default(),
            max_rate: bytes_per_second,
            pacer: Mutex::default(),
            rate_limit: bytes_per_second.map(|rate| RateLimit::new(rate, Duration::ZERO)).into(),
            body_refusals: Refusals::default(),
            header_refusals: Refusals::default(),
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

    /// Adapts the upload limit to `sample`. Each connection reports one at each of its ticks.
    pub fn record_path(&self, now: Duration, peer: PeerId, sample: PathSample) {
        let (mut pacer, mut limit) = (self.pacer.lock(), self.rate_limit.lock());
        pacer.add_sample(now, peer, sample);
        match pacer.limit().into_iter().chain(self.max_rate).min() {
            Some(rate) => {
                limit.get_or_insert_with(|| RateLimit::new(rate, now)).set_rate(rate, now)
            }
            None => *limit = None,
        }
    }

    /// Whether uploads delay the node's requests, or would if they were not paced.
    pub fn is_full(&self, now: Duration) -> bool {
        self.pacer.lock().is_uplink_full(now)
    }

    /// Takes a turn under the upload limit: returns how many of `length` bytes may be sent, and
    /// from when. Turns are short and in order of arrival, so connections share the rate equally.
    pub fn acquire_turn(&self, length: usize, now: Duration) -> (usize, Duration) {
        self.rate_limit.lock().as_mut().map_or((length, now), |it| it.acquire_turn(length, now))
    }

    /// Records `length` bytes that leave without a turn, because a request to the dialed `address`
    /// waits behind them. Its next reply waits until the upload limit has made up for them.
    pub fn borrow_bytes(&self, address: SocketAddr, length: usize, now: Duration) {
        let mut limit = self.rate_limit.lock();
        let Some(limit) = limit.as_mut().filter(|_| length > 0) else { return };
        limit.repay_from_idle_time(now);
        match limit.find_debt_index(address) {
            Some(index) => limit.debts[index].1 += length,
            None => limit.debts.push_back((address, length)),
        }
    }

    /// Records that a reply to the dialed `address` was too slow for the requests behind it.
    pub fn record_blocked_request(&self, address: SocketAddr, now: Duration) {
        self.body_refusals.insert(address, now);
    }

    /// The same if those requests were for the proof of its claim, which header replies delay too.
    pub fn record_blocked_proof(&self, address: SocketAddr, now: Duration) {
        self.body_refusals.insert(address, now);
        self.header_refusals.insert(address, now);
    }

    pub(super) fn refuses_headers(&self, address: SocketAddr, now: Duration) -> bool {
        self.header_refusals.contains(address, now)
    }

    pub(super) fn refuses_bodies(&self, address: SocketAddr, now: Duration) -> bool {
        self.body_refusals.contains(address, now)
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

    /// The same until the debt of `address` from [`Uplink::borrow_bytes`] is repaid.
    pub(super) fn repay_debt(
        &mut self,
        uplink: &Uplink,
        address: SocketAddr,
        now: Duration,
    ) -> Option<Duration> {
        let mut limit = uplink.rate_limit.lock();
        let limit = limit.as_mut()?;
        limit.repay_from_idle_time(now);
        while self.valid_at <= now {
            let oldest_index = (limit.debts.len() >= MAX_DEBT_COUNT).then_some(0);
            let index = limit.find_debt_index(address).or(oldest_index)?;
            let debt = limit.debts[index].1;
            let (bytes, valid_at) = limit.acquire_turn(debt, now);
            limit.reduce_debt(index, bytes);
            self.valid_at = valid_at;
        }
        Some(self.valid_at)
    }

    pub(super) fn consume_bytes(&mut self, length: usize) {
        self.bytes = self.bytes.saturating_sub(length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_uplink() -> Uplink {
        Uplink::new(&Memory::with_max_body_length(Budget::new(0), 0), Some(1000))
    }

    fn create_address(port: u16) -> SocketAddr {
        ([192, 0, 2, 1], port).into()
    }

    /// Returns the second at which a reply to `port` starts, if it is loaded at `seconds`.
    fn wait_for_reply(uplink: &Uplink, port: u16, seconds: u64) -> f64 {
        let (mut credit, mut now) = (UploadCredit::default(), Duration::from_secs(seconds));
        while let Some(time) = credit.repay_debt(uplink, create_address(port), now) {
            now = time;
        }
        now.as_secs_f64().round()
    }

    #[test]
    fn debt_outlives_its_connection_and_delays_only_replies_to_its_address() {
        for idle_seconds in [0, 4] {
            let uplink = create_uplink();
            uplink.borrow_bytes(create_address(1), 10_000, Duration::from_secs(100));
            assert_eq!(wait_for_reply(&uplink, 2, 100), 100.0);
            assert_eq!(wait_for_reply(&uplink, 1, 100 + idle_seconds), 110.0);
        }
    }

    #[test]
    fn debt_of_a_closed_connection_delays_no_other_address_on_a_full_uplink() {
        let uplink = Uplink::new(&Memory::with_max_body_length(Budget::new(0), 0), Some(25_000));
        uplink.borrow_bytes(create_address(1), 1_000_000, Duration::ZERO);
        // Other clients fill the next 60 s, so no idle time repays the debt of 40 s.
        (0..6000).for_each(|_| _ = uplink.acquire_turn(250, Duration::ZERO));
        for seconds in [0, 9, 10, 19, 30] {
            assert_eq!(wait_for_reply(&uplink, 2, seconds), seconds as f64);
        }
        uplink.borrow_bytes(create_address(2), 250_000, Duration::from_secs(30));
        // Each waits for its own debt in full, after the turns that are taken.
        assert_eq!(wait_for_reply(&uplink, 2, 30), 70.0);
        assert_eq!(wait_for_reply(&uplink, 1, 70), 110.0);
    }

    #[test]
    fn new_addresses_cannot_borrow_without_bound() {
        let uplink = create_uplink();
        for port in 1..=MAX_DEBT_COUNT as u16 {
            assert_eq!(wait_for_reply(&uplink, port, 0), 0.0);
            uplink.borrow_bytes(create_address(port), 10_000, Duration::ZERO);
        }
        assert_eq!(wait_for_reply(&uplink, 0, 0), 10.0);
    }

    #[test]
    fn refusal_applies_to_one_address_and_expires() {
        let uplink = create_uplink();
        uplink.record_blocked_request(create_address(1), Duration::ZERO);
        let cases = [(1, REFUSAL_DURATION / 2), (2, Duration::ZERO), (1, REFUSAL_DURATION)];
        let results = cases.map(|(port, now)| uplink.refuses_bodies(create_address(port), now));
        assert_eq!(results, [true, false, false]);
    }
}
