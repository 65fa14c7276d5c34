//! Answers the requests of peers.

mod queue;
mod reply;
mod sidecar;

use std::time::{Duration, Instant};

use chainsync_core::{Budget, UploadScheduler};
use parking_lot::Mutex;

pub(crate) use queue::{Loaded, QueueOverflow, ServeQueue};
pub(crate) use reply::Reply;

const MAX_QUOTA_BYTES: usize = 256 << 20;
/// Room for a header reply, or for a run with the buffers that it is assembled from.
const MIN_QUOTA_BYTES: usize = 4 << 20;
/// Unused upload rate that is carried over, so that timer delays do not lower the mean rate.
const MAX_BURST: Duration = Duration::from_millis(20);
/// For this long after a load finds no memory, connections with a blocked socket release theirs.
const SHORTAGE_PERIOD: Duration = Duration::from_secs(1);

/// Why a reply is loaded, which decides how much of the serving quota it may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LoadKind {
    /// It is the next reply of its connection.
    Next,
    /// It is partly sent, and was released.
    Reload,
    ReadAhead,
}

/// The limits that all connections share when they serve.
#[derive(Debug)]
pub(crate) struct Uplink {
    /// Caps the memory that replies hold. It is not a share of the budget, because a reply from
    /// the cache holds memory that is reserved there already.
    quota: Budget,
    /// The share of `quota` for released payloads. It leaves room for the largest new reply, so
    /// that slow readers take turns among themselves.
    reload_quota: Budget,
    /// The same cap for callers of [`crate::NodeHandle::read_body`], which peers cannot use up.
    pub(crate) api_quota: Budget,
    /// The last time that a load other than read-ahead found no memory.
    shortage_at: Mutex<Option<Instant>>,
    /// Covers queued requests beyond those that fit in a connection's own reservation.
    queue_budget: Budget,
    pub(crate) scheduler: Mutex<UploadScheduler>,
    bytes_per_second: Option<u64>,
    /// The time at which the upload limit allows the next byte.
    next_send_time: Mutex<Instant>,
}

impl Uplink {
    pub(crate) fn new(
        budget: &Budget,
        max_body_capacity: usize,
        bytes_per_second: Option<u64>,
    ) -> Self {
        // Read-ahead may use half, and the other half must hold the largest reply.
        let max_reply_bytes = max_body_capacity + MIN_QUOTA_BYTES / 2;
        let quota_bytes = (budget.limit() / 4).min(MAX_QUOTA_BYTES).max(2 * max_reply_bytes);
        let quota = Budget::new(quota_bytes);
        Self {
            reload_quota: quota.create_share(quota_bytes - max_reply_bytes),
            quota,
            api_quota: Budget::new(quota_bytes),
            shortage_at: Mutex::default(),
            queue_budget: budget.create_share(budget.limit() / 64),
            scheduler: Mutex::default(),
            bytes_per_second,
            next_send_time: Mutex::new(Instant::now()),
        }
    }

    /// Returns the budget for a load, and the bytes of the serving quota that it must leave free.
    fn select_quota(&self, kind: LoadKind) -> (&Budget, usize) {
        match kind {
            LoadKind::Next => (&self.quota, 0),
            LoadKind::Reload => (&self.reload_quota, 0),
            LoadKind::ReadAhead => (&self.quota, self.quota.limit() / 2),
        }
    }

    /// Records that a peer or an API caller waits for memory.
    pub(crate) fn record_shortage(&self) {
        *self.shortage_at.lock() = Some(Instant::now());
    }

    pub(crate) fn has_shortage(&self, now: Instant) -> bool {
        self.shortage_at.lock().is_some_and(|time| now < time + SHORTAGE_PERIOD)
    }

    /// Takes a turn under the upload limit: returns how many of `length` bytes may be sent, and
    /// from when. Turns are short and in order of arrival, so connections share the rate equally.
    pub(crate) fn acquire_turn(&self, length: usize, now: Instant) -> (usize, Instant) {
        let Some(rate) = self.bytes_per_second else { return (length, now) };
        let length = length.min((rate / 100).clamp(1, 1 << 20) as usize);
        let mut next_send_time = self.next_send_time.lock();
        let start = (*next_send_time).max(now.checked_sub(MAX_BURST).unwrap_or(now));
        *next_send_time = start + Duration::from_secs_f64(length as f64 / rate as f64);
        (length, start)
    }
}
