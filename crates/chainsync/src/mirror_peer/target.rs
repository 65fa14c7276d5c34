//! The buffer of one reply, which reads fill on any thread, and which a cancel frees at once.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use chainsync_core::Reservation;
use chainsync_core::connection::Request;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::client::Sink;
use crate::buffer_pool::BufferPool;
use crate::net::NetworkContext;
use crate::verifier::PayloadBuffer;

#[derive(Debug)]
struct State {
    /// That of bodies is allocated with the first byte. It precedes `request`, whose reservation must outlast it.
    buffer: Option<PayloadBuffer>,
    /// Absent once the reply is delivered, cancelled or without memory.
    request: Option<Request>,
    /// See [`chainsync_core::connection::Context::unallocated`].
    unallocated: Option<Reservation>,
    length: Option<usize>,
    received: usize,
    /// The height after the last one of a header reply.
    end_height: u64,
}

impl State {
    fn discard(&mut self) {
        (self.buffer, self.unallocated) = (None, None);
        self.request = None;
    }

    fn allocate_buffer(&mut self, pool: &BufferPool) -> Option<&mut [u8]> {
        if self.buffer.is_none() {
            let (request, length) = (self.request.as_mut()?, self.length?);
            if let Request::Bodies(request) = request {
                request.fit_reservation(length).then_some(())?;
            }
            self.unallocated = None;
            self.buffer = Some(PayloadBuffer::allocate(pool, request, length).ok()?);
        }
        self.buffer.as_mut().map(PayloadBuffer::as_mut_slice)
    }
}

/// How far a reply is.
#[derive(Debug)]
pub(super) enum Status {
    Waiting,
    Partial {
        received: usize,
        length: usize,
    },
    Complete {
        buffer: PayloadBuffer,
        request: Box<Request>,
        length: usize,
    },
    /// The budget had no room for it.
    Discarded,
}

#[derive(Debug)]
pub(super) struct Target {
    state: Mutex<State>,
    pool: BufferPool,
    /// Notified when the reply is complete or discarded.
    finished: Arc<Notify>,
}

impl Target {
    pub(super) fn new(context: &NetworkContext, request: Request, finished: Arc<Notify>) -> Self {
        let (buffer, unallocated) = match &request {
            Request::Bodies(it) => {
                let capacity = it.reservation.bytes().saturating_sub(it.headers.as_bytes().len());
                (None, context.connections.unallocated.try_reserve(capacity, 0))
            }
            // Each thread's heap keeps its own peak, so the readers' many threads must not allocate it.
            Request::Headers(it) => (Some(PayloadBuffer::Headers(vec![0; it.max_length])), None),
        };
        let state = State {
            buffer,
            request: Some(request),
            unallocated,
            length: None,
            received: 0,
            end_height: 0,
        };
        Self { state: state.into(), pool: context.pool.clone(), finished }
    }

    /// Sets the `length` of the reply. A table of `body_lengths` ends the run after those bodies.
    pub(super) fn set_length(&self, length: usize, body_lengths: Vec<u32>) {
        let mut state = self.state.lock();
        if let Some(Request::Bodies(request)) = &mut state.request
            && !body_lengths.is_empty()
        {
            request.truncate(body_lengths.len());
            request.body_lengths = body_lengths;
        }
        state.length = Some(length);
        drop(state);
        if length == 0 {
            self.write(0, &[]);
        }
    }

    pub(super) fn set_end_height(&self, end_height: u64) {
        self.state.lock().end_height = end_height;
    }

    pub(super) fn get_end_height(&self) -> u64 {
        self.state.lock().end_height
    }

    pub(super) fn write(&self, offset: usize, bytes: &[u8]) {
        let mut state = self.state.lock();
        match state.allocate_buffer(&self.pool) {
            Some(buffer) => buffer[offset..][..bytes.len()].copy_from_slice(bytes),
            None => state.discard(),
        }
        state.received += bytes.len();
        if state.request.is_none() || Some(state.received) == state.length {
            self.finished.notify_one();
        }
    }

    pub(super) fn discard(&self) {
        self.state.lock().discard();
    }

    pub(super) fn is_complete(&self) -> bool {
        let state = self.state.lock();
        state.buffer.is_some() && Some(state.received) == state.length
    }

    /// Frees the memory of a body reply until it starts. Returns `false` if it has started.
    pub(super) fn release_buffer(&self) -> bool {
        let mut state = self.state.lock();
        let has_started = state.buffer.is_some();
        if let Some(Request::Bodies(request)) = state.request.as_mut().filter(|_| !has_started) {
            request.release_buffer();
            state.unallocated = None;
        }
        !has_started
    }

    /// A complete reply is returned only once.
    pub(super) fn take_status(&self) -> Status {
        let State { buffer, request, length, received, .. } = &mut *self.state.lock();
        match (request.is_some(), buffer.is_some(), *length) {
            (false, ..) => Status::Discarded,
            (_, true, Some(length)) if *received < length => {
                Status::Partial { received: *received, length }
            }
            (_, true, Some(length)) => {
                let (mut buffer, request) =
                    buffer.take().zip(request.take()).expect("both are present");
                if let PayloadBuffer::Headers(bytes) = &mut buffer {
                    bytes.truncate(length);
                    bytes.shrink_to_fit();
                }
                Status::Complete { buffer, request: request.into(), length }
            }
            _ => Status::Waiting,
        }
    }
}

/// Divides the bytes of one read among replies, each with the range of its buffer that they fill.
#[derive(Debug, Default)]
pub(super) struct Scatter(pub(super) VecDeque<(Arc<Target>, Range<usize>)>);

impl Scatter {
    /// Removes and returns the destinations of the first `length` bytes.
    pub(super) fn take_prefix(&mut self, mut length: usize) -> Self {
        let mut prefix = VecDeque::new();
        while let Some((target, range)) = self.0.front_mut().filter(|_| length > 0) {
            let part = range.start..range.start + length.min(range.len());
            (range.start, length) = (part.end, length - part.len());
            prefix.push_back((target.clone(), part));
            self.0.pop_front_if(|(_, range)| range.start == range.end);
        }
        Self(prefix)
    }
}

impl Sink for Scatter {
    fn write(&mut self, mut bytes: &[u8]) -> bool {
        while let Some((target, range)) = self.0.front_mut().filter(|_| !bytes.is_empty()) {
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(range.len()));
            target.write(range.start, part);
            range.start += part.len();
            if range.start == range.end {
                self.0.pop_front();
            }
        }
        self.0.iter().any(|(target, _)| target.state.lock().request.is_some())
    }
}
