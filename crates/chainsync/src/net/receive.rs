//! The input side of a connection: reads, decodes and checks what the peer sends.

use std::time::{Duration, Instant};

use chainsync_core::wire::{Claim, Decoded, MAX_CONTROL_LENGTH, Message, PayloadKind, WireError};
use chainsync_core::{ConnectionInfo, DisconnectCause, Event, RequestId, Reservation};

use super::connection::{Connection, ConnectionResult};
use super::describe_close;
use super::payload::Payload;
use super::requests::{Pending, UnknownId};
use crate::driver::Input;
use crate::serving::QueueOverflow;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);
/// Decoding pauses while events of this size wait for the coordinator.
const MAX_INBOX_BYTES: usize = 8 * 1024;
const INBOX_RETRY_DELAY: Duration = Duration::from_millis(1);
/// A longer message needs a reservation of its own while it waits for the coordinator.
const MAX_SMALL_MESSAGE_BYTES: usize = 1024;

fn convert_error(error: WireError) -> DisconnectCause {
    match error {
        WireError::Incompatible(reason) => DisconnectCause::Incompatible(reason),
        WireError::Violation(reason) => DisconnectCause::Violation(reason),
    }
}

impl Connection {
    /// Reads once and decodes. `is_forced` also takes bytes below the low-water mark. Returns the
    /// number of bytes read.
    pub(super) fn read(&mut self, is_forced: bool) -> ConnectionResult<usize> {
        let result = self.input.read(&self.stream, self.payload.as_mut(), is_forced);
        let length = result.map_err(describe_close)?;
        if length > 0 && self.is_ready {
            self.silent_seconds = 0;
        }
        self.decode_input()?;
        // A peer that sent nothing for a whole interval is not worth polling.
        let awaited = self.payload.as_ref().filter(|_| length > 0 || !is_forced);
        let awaited_length = awaited.map_or(0, Payload::count_remaining);
        self.input.set_awaited_length(&self.stream, awaited_length).map_err(describe_close)?;
        Ok(length)
    }

    /// Consumes the input buffer until it holds no complete item, or decoding must pause.
    pub(super) fn decode_input(&mut self) -> ConnectionResult {
        let now = Instant::now();
        loop {
            if let Some(payload) = &mut self.payload {
                self.input.consume(payload.copy_from(self.input.unread()));
                if payload.count_remaining() > 0 {
                    return Ok(());
                }
                self.finish_payload();
            }
            let pause = self.limiter.take_pause(now);
            let pause = pause.map_err(|_| describe_close("the peer floods the connection"))?;
            let is_inbox_full = self.inbox.used() >= MAX_INBOX_BYTES;
            if let Some(pause) = pause.or(is_inbox_full.then_some(INBOX_RETRY_DELAY)) {
                self.resume_at = Some(now + pause);
                return Ok(());
            }
            let result = self.codec.decode(self.input.unread(), &mut self.outbox.control);
            let Some((length, decoded)) = result.map_err(convert_error)? else {
                return match self.input.unread().len() {
                    MAX_CONTROL_LENGTH.. => Err(describe_close("a message exceeds the buffer")),
                    _ => Ok(()),
                };
            };
            self.input.consume(length);
            match decoded {
                Decoded::Ready { nonce, claim } => self.finish_handshake(nonce, claim, now)?,
                Decoded::Message(message) => self.handle_message(message, length, now)?,
                Decoded::Payload { id, kind, length } => self.start_payload(id, kind, length)?,
                Decoded::Skip { length: skipped_length } => self.skip(length, skipped_length),
            }
        }
    }

    fn skip(&mut self, consumed_length: usize, skipped_length: usize) {
        self.limiter.charge(consumed_length + skipped_length);
        self.payload = (skipped_length > 0).then(|| Payload::skip(skipped_length));
    }

    fn finish_handshake(&mut self, nonce: u64, claim: Claim, now: Instant) -> ConnectionResult {
        if nonce == self.shared.nonce {
            // The dialing end needs this end's handshake to reach the same conclusion.
            self.outbox.write(&self.stream).ok();
            return Err(DisconnectCause::OwnAddress);
        }
        (self.is_ready, self.silent_seconds) = (true, 0);
        let round_trip = now - self.started_at;
        let info = ConnectionInfo { capabilities: self.shared.capabilities, node_id: nonce };
        self.inputs.send(Event::Connected { peer: self.peer, claim, round_trip, info });
        Ok(())
    }

    /// Returns the request that a reply answers, or `None` if the reply is to be ignored.
    fn take_request(
        &mut self,
        id: RequestId,
        is_payload: bool,
    ) -> ConnectionResult<Option<Pending>> {
        let has_ids = self.shared.capabilities.answers_every_request;
        match self.requests.take(id) {
            Ok(request) => Ok(Some(request)),
            // A refusal may answer a `Cancel` that crossed the reply, so a second one is no proof.
            Err(error @ (UnknownId::NeverSent | UnknownId::Answered))
                if has_ids && (is_payload || error == UnknownId::NeverSent) =>
            {
                let reason = format!("reply to request {}, which is not outstanding", id.0);
                Err(DisconnectCause::Violation(reason))
            }
            Err(_) => Ok(None),
        }
    }

