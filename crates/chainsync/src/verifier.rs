//! Verifies received payloads, and passes bodies on for writing.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use chainsync_core::connection::Request;
use chainsync_core::pieces::{BodyPart, BodyScope};
use chainsync_core::wire::{Capabilities, Message, PayloadChecksum};
use chainsync_core::{
    BodyRequest, Chain, DisconnectCause, Event, HeaderBatch, Memory, PeerId, RequestId,
    Reservation, WasteKind,
};

use crate::ParallelStage;
use crate::bodies::{Bodies, compute_ranges, find_unsupported_block};
use crate::buffer_pool::{Buffer, BufferPool};
use crate::compression::{estimate_excess_cost, expand_frame};
use crate::inline_quota::try_run_inline;
use crate::input::{Input, InputSender};
use crate::pruned_bodies::PrunedBodies;
use crate::worker_pool::WorkerPool;
use crate::write_queue::{PendingWrite, Writer};

/// A longer payload has left the CPU cache, and would delay the thread's other connections.
const MAX_INLINE_LENGTH: usize = 8 << 20;

/// The bytes of a payload that one message brought, and their checksum.
type MessageChecksum = (Range<usize>, PayloadChecksum);

/// The memory that a payload is read into.
#[derive(Debug)]
pub(crate) enum PayloadBuffer {
    Headers(Vec<u8>),
    Bodies(Buffer),
}

impl PayloadBuffer {
    /// Allocates `length` bytes, which `request` has reserved.
    pub(crate) fn allocate(
        pool: &BufferPool,
        request: &Request,
        length: usize,
    ) -> io::Result<Self> {
        Ok(match request {
            Request::Headers(_) => Self::Headers(vec![0; length]),
            Request::Bodies(_) => Self::Bodies(pool.allocate(length)?),
        })
    }

    pub(crate) fn as_mut_slice(&mut self) -> &mut [u8] {
        match self {
            Self::Headers(buffer) => buffer,
            Self::Bodies(buffer) => buffer,
        }
    }
}

/// A complete reply, in the first `length` bytes of `buffer`.
#[derive(Debug)]
pub(crate) struct Payload {
    pub(crate) peer: PeerId,
    pub(crate) id: RequestId,
    pub(crate) capabilities: Capabilities,
    pub(crate) length: usize,
    /// Exceeds `length` if the reply is compressed.
    pub(crate) expanded_length: usize,
    pub(crate) checksums: Vec<MessageChecksum>,
    pub(crate) buffer: PayloadBuffer,
    pub(crate) request: Request,
}

#[derive(Debug)]
pub(crate) struct Verifier {
    pub(crate) chain: Arc<dyn Chain>,
    pub(crate) workers: WorkerPool,
    pub(crate) pool: BufferPool,
    pub(crate) writer: Arc<Writer>,
    /// Whether to record checksums now. Otherwise they are recorded when a body is first served.
    pub(crate) is_serving_archive: bool,
    pub(crate) stage: Option<ParallelStage>,
    pub(crate) memory: Memory,
    pub(crate) pruned: Arc<PrunedBodies>,
}

/// Returns whether `payload` has changed in transit, and if so ends the connection to `peer`.
fn report_corruption(
    inputs: &InputSender,
    peer: PeerId,
    checksums: &[MessageChecksum],
    payload: &[u8],
) -> bool {
    let is_corrupt =
        checksums.iter().any(|(range, it)| !it.matches_payload(&payload[range.clone()]));
    if is_corrupt {
        let cause = DisconnectCause::Corrupt("a reply does not match its checksum".into());
        inputs.send(Event::Disconnected { peer, cause });
    }
    is_corrupt
}

impl Verifier {
    /// Verifies the `bytes` of a [`chainsync_core::connection::HeaderPart`] on a verifier thread.
    pub(crate) fn submit_header_part(
        &self,
        (peer, request): (PeerId, RequestId),
        (bytes, reservation): (Vec<u8>, Reservation),
        stride: usize,
        inputs: InputSender,
    ) {
        let chain = self.chain.clone();
        self.workers.submit(move || {
            if let Ok(batch) = HeaderBatch::verify(&*chain, bytes, stride, reservation) {
                inputs.send(Event::HeaderPartVerified { peer, request, batch });
            }
        })
    }

