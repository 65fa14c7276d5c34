//! The input side of a connection: decodes and checks what the peer sends.

use std::time::Duration;

use super::requests::{ExpectedReply, Pending, UnknownId};
use super::serve_queue::Refusal;
use super::{Connection, ConnectionResult, Encoding, Incoming, Request, Target};
use crate::serve::Reply;
use crate::wire::{
    Decoded, MAX_CONTROL_LENGTH, MAX_RUN_BYTES, Message, PayloadKind, SubflowMessage,
};
use crate::{BodyRequest, DisconnectCause, Event, RequestId};

const UNEXPECTED_NOTICE_REASON: &str =
    "compression notice is repeated or names a request that did not accept it";

/// A longer message needs a reservation of its own while it waits for the coordinator.
const MAX_SMALL_MESSAGE_BYTES: usize = 1024;

/// Limits `request`, whose headers have no body length, to the blocks in a payload of `length`
/// bytes: those in `table`, or else the first.
fn apply_length_table(
    request: &mut BodyRequest,
    table: Option<Vec<u32>>,
    length: usize,
) -> ConnectionResult {
    let Some(lengths) = table else {
        request.truncate(1);
        return Ok(());
    };
    let (count, max_count) = (lengths.len(), request.run.block_count());
    let sum: u64 = lengths.iter().copied().map(u64::from).sum();
    if !(1..=max_count).contains(&count) || sum != length as u64 || length > MAX_RUN_BYTES {
        return Err(DisconnectCause::Violation(format!(
            "length table has {count} bodies of {sum} bytes for a payload of {length}, expected at \
             most {max_count} bodies and {MAX_RUN_BYTES} bytes"
        )));
    }
    request.truncate(count);
    request.body_lengths = lengths;
    Ok(())
}

impl<B, P: AsRef<[u8]>> Connection<B, P> {
    /// Whether the driver must not read. It calls [`Connection::decode`] again after
    /// [`Connection::poll_upload`].
    pub fn is_input_paused(&self) -> bool {
        self.blocked_request.is_some()
    }

    /// The payload that is arriving, if any.
    pub fn incoming_mut(&mut self) -> Option<&mut Incoming<B>> {
        self.incoming.as_mut()
    }

    /// Returns the target of the reply to `id`, if that is arriving and not cancelled.
    pub fn find_target(&mut self, id: RequestId) -> Option<&mut Target<B>> {
        self.find_incoming(id)?.target.as_mut()
    }

    pub(super) fn find_incoming(&mut self, id: RequestId) -> Option<&mut Incoming<B>> {
        self.incoming.iter_mut().chain(&mut self.paused_run).find(|it| it.id == Some(id))
    }

    /// Whether a payload is arriving, or further blocks of a run are.
    pub fn is_receiving(&self) -> bool {
        self.incoming.is_some() || self.paused_run.is_some()
    }

    /// Whether a reply has advanced since its last [`Event::Progress`].
    pub fn has_unreported_bytes(&self) -> bool {
        self.incoming.iter().chain(&self.paused_run).any(Incoming::has_unreported_bytes)
    }

