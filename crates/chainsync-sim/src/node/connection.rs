//! The receiving side of a node's connections, with the daemon's rules for replies.

use std::collections::BTreeMap;
use std::time::Duration;

use chainsync_core::wire::{Decoded, Message, PayloadKind, WireError};
use chainsync_core::{
    BodyRequest, ConnectionInfo, DisconnectCause, Event, HeaderBatch, HeaderRequest, PeerId,
    RequestId,
};

use super::driver::{Driver, Job, Outcome, Process};
use super::server::ServeQueue;
use crate::endpoint::Endpoint;
use crate::environment::create_address;
use crate::network::{ConnectionId, Content, Frame, HostId, Input, Socket};

/// Bytes that one worker thread verifies in a second.
const VERIFICATION_RATE: f64 = 4e9;
const HEADER_VERIFICATION_RATE: f64 = 5e8;
/// A connection is closed once its unrequested bytes exceed this burst and rate.
const FLOOD_BURST: f64 = 20e6;
const FLOOD_RATE: f64 = 2e6;
/// The least that an unrequested frame counts for.
const MIN_FLOOD_CHARGE: usize = 1024;

/// An unanswered request.
#[derive(Debug)]
pub(super) enum Pending {
    Headers(HeaderRequest),
    Bodies(BodyRequest),
    Skeleton,
    Cancelled,
}

impl Pending {
    fn count_reserved_bytes(&self) -> usize {
        match self {
            Self::Headers(request) => request.reservation.bytes(),
            Self::Bodies(request) => request.reservation.bytes(),
            Self::Skeleton | Self::Cancelled => 0,
        }
    }
}

#[derive(Debug)]
pub(super) struct Connection {
    pub peer: PeerId,
    pub endpoint: Endpoint,
    pub is_ready: bool,
    pub server: ServeQueue,
    is_honest: bool,
    opened_at: Duration,
    requests: BTreeMap<RequestId, Pending>,
    active_request_count: usize,
    /// The request whose payload is arriving.
    incoming: Option<(RequestId, Pending)>,
    unrequested_bytes: usize,
    /// Set when the connection must end.
    close_cause: Option<DisconnectCause>,
}

impl Connection {
    /// Returns the number of unanswered requests that are not cancelled.
    pub(super) fn insert_request(&mut self, id: RequestId, request: Pending) -> usize {
        self.requests.insert(id, request);
        self.active_request_count += 1;
        self.active_request_count
    }

    /// Drops the reservation of `id`. Returns whether its reply has yet to start.
    pub(super) fn cancel_request(&mut self, id: RequestId) -> bool {
        if let Some((_, request)) = self.incoming.as_mut().filter(|(other, _)| *other == id) {
            *request = Pending::Cancelled;
        }
        let is_active = self.take_request(id).map(|request| !matches!(request, Pending::Cancelled));
        self.requests.extend(is_active.map(|_| (id, Pending::Cancelled)));
        is_active == Some(true)
    }

    fn take_request(&mut self, id: RequestId) -> Option<Pending> {
        let request = self.requests.remove(&id)?;
        self.active_request_count -= usize::from(!matches!(request, Pending::Cancelled));
        Some(request)
    }

    pub(super) fn count_reserved_bytes(&self) -> usize {
        let requests = self.requests.values().chain(self.incoming.iter().map(|(_, it)| it));
        requests.map(Pending::count_reserved_bytes).sum::<usize>()
            + self.server.count_reserved_bytes()
    }

    fn charge_unrequested(&mut self, now: Duration, length: usize) {
        self.unrequested_bytes += length.max(MIN_FLOOD_CHARGE);
        let allowance = FLOOD_BURST + FLOOD_RATE * (now - self.opened_at).as_secs_f64();
        if self.unrequested_bytes as f64 > allowance {
            self.close_cause = Some(DisconnectCause::Closed("the peer floods".into()));
        }
    }
}

impl Process {
    /// Returns the open connections in a reproducible order.
    pub(super) fn list_connections(&self) -> Vec<ConnectionId> {
        let mut ids: Vec<_> = self.connections.keys().copied().collect();
        ids.sort_unstable();
        ids
    }

    pub(super) fn find_connection(&mut self, peer: PeerId) -> Option<&mut Connection> {
        self.connections
            .get_mut(self.connection_ids.get(&peer)?)
            .map(|connection| &mut **connection)
    }
}