    /// Verifies `payload` on a verifier thread, or on this one if that is cheap and `is_cached`: this
    /// thread has just read it.
    pub(crate) fn submit_payload(
        self: &Arc<Self>,
        payload: Payload,
        is_cached: bool,
        inputs: InputSender,
    ) {
        let Payload { peer, id, capabilities, length, expanded_length, checksums, buffer, request } =
            payload;
        let verifier = self.clone();
        match (buffer, request) {
            (PayloadBuffer::Headers(bytes), Request::Headers(request)) => {
                self.workers.submit(move || {
                    if report_corruption(&inputs, peer, &checksums, &bytes) {
                        return;
                    }
                    let (chain, stride) = (&*verifier.chain, capabilities.header_stride);
                    let result = HeaderBatch::verify(chain, bytes, stride, request.reservation);
                    inputs.send(Event::HeadersVerified { peer, request: id, result });
                })
            }
            (PayloadBuffer::Bodies(frame), Request::Bodies(mut request))
                if length < expanded_length =>
            {
                self.workers.submit_batched(move || {
                    if report_corruption(&inputs, peer, &checksums, &frame[..length]) {
                        return;
                    }
                    let Ok(mut buffer) = verifier.pool.allocate(expanded_length) else {
                        return inputs.send(Event::Message { peer, message: Message::Busy(id) });
                    };
                    if let bytes @ 1.. = estimate_excess_cost(&frame[..length], expanded_length) {
                        inputs.send(Event::Waste { peer, kind: WasteKind::Decoding, bytes });
                    }
                    let result = expand_frame(&frame[..length], &mut buffer[..expanded_length]);
                    drop(frame);
                    request.release_frame(length);
                    match result {
                        Ok(()) => verifier.verify_reply(
                            inputs,
                            (peer, id),
                            request,
                            buffer,
                            expanded_length,
                            &[],
                        ),
                        Err(_) => inputs.send(Event::BodiesVerified {
                            peer,
                            request: id,
                            run: request.run,
                            result,
                        }),
                    }
                })
            }
            (PayloadBuffer::Bodies(buffer), Request::Bodies(request)) => {
                let verify = move || {
                    verifier.verify_reply(inputs, (peer, id), request, buffer, length, &checksums)
                };
                if !is_cached
                    || !self.chain.is_body_verification_cheap()
                    || length > MAX_INLINE_LENGTH
                {
                    self.workers.submit_batched(verify);
                } else if self.writer.has_backlog() {
                    // Freeing this thread for reading would only lengthen the write queue.
                    verify();
                } else if let Err(verify) = try_run_inline(verify) {
                    self.workers.submit_batched(verify);
                }
            }
            _ => unreachable!("PayloadBuffer::allocate matches the buffer to its request"),
        }
    }

    /// Verifies bodies, or adds pieces to their assembly and verifies the body that they complete.
    fn verify_reply(
        &self,
        inputs: InputSender,
        (peer, id): (PeerId, RequestId),
        request: BodyRequest,
        buffer: Buffer,
        length: usize,
        checksums: &[MessageChecksum],
    ) {
        let BodyScope::Part(BodyPart { assembly, pieces }) = &request.scope else {
            return self.verify_bodies(inputs, (peer, id), request, buffer, length, checksums);
        };
        let result = assembly.verify_reply(pieces, &buffer[..length]);
        // Pieces that the header does not prove may be found false after their reply is gone.
        if (result.is_err() || !assembly.has_proven_pieces())
            && report_corruption(&inputs, peer, checksums, &buffer[..length])
        {
            return;
        }
        let result = result.map(|(outline, data)| {
            let allocate = |length| self.pool.allocate(length).ok();
            let write =
                |body: &mut Buffer, offset| body[offset..][..data.len()].copy_from_slice(data);
            (
                outline.body_length,
                assembly.insert_pieces((peer, id), (outline, pieces), allocate, write),
            )
        });
        drop(buffer);
        let run = request.run;
        match result {
            Ok((length, Some((body, reservation)))) => {
                self.verify_bodies(
                    inputs,
                    (peer, id),
                    request.into_assembled(reservation),
                    body,
                    length,
                    &[],
                );
            }
            Ok((_, None)) => inputs.send(Event::PiecesVerified { peer, request: id, run }),
            Err(error) => {
                inputs.send(Event::BodiesVerified { peer, request: id, run, result: Err(error) })
            }
        }
    }

    /// Reports whether the first `length` bytes of `buffer` answer `request`, and if so writes them.
    fn verify_bodies(
        &self,
        inputs: InputSender,
        (peer, id): (PeerId, RequestId),
        request: BodyRequest,
        buffer: Buffer,
        length: usize,
        checksums: &[MessageChecksum],
    ) {
        let (run, result) = (request.run, request.verify(&*self.chain, &buffer[..length]));
        if result.is_err() && report_corruption(&inputs, peer, checksums, &buffer[..length]) {
            return;
        }
        let verified = result.map(|lengths| Bodies {
            first_height: run.first_height,
            ranges: compute_ranges(&lengths),
            outputs: None,
            headers: request.headers,
            buffer,
            reservation: request.reservation,
        });
        let result = verified.as_ref().map(drop).map_err(Clone::clone);
        let bodies = verified.ok();
        inputs.send(Event::BodiesVerified { peer, request: id, run, result });
        if let Some(mut bodies) = bodies {
            if let Some(stage) = &self.stage {
                bodies.outputs = stage.prepare_if_cheap(&bodies, &self.memory).map(Box::new);
            }
            let blocks = run.heights().map(|height| bodies.get_block(height));
            if let Some((_, event)) = find_unsupported_block(&*self.chain, blocks) {
                inputs.send(event);
            }
            if self.pruned.is_requested(run.first_height) {
                return inputs.send(Input::PrunedBodies { run, length, bodies });
            }
            let checksums =
                if self.is_serving_archive { bodies.compute_checksums() } else { Vec::new() };
            self.writer.submit_write(PendingWrite { inputs, run, length, bodies, checksums });
        }
    }
}
