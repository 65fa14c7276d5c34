//! The input side of a connection's task: reads the socket, and passes on events and payloads.

use std::time::Duration;

use chainsync_core::connection::{ConnectionResult, HeaderPart, Incoming, Target};
use chainsync_core::wire::SubflowMessage;
use chainsync_core::{DisconnectCause, Event, RequestId, Reservation};

use super::connection::ConnectionTask;
use super::routing::translate_client_event;
use super::socket_reader::{MAX_LOW_WATER_MARK, read_subflow};
use crate::coalescing::{COALESCING_INTERVAL, find_next_tick};
use crate::input::Input;
use crate::verifier::{Payload, PayloadBuffer};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);
/// Decoding pauses while events of this size wait for the coordinator.
const MAX_INBOX_BYTES: usize = 8 * 1024;
const INBOX_RETRY_DELAY: Duration = Duration::from_millis(1);

impl ConnectionTask {
    pub(super) fn is_input_paused(&self) -> bool {
        self.inbox_retry_at.is_some() || self.connection.is_input_paused()
    }

    /// Reads once and decodes. `is_forced` also takes bytes below the low-water mark. Returns the
    /// number of bytes read.
    pub(super) fn read(&mut self, is_forced: bool) -> ConnectionResult<usize> {
        let mut length = 0;
        if !self.subflow_receiver.has_mapping() {
            let payload = self.connection.incoming_mut().filter(|incoming| !incoming.is_mapped);
            let result = self.input.read(&self.stream, payload, is_forced);
            length = result.map_err(DisconnectCause::closed)?;
        }
        if length > 0 {
            self.record_input();
        }
        self.decode_input()?;
        // A peer that sent nothing for a whole interval is not worth polling.
        let is_awaited = self.connection.is_receiving() && (length > 0 || !is_forced);
        let awaited_length = match self.connection.incoming_mut().filter(|_| is_awaited) {
            // The next report finds the end of the payload.
            _ if self.subflow_receiver.has_mapping() => usize::MAX,
            _ if is_awaited && self.context.coalescing.is_active() => usize::MAX,
            Some(incoming) if !incoming.is_mapped => incoming.count_remaining(),
            _ => 0,
        };
        let result = self.input.set_awaited_length(&self.stream, awaited_length);
        result.map(|()| length).map_err(DisconnectCause::closed)
    }

    /// Consumes the input buffer until it holds no complete item, or decoding must pause.
    pub(super) fn decode_input(&mut self) -> ConnectionResult {
        let now = self.context.clocks.get_uptime();
        self.inbox_retry_at = None;
        while self.receive_payload()? {
            if self.inbox.used() >= MAX_INBOX_BYTES {
                self.inbox_retry_at = Some(now + INBOX_RETRY_DELAY);
                break;
            }
            let Some(length) = self.connection.decode(now, self.input.unread())? else { break };
            self.input.consume(length);
            self.handle_subflow_message()?;
            self.forward_events();
        }
        Ok(())
    }

    fn handle_subflow_message(&mut self) -> ConnectionResult {
        let result = match self.connection.take_subflow_message() {
            Some(SubflowMessage::Offer { id, token }) => (self.stream.peer_addr())
                .map(|address| self.subflow_receiver.handle_offer(address, id, token)),
            Some(message) if !self.is_outbound => {
                let result = self.subflow_sender.handle_message(message);
                self.subflow_sender.measure_path(&self.stream);
                result
            }
            _ => Ok(()),
        };
        result.map_err(DisconnectCause::closed)
    }

    fn record_input(&mut self) {
        self.connection.record_activity();
        if self.silence_probe.check_at().is_some() {
            self.silence_probe.record_input(self.context.clocks.get_uptime());
        }
    }

    /// Follows the buffered mappings until the payload is complete, or a subflow has no more bytes.
    fn read_mapped_bytes(&mut self) -> ConnectionResult {
        while let Some(incoming) = self.connection.incoming_mut() {
            if self.subflow_receiver.has_mapping() {
                let result = read_subflow(&mut self.subflow_receiver, incoming);
                let (length, is_blocked) = result.map_err(DisconnectCause::closed)?;
                if length > 0 {
                    self.record_input();
                }
                if is_blocked {
                    break;
                }
            } else if let remaining_length @ 1.. = incoming.count_remaining()
                && let Some((consumed_length, mapped_length)) = (self.subflow_receiver)
                    .decode_mapping(self.input.unread(), remaining_length)
                    .map_err(DisconnectCause::Corrupt)?
            {
                self.input.consume(consumed_length);
                self.connection.record_mapping(consumed_length, mapped_length);
            } else {
                break;
            }
        }
        Ok(())
    }

