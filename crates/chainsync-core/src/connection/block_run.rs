//! Requests a run from a peer whose protocol has one message for each block, and gathers the replies
//! into one payload. The coordinator sees a single request and a single reply.
//!
//! Such a peer sends every block whatever their length. So a payload that grows too long ends early,
//! and the remaining blocks are discarded like a cancelled reply.

use super::requests::ExpectedReply;
use super::{Connection, ConnectionResult, Incoming, Request, Target};
use crate::wire::{MAX_RUN_BYTES, Message};
use crate::{BodyRequest, DisconnectCause, RequestId, round_up_capacity};

/// The codec knows each block by the id of its run, with its index in the bits from here up.
const INDEX_SHIFT: u32 = 48;
/// Most bytes of the first buffer. It leaves room for blocks that are longer than estimated.
const MAX_INITIAL_CAPACITY: usize = MAX_RUN_BYTES / 4 * 5;
/// The payload ends with the block that reaches this length.
const MAX_GATHERED_LENGTH: usize = 2 * MAX_RUN_BYTES;

/// The position in the replies to one run.
#[derive(Clone, Copy, Debug)]
pub(super) struct BlockRun {
    started_count: usize,
    block_count: usize,
    likely_length: usize,
    max_block_length: usize,
}

impl BlockRun {
    /// Estimates the bytes of the blocks that follow the first `length`.
    pub(super) fn estimate_remaining_length(&self, length: usize) -> usize {
        let block_length = match length < MAX_GATHERED_LENGTH {
            true => self.likely_length / self.block_count,
            false => length / self.started_count,
        };
        (self.block_count - self.started_count) * block_length.max(1)
    }
}

/// Returns the id of the run and the index of the block.
fn split_id(id: RequestId) -> (RequestId, usize) {
    (RequestId(id.0 % (1 << INDEX_SHIFT)), (id.0 >> INDEX_SHIFT) as usize)
}

impl<B> Incoming<B> {
    /// Reserves a buffer for `self.length` bytes, beside the one that it replaces.
    fn reserve_buffer(&mut self, run: BlockRun) -> bool {
        let Some(Target { request: Request::Bodies(request), .. }) = &mut self.target else {
            return true;
        };
        request.body_lengths.push((self.length - self.start) as u32);
        if run.started_count == 1 {
            self.capacity = run.likely_length.max(self.length);
            return request.fit_reservation(self.capacity);
        }
        if self.length <= self.capacity {
            return true;
        }
        self.capacity = round_up_capacity(self.length / 2 * 3);
        request
            .reservation
            .try_grow_to(request.reservation.bytes() + self.capacity, request.headroom)
    }
}

impl<B, P: AsRef<[u8]>> Connection<B, P> {
    pub(super) fn encode_block_requests(&mut self, id: RequestId, request: &BodyRequest) {
        let ids = (0..).map(|index: u64| RequestId(id.0 | index << INDEX_SHIFT));
        let blocks = ids.zip(request.headers.iter().map(|record| record.hash));
        self.codec.encode_block_requests(&blocks.collect::<Vec<_>>(), &mut self.output);
    }

    /// Starts to receive a block of `length` bytes. Returns `false` if it is not part of a run.
    pub(super) fn start_block(&mut self, id: RequestId, length: usize) -> ConnectionResult<bool> {
        let (id, index) = split_id(id);
        if self.paused_run.as_ref().is_some_and(|incoming| incoming.id != Some(id)) {
            self.abandon_run();
        }
        if self.paused_run.is_none() {
            self.paused_run = self.start_run(id);
        }
        let Some(run) = self.paused_run.as_ref().and_then(|incoming| incoming.run) else {
            if index > 0 {
                self.skip_input(0, length);
            }
            return Ok(index > 0);
        };
        if length > run.max_block_length {
            return Err(DisconnectCause::Closed(format!(
                "block for request {} has {length} bytes, expected at most {}",
                id.0, run.max_block_length
            )));
        }
        let Some(mut incoming) = self.paused_run.take_if(|_| index == run.started_count) else {
            self.abandon_run();
            self.skip_input(0, length);
            return Ok(true);
        };
        let run = *incoming.run.insert(BlockRun { started_count: index + 1, ..run });
        (incoming.start, incoming.length) = (incoming.length, incoming.length + length);
        incoming.expanded_length = incoming.length;
        if !incoming.reserve_buffer(run) {
            incoming.target = None;
            self.forward_message(Message::Busy(id));
        }
        self.incoming = Some(incoming);
        // The coordinator may have released the buffer, and must learn that it is reserved again.
        if index == 0 && run.likely_length == 0 {
            self.report_progress();
        }
        Ok(true)
    }

    /// Takes the request `id` if it is for a run.
    fn start_run(&mut self, id: RequestId) -> Option<Incoming<B>> {
        let ExpectedReply::Blocks { count, max_length } = self.requests.find_expected(id)? else {
            return None;
        };
        let request = self.requests.take(id).ok()?.request;
        let likely_length = match &request {
            Some(Request::Bodies(it)) => it.reservation.bytes() - it.headers.as_bytes().len(),
            _ => MAX_RUN_BYTES,
        };
        let mut incoming = Incoming::new(Some(id), 0, request);
        incoming.run = Some(BlockRun {
            started_count: 0,
            block_count: count as usize,
            likely_length: likely_length.min(MAX_INITIAL_CAPACITY),
            max_block_length: max_length as usize,
        });
        Some(incoming)
    }

    /// Fails the paused run, of which the peer has skipped or refused a block.
    fn abandon_run(&mut self) {
        if let Some(id) = self.paused_run.take().and_then(|incoming| incoming.id) {
            self.forward_message(Message::NotFound(id));
        }
    }

    /// Returns the request that the refusal of the block `id` fails, unless that is done.
    pub(super) fn handle_missing_block(&mut self, id: RequestId) -> Option<RequestId> {
        let (id, _) = split_id(id);
        let is_paused = self.paused_run.as_ref().is_some_and(|incoming| incoming.id == Some(id));
        if is_paused {
            self.abandon_run();
        }
        (!is_paused).then_some(id)
    }

    /// Pauses `incoming` after a complete block of `run`. Returns the payload if it ends here.
    pub(super) fn finish_block(
        &mut self,
        mut incoming: Incoming<B>,
        run: BlockRun,
    ) -> Option<Incoming<B>> {
        let is_last = run.started_count == run.block_count;
        let is_long = incoming.length >= MAX_GATHERED_LENGTH && incoming.target.is_some();
        if let Some(Target { request: Request::Bodies(request), .. }) = &mut incoming.target {
            if is_long {
                request.truncate(run.started_count);
            }
            // This frees a replaced buffer.
            let _ = request.fit_reservation(incoming.capacity);
        }
        if !is_last && !is_long {
            self.paused_run = Some(incoming);
            return None;
        }
        self.paused_run = (!is_last).then(|| incoming.copy_position());
        Some(incoming)
    }
}