    /// Handles one item from the front of `input`, and returns its length. Returns `None` if more
    /// input is needed, or if input is paused.
    pub fn decode(&mut self, now: Duration, input: &[u8]) -> ConnectionResult<Option<usize>> {
        if let Some((id, request)) = self.blocked_request.take() {
            self.handle_request(now, id, request);
        }
        if self.is_input_paused() {
            return Ok(None);
        }
        let Some((consumed_length, decoded)) = self.codec.decode(input, &mut self.output)? else {
            return match input.len() {
                MAX_CONTROL_LENGTH.. => {
                    Err(DisconnectCause::closed("a message exceeds the buffer"))
                }
                _ => Ok(None),
            };
        };
        if let Decoded::Ready { .. } = decoded {
            self.waste.add_item(consumed_length);
        }
        match decoded {
            Decoded::Ready { nonce, claim } => self.finish_handshake(now, nonce, claim)?,
            Decoded::Message(Message::NotFound(id)) if !self.capabilities.answers_every_request => {
                if let Some(id) = self.handle_missing_block(id) {
                    self.handle_message(now, Message::NotFound(id), consumed_length)?;
                }
            }
            Decoded::Message(message) => self.handle_message(now, message, consumed_length)?,
            Decoded::Payload { id, kind, length } => {
                let is_block =
                    kind == PayloadKind::Bodies && !self.capabilities.answers_every_request;
                if !id.filter(|_| is_block).map_or(Ok(false), |id| self.start_block(id, length))? {
                    self.start_payload(id, kind, length)?;
                }
                if let Some(incoming) = &mut self.incoming {
                    incoming.is_mapped = self.is_input_mapped;
                    let checksum = self.codec.get_payload_checksum();
                    let checksum = checksum.filter(|_| incoming.target.is_some());
                    incoming
                        .checksums
                        .extend(checksum.map(|it| (incoming.start..incoming.length, it)));
                }
            }
            Decoded::Skip { length } => self.skip_input(consumed_length, length),
        }
        Ok(Some(consumed_length))
    }

    /// Charges for an ignored item, of which `remaining_length` bytes have yet to be consumed.
    pub fn skip_input(&mut self, consumed_length: usize, remaining_length: usize) {
        self.waste.add_item(consumed_length + remaining_length);
        self.incoming = (remaining_length > 0).then(|| Incoming::new(None, remaining_length, None));
    }

    /// Returns the message of the last [`Connection::decode`] if it concerns the driver's subflows.
    pub fn take_subflow_message(&mut self) -> Option<SubflowMessage> {
        self.subflow_message.take()
    }

    /// Charges for a mapping of `consumed_length` bytes, unless its `mapped_length` pays for it.
    pub fn record_mapping(&mut self, consumed_length: usize, mapped_length: usize) {
        if mapped_length < MAX_SMALL_MESSAGE_BYTES {
            self.waste.add_item(consumed_length);
        }
    }

    /// Queues an [`Event::Progress`] for the reply that is arriving.
    pub fn report_progress(&mut self) {
        let paused_run = self.paused_run.iter_mut().filter(|it| it.has_unreported_bytes());
        let events =
            paused_run.chain(&mut self.incoming).filter_map(|it| it.take_progress(self.peer));
        self.events.extend(events.map(|event| (event, None)));
    }

    /// Returns the payload if it is complete. The driver passes on the events, then verifies it.
    /// After a block that more of its run follow, nothing is arriving and the result is `None`.
    pub fn finish_payload(&mut self) -> Option<Incoming<B>> {
        let mut incoming = self.incoming.take_if(|incoming| incoming.count_remaining() == 0)?;
        if let Some(run) = incoming.run {
            incoming = self.finish_block(incoming, run)?;
        }
        if let Some(event) = incoming.take_progress(self.peer) {
            self.events.push_back((event, None));
        }

        Some(incoming)
    }

    /// Returns the request that a reply answers, or `None` if the reply is to be ignored.
    fn take_request(
        &mut self,
        id: RequestId,
        is_refusal: bool,
    ) -> ConnectionResult<Option<Pending>> {
        let is_violation = match self.requests.take(id) {
            Ok(request) => return Ok(Some(request)),
            Err(UnknownId::NeverSent) => true,
            // A refusal may answer a `Cancel` that crossed the reply, so a second one is no proof.
            Err(UnknownId::Answered) => !is_refusal,
            Err(UnknownId::Forgotten) => false,
        };
        if is_violation && self.capabilities.answers_every_request {
            let reason = format!("reply to request {}, which is not outstanding", id.0);
            return Err(DisconnectCause::Violation(reason));
        }
        Ok(None)
    }

