//! The server's side: replaces the payload of a reply with its frame.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use chainsync_core::connection::{Encoding, Load};
use chainsync_core::serve::Reply;
use chainsync_core::wire::{Message, PayloadKind};
use chainsync_core::{BlockHash, Budget, Memory, MemoryClass, Reservation, round_up_capacity};
use parking_lot::Mutex;

use super::cache::FrameCache;
use super::frame::compress_frame;
use super::policy::{Backoff, CpuHeadroom, Headroom};
use crate::buffer_pool::{Buffer, BufferPool};
use crate::system::Clocks;

/// A shorter payload takes no more than a few packets.
const MIN_PAYLOAD_LENGTH: usize = 4096;
/// A frame must be shorter than its payload by one part in this many.
const MIN_SAVING_DIVISOR: usize = 32;
const MAX_CACHE_BYTES: usize = 128 << 20;
const LOCK_COUNT: usize = 256;

/// Identifies the content of a reply: the hash and height of the last block, the number of blocks,
/// and any piece range.
type Key = (BlockHash, Option<u64>, u32, [u8; 2]);

/// A compressed reply without its request id.
#[derive(Debug)]
struct Frame {
    kind: PayloadKind,
    body_lengths: Vec<u32>,
    expanded_length: usize,
    length: usize,
    buffer: Buffer,
    /// Declared last, so that it is dropped after the memory that it covers.
    reservation: Reservation,
}

/// A frame that one connection holds, counted against the serving quota.
struct FrameLease {
    frame: Arc<Frame>,
    _quota: Reservation,
}

impl AsRef<[u8]> for FrameLease {
    fn as_ref(&self) -> &[u8] {
        &self.frame.buffer[..self.frame.length]
    }
}

/// Compresses replies on the threads that load them.
#[derive(Debug)]
pub(crate) struct Compressor {
    /// Payload bytes that were given to the compressor.
    pub(crate) input_bytes: AtomicU64,
    /// Payload bytes minus frame bytes, over all compressed replies.
    pub(crate) saved_bytes: AtomicU64,
    memory: Memory,
    pool: BufferPool,
    clocks: Clocks,
    cache: Mutex<FrameCache<Key, Arc<Frame>>>,
    /// Striped by hash. Held during a compression, so that a concurrent request finds its result.
    locks: [Mutex<()>; LOCK_COUNT],
    backoff: Mutex<Backoff>,
    cpu: CpuHeadroom,
    /// The headroom of the loading threads, and their total busy time.
    threads: Mutex<(Headroom, Duration)>,
}

impl Compressor {
    pub(crate) fn new(
        memory: Memory,
        pool: BufferPool,
        clocks: Clocks,
        thread_count: usize,
    ) -> Self {
        Self {
            input_bytes: AtomicU64::default(),
            saved_bytes: AtomicU64::default(),
            cache: FrameCache::new(MAX_CACHE_BYTES.min(memory.budget().limit() / 16)).into(),
            locks: [const { Mutex::new(()) }; LOCK_COUNT],
            backoff: Mutex::default(),
            cpu: CpuHeadroom::new(),
            threads: (Headroom::new(thread_count), Duration::ZERO).into(),
            memory,
            pool,
            clocks,
        }
    }

    /// Whether this node, as a client, has the CPU time and the second buffer that a frame needs.
    pub(crate) fn can_accept_frames(&self) -> bool {
        self.memory.budget().available() >= 2 * self.memory.get_headroom(MemoryClass::Auxiliary)
            && self.cpu.is_available(self.clocks.get_uptime())
    }

    /// Frees the frames that are too old.
    pub(crate) fn evict_frames(&self) {
        self.cache.lock().evict_entries(self.clocks.get_uptime());
    }

    /// Returns the reply to `load` in an encoding that it allows, or `None` if it is to be retried.
    /// A compressed reply leaves `spare_quota` bytes of `quota` free.
    pub(crate) fn encode_reply(
        &self,
        load: &Load,
        (quota, spare_quota): (&Budget, usize),
        load_reply: impl FnOnce() -> Option<Reply<Bytes>>,
    ) -> Option<Reply<Bytes>> {
        let start = self.clocks.get_uptime();
        let result = self.find_frame(load, start, load_reply);
        self.threads.lock().1 += self.clocks.get_uptime() - start;
        let frame = match result {
            Ok(frame) => frame,
            Err(Some(Reply::Payload { .. })) if load.encoding == Encoding::Compressed => {
                return None;
            }
            Err(reply) => return reply,
        };
        let _quota = quota.try_reserve(frame.reservation.bytes(), spare_quota)?;
        if load.encoding == Encoding::Any {
            self.saved_bytes.fetch_add((frame.expanded_length - frame.length) as u64, Relaxed);
        }
        Some(Reply::Payload {
            id: load.id,
            kind: frame.kind,
            body_lengths: frame.body_lengths.clone(),
            expanded_length: Some(frame.expanded_length as u32),
            payload: Bytes::from_owner(FrameLease { frame, _quota }),
        })
    }

    /// Returns a cached or new frame, or else the raw reply.
    fn find_frame(
        &self,
        load: &Load,
        now: Duration,
        load_reply: impl FnOnce() -> Option<Reply<Bytes>>,
    ) -> Result<Arc<Frame>, Option<Reply<Bytes>>> {
        let Some(key) = get_key(&load.request).filter(|_| load.encoding != Encoding::Raw) else {
            return Err(load_reply());
        };
        let guard = self.locks[usize::from(key.0.0[16]) % LOCK_COUNT].lock();
        if let Some(frame) = self.cache.lock().get(&key) {
            return Ok(frame);
        }
        if load.encoding == Encoding::Any && !self.is_worthwhile(now) {
            drop(guard);
            return Err(load_reply());
        }
        let reply = load_reply();
        let frame = reply.as_ref().and_then(|reply| self.compress_reply(reply)).ok_or(reply)?;
        let frame = Arc::new(frame);
        self.cache.lock().insert(now, key, frame.clone(), frame.reservation.bytes());
        Ok(frame)
    }

    fn is_worthwhile(&self, now: Duration) -> bool {
        let (headroom, busy_time) = &mut *self.threads.lock();
        headroom.is_available(now, *busy_time)
            && self.cpu.is_available(now)
            && self.backoff.lock().admit_payload()
    }

    fn compress_reply(&self, reply: &Reply<Bytes>) -> Option<Frame> {
        let Reply::Payload { kind, payload, body_lengths, .. } = reply else { return None };
        let expanded_length = Some(payload.len()).filter(|length| *length >= MIN_PAYLOAD_LENGTH)?;
        let max_length = expanded_length - expanded_length / MIN_SAVING_DIVISOR;
        let bytes = round_up_capacity(max_length) + size_of_val(&body_lengths[..]);
        let reservation = self.memory.try_reserve(MemoryClass::Auxiliary, bytes)?;
        let mut buffer = self.pool.allocate(max_length).ok()?;
        let length = compress_frame(payload, &mut buffer[..max_length]);
        self.input_bytes.fetch_add(expanded_length as u64, Relaxed);
        self.backoff.lock().record_outcome(length.is_some());
        let (kind, body_lengths) = (*kind, body_lengths.clone());
        Some(Frame { kind, body_lengths, expanded_length, length: length?, buffer, reservation })
    }
}

fn get_key(request: &Message) -> Option<Key> {
    match request {
        Message::GetBodies { last, count, .. } => Some((last.hash, last.height, *count, [0; 2])),
        Message::GetPieces { block, pieces, .. } => {
            Some((block.hash, block.height, 1, [pieces.start, pieces.end]))
        }
        _ => None,
    }
}
