//! A host's side of the network: its inputs, its outputs and its sockets.

use chainsync_core::wire::ProtocolKind;

use super::{Frame, HostId};
use crate::timeline::Timeline;

/// Bytes that a sender may queue on a connection whatever its rate.
pub(super) const MIN_SEND_BUFFER: u64 = 16 * 1024;

/// Identifies a connection at both ends. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ConnectionId(u64);

/// What the network tells a host about one connection.
#[derive(Debug)]
pub(crate) enum Input {
    /// A whole frame has arrived.
    Frame(Frame),
    /// Only the first `received` bytes of `content` have arrived.
    Progress { received: usize, content: super::Content },
    /// The send buffer has room up to this stream offset.
    Writable { limit: u64 },
}

/// What a host asks of the network for one connection.
#[derive(Debug)]
pub(super) enum Output {
    Connect { target: HostId, protocol: ProtocolKind },
    Send(Frame),
    LimitRate { bytes_per_second: f64 },
    SetReading(bool),
    SetSubflowCount(u8),
    Reset,
}

/// The queues between a host and the network. Hosts share nothing else, so they can run in
/// parallel within a step.
#[derive(Debug)]
pub(crate) struct Port {
    host: HostId,
    dial_count: u64,
    pub inputs: Timeline<(ConnectionId, Input)>,
    pub(super) outputs: Vec<(ConnectionId, Output)>,
}

impl Port {
    pub(crate) fn new(host: HostId) -> Self {
        Self { host, dial_count: 0, inputs: Timeline::default(), outputs: Vec::new() }
    }

    pub(crate) fn host(&self) -> HostId {
        self.host
    }

    /// Dials the listener for `protocol` of `target`, which receives [`Frame::Open`].
    pub(crate) fn connect(&mut self, target: HostId, protocol: ProtocolKind) -> Socket {
        self.dial_count += 1;
        let id = ConnectionId((self.host as u64) << 32 | self.dial_count);
        self.outputs.push((id, Output::Connect { target, protocol }));
        Socket::new(id)
    }

    /// Closes a connection at once and discards what it has not transmitted.
    pub(crate) fn reset(&mut self, id: ConnectionId) {
        self.outputs.push((id, Output::Reset));
    }

    /// Caps the rate at which this host sends on a connection.
    pub(crate) fn limit_rate(&mut self, id: ConnectionId, bytes_per_second: f64) {
        self.outputs.push((id, Output::LimitRate { bytes_per_second }));
    }

    /// Lets the other end of a connection send `count` TCP windows per round trip, or else one.
    pub(crate) fn set_subflow_count(&mut self, id: ConnectionId, count: u8) {
        self.outputs.push((id, Output::SetSubflowCount(count)));
    }

    /// Stops or resumes reading from a connection. While stopped, the other end's send buffer fills.
    pub(crate) fn set_reading(&mut self, id: ConnectionId, is_reading: bool) {
        self.outputs.push((id, Output::SetReading(is_reading)));
    }
}

/// The sending side of one connection.
#[derive(Debug)]
pub(crate) struct Socket {
    pub id: ConnectionId,
    written: u64,
    limit: u64,
}

impl Socket {
    pub(crate) fn new(id: ConnectionId) -> Self {
        Self { id, written: 0, limit: MIN_SEND_BUFFER }
    }

    /// Queues `frame` behind everything sent so far.
    pub(crate) fn send(&mut self, port: &mut Port, frame: Frame) {
        self.written += frame.compute_wire_length() as u64;
        port.outputs.push((self.id, Output::Send(frame)));
    }

    /// Whether the send buffer has room. If not, an [`Input::Writable`] follows when it has.
    pub(crate) fn is_writable(&self) -> bool {
        self.written < self.limit
    }

    pub(crate) fn set_limit(&mut self, limit: u64) {
        self.limit = limit;
    }
}