    fn start_payload(
        &mut self,
        id: Option<RequestId>,
        kind: PayloadKind,
        wire_length: usize,
    ) -> ConnectionResult {
        let length = self.take_expanded_length(id, kind, wire_length)?;
        let table = self.length_table.take().filter(|(table_id, _)| id == Some(*table_id));
        let pending = id.map_or(Ok(None), |id| self.take_request(id, false))?;
        let (Some(id), Some(Pending { expected, mut request, .. })) = (id, pending) else {
            self.skip_input(0, wire_length);
            return Ok(());
        };
        if !expected.matches_payload(kind, length) {
            let reason = format!(
                "reply to request {} has {length} bytes of {kind:?}, expected {expected}",
                id.0
            );
            // Without ids the codec may have matched the reply to the wrong request.
            return Err(match self.capabilities.answers_every_request {
                true => DisconnectCause::Violation(reason),
                false => DisconnectCause::Closed(reason),
            });
        }
        let is_released = matches!(&request, Some(Request::Bodies(it)) if it.is_buffer_released());
        if let Some(Request::Bodies(body_request)) = &mut request {
            if matches!(expected, ExpectedReply::AtMost(..)) {
                apply_length_table(body_request, table.map(|(_, lengths)| lengths), length)?;
            }
            if !body_request.fit_reservation(length)
                || (wire_length < length && !body_request.reserve_frame(wire_length))
            {
                request = None;
                self.forward_message(Message::Busy(id));
            }
        }
        // The length of a discarded payload is never verified, so it must not earn its peer a rate.
        let expanded_length = if request.is_some() { length } else { wire_length };
        self.incoming.insert(Incoming::new(Some(id), wire_length, request)).expanded_length =
            expanded_length;
        if is_released && wire_length > 0 {
            self.report_progress();
        }
        Ok(())
    }

    /// Returns the length of a payload of `wire_length` bytes after any decompression.
    fn take_expanded_length(
        &mut self,
        id: Option<RequestId>,
        kind: PayloadKind,
        wire_length: usize,
    ) -> ConnectionResult<usize> {
        let Some((announced_id, length)) = self.expansion.take() else { return Ok(wire_length) };
        if id != Some(announced_id)
            || kind == PayloadKind::Headers
            || wire_length == 0
            || wire_length >= length as usize
        {
            return Err(DisconnectCause::Violation(format!(
                "{wire_length} bytes of {kind:?} are not the compressed form of {length} bytes of \
                 bodies for request {}",
                announced_id.0
            )));
        }
        Ok(length as usize)
    }

    fn handle_message(
        &mut self,
        now: Duration,
        message: Message,
        length: usize,
    ) -> ConnectionResult {
        let length = self.waste.charge_padding(&message, length);
        match message {
            Message::GetHeaders { id, .. }
            | Message::GetSkeleton { id, .. }
            | Message::GetBodies { id, .. }
            | Message::GetPieces { id, .. } => {
                self.waste.add_request(length);
                self.handle_request(now, id, message);
            }
            Message::BodyLengths { id, lengths } => {
                // Its payload pays for one table.
                if self.length_table.replace((id, lengths)).is_some() {
                    self.waste.add_item(length);
                }
            }
            Message::AcceptCompression(is_accepted) => {
                self.waste.add_item(length);
                self.server.encoding = if is_accepted { Encoding::Any } else { Encoding::Raw };
            }
            Message::Compressed { id, expanded_length } => {
                let previous = self.expansion.replace((id, expanded_length));
                if Some(id) > self.last_compressible_id || previous.is_some() {
                    return Err(DisconnectCause::Violation(UNEXPECTED_NOTICE_REASON.into()));
                }
            }
            Message::Subflow(message) => {
                self.waste.add_item(length);
                self.handle_subflow_message(message);
            }
            Message::Cancel(id) => {
                self.waste.add_item(length);
                if self.server.cancel(now, id) {
                    self.encode_reply(Reply::Message(Message::NotFound(id)));
                }
            }
            // Only the driver knows which of these are waste.
            Message::Transaction(_) => self.forward_message(message),
            Message::GetAddresses
            | Message::Addresses(_)
            | Message::Members(_)
            | Message::Claim(_)
            | Message::CommitLimit(_)
            | Message::InvalidBlocks(_)
            | Message::Have(_)
            | Message::HavePieces(_)
            | Message::Importers(_)
            | Message::HeaderSegments(_)
            | Message::Heartbeats(_)
            | Message::SnapshotSignatures(_)
            | Message::LeaseRequest { .. }
            | Message::LeaseAnswer(_)
            | Message::PauseStatements { .. }
            | Message::Signatures(_) => {
                self.waste.add_item(length);
                self.forward_message(message);
            }
            Message::NotFound(id) | Message::Busy(id) | Message::Skeleton { id, .. } => {
                return self.handle_short_reply(id, message, length);
            }
        }
        Ok(())
    }