    /// Whether bytes may arrive without a wakeup.
    fn is_polling(&self) -> bool {
        self.input.is_batching() || self.subflow_receiver.has_mapping()
    }

    /// Moves buffered input into the arriving payload. Returns whether no payload is incomplete.
    fn receive_payload(&mut self) -> ConnectionResult<bool> {
        let Some(incoming) = self.connection.incoming_mut() else { return Ok(true) };
        if let Some(Target { buffer, request }) = &mut incoming.target
            && buffer.as_mut().is_none_or(|it| it.as_mut_slice().len() < incoming.capacity)
        {
            let result = PayloadBuffer::allocate(&self.context.pool, request, incoming.capacity);
            let mut new_buffer = result.map_err(DisconnectCause::closed)?;
            if let Some(bytes) = buffer.as_mut().map(|it| &it.as_mut_slice()[..incoming.received]) {
                new_buffer.as_mut_slice()[..bytes.len()].copy_from_slice(bytes);
            }
            *buffer = Some(new_buffer);
        }
        if incoming.is_mapped {
            self.read_mapped_bytes()?;
        } else {
            self.input.copy_into(incoming);
        }
        let Some(Incoming { id, length, expanded_length, target, checksums, .. }) =
            self.connection.finish_payload()
        else {
            return Ok(self.connection.incoming_mut().is_none());
        };
        self.forward_events();
        if let (Some(id), Some(Target { buffer: Some(buffer), request })) = (id, target) {
            let (peer, capabilities) = (self.connection.peer(), self.connection.capabilities());
            let payload = Payload {
                peer,
                id,
                capabilities,
                length,
                expanded_length,
                checksums,
                buffer,
                request,
            };
            self.context.verifier.submit_payload(payload, true, self.inputs.clone());
        }
        Ok(true)
    }

    /// Passes a copy of `part` to the verifier, if the reply to `id` is still arriving.
    pub(super) fn submit_header_part(&mut self, id: RequestId, part: HeaderPart) {
        let (peer, stride) = (self.connection.peer(), self.connection.capabilities().header_stride);
        let buffer = self.connection.find_target(id).and_then(|target| target.buffer.as_mut());
        if let Some(bytes) = buffer.and_then(|buffer| buffer.as_mut_slice().get(part.range)) {
            let (copy, inputs) = ((bytes.to_vec(), part.reservation), self.inputs.clone());
            self.context.verifier.submit_header_part((peer, id), copy, stride, inputs);
        }
    }

    /// Reports a partial payload if it is due, and schedules the next report.
    pub(super) fn report_progress(&mut self, now: Duration) -> ConnectionResult {
        if self.report_at.take_if(|report_at| *report_at <= now).is_some() {
            let mut length = 0;
            // A longer backlog reaches the low-water mark, and so causes its own wakeup.
            while self.is_polling() && !self.is_input_paused() && length < MAX_LOW_WATER_MARK {
                let reads_stream = !self.subflow_receiver.has_mapping();
                length += self.read(true)?;
                if self.subflow_receiver.has_mapping()
                    || reads_stream && self.input.was_read_short()
                {
                    break;
                }
            }
            if self.connection.has_unreported_bytes() && self.inbox.used() < MAX_INBOX_BYTES {
                self.connection.report_progress();
                self.forward_events();
            }
        }
        if self.report_at.is_none() && (self.is_polling() || self.connection.has_unreported_bytes())
        {
            // All connections report at the same instants, and so share one wakeup.
            let is_coalescing = self.context.coalescing.is_active();
            let interval = if is_coalescing { COALESCING_INTERVAL } else { PROGRESS_INTERVAL };
            self.report_at = Some(find_next_tick(now, interval));
        }
        Ok(())
    }

    pub(super) fn forward_events(&mut self) {
        while let Some((event, memory)) = self.connection.poll_event() {
            let event =
                if self.snapshot.is_some() { translate_client_event(event) } else { Some(event) };
            let Some(event) = event else { continue };
            // The last report of each payload is bounded by the number of requests.
            if matches!(event, Event::Progress { received, length, .. } if received == length) {
                self.inputs.send(event);
                continue;
            }
            let bytes = size_of::<Input>() + memory.as_ref().map_or(0, Reservation::bytes);
            let reservations = [self.inbox.try_reserve(bytes, 0), memory];
            self.inputs.send(Input::PeerEvent { event, reservations });
        }
    }
}
