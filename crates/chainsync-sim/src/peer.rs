//! Runs one of the testbed's scripted peers on the simulated network.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::wire::{Decoded, Message};
use chainsync_testbed::behavior::{self, Behavior, Output, ScriptedPeer, Session};

use crate::endpoint::Endpoint;
use crate::environment::Environment;
use crate::network::{ConnectionId, Content, Frame, HostId, Input, Port, Socket};

/// Bounds the cost of a flood of tiny frames.
const MAX_OUTPUTS_PER_STEP: usize = 300;
pub(crate) const PING_LENGTH: usize = 16;
/// Enough random bytes for any codec to reject them.
const MALFORMED_BYTES: [u8; 64] = [0xa7; 64];
/// How often a peer opens a connection to one of its targets.
const DIAL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug)]
struct Connection {
    endpoint: Endpoint,
    session: Session,
    is_ready: bool,
    is_reading: bool,
    is_rate_limited: bool,
    /// Whether it has stopped in the middle of a payload, and so can send nothing else.
    is_stalled: bool,
}

/// A host with a scripted behavior.
#[derive(Debug)]
pub(crate) struct PeerHost {
    peer: Arc<ScriptedPeer>,
    /// The nodes that it dials.
    dial_targets: Vec<HostId>,
    connections: BTreeMap<ConnectionId, Connection>,
    is_down: bool,
    is_busy: bool,
    /// When to poll every connection.
    poll_at: Duration,
    dial_at: Duration,
    dial_count: usize,
}

impl PeerHost {
    pub(crate) fn new(peer: Arc<ScriptedPeer>, dial_targets: Vec<HostId>) -> Self {
        let is_dialing = !dial_targets.is_empty();
        let hostile_at = peer.script().honest_until.unwrap_or_default().0;
        Self {
            peer,
            dial_targets,
            connections: BTreeMap::new(),
            is_down: false,
            is_busy: false,
            poll_at: Duration::MAX,
            dial_at: if is_dialing { hostile_at } else { Duration::MAX },
            dial_count: 0,
        }
    }

    pub(crate) fn next_deadline(&self, port: &Port) -> Duration {
        port.inputs.next_time().min(self.poll_at).min(self.dial_at)
    }

    /// A host that is down has no connections and refuses new ones.
    pub(crate) fn set_down(&mut self, is_down: bool, port: &mut Port) {
        self.is_down = is_down;
        if is_down {
            std::mem::take(&mut self.connections).into_keys().for_each(|id| port.reset(id));
        }
    }

    pub(crate) fn set_busy(&mut self, is_busy: bool) {
        self.is_busy = is_busy;
    }

    pub(crate) fn set_reorg_count(&mut self, reorg_count: usize) {
        self.peer.set_reorg_count(reorg_count);
        self.poll_at = Duration::ZERO;
    }

    pub(crate) fn send_message(&mut self, message: &Message, port: &mut Port) {
        for connection in self.connections.values_mut().filter(|connection| connection.is_ready) {
            connection.endpoint.send_message(port, message);
        }
    }

    fn is_listening(&self, now: Duration) -> bool {
        !self.is_down && self.peer.script().start_at.is_none_or(|time| now >= time.0)
    }

    /// Handles the inputs up to `now`, and sends what they cause.
    pub(crate) fn run_step(&mut self, now: Duration, environment: &Environment, port: &mut Port) {
        let mut touched = Vec::new();
        while let Some((_, (id, input))) = port.inputs.pop_due(now) {
            match input {
                Input::Frame(Frame::Open { .. }) if self.is_listening(now) => {
                    self.open_connection(now, environment, port, Socket::new(id), false);
                }
                Input::Frame(Frame::Open { .. } | Frame::Close) => self.close(now, port, id),
                input => {
                    let connection = self.connections.get_mut(&id);
                    if connection.is_some_and(|it| !it.handle_input(now, port, input, self.is_busy))
                    {
                        self.close(now, port, id);
                    }
                }
            }
            touched.push(id);
        }
        if now >= self.dial_at {
            self.dial_at = now + DIAL_INTERVAL;
            let is_flood = self.peer.script().behavior == Behavior::Flood {};
            if self.is_listening(now)
                && (is_flood || self.connections.len() < self.dial_targets.len())
            {
                self.dial_count += 1;
                let socket = port.connect(
                    self.dial_targets[self.dial_count % self.dial_targets.len()],
                    self.peer.script().protocol,
                );
                self.open_connection(now, environment, port, socket, true);
            }
        }
        if now >= self.poll_at {
            self.poll_at = Duration::MAX;
            touched = self.connections.keys().copied().collect();
        }
        touched.dedup();
        for id in touched {
            self.poll_connection(now, port, id);
        }
    }

    fn open_connection(
        &mut self,
        now: Duration,
        environment: &Environment,
        port: &mut Port,
        socket: Socket,
        is_outbound: bool,
    ) {
        let (id, session) = (socket.id, Session::new(&self.peer, now));
        let (claim, keys) = (session.get_claim(), self.peer.script().get_fleet_keys());
        let hello = environment.create_hello(now, port.host(), is_outbound, claim, keys);
        let endpoint = Endpoint::new(port, socket, &*self.peer.create_protocol(), hello);
        let (is_ready, is_reading, is_rate_limited, is_stalled) = (false, true, false, false);
        let connection =
            Connection { endpoint, session, is_ready, is_reading, is_rate_limited, is_stalled };
        self.connections.insert(id, connection);
    }

