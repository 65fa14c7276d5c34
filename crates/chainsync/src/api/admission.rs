//! Divides the connections, so that a probe is answered whatever other clients do.
//!
//! A request whose duration depends on the disk, the chain or a large reply takes a [`Slot`], and
//! there are fewer slots than connections. The server never stops accepting: at its limit, a new
//! connection evicts one that has no slot, of the kind that has the most connections.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::Hash;
use std::mem::discriminant;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use chainsync_core::{Budget, Memory, MemoryClass, Reservation};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};

use super::routes::ApiError;

/// Slots of each kind. It bounds the reply buffers that have no reservation.
const MAX_SLOT_COUNT: usize = 112;
/// Streams that have a large buffer at one time.
const LARGE_BUFFER_COUNT: usize = 16;

/// A capped part of the memory budget, whose users leave the reserve of the next commit free.
#[derive(Clone, Debug)]
pub(super) struct BudgetShare {
    pub(super) budget: Budget,
    pub(super) headroom: usize,
}

impl BudgetShare {
    /// The cap is the budget of `memory` divided by `divisor`.
    pub(super) fn new(memory: &Memory, divisor: usize) -> Self {
        let budget = memory.budget().create_share(memory.budget().limit() / divisor);
        Self { budget, headroom: memory.get_headroom(MemoryClass::Body) }
    }
}

/// What the server and the handlers share about one connection.
#[derive(Debug)]
pub(super) struct Connection {
    pub(super) endpoints: Endpoints,
    pub(super) eviction: Notify,
    /// The write timeout of the current reply, if that never ends by itself. The next request clears it.
    pub(super) subscription: watch::Sender<Option<Duration>>,
    /// The time of the last complete request head, or else of the accept.
    used_at: Mutex<Instant>,
    stage: Mutex<Stage>,
    slot_count: AtomicUsize,
    _descriptor: OwnedSemaphorePermit,
}

/// The two ends of a connection.
#[derive(Clone, Copy, Debug)]
pub(super) struct Endpoints {
    pub(super) client: SocketAddr,
    pub(super) server: SocketAddr,
}

/// What a client has proven.
#[derive(Clone, Copy, Debug)]
pub(super) enum Stage {
    Connected,
    /// It has sent a TLS ClientHello.
    Negotiating,
    /// Its last permitted request was a read, with the token of this hash.
    Reading {
        token: Option<blake3::Hash>,
    },
    /// Its last permitted request was a change.
    Changing,
}

impl Connection {
    pub(super) fn new(endpoints: Endpoints, descriptor: OwnedSemaphorePermit) -> Arc<Self> {
        Arc::new(Self {
            endpoints,
            eviction: Notify::new(),
            subscription: watch::Sender::new(None),
            used_at: Mutex::new(Instant::now()),
            stage: Mutex::new(Stage::Connected),
            slot_count: 0.into(),
            _descriptor: descriptor,
        })
    }

    pub(super) fn record_use(&self) {
        *self.used_at.lock() = Instant::now();
    }

    pub(super) fn get_stage(&self) -> Stage {
        *self.stage.lock()
    }

    pub(super) fn set_stage(&self, stage: Stage) {
        *self.stage.lock() = stage;
    }

    pub(super) fn create_candidate(&self, index: usize) -> Candidate {
        let (client_ip, stage) = (self.endpoints.client.ip(), self.get_stage());
        Candidate { index, client_ip, stage, used_at: *self.used_at.lock() }
    }

    fn occupy_slot(
        self: &Arc<Self>,
        permit: OwnedSemaphorePermit,
        large_buffer: Option<OwnedSemaphorePermit>,
        buffer_share: BudgetShare,
    ) -> Slot {
        self.slot_count.fetch_add(1, Relaxed);
        Slot { connection: self.clone(), _permit: permit, large_buffer, buffer_share }
    }
}

/// What decides the eviction of a connection, or of its reply.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub(super) index: usize,
    pub(super) client_ip: IpAddr,
    pub(super) stage: Stage,
    pub(super) used_at: Instant,
}

/// Tells one of `connections` that has no slot to close.
pub(super) fn evict_connection(connections: &[Weak<Connection>]) {
    let mut connections = Vec::from_iter(connections.iter().filter_map(Weak::upgrade));
    connections.retain(|connection| connection.slot_count.load(Relaxed) == 0);
    let candidates = connections.iter().enumerate().map(|(index, it)| it.create_candidate(index));
    if let Some(index) = select_eviction(candidates.collect()) {
        connections[index].eviction.notify_one();
    }
}

