//! Receives one payload into reserved memory, and passes it on for verification and writing.

use std::io;
use std::sync::Arc;

use chainsync_core::{BodyRequest, Event, HeaderBatch, HeaderRequest, PeerId, RequestId, Run};

use super::requests::Pending;
use crate::bodies::{Bodies, compute_ranges};
use crate::buffer_pool::Buffer;
use crate::driver::{Input, InputSender};
use crate::shared::Shared;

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

    /// Hands the complete payload to a verifier thread.
    pub(super) fn submit(self, shared: &Arc<Shared>, inputs: &InputSender, peer: PeerId) {
        let (Some(id), length) = (self.id, self.length) else { return };
        let (verifiers, shared, inputs) =
            (&shared.workers.verifiers, shared.clone(), inputs.clone());
        match self.target {
            Target::Discard => {}
            Target::Headers(payload, request) => verifiers.submit(move || {
                let (chain, stride) = (&*shared.chain, shared.capabilities.header_stride);
                let result = HeaderBatch::verify(chain, payload, stride, request.reservation);
                inputs.send(Event::HeadersVerified { peer, request: id, result });
            }),
            Target::Bodies(buffer, request) => verifiers.submit(move || {
                let (run, result) =
                    (request.run, request.verify(&*shared.chain, &buffer[..length]));
                let verified = result.map(|lengths| Bodies {
                    first_height: run.first_height,
                    ranges: compute_ranges(&lengths),
                    headers: request.headers,
                    buffer,
                    reservation: request.reservation,
                });
                let result = verified.as_ref().map(drop).map_err(Clone::clone);
                let bodies = verified.ok();
                inputs.send(Event::BodiesVerified { peer, request: id, run, result });
                if let Some(bodies) = bodies {
                    write_bodies(&shared, inputs, run, bodies, length);
                }
            }),
        }
    }
}

fn write_bodies(
    shared: &Arc<Shared>,
    inputs: InputSender,
    run: Run,
    mut bodies: Bodies,
    length: usize,
) {
    // The padding reaches the disk, and must not hold an earlier user's data.
    bodies.buffer[length..length.next_multiple_of(chainsync_store::ALIGNMENT)].fill(0);
    let (writers, shared) = (&shared.workers.writers, shared.clone());
    writers.submit(move || {
        match shared.with_store(|store| store.write_run(run, &bodies.buffer, length)) {
            Some(Ok(extent)) => inputs.send(Input::Written { run, length, extent, bodies }),
            Some(Err(error)) => inputs.send(Input::Fault(error)),
            None => {}
        }
    });
}