    /// Handles a skeleton or a refusal.
    fn handle_short_reply(
        &mut self,
        id: RequestId,
        message: Message,
        length: usize,
    ) -> ConnectionResult {
        let is_refusal = !matches!(message, Message::Skeleton { .. });
        match self.take_request(id, is_refusal)?.map(|pending| pending.expected) {
            None => self.waste.add_item(length),
            Some(expected) if is_refusal || expected == ExpectedReply::Skeleton => {
                self.forward_message(message);
            }
            Some(expected) => {
                return Err(DisconnectCause::Violation(format!(
                    "reply to request {} is a skeleton, expected {expected}",
                    id.0
                )));
            }
        }
        Ok(())
    }

    fn handle_subflow_message(&mut self, message: SubflowMessage) {
        match message {
            SubflowMessage::MapPayloads(is_mapped) => {
                self.is_input_mapped = is_mapped;
                self.forward_message(Message::Subflow(message));
            }
            message => self.subflow_message = Some(message),
        }
    }

    fn handle_request(&mut self, now: Duration, id: RequestId, request: Message) {
        if !self.is_serving {
            self.encode_reply(Reply::empty(id, &request));
            return;
        }
        let is_refused = self.dialed_address.is_some_and(|address| match request {
            Message::GetBodies { .. } | Message::GetPieces { .. } => {
                self.context.uplink.refuses_bodies(address, now)
            }
            Message::GetHeaders { .. } => self.context.uplink.refuses_headers(address, now),
            _ => false,
        });
        let result =
            if is_refused { Err(Refusal::Overloaded) } else { self.server.push(now, id, request) };
        match result {
            Ok(()) => {}
            Err(Refusal::Full(request)) if !self.capabilities.answers_every_request => {
                self.blocked_request = Some((id, request));
            }
            Err(_) => {
                self.context.uplink.record_busy_reply();
                self.encode_reply(Reply::Message(Message::Busy(id)));
            }
        }
    }

    pub(super) fn forward_message(&mut self, message: Message) {
        let heap_bytes = match &message {
            Message::Have(ranges) => size_of_val(&ranges[..]),
            Message::HavePieces(bodies) => size_of_val(&bodies[..]),
            Message::Importers(list) => size_of_val(&list.entries[..]),
            Message::HeaderSegments(it) => {
                size_of_val(&it.ends[..]) + size_of_val(&it.importers[..])
            }
            Message::InvalidBlocks(blocks) => size_of_val(&blocks[..]),
            Message::Heartbeats(heartbeats) => size_of_val(&heartbeats[..]),
            Message::Signatures(signatures) => size_of_val(&signatures[..]),
            Message::SnapshotSignatures(signatures) => size_of_val(&signatures[..]),
            Message::LeaseRequest { signers, .. } => size_of_val(&signers[..]),
            Message::LeaseAnswer(answer) => answer.get_length(),
            Message::Skeleton { hashes, .. } => size_of_val(&hashes[..]),
            _ => 0,
        };
        let memory = self.context.memory.budget().try_reserve(heap_bytes, 0);
        let message = match message {
            _ if memory.is_some() || heap_bytes <= MAX_SMALL_MESSAGE_BYTES => message,
            // Both are only hints, so they may be dropped when the budget is exhausted.
            Message::Skeleton { id, .. } => Message::Busy(id),
            _ => return,
        };
        self.events.push_back((Event::Message { peer: self.peer, message }, memory));
    }
}
