//! The part of the stream that the codec does not decode.

use std::ops::Range;

use super::Request;
use super::block_run::BlockRun;
use crate::wire::PayloadChecksum;
use crate::{Event, PeerId, RequestId};

/// Where the bytes of a payload go.
#[derive(Debug)]
pub struct Target<B> {
    /// The driver allocates it. Declared first, so that it is dropped before its reservation.
    pub buffer: Option<B>,
    /// The request that the payload answers.
    pub request: Request,
}

/// A payload that is arriving, or bytes that are skipped.
#[derive(Debug)]
pub struct Incoming<B> {
    /// `None` if nothing asked for these bytes.
    pub id: Option<RequestId>,
    /// Grows with each block of a run that arrives in separate messages.
    pub length: usize,
    /// Where the bytes of the current message start.
    pub start: usize,
    /// The least length of the buffer, which `target` has reserved. If it grows, the driver moves the
    /// bytes to a new buffer.
    pub capacity: usize,
    /// The checksum of each message's bytes, if the protocol has one.
    pub checksums: Vec<(Range<usize>, PayloadChecksum)>,
    pub(super) run: Option<BlockRun>,
    /// Exceeds `length` if the payload is compressed. The reservation then covers both.
    pub expanded_length: usize,
    /// The driver advances this, up to `length`.
    pub received: usize,
    /// Whether the stream has mappings in place of the bytes, which are on subflows.
    pub is_mapped: bool,
    /// `None` if the bytes are discarded.
    pub target: Option<Target<B>>,
    /// The value of `received` in the last [`Event::Progress`].
    reported: usize,
}

impl<B> Incoming<B> {
    pub(super) fn new(id: Option<RequestId>, length: usize, request: Option<Request>) -> Self {
        let target = request.map(|request| Target { buffer: None, request });
        Self {
            id,
            length,
            start: 0,
            capacity: length,
            checksums: Vec::new(),
            run: None,
            expanded_length: length,
            received: 0,
            is_mapped: false,
            target,
            reported: 0,
        }
    }

    /// Returns a payload at the same position whose bytes are discarded.
    pub(super) fn copy_position(&self) -> Self {
        let Self { id, length, received, run, .. } = *self;
        Self { received, reported: received, run, ..Self::new(id, length, None) }
    }

    /// Whether the bytes are the blocks of a run, each from a message of its own.
    pub fn is_block_run(&self) -> bool {
        self.run.is_some()
    }

    /// Returns the number of bytes that have yet to arrive.
    pub fn count_remaining(&self) -> usize {
        self.length - self.received
    }

    /// Whether a reply has advanced since its last [`Event::Progress`].
    pub fn has_unreported_bytes(&self) -> bool {
        self.id.is_some() && self.received > self.reported
    }

    pub(super) fn take_progress(&mut self, peer: PeerId) -> Option<Event> {
        self.reported = self.received;
        // The coordinator measures rates and credits in uncompressed bytes.
        let Self { id, expanded_length: length, .. } = *self;
        let received = (self.received as u64 * length as u64 / self.length.max(1) as u64) as usize;
        let length = length + self.run.map_or(0, |run| run.estimate_remaining_length(length));
        Some(Event::Progress { peer, request: id?, received, length })
    }
}
