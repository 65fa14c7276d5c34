//! Runs the core's connection state machine on the simulated network.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::connection::{self, HeaderPart, NativeOffer, Request};
use chainsync_core::pieces::BodyScope;
use chainsync_core::wire::{Protocol, ProtocolKind};
use chainsync_core::{DisconnectCause, Event, HeaderBatch, PeerId, RequestId};

use super::driver::{Driver, Halt, Job, Outcome, Process};
use super::server::Upload;
use crate::endpoint::DescriptorProtocol;
use crate::environment::create_address;
use crate::network::{ConnectionId, Content, Frame, HostId, Input, Socket};
use crate::peer::PING_LENGTH;

/// Bytes that one worker thread verifies in a second.
const VERIFICATION_RATE: f64 = 4e9;
const HEADER_VERIFICATION_RATE: f64 = 5e8;

#[derive(Debug)]
pub(super) struct Connection {
    pub state: connection::Connection<(), Upload>,
    pub socket: Socket,
    /// The payload that is not yet wholly in the send buffer.
    pub upload: Option<Upload>,
    is_honest: bool,
    /// What has arrived and is not yet decoded.
    inputs: VecDeque<Input>,
    /// The payload of which a part has arrived.
    partial_content: Option<Content>,
    /// The first false block of the run that is arriving in separate messages.
    false_block: Option<Content>,
    is_reading: bool,
    /// The time of the last [`Job::WakeConnection`].
    wake_at: Option<Duration>,
}

/// Why an operation on a connection ends early.
#[derive(Debug)]
pub(super) enum Interruption {
    Close(DisconnectCause),
    Halt(Halt),
}

impl From<DisconnectCause> for Interruption {
    fn from(cause: DisconnectCause) -> Self {
        Self::Close(cause)
    }
}

impl From<Halt> for Interruption {
    fn from(halt: Halt) -> Self {
        Self::Halt(halt)
    }
}

impl Process {
    /// Returns the open connections in a reproducible order.
    pub(super) fn list_connections(&self) -> Vec<ConnectionId> {
        let mut ids: Vec<_> = self.connections.keys().copied().collect();
        ids.sort_unstable();
        ids
    }
}