    fn start_payload(
        &mut self,
        id: Option<RequestId>,
        kind: PayloadKind,
        length: usize,
    ) -> ConnectionResult {
        let request = id.map_or(Ok(None), |id| self.take_request(id, true))?;
        let (Some(id), Some(mut request)) = (id, request) else {
            self.skip(0, length);
            return Ok(());
        };
        let limit = request.get_payload_limit();
        let is_exact = matches!(&request, Pending::Bodies { request, .. }
            if self.shared.chain.parse_header(request.headers.get(0).header).body_length.is_some());
        let is_valid = limit.is_some_and(|(expected_kind, max_length)| {
            kind == expected_kind
                && if is_exact { length == max_length } else { length <= max_length }
        });
        if !is_valid {
            let expected = limit.map_or("a skeleton".into(), |(kind, max_length)| {
                format!("{}{max_length} bytes of {kind:?}", if is_exact { "" } else { "at most " })
            });
            let reason = format!(
                "reply to request {} has {length} bytes of {kind:?}, expected {expected}",
                id.0
            );
            // Without ids the codec may have matched the reply to the wrong request.
            let has_ids = self.shared.capabilities.answers_every_request;
            return Err(
                if has_ids { DisconnectCause::Violation } else { DisconnectCause::Closed }(reason),
            );
        }
        if let Pending::Bodies { request: body_request, .. } = &mut request
            && !body_request.fit_reservation(length)
        {
            request = Pending::Cancelled(limit);
            self.forward_message(Message::Busy(id));
        }
        let payload = Payload::allocate(&self.shared, id, request, length);
        self.payload = Some(payload.map_err(describe_close)?);
        Ok(())
    }

    fn finish_payload(&mut self) {
        self.send_progress();
        if let Some(payload) = self.payload.take().filter(|payload| payload.id.is_some()) {
            self.limiter.credit_transfer();
            payload.submit(&self.shared, &self.inputs, self.peer);
        }
    }

    /// Reports a partial payload if it is due. Returns when the next report is.
    pub(super) fn report_progress(&mut self, now: Instant) -> ConnectionResult<Option<Instant>> {
        let has_unreported_bytes = |connection: &Self| {
            let payload = connection.payload.as_ref();
            payload.is_some_and(|it| it.id.is_some() && it.received > it.reported)
        };
        if self.report_at.take_if(|report_at| *report_at <= now).is_some() {
            if self.input.is_batching() && self.resume_at.is_none() {
                self.read(true)?;
            }
            if has_unreported_bytes(self) && self.inbox.used() < MAX_INBOX_BYTES {
                self.send_progress();
            }
        }
        if self.report_at.is_none() && (self.input.is_batching() || has_unreported_bytes(self)) {
            // All connections report at the same instants, and so share one wakeup.
            let phase = self.shared.get_uptime().as_nanos() % PROGRESS_INTERVAL.as_nanos();
            self.report_at = Some(now + PROGRESS_INTERVAL - Duration::from_nanos(phase as u64));
        }
        Ok(self.report_at)
    }

    fn send_progress(&mut self) {
        let Some(Payload { id: Some(request), length, received, reported, .. }) = &mut self.payload
        else {
            return;
        };
        let (request, length, received) = (*request, *length, *received);
        *reported = received;
        let event = Event::Progress { peer: self.peer, request, received, length };
        // The last report of each payload is bounded by the number of requests.
        if received == length { self.inputs.send(event) } else { self.forward_event(event, None) }
    }

    fn forward_event(&self, event: Event, memory: Option<Reservation>) {
        let bytes = size_of::<Input>() + memory.as_ref().map_or(0, Reservation::bytes);
        let reservations = [self.inbox.try_reserve(bytes, 0), memory];
        self.inputs.send(Input::PeerEvent { event, reservations });
    }

    fn handle_message(
        &mut self,
        message: Message,
        length: usize,
        now: Instant,
    ) -> ConnectionResult {
        match message {
            Message::GetHeaders { id, .. }
            | Message::GetSkeleton { id, .. }
            | Message::GetBodies { id, .. } => {
                let overflow = |QueueOverflow| describe_close("the peer has too many requests");
                if let Some(reply) = self.server.push(id, message).map_err(overflow)? {
                    self.send_reply(reply, now);
                }
            }
            Message::Cancel(id) => {
                self.limiter.charge(length);
                if self.server.cancel(id) {
                    self.encode(&Message::NotFound(id));
                }
            }
            Message::Claim(_) | Message::Have(_) | Message::Signatures(_) => {
                self.limiter.charge(length);
                self.forward_message(message);
            }
            Message::NotFound(id) | Message::Busy(id) | Message::Skeleton { id, .. } => {
                let is_skeleton = matches!(message, Message::Skeleton { .. });
                match self.take_request(id, is_skeleton)? {
                    None => self.limiter.charge(length),
                    Some(request) if is_skeleton && request.get_payload_limit().is_some() => {
                        let reason = format!("reply to request {} is a skeleton", id.0);
                        return Err(DisconnectCause::Violation(reason));
                    }
                    Some(request) => {
                        drop(request);
                        self.forward_message(message);
                    }
                }
            }
        }
        Ok(())
    }

    fn forward_message(&self, message: Message) {
        let heap_bytes = match &message {
            Message::Have(ranges) => size_of_val(&ranges[..]),
            Message::Signatures(signatures) => size_of_val(&signatures[..]),
            Message::Skeleton { hashes, .. } => size_of_val(&hashes[..]),
            _ => 0,
        };
        let memory = self.shared.budget.try_reserve(heap_bytes, 0);
        let message = match message {
            _ if memory.is_some() || heap_bytes <= MAX_SMALL_MESSAGE_BYTES => message,
            // Both are only hints, so they may be dropped when the budget is exhausted.
            Message::Skeleton { id, .. } => Message::Busy(id),
            _ => return,
        };
        self.forward_event(Event::Message { peer: self.peer, message }, memory);
    }
}
