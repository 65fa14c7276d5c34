//! Divides the connections, so that a probe is answered whatever other clients do.
//!
//! A request whose duration depends on the disk, the chain or a large reply takes a [`Slot`], and
//! there are fewer slots than connections. The server never stops accepting: at its limit, a new
//! connection evicts the least recently used one that has no slot.

use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};

use super::routes::ApiError;

/// Slots of each kind. It bounds the reply buffers, which are outside the memory budget.
const MAX_SLOT_COUNT: usize = 112;
/// Streams that have a large buffer at one time.
const LARGE_BUFFER_COUNT: usize = 16;

/// What the server and the handlers share about one connection.
#[derive(Debug)]
pub(super) struct Connection {
    pub(super) endpoints: Endpoints,
    pub(super) eviction: Notify,
    /// The write timeout of the current reply, if that never ends by itself.
    pub(super) subscription: watch::Sender<Option<Duration>>,
    /// The time of the last complete request head, or else of the accept.
    used_at: Mutex<Instant>,
    slot_count: AtomicUsize,
    _descriptor: OwnedSemaphorePermit,
}

/// The two ends of a connection.
#[derive(Clone, Copy, Debug)]
pub(super) struct Endpoints {
    pub(super) client_ip: IpAddr,
    pub(super) server_ip: IpAddr,
}

impl Connection {
    pub(super) fn new(endpoints: Endpoints, descriptor: OwnedSemaphorePermit) -> Arc<Self> {
        Arc::new(Self {
            endpoints,
            eviction: Notify::new(),
            subscription: watch::Sender::new(None),
            used_at: Mutex::new(Instant::now()),
            slot_count: 0.into(),
            _descriptor: descriptor,
        })
    }

    pub(super) fn record_use(&self) {
        *self.used_at.lock() = Instant::now();
    }

    fn occupy_slot(
        self: &Arc<Self>,
        permit: OwnedSemaphorePermit,
        large_buffer: Option<OwnedSemaphorePermit>,
    ) -> Slot {
        self.slot_count.fetch_add(1, Relaxed);
        Slot { connection: self.clone(), _permit: permit, large_buffer }
    }
}

/// Tells the least recently used of `connections` that has no slot to close.
pub(super) fn evict_connection(connections: &[Weak<Connection>]) {
    let connections = connections.iter().filter_map(Weak::upgrade);
    let candidates = connections.filter(|connection| connection.slot_count.load(Relaxed) == 0);
    if let Some(connection) = candidates.min_by_key(|connection| *connection.used_at.lock()) {
        connection.eviction.notify_one();
    }
}

/// Protects a connection from eviction until it is dropped.
#[derive(Debug)]
pub(super) struct Slot {
    connection: Arc<Connection>,
    _permit: OwnedSemaphorePermit,
    large_buffer: Option<OwnedSemaphorePermit>,
}

impl Slot {
    pub(super) fn has_large_buffer(&self) -> bool {
        self.large_buffer.is_some()
    }

    /// Marks the reply as endless: the connection closes at the end of the client's input, or once
    /// the client has taken no byte for `write_timeout`.
    pub(super) fn start_subscription(&self, write_timeout: Duration) {
        self.connection.subscription.send_replace(Some(write_timeout));
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        // The end of the reply may still be in the connection's buffer.
        self.connection.record_use();
        self.connection.slot_count.fetch_sub(1, Relaxed);
    }
}

/// The free slots. Streams have their own, because they may never return them.
#[derive(Clone, Debug)]
pub(super) struct Slots {
    reads: Arc<Semaphore>,
    streams: Arc<Semaphore>,
    large_buffers: Arc<Semaphore>,
}

impl Slots {
    /// Leaves at least an eighth of `connection_limit` without a slot.
    pub(super) fn new(connection_limit: usize) -> Self {
        let count = (connection_limit * 7 / 16).min(MAX_SLOT_COUNT);
        let [reads, streams, large_buffers] =
            [count, count, LARGE_BUFFER_COUNT].map(|count| Arc::new(Semaphore::new(count)));
        Self { reads, streams, large_buffers }
    }

    /// Waits for a slot to read and send one header or body.
    pub(super) async fn acquire_read_slot(&self, connection: &Arc<Connection>) -> Slot {
        let permit = self.reads.clone().acquire_owned().await;
        connection.occupy_slot(permit.expect("the semaphore is never closed"), None)
    }

    pub(super) fn acquire_stream_slot(
        &self,
        connection: &Arc<Connection>,
    ) -> Result<Slot, ApiError> {
        let permit = self.streams.clone().try_acquire_owned().map_err(|_| {
            ApiError(StatusCode::SERVICE_UNAVAILABLE, "too many streams are open".into())
        })?;
        Ok(connection.occupy_slot(permit, self.large_buffers.clone().try_acquire_owned().ok()))
    }
}