impl Driver<'_> {
    pub(super) fn open_connection(
        &mut self,
        peer: PeerId,
        (remote, protocol): (HostId, ProtocolKind),
        socket: Socket,
        is_outbound: bool,
    ) -> Outcome {
        let (id, environment) = (socket.id, self.environment);
        let protocol = DescriptorProtocol(environment.get_protocol(protocol).clone());
        let claims = self.process.coordinator.get_claims();
        let claim = claims.select_claim(protocol.capabilities());
        let offer = self.machine.settings.switches_protocol.then(|| NativeOffer {
            protocol: Arc::new(DescriptorProtocol(environment.native_protocol.clone())),
            claim: claims.select_claim(environment.native_protocol.capabilities()),
        });
        let keys = self.machine.settings.fleet_keys;
        let hello = environment.create_hello(self.now, self.port.host(), is_outbound, claim, keys);
        let context = self.process.context.clone();
        let connection = Connection {
            state: connection::Connection::new(context, peer, &protocol, hello, offer, self.now),
            socket,
            upload: None,
            is_honest: environment.is_honest[remote],
            inputs: VecDeque::new(),
            partial_content: None,
            false_block: None,
            is_reading: true,
            wake_at: None,
        };
        self.process.has_met_hostile_peer |= !environment.is_honest[remote];
        self.process.connection_ids.insert(peer, id);
        self.process.connections.insert(id, Box::new(connection));
        self.with_connection(id, |_| Ok(()))
    }

    pub(super) fn remove_connection(&mut self, id: ConnectionId) -> Option<PeerId> {
        let peer = self.process.connections.remove(&id)?.state.peer();
        self.port.reset(id);
        self.process.connection_ids.remove(&peer);
        Some(peer)
    }

    pub(super) fn close_connection(&mut self, id: ConnectionId, cause: DisconnectCause) -> Outcome {
        let Some(peer) = self.remove_connection(id) else { return Ok(()) };
        self.emit(Event::Disconnected { peer, cause })
    }

    /// Runs `operation` on the connection `id` if it is open, and then its input and output.
    pub(super) fn with_connection(
        &mut self,
        id: ConnectionId,
        operation: impl FnOnce(&mut Connection) -> Result<(), Interruption>,
    ) -> Outcome {
        let Some(mut connection) = self.process.connections.remove(&id) else { return Ok(()) };
        let result = operation(&mut connection).and_then(|()| self.run_connection(&mut connection));
        self.process.connections.insert(id, connection);
        match result {
            Ok(()) => Ok(()),
            Err(Interruption::Close(cause)) => self.close_connection(id, cause),
            Err(Interruption::Halt(halt)) => Err(halt),
        }
    }

    pub(super) fn handle_input(&mut self, id: ConnectionId, input: Input) -> Outcome {
        match input {
            Input::Frame(Frame::Open { source, protocol }) => {
                let (now, address) = (self.read_clocks(), create_address(source));
                let admit = || self.process.coordinator.handle_inbound(now, address, false);
                let Some(peer) = self.machine.settings.config.is_serving.then(admit).flatten()
                else {
                    self.port.reset(id);
                    return Ok(());
                };
                self.open_connection(peer, (source, protocol), Socket::new(id), false)
            }
            Input::Frame(Frame::Close) => {
                self.close_connection(id, DisconnectCause::closed("closed by the peer"))
            }
            input => self.with_connection(id, |connection| {
                match input {
                    Input::Writable { limit } => connection.socket.set_limit(limit),
                    input => connection.inputs.push_back(input),
                }
                connection.state.record_activity();
                Ok(())
            }),
        }
    }

    fn run_connection(&mut self, connection: &mut Connection) -> Result<(), Interruption> {
        self.serve_requests(connection)?;
        loop {
            if connection.state.is_input_paused() {
                connection.state.decode(self.now, &[])?;
            }
            let is_paused = connection.state.is_input_paused();
            let Some(input) = connection.inputs.pop_front_if(|_| !is_paused) else { break };
            self.receive_input(connection, input)?;
        }
        self.serve_requests(connection)?;
        self.forward_events(connection)?;
        let Connection { state, socket, is_reading, wake_at, .. } = connection;
        if std::mem::replace(is_reading, !state.is_input_paused()) != *is_reading {
            self.port.set_reading(socket.id, *is_reading);
        }
        if let Some(deadline) = state.serve_queue_mut().retry_at().filter(|it| *it > self.now)
            && wake_at.replace(deadline) != Some(deadline)
        {
            self.process.jobs.push(deadline, Job::WakeConnection(socket.id));
        }
        Ok(())
    }

    fn receive_input(
        &mut self,
        connection: &mut Connection,
        input: Input,
    ) -> Result<(), Interruption> {
        match input {
            Input::Frame(Frame::Bytes(bytes)) => self.decode_frame(connection, bytes, false)?,
            Input::Frame(Frame::Prefix(bytes)) => self.decode_frame(connection, bytes, true)?,
            Input::Progress { received, content }
            | Input::Frame(Frame::Payload {
                content: content @ Content::Truncated { sent_length: received },
                ..
            }) => {
                connection.partial_content = Some(content);
                if let Some(incoming) = connection.state.incoming_mut() {
                    incoming.received = incoming.start + received;
                }
                connection.state.report_progress();
                self.forward_events(connection)?;
            }
            Input::Frame(Frame::Payload { length, content }) => {
                self.count_received_bodies(connection, length, &content);
                self.finish_payload(connection, content)?;
            }
            Input::Frame(Frame::Padding { length }) => {
                // The daemon charges each ping as a message of its own.
                for _ in 0..length.div_ceil(PING_LENGTH) {
                    connection.state.skip_input(PING_LENGTH, 0);
                }
            }
            Input::Frame(Frame::Open { .. } | Frame::Close) | Input::Writable { .. } => {}
        }
        Ok(())
    }

    /// Decodes `bytes`, and queues the rest again if input pauses.
    fn decode_frame(
        &mut self,
        connection: &mut Connection,
        bytes: Vec<u8>,
        is_prefix: bool,
    ) -> Result<(), Interruption> {
        let mut input = &bytes[..];
        while !input.is_empty() {
            let Some(length) = connection.state.decode(self.now, input)? else {
                if connection.state.is_input_paused() {
                    let create_frame = if is_prefix { Frame::Prefix } else { Frame::Bytes };
                    connection.inputs.push_front(Input::Frame(create_frame(input.to_vec())));
                }
                break;
            };
            input = &input[length..];
            self.forward_events(connection)?;
            // Skipped bytes and an empty header reply have no frame of their own.
            let has_own_frame = is_prefix && input.is_empty();
            if let Some(incoming) = connection.state.incoming_mut().filter(|_| !has_own_frame) {
                input = input.get(incoming.length..).unwrap_or_default();
                self.finish_payload(connection, Content::Headers([].into()))?;
            }
        }
        Ok(())
    }

    fn forward_events(&mut self, connection: &mut Connection) -> Outcome {
        while let Some((mut event, _memory)) = connection.state.poll_event() {
            if let Event::Connected { round_trip, .. } = &mut event {
                // The daemon starts this clock after the transport's own round trip.
                *round_trip /= 2;
            }
            self.emit(event)?;
        }
        Ok(())
    }

    pub(super) fn submit_verification(&mut self, length: usize, job: Job) {
        self.submit_job(Duration::from_secs_f64(length as f64 / VERIFICATION_RATE), job);
    }

    fn count_received_bodies(&mut self, connection: &Connection, length: usize, content: &Content) {
        if let (Content::Pieces { hash, pieces, .. }, true) = (content, connection.is_honest) {
            self.count_received_pieces(*hash, pieces);
        }
        if let (Content::Bodies { last, count }, true) = (content, connection.is_honest) {
            self.count_replaced_pieces(self.environment.oracle[last].height, length);
            let (height, heights) =
                (self.environment.oracle[last].height, &mut self.machine.received_heights);
            self.machine.redundant_body_bytes +=
                length as u64 * u64::from(heights.contains(&height));
            heights.insert(height + 1 - *count as u64..=height);
        }
    }

    pub(super) fn verify_header_part(
        &mut self,
        peer: PeerId,
        request: RequestId,
        part: HeaderPart,
    ) {
        let Process { connection_ids, connections, .. } = &mut *self.process;
        let Some(connection) = connection_ids.get(&peer).and_then(|id| connections.get_mut(id))
        else {
            return;
        };
        let Connection { state, partial_content: Some(Content::Headers(bytes)), .. } =
            &mut **connection
        else {
            return;
        };
        if state.find_target(request).is_none() {
            return;
        }
        let received = state.incoming_mut().map_or(0, |incoming| incoming.received);
        let (bytes, stride) =
            (bytes[..received][part.range].to_vec(), state.capabilities().header_stride);
        let duration = Duration::from_secs_f64(bytes.len() as f64 / HEADER_VERIFICATION_RATE);
        let (chain, reserved_bytes) = (&*self.environment.chain, part.reservation.bytes());
        if let Ok(batch) = HeaderBatch::verify(chain, bytes, stride, part.reservation) {
            let event = Box::new(Event::HeaderPartVerified { peer, request, batch });
            self.submit_job(duration, Job::VerifyHeaders { event, reserved_bytes });
        }
    }

    fn finish_payload(
        &mut self,
        connection: &mut Connection,
        mut content: Content,
    ) -> Result<(), Interruption> {
        connection.partial_content = None;
        if let Some(incoming) = connection.state.incoming_mut() {
            incoming.received = incoming.length;
            if incoming.is_block_run() {
                connection.false_block.take_if(|_| incoming.start == 0);
                if !matches!(content, Content::Bodies { count: 1, .. }) {
                    connection.false_block.get_or_insert_with(|| content.clone());
                }
            }
        }
        let Some(payload) = connection.state.finish_payload() else { return Ok(()) };
        self.forward_events(connection)?;
        let is_block_run = payload.is_block_run();
        let (Some(id), Some(target)) = (payload.id, payload.target) else { return Ok(()) };
        if let (Request::Bodies(bodies), Content::Bodies { count, .. }, true) =
            (&target.request, &mut content, is_block_run)
        {
            *count = bodies.body_lengths.len();
            content = connection.false_block.take().unwrap_or(content);
        }
        let (peer, length) = (connection.state.peer(), payload.length);
        match (target.request, content) {
            (_, Content::WrongChecksum) => {
                return Err(DisconnectCause::Corrupt("wrong checksum".into()).into());
            }
            (Request::Headers(request), Content::Headers(bytes)) => {
                let (chain, stride) =
                    (&*self.environment.chain, connection.state.capabilities().header_stride);
                let bytes_before = request.reservation.bytes();
                let result =
                    HeaderBatch::verify(chain, bytes.to_vec(), stride, request.reservation);
                let reserved_bytes = if result.is_ok() { bytes_before } else { 0 };
                let event = Box::new(Event::HeadersVerified { peer, request: id, result });
                let duration = Duration::from_secs_f64(length as f64 / HEADER_VERIFICATION_RATE);
                self.submit_job(duration, Job::VerifyHeaders { event, reserved_bytes });
            }
            (Request::Bodies(bodies), content) if matches!(bodies.scope, BodyScope::Part(_)) => {
                self.submit_verification(length, Job::VerifyPieces { peer, id, bodies, content });
            }
            (Request::Bodies(bodies), content) => {
                let is_valid = matches!(content, Content::Bodies { last, count }
                    if last == bodies.run.last.hash && count == bodies.run.block_count());
                self.submit_verification(
                    length,
                    Job::VerifyBodies { peer, id, bodies, length, is_valid },
                );
            }
            (Request::Headers(_), _) => {}
        }
        Ok(())
    }
}
