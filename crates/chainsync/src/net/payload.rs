//! Receives one payload into reserved memory, and passes it on for verification and writing.

use std::io;
use std::sync::Arc;

use chainsync_core::{BodyRequest, Event, HeaderBatch, HeaderRequest, PeerId, RequestId};

use super::inline_quota::try_run_inline;
use super::requests::Pending;
use crate::bodies::{Bodies, compute_ranges};
use crate::buffer_pool::Buffer;
use crate::driver::InputSender;
use crate::shared::Shared;
use crate::write_queue::PendingWrite;

/// A longer payload has left the CPU cache, and would delay the thread's other connections.
const MAX_INLINE_LENGTH: usize = 8 << 20;

/// Each buffer precedes its request, so that it is dropped before its reservation.
#[derive(Debug)]
enum Target {
    Discard,
    Headers(Vec<u8>, HeaderRequest),
    Bodies(Buffer, BodyRequest),
}

/// The part of the stream that the codec does not decode.
#[derive(Debug)]
pub(super) struct Payload {
    /// `None` if nothing asked for these bytes.
    pub(super) id: Option<RequestId>,
    pub(super) length: usize,
    pub(super) received: usize,
    /// The value of `received` in the last [`Event::Progress`].
    pub(super) reported: usize,
    target: Target,
}

impl Payload {
    /// Discards `length` bytes that nothing asked for.
    pub(super) fn skip(length: usize) -> Self {
        Self { id: None, length, received: 0, reported: 0, target: Target::Discard }
    }

    /// Allocates the memory that `request` has reserved; `length` is within its limit.
    pub(super) fn allocate(
        shared: &Shared,
        id: RequestId,
        request: Pending,
        length: usize,
    ) -> io::Result<Self> {
        let target = match request {
            Pending::Headers(request) => Target::Headers(vec![0; length], request),
            Pending::Bodies { request, .. } => {
                Target::Bodies(shared.pool.allocate(length)?, request)
            }
            Pending::Skeleton | Pending::Cancelled(_) => Target::Discard,
        };
        Ok(Self { id: Some(id), target, ..Self::skip(length) })
    }

    pub(super) fn count_remaining(&self) -> usize {
        self.length - self.received
    }

    /// Frees the buffer and the reservation; the rest is drained.
    pub(super) fn cancel(&mut self) {
        self.target = Target::Discard;
    }

    /// Returns the memory for the remaining bytes, unless they are discarded.
    pub(super) fn get_destination(&mut self) -> Option<&mut [u8]> {
        match &mut self.target {
            Target::Discard => None,
            Target::Headers(buffer, _) => Some(&mut buffer[self.received..]),
            Target::Bodies(buffer, _) => Some(&mut buffer[self.received..self.length]),
        }
    }

    /// Takes what belongs to the payload from the front of `input`, and returns its length.
    pub(super) fn copy_from(&mut self, input: &[u8]) -> usize {
        let length = input.len().min(self.count_remaining());
        if let Some(destination) = self.get_destination() {
            destination[..length].copy_from_slice(&input[..length]);
        }
        self.received += length;
        length
    }

    /// Verifies the complete payload on this thread if that is cheap, and otherwise hands it
    /// to a verifier thread.
    pub(super) fn submit(self, shared: &Arc<Shared>, inputs: &InputSender, peer: PeerId) {
        let (Some(id), length) = (self.id, self.length) else { return };
        let is_cheap = shared.chain.is_body_verification_cheap() && length <= MAX_INLINE_LENGTH;
        let is_disk_bound = shared.write_queue.has_backlog();
        let (verifiers, shared, inputs) =
            (&shared.workers.verifiers, shared.clone(), inputs.clone());
        match self.target {
            Target::Discard => {}
            Target::Headers(payload, request) => verifiers.submit(move || {
                let (chain, stride) = (&*shared.chain, shared.capabilities.header_stride);
                let result = HeaderBatch::verify(chain, payload, stride, request.reservation);
                inputs.send(Event::HeadersVerified { peer, request: id, result });
            }),
            Target::Bodies(buffer, request) => {
                let verify =
                    move || verify_bodies(&shared, inputs, (peer, id), request, buffer, length);
                if !is_cheap {
                    verifiers.submit_batched(verify);
                } else if is_disk_bound {
                    // Freeing this thread for reading would only lengthen the write queue.
                    verify();
                } else if let Err(verify) = try_run_inline(verify) {
                    verifiers.submit_batched(verify);
                }
            }
        }
    }
}

/// Reports whether the first `length` bytes of `buffer` answer `request`, and if so writes them.
fn verify_bodies(
    shared: &Arc<Shared>,
    inputs: InputSender,
    (peer, id): (PeerId, RequestId),
    request: BodyRequest,
    buffer: Buffer,
    length: usize,
) {
    let (run, result) = (request.run, request.verify(&*shared.chain, &buffer[..length]));
    let verified = result.map(|lengths| Bodies {
        first_height: run.first_height,
        ranges: compute_ranges(&lengths),
        decoded: Vec::new(),
        headers: request.headers,
        buffer,
        reservation: request.reservation,
    });
    let result = verified.as_ref().map(drop).map_err(Clone::clone);
    let bodies = verified.ok();
    inputs.send(Event::BodiesVerified { peer, request: id, run, result });
    if let Some(mut bodies) = bodies {
        if let Some(decoder) = shared.body_decoder {
            bodies.decode(decoder);
        }
        PendingWrite { inputs, run, length, bodies }.submit(shared);
    }
}
