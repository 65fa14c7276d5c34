//! Bytes in transit on a link with latency.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, Bytes};

/// A queue that releases each chunk a fixed delay after its arrival. An empty chunk stands for
/// the end of the stream.
#[derive(Debug)]
pub(crate) struct DelayLine {
    delay: Duration,
    chunks: VecDeque<(Duration, Bytes)>,
    length: usize,
    has_ended: bool,
}

impl DelayLine {
    pub(crate) fn new(delay: Duration) -> Self {
        Self { delay, chunks: VecDeque::new(), length: 0, has_ended: false }
    }

    /// Whether more input may follow and fewer than `max_length` bytes are queued.
    pub(crate) fn has_room(&self, max_length: usize) -> bool {
        !self.has_ended && self.length < max_length
    }

    pub(crate) fn push_chunk(&mut self, now: Duration, chunk: Bytes) {
        self.length += chunk.len();
        self.has_ended = chunk.is_empty();
        self.chunks.push_back((now + self.delay, chunk));
    }

    /// Returns the release time of the first chunk.
    pub(crate) fn next_deadline(&self) -> Option<Duration> {
        self.chunks.front().map(|(time, _)| *time)
    }

    /// Returns the first chunk if it is released at `now`.
    pub(crate) fn peek_chunk(&self, now: Duration) -> Option<&[u8]> {
        self.chunks.front().filter(|(time, _)| *time <= now).map(|(_, chunk)| &chunk[..])
    }

    /// Removes `length` bytes from the first chunk.
    pub(crate) fn consume_bytes(&mut self, length: usize) {
        self.length -= length;
        self.chunks.pop_front_if(|(_, chunk)| {
            chunk.advance(length);
            chunk.is_empty()
        });
    }
}