impl Driver<'_> {
    pub(super) fn open_connection(
        &mut self,
        peer: PeerId,
        remote: HostId,
        socket: Socket,
        is_outbound: bool,
    ) {
        let (id, environment, claim) =
            (socket.id, self.environment, self.process.coordinator.get_claim());
        let hello = environment.create_hello(self.now, self.port.host(), is_outbound, claim);
        let connection = Connection {
            peer,
            endpoint: Endpoint::new(self.port, socket, &*environment.protocol, hello),
            is_ready: false,
            server: ServeQueue::default(),
            is_honest: environment.is_honest[remote],
            opened_at: self.now,
            requests: BTreeMap::new(),
            active_request_count: 0,
            incoming: None,
            unrequested_bytes: 0,
            close_cause: None,
        };
        self.process.has_met_hostile_peer |= !environment.is_honest[remote];
        self.process.connection_ids.insert(peer, id);
        self.process.connections.insert(id, Box::new(connection));
    }

    pub(super) fn remove_connection(&mut self, id: ConnectionId) -> Option<PeerId> {
        let peer = self.process.connections.remove(&id)?.peer;
        self.port.reset(id);
        self.process.connection_ids.remove(&peer);
        self.process.uploads.remove(peer);
        Some(peer)
    }

    pub(super) fn close_connection(&mut self, id: ConnectionId, cause: DisconnectCause) -> Outcome {
        let Some(peer) = self.remove_connection(id) else { return Ok(()) };
        self.emit(Event::Disconnected { peer, cause })
    }

    /// Runs `operation` on the connection `id` if it is open, and closes it if that asks to.
    pub(super) fn with_connection(
        &mut self,
        id: ConnectionId,
        operation: impl FnOnce(&mut Self, &mut Connection) -> Outcome,
    ) -> Outcome {
        let Some(mut connection) = self.process.connections.remove(&id) else { return Ok(()) };
        let result = operation(self, &mut connection);
        let cause = connection.close_cause.take();
        self.process.connections.insert(id, connection);
        result?;
        cause.map_or(Ok(()), |cause| self.close_connection(id, cause))
    }

    pub(super) fn handle_input(&mut self, id: ConnectionId, input: Input) -> Outcome {
        match input {
            Input::Frame(Frame::Open { source }) => {
                let (now, address) = (self.read_clocks(), create_address(source));
                let admit = || self.process.coordinator.handle_inbound(now, address);
                match self.machine.settings.config.is_serving.then(admit).flatten() {
                    Some(peer) => self.open_connection(peer, source, Socket::new(id), false),
                    None => self.port.reset(id),
                }
                Ok(())
            }
            Input::Frame(Frame::Close) => {
                self.close_connection(id, DisconnectCause::Closed("closed by the peer".into()))
            }
            input => self.with_connection(id, |driver, it| driver.receive(it, input)),
        }
    }

    fn receive(&mut self, connection: &mut Connection, input: Input) -> Outcome {
        match input {
            Input::Frame(Frame::Bytes(bytes) | Frame::Prefix(bytes)) => {
                self.decode_frame(connection, &bytes)
            }
            Input::Progress { received, length }
            | Input::Frame(Frame::Payload {
                length,
                content: Content::Truncated { sent_length: received },
            }) => self.report_progress(connection, received, length),
            Input::Frame(Frame::Payload { length, content }) => {
                self.finish_payload(connection, length, content)
            }
            Input::Frame(Frame::Padding { length }) => {
                connection.charge_unrequested(self.now, length);
                Ok(())
            }
            Input::Writable { limit } => {
                connection.endpoint.socket.set_limit(limit);
                self.serve_requests(connection)
            }
            Input::Frame(Frame::Open { .. } | Frame::Close) => Ok(()),
        }
    }

    fn decode_frame(&mut self, connection: &mut Connection, mut input: &[u8]) -> Outcome {
        let peer = connection.peer;
        while connection.close_cause.is_none() {
            match connection.endpoint.decode_next(self.port, &mut input) {
                Ok(None) => break,
                Ok(Some(Decoded::Ready { claim, nonce })) => {
                    connection.is_ready = true;
                    let info = ConnectionInfo {
                        capabilities: self.environment.capabilities,
                        node_id: nonce,
                    };
                    let round_trip = self.now - connection.opened_at;
                    // The daemon starts this clock after the transport's own round trip.
                    self.emit(Event::Connected { peer, claim, round_trip: round_trip / 2, info })?;
                }
                Ok(Some(Decoded::Message(message))) => self.handle_message(connection, message)?,
                Ok(Some(Decoded::Payload { id, kind, .. })) => {
                    self.start_payload(connection, id, kind)
                }
                Ok(Some(Decoded::Skip { .. })) => {}
                Err(WireError::Incompatible(reason)) => {
                    connection.close_cause = Some(DisconnectCause::Incompatible(reason));
                }
                Err(WireError::Violation(reason)) => {
                    connection.close_cause = Some(DisconnectCause::Violation(reason));
                }
            }
        }
        Ok(())
    }

    fn handle_message(&mut self, connection: &mut Connection, message: Message) -> Outcome {
        match message {
            Message::Claim(_) | Message::Have(_) | Message::Signatures(_) => {
                connection.charge_unrequested(self.now, 0)
            }
            Message::NotFound(id) | Message::Busy(id) | Message::Skeleton { id, .. } => {
                if connection.take_request(id).is_none() {
                    return Ok(());
                }
            }
            request => return self.handle_request(connection, request),
        }
        self.emit(Event::Message { peer: connection.peer, message })
    }

    fn start_payload(&self, connection: &mut Connection, id: Option<RequestId>, kind: PayloadKind) {
        let request = id.and_then(|id| Some((id, connection.take_request(id)?)));
        connection.incoming = request.filter(|(_, request)| match request {
            Pending::Headers(_) => kind == PayloadKind::Headers,
            Pending::Bodies(_) => kind == PayloadKind::Bodies,
            Pending::Skeleton => false,
            Pending::Cancelled => true,
        });
        if connection.incoming.is_none() && self.environment.capabilities.answers_every_request {
            let reason = format!("{kind:?} for {id:?}, which is not outstanding");
            connection.close_cause = Some(DisconnectCause::Violation(reason));
        }
    }

    fn report_progress(
        &mut self,
        connection: &mut Connection,
        received: usize,
        length: usize,
    ) -> Outcome {
        let Some((request, pending)) = &mut connection.incoming else { return Ok(()) };
        let max_length = match pending {
            Pending::Headers(request) => request.max_length,
            Pending::Bodies(request) => request.max_length,
            _ => length,
        };
        if length > max_length {
            let reason = format!("reply has {length} bytes, expected at most {max_length}");
            let has_ids = self.environment.capabilities.answers_every_request;
            let create_cause =
                if has_ids { DisconnectCause::Violation } else { DisconnectCause::Closed };
            (connection.incoming, connection.close_cause) = (None, Some(create_cause(reason)));
            return Ok(());
        }
        if let Pending::Bodies(body_request) = pending
            && !body_request.fit_reservation(length)
        {
            *pending = Pending::Cancelled;
            self.emit(Event::Message { peer: connection.peer, message: Message::Busy(*request) })?;
        }
        self.emit(Event::Progress { peer: connection.peer, request: *request, received, length })
    }

    fn finish_payload(
        &mut self,
        connection: &mut Connection,
        length: usize,
        content: Content,
    ) -> Outcome {
        self.report_progress(connection, length, length)?;
        let (peer, environment) = (connection.peer, self.environment);
        if let (Content::Bodies { last, count }, true) = (&content, connection.is_honest) {
            let (height, heights) =
                (environment.oracle[last].height, &mut self.machine.received_heights);
            self.machine.redundant_body_bytes +=
                length as u64 * u64::from(heights.contains(&height));
            heights.insert(height + 1 - *count as u64..=height);
        }
        match (connection.incoming.take(), content) {
            (Some((request, Pending::Headers(pending))), Content::Headers(bytes)) => {
                let (stride, reservation) =
                    (environment.capabilities.header_stride, pending.reservation);
                let bytes_before = reservation.bytes();
                let result = HeaderBatch::verify(&*environment.chain, bytes, stride, reservation);
                let reserved_bytes = if result.is_ok() { bytes_before } else { 0 };
                let event = Box::new(Event::HeadersVerified { peer, request, result });
                let duration = Duration::from_secs_f64(length as f64 / HEADER_VERIFICATION_RATE);
                self.submit_job(duration, Job::VerifyHeaders { event, reserved_bytes });
            }
            (Some((id, Pending::Bodies(bodies))), content) => {
                let is_valid = matches!(content, Content::Bodies { last, count }
                    if last == bodies.run.last.hash && count == bodies.run.block_count());
                let duration = Duration::from_secs_f64(length as f64 / VERIFICATION_RATE);
                self.submit_job(duration, Job::VerifyBodies { peer, id, bodies, length, is_valid });
            }
            (Some(_), _) => {}
            (None, _) => connection.charge_unrequested(self.now, length),
        }
        Ok(())
    }
}