/// Returns the `index` of the least recently used member of the largest group, so that a crowd evicts
/// only itself. A fixed order of the stages would let a crowd in a late one evict every newcomer.
pub(super) fn select_eviction(mut candidates: Vec<Candidate>) -> Option<usize> {
    retain_largest_group(&mut candidates, |it| {
        matches!(it.stage, Stage::Reading { .. } | Stage::Changing)
    });
    // One host can have a whole IPv6 subnet.
    retain_largest_group(&mut candidates, |it| match it.client_ip.to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    });
    retain_largest_group(&mut candidates, |it| discriminant(&it.stage));
    candidates.iter().min_by_key(|it| it.used_at).map(|it| it.index)
}

/// Of equal groups, keeps the one with the least recently used member.
fn retain_largest_group<K: Hash + Eq>(
    candidates: &mut Vec<Candidate>,
    get_key: impl Fn(&Candidate) -> K,
) {
    let mut groups = HashMap::<K, (usize, Reverse<Instant>)>::new();
    for candidate in &*candidates {
        let age = Reverse(candidate.used_at);
        let (count, max_age) = groups.entry(get_key(candidate)).or_insert((0, age));
        (*count, *max_age) = (*count + 1, age.max(*max_age));
    }
    let largest = groups.into_iter().max_by_key(|(_, rank)| *rank).map(|(key, _)| key);
    candidates.retain(|candidate| Some(get_key(candidate)) == largest);
}

/// Protects a connection from eviction until it is dropped.
#[derive(Debug)]
pub(super) struct Slot {
    connection: Arc<Connection>,
    _permit: OwnedSemaphorePermit,
    large_buffer: Option<OwnedSemaphorePermit>,
    buffer_share: BudgetShare,
}

impl Slot {
    pub(super) fn has_large_buffer(&self) -> bool {
        self.large_buffer.is_some()
    }

    /// Reserves a reply buffer of `length` bytes.
    pub(super) fn try_reserve_buffer(&self, length: usize) -> Option<Reservation> {
        self.buffer_share.budget.try_reserve(length, self.buffer_share.headroom)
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
    buffer_share: BudgetShare,
}

impl Slots {
    /// Leaves at least an eighth of `connection_limit` without a slot.
    pub(super) fn new(connection_limit: usize, buffer_share: BudgetShare) -> Self {
        let count = (connection_limit * 7 / 16).min(MAX_SLOT_COUNT);
        let [reads, streams, large_buffers] =
            [count, count, LARGE_BUFFER_COUNT].map(|count| Arc::new(Semaphore::new(count)));
        Self { reads, streams, large_buffers, buffer_share }
    }

    /// Waits for a slot to read and send one header or body.
    pub(super) async fn acquire_read_slot(&self, connection: &Arc<Connection>) -> Slot {
        let permit = self.reads.clone().acquire_owned().await;
        let permit = permit.expect("the semaphore is never closed");
        connection.occupy_slot(permit, None, self.buffer_share.clone())
    }

    pub(super) fn acquire_stream_slot(
        &self,
        connection: &Arc<Connection>,
    ) -> Result<Slot, ApiError> {
        let permit = self.streams.clone().try_acquire_owned().map_err(|_| {
            ApiError(StatusCode::SERVICE_UNAVAILABLE, "too many streams are open".into())
        })?;
        let large_buffer = self.large_buffers.clone().try_acquire_owned().ok();
        Ok(connection.occupy_slot(permit, large_buffer, self.buffer_share.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 3506. The client is older than all members of each crowd.
    #[test]
    fn crowd_evicts_only_itself() {
        use Stage::{Changing, Connected, Negotiating};
        let reading = Stage::Reading { token: None };
        for (client_stage, crowd_stage, crowd_ip) in [
            (Negotiating, Connected, "192.0.2.1"),
            (Connected, Negotiating, "192.0.2.1"),
            (Negotiating, reading, "192.0.2.1"),
            (Changing, reading, "192.0.2.1"),
            (Negotiating, Negotiating, "192.0.2.2"),
            (Negotiating, Negotiating, "2001:db8::N"),
            (reading, Negotiating, "198.51.100.N"),
        ] {
            let (start, client_ip) = (Instant::now(), "192.0.2.1");
            let candidates = (0..20).map(|index| {
                let (stage, ip) =
                    if index == 0 { (client_stage, client_ip) } else { (crowd_stage, crowd_ip) };
                let client_ip = ip.replace('N', &index.to_string()).parse().unwrap();
                let used_at = start + Duration::from_millis(index as u64);
                Candidate { index, client_ip, stage, used_at }
            });
            let index = select_eviction(candidates.collect());
            assert_eq!(index, Some(1), "{client_stage:?} beside {crowd_stage:?} at {crowd_ip}");
        }
    }
}