    fn close(&mut self, now: Duration, port: &mut Port, id: ConnectionId) {
        port.reset(id);
        if let Some(mut connection) = self.connections.remove(&id) {
            connection.session.handle_close(now);
        }
    }

    fn poll_connection(&mut self, now: Duration, port: &mut Port, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id).filter(|it| it.is_ready) else {
            return;
        };
        if !connection.session.is_reading(now) && std::mem::take(&mut connection.is_reading) {
            port.set_reading(id, false);
        }
        for _ in 0..MAX_OUTPUTS_PER_STEP {
            if connection.is_stalled || !connection.endpoint.socket.is_writable() {
                return;
            }
            let Some(output) = connection.session.poll_output(now) else {
                let deadline = connection.session.next_deadline(now).unwrap_or(Duration::MAX);
                self.poll_at = self.poll_at.min(deadline);
                return;
            };
            if !connection.send_output(&self.peer, port, output) {
                connection.endpoint.socket.send(port, Frame::Close);
                // The reply ends in the future, if the node lets it.
                connection.is_ready = false;
                return;
            }
        }
        self.poll_at = now;
    }
}

impl Connection {
    /// Returns whether the connection stays open.
    fn handle_input(
        &mut self,
        now: Duration,
        port: &mut Port,
        input: Input,
        is_busy: bool,
    ) -> bool {
        let bytes = match input {
            _ if self.is_stalled => return true,
            Input::Frame(Frame::Bytes(bytes) | Frame::Prefix(bytes)) => bytes,
            Input::Writable { limit } => {
                self.endpoint.socket.set_limit(limit);
                return true;
            }
            _ => return true,
        };
        let mut input = bytes.as_slice();
        loop {
            match self.endpoint.decode_next(port, &mut input) {
                Ok(Some(Decoded::Ready { .. })) => self.is_ready = true,
                Ok(Some(Decoded::Message(
                    Message::GetHeaders { id, .. }
                    | Message::GetSkeleton { id, .. }
                    | Message::GetBodies { id, .. }
                    | Message::GetPieces { id, .. },
                ))) if is_busy => self.endpoint.send_message(port, &Message::Busy(id)),
                Ok(Some(Decoded::Message(message))) => self.session.handle_message(now, message),
                Ok(Some(Decoded::Payload { .. } | Decoded::Skip { .. })) => {
                    self.session.handle_reply()
                }
                result => return result.is_ok(),
            }
        }
    }

    /// Returns whether the connection stays open.
    fn send_output(&mut self, peer: &ScriptedPeer, port: &mut Port, output: Output) -> bool {
        let endpoint = &mut self.endpoint;
        match output {
            Output::Message(message) => endpoint.send_message(port, &message),
            Output::Payload(payload) => return self.send_payload(port, &payload),
            Output::Pings(count) => {
                endpoint.socket.send(port, Frame::Padding { length: count * PING_LENGTH });
            }
            Output::OversizedFrame => endpoint.send_encoded(port, |codec, output| {
                peer.tree().rules().encode_oversized_prefix(peer.script().protocol, codec, output);
            }),
            Output::RandomBytes(length) => {
                endpoint.send_bytes(port, MALFORMED_BYTES.to_vec());
                endpoint.socket.send(port, Frame::Padding { length });
            }
        }
        true
    }

    fn send_payload(&mut self, port: &mut Port, payload: &behavior::Payload) -> bool {
        if let Some(rate) = payload.max_rate
            && !std::mem::replace(&mut self.is_rate_limited, true)
        {
            port.limit_rate(self.endpoint.socket.id, rate as f64);
        }
        if let Some(table) = payload.create_length_table() {
            self.endpoint.send_message(port, &table);
        }
        let length = payload.compute_length();
        let (branch, is_forged) = (&payload.branch, payload.corrupt_height.is_some());
        let (height, content) = match payload.content.clone() {
            behavior::Content::Headers(_) => {
                let mut headers = Vec::with_capacity(length);
                payload.append_bytes(&mut headers);
                self.endpoint.send_headers(port, payload.id, headers);
                return true;
            }
            behavior::Content::Bodies(heights) if is_forged => (*heights.end(), Content::Corrupt),
            behavior::Content::Bodies(heights) => {
                let last = branch.get_hash(*heights.end());
                (*heights.end(), Content::Bodies { last, count: heights.count() })
            }
            behavior::Content::Pieces(height, pieces) => {
                (height, Content::Pieces { hash: branch.get_hash(height), pieces, is_forged })
            }
        };
        let content = if payload.has_wrong_checksum { Content::WrongChecksum } else { content };
        let content = payload
            .truncated_length
            .map_or(content, |sent_length| Content::Truncated { sent_length });
        let header = branch.get_header(height);
        self.endpoint.send_bodies(port, payload.id, header, length, content);
        self.is_stalled = payload.truncated_length.is_some() && payload.stays_open;
        payload.truncated_length.is_none() || payload.stays_open
    }
}
