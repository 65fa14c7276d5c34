//! The rules of one connection: handshake, reply matching, waste reports, timeouts and serving.
//!
//! The daemon and the simulator both run this state machine, and add only sockets and storage.

mod block_run;
mod handshake;
mod incoming;
mod pacer;
mod receive;
mod requests;
mod serve_queue;
mod transactions;
mod uplink;
mod waste;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use self::handshake::Handshake;
pub use self::handshake::NativeOffer;
pub use self::incoming::{Incoming, Target};
pub use self::pacer::PathSample;
pub use self::requests::Request;
use self::requests::{ExpectedReply, Pending, Requests};
pub use self::serve_queue::{Encoding, Load, ServeQueue};
pub use self::transactions::SharedTransaction;
use self::transactions::TransactionQueue;
use self::uplink::UploadCredit;
pub use self::uplink::{LoadKind, Uplink};
use self::waste::WasteCounter;
use crate::pieces::{AssemblyIndex, BodyPart, BodyScope};
use crate::serve::Reply;
use crate::wire::{
    Capabilities, Codec, Hello, MAX_RUN_BYTES, Message, PayloadKind, Protocol, SubflowMessage,
};
use crate::{
    BodyRequest, Budget, Chain, DisconnectCause, Event, HeaderRequest, Memory, PeerId, RequestId,
    Reservation,
};

/// Why a connection ends whose membership may have changed. It starts no backoff.
pub const NEW_FLEET_KEY_REASON: &str = "closed to apply the new fleet_key_file";
/// Memory that one connection needs for its input buffer and queued control messages.
pub const CONNECTION_BYTES: usize = 32 * 1024;
/// Time between calls of [`Connection::handle_tick`]. Timeouts count ticks instead of elapsed
/// time, so that a pause of this process counts as one second however long it lasts.
pub const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// The wait that one [`Event::RequestBlocked`] reports.
pub const BLOCKED_REPORT_INTERVAL: Duration = Duration::from_millis(250);
const HANDSHAKE_TIMEOUT_SECONDS: u32 = 8;
pub(crate) const PING_INTERVAL_SECONDS: u32 = 4;
const SILENCE_TIMEOUT_SECONDS: u32 = 15;
/// With more control bytes unsent, `Have` messages are dropped; a later claim covers them.
const HAVE_BACKLOG_LIMIT: usize = 16 * 1024;
/// An honest peer never leaves this many control bytes unread.
const MAX_CONTROL_BACKLOG: usize = 128 * 1024;
/// Memory for unsent control frames that is part of [`CONNECTION_BYTES`].
const OWN_OUTPUT_BYTES: usize = 4096;
/// A connection ends once the budget has had no room for more of them for this long.
const MAX_UNRESERVED_SECONDS: u32 = 3;
/// The most bytes that a protocol takes for one hash of a skeleton.
const SKELETON_ENTRY_LENGTH: usize = 36;

/// An error ends the connection.
pub type ConnectionResult<T = ()> = Result<T, DisconnectCause>;

/// What all connections of one node share.
#[derive(Debug)]
pub struct Context {
    /// The chain that the node syncs.
    pub chain: Arc<dyn Chain>,
    /// The node's memory.
    pub memory: Memory,
    /// Counts the reserved bytes of body requests whose replies have not started.
    pub unallocated: Budget,
    /// The limits on serving.
    pub uplink: Arc<Uplink>,
    /// The bodies that are arriving in pieces.
    pub assemblies: Arc<AssemblyIndex>,
    /// The keys that new connections prove. A change ends the connections that it affects.
    pub fleet_keys: parking_lot::Mutex<crate::FleetKeys>,
}

impl Context {
    /// Creates the context of a node. `upload_limit` is in bytes per second, and must not be 0.
    pub fn new(chain: Arc<dyn Chain>, budget: Budget, upload_limit: Option<u64>) -> Self {
        let memory = Memory::new(budget, &*chain);
        let uplink = Arc::new(Uplink::new(&memory, upload_limit));
        Self {
            chain,
            memory,
            unallocated: Budget::new(usize::MAX),
            assemblies: Arc::default(),
            fleet_keys: Default::default(),
            uplink,
        }
    }
}

/// The part of an [`crate::Action`] that one connection carries out.
#[derive(Debug)]
#[allow(missing_docs, reason = "the actions of the same names document them")]
pub enum Command {
    Send(Message),
    RequestHeaders {
        id: RequestId,
        message: Message,
        request: HeaderRequest,
    },
    RequestBodies {
        id: RequestId,
        request: BodyRequest,
    },
    /// The driver carries this out itself, because it owns the payload's bytes.
    VerifyHeaderPart(RequestId, HeaderPart),
    Cancel(RequestId),
    ReleaseBuffer(RequestId),
    PauseServing(bool),
    /// The driver carries this out itself, because it owns the socket.
    AbortUpload,
    /// Sends a requested transaction after the earlier ones.
    SendTransaction(SharedTransaction),
}

/// Whole headers of a reply that is still arriving.
#[derive(Debug)]
pub struct HeaderPart {
    /// Their bytes in the payload, which an [`Event::Progress`] has reported.
    pub range: std::ops::Range<usize>,
    /// Covers a copy of them. To be passed to [`crate::HeaderBatch::verify`].
    pub reservation: Reservation,
}

/// One connection, without I/O. `B` is the driver's buffer for a payload that it receives, and `P`
/// its type for a payload that it sends.
///
/// - **Input:** while [`Connection::incoming_mut`] returns a payload, the driver fills it and then
///   calls [`Connection::finish_payload`]. Otherwise it calls [`Connection::decode`].
/// - **Output:** it sends [`Connection::output_mut`], and after that each payload of
///   [`Connection::poll_upload`]. It runs the loads of [`Connection::serve_queue_mut`].
/// - After any call it passes [`Connection::poll_event`] on to the coordinator.
#[derive(Debug)]
pub struct Connection<B, P> {
    context: Arc<Context>,
    peer: PeerId,
    codec: Box<dyn Codec>,
    capabilities: Capabilities,
    /// Present until the connection is ready.
    handshake: Option<Box<Handshake>>,
    output: Vec<u8>,
    /// Covers `output` and a loaded skeleton beyond [`OWN_OUTPUT_BYTES`].
    output_reservation: Option<Reservation>,
    /// Present while it does not.
    unreserved_seconds: Option<u32>,
    events: VecDeque<(Event, Option<Reservation>)>,
    requests: Requests,
    incoming: Option<Incoming<B>>,
    /// A run between two of its blocks.
    paused_run: Option<Incoming<B>>,
    /// The last [`Message::BodyLengths`], until the next payload.
    length_table: Option<(RequestId, Vec<u32>)>,
    /// The last [`Message::Compressed`], until the next payload.
    expansion: Option<(RequestId, u32)>,
    /// The last [`Message::AcceptCompression`] that was sent, and the last request that it allowed.
    accepts_compression: bool,
    last_compressible_id: Option<RequestId>,
    /// The last [`SubflowMessage::MapPayloads`].
    is_input_mapped: bool,
    subflow_message: Option<SubflowMessage>,
    /// Whether the handshake offered bodies. If not, every request gets an empty reply.
    is_serving: bool,
    is_outbound: bool,
    dialed_address: Option<SocketAddr>,
    requires_member: bool,
    server: ServeQueue<P>,
    upload_credit: UploadCredit,
    transactions: TransactionQueue,
    /// A request that waits for room in `server`. Decoding is paused meanwhile.
    blocked_request: Option<(RequestId, Message)>,
    waste: WasteCounter,
    silent_seconds: u32,
}

impl<B, P: AsRef<[u8]>> Connection<B, P> {
    /// Starts the handshake, which makes `offer` if `protocol` can.
    pub fn new(
        context: Arc<Context>,
        peer: PeerId,
        protocol: &dyn Protocol,
        hello: Hello,
        offer: Option<NativeOffer>,
        now: Duration,
    ) -> Self {
        let offering = offer.as_ref().and_then(|_| protocol.offer_native_protocol());
        let protocol = offering.as_deref().unwrap_or(protocol);
        let handshake = Handshake { hello, offer, started_at: now, round_trip: Duration::ZERO };
        let (mut output, capabilities) = (Vec::new(), protocol.capabilities());
        let has_busy_reply = capabilities.answers_every_request;
        Self {
            server: ServeQueue::new(context.uplink.clone(), peer, has_busy_reply),
            context,
            peer,
            codec: protocol.create_codec(hello, &mut output),
            capabilities,
            handshake: Some(Box::new(handshake)),
            output,
            output_reservation: None,
            unreserved_seconds: None,
            events: VecDeque::new(),
            requests: Requests::default(),
            incoming: None,
            paused_run: None,
            length_table: None,
            expansion: None,
            accepts_compression: false,
            last_compressible_id: None,
            is_input_mapped: false,
            subflow_message: None,
            is_serving: false,
            is_outbound: hello.is_outbound,
            dialed_address: None,
            requires_member: false,
            upload_credit: UploadCredit::default(),
            blocked_request: None,
            transactions: TransactionQueue::default(),
            waste: WasteCounter::default(),
            silent_seconds: 0,
        }
    }

    /// Applies what the [`Uplink`] records for `dialed_address` to this connection.
    pub fn with_dialed_address(self, dialed_address: Option<SocketAddr>) -> Self {
        Self { dialed_address, ..self }
    }

    /// With `requires_member`, the handshake fails unless the peer proves a fleet key.
    pub fn with_member_check(self, requires_member: bool) -> Self {
        Self { requires_member, ..self }
    }

    /// See [`Connection::with_dialed_address`].
    pub fn dialed_address(&self) -> Option<SocketAddr> {
        self.dialed_address
    }

    /// The coordinator's name for the connection.
    pub fn peer(&self) -> PeerId {
        self.peer
    }

    /// What the protocol can express; after the handshake, what both ends can.
    pub fn capabilities(&self) -> Capabilities {
        self.capabilities
    }

    /// Whether the handshake is complete.
    pub fn is_ready(&self) -> bool {
        self.handshake.is_none()
    }

    /// The encoded bytes to send. The driver removes those that it has sent.
    pub fn output_mut(&mut self) -> &mut Vec<u8> {
        &mut self.output
    }

    /// The peer's requests, whose replies the driver loads.
    pub fn serve_queue_mut(&mut self) -> &mut ServeQueue<P> {
        self.server.has_long_output = self.output.len() > OWN_OUTPUT_BYTES;
        &mut self.server
    }

    /// Returns the next event, with the memory that it holds until the coordinator has handled it.
    pub fn poll_event(&mut self) -> Option<(Event, Option<Reservation>)> {
        self.events.pop_front().or_else(|| Some((self.waste.poll_report(self.peer)?, None)))
    }

    /// Carries out an action of the coordinator.
    pub fn handle_command(&mut self, command: Command) {
        match command {
            Command::Send(Message::Have(_) | Message::HavePieces(_))
                if self.output.len() > HAVE_BACKLOG_LIMIT => {}
            Command::Send(message) => {
                if let Message::GetSkeleton { id, .. } = message {
                    self.requests.insert(id, Pending::new(ExpectedReply::Skeleton, None));
                }
                self.encode(&message);
            }
            Command::RequestHeaders { id, message, request } => {
                let expected =
                    ExpectedReply::AtMost(PayloadKind::Headers, request.max_length as u32);
                self.requests.insert(id, Pending::new(expected, Some(Request::Headers(request))));
                self.encode(&message);
            }
            Command::RequestBodies { id, request } => self.request_bodies(id, request),
            Command::SendTransaction(transaction) => {
                self.transactions.pending.push_back(transaction)
            }
            Command::PauseServing(is_paused) => self.server.is_paused = is_paused,
            Command::ReleaseBuffer(id) => {
                self.requests.release_buffer(id);
                if self.incoming.as_ref().is_some_and(|it| it.id == Some(id)) {
                    self.report_progress();
                }
            }
            Command::VerifyHeaderPart(..) | Command::AbortUpload => {}
            Command::Cancel(id) => {
                if self.requests.cancel(id) {
                    self.encode(&Message::Cancel(id));
                } else if let Some(incoming) = self.find_incoming(id) {
                    incoming.target = None;
                }
            }
        }
    }

    /// Tells the peer whether it may compress the replies to later requests.
    pub fn accept_compression(&mut self, is_accepted: bool) {
        if std::mem::replace(&mut self.accepts_compression, is_accepted) != is_accepted {
            self.encode(&Message::AcceptCompression(is_accepted));
        }
    }

    fn request_bodies(&mut self, id: RequestId, request: BodyRequest) {
        let BodyRequest { run, headers, max_length, reservation, .. } = &request;
        let (last, count) = (run.last.into(), run.block_count() as u32);
        let expected = match self.context.chain.parse_header(headers.get(0).header).body_length {
            Some(_) => ExpectedReply::Exactly(PayloadKind::Bodies, *max_length as u32),
            None if count > 1 && !self.capabilities.body_runs => {
                ExpectedReply::Blocks { count, max_length: *max_length as u32 }
            }
            None if count > 1 => {
                ExpectedReply::AtMost(PayloadKind::Bodies, MAX_RUN_BYTES.max(*max_length) as u32)
            }
            None => ExpectedReply::AtMost(PayloadKind::Bodies, *max_length as u32),
        };
        let capacity = reservation.bytes().saturating_sub(headers.as_bytes().len());
        let _unallocated = self.context.unallocated.try_reserve(capacity, 0);
        let message = match &request.scope {
            BodyScope::Part(BodyPart { assembly, pieces }) => {
                self.context.assemblies.insert(run.last.hash, assembly);
                Message::GetPieces { id, block: last, pieces: pieces.clone() }
            }
            _ => Message::GetBodies { id, last, count },
        };
        if self.accepts_compression {
            self.last_compressible_id = Some(id);
        }
        match expected {
            ExpectedReply::Blocks { .. } => self.encode_block_requests(id, &request),
            _ => self.encode(&message),
        }
        let request = Some(Request::Bodies(request));
        self.requests.insert(id, Pending { expected, request, _unallocated });
    }

    fn encode(&mut self, message: &Message) {
        self.codec.encode(message, &mut self.output);
    }

    /// Encodes the loaded replies up to the next payload, which follows the output so far. The
    /// driver calls this only while it holds no payload. After [`ServeQueue::release_replies`], it
    /// gets the released payload again, with no second prefix.
    pub fn poll_upload(&mut self, now: Duration) -> ConnectionResult<Option<P>> {
        self.encode_next_transaction();
        while self.admit_next_reply(now)
            && let Some((reply, is_started)) = self.server.pop_reply()
        {
            let payload = match reply {
                Reply::Payload { payload, .. } if is_started => Some(payload),
                _ if is_started => {
                    return Err(DisconnectCause::closed(
                        "the reply in transfer is no longer stored",
                    ));
                }
                reply => self.encode_reply(reply),
            };
            if payload.is_some() {
                return Ok(payload);
            }
            self.server.finish_reply(now, None);
        }
        Ok(None)
    }

    /// Whether the upload limit and the peer allow the next reply to start.
    fn admit_next_reply(&mut self, now: Duration) -> bool {
        let (reply, uplink) = (self.server.peek_reply(), &self.context.uplink);
        let (length, retry_at) = match reply {
            Some(Reply::Payload { .. }) if self.is_outbound => {
                let repay_debt = |address| self.upload_credit.repay_debt(uplink, address, now);
                (0, self.dialed_address.and_then(repay_debt))
            }
            Some(Reply::Message(Message::Skeleton { hashes, .. })) => {
                let length = hashes.len() * SKELETON_ENTRY_LENGTH;
                (length, self.upload_credit.accumulate_turns(uplink, length, now))
            }
            _ => return true,
        };
        if retry_at.is_some() {
            self.server.retry_at = retry_at;
            return false;
        }
        if let Some(Reply::Payload { kind: PayloadKind::Bodies, payload, .. }) = reply
            && !self.codec.admit_bodies(payload.as_ref().len(), &mut self.output)
        {
            return false;
        }
        self.upload_credit.consume_bytes(length);
        true
    }

    /// Returns the payload that follows what is encoded.
    fn encode_reply(&mut self, reply: Reply<P>) -> Option<P> {
        match reply {
            Reply::Payload { id, kind, payload, body_lengths, expanded_length } => {
                if let Some(expanded_length) = expanded_length {
                    self.encode(&Message::Compressed { id, expanded_length });
                }
                if body_lengths.len() > 1 {
                    self.encode(&Message::BodyLengths { id, lengths: body_lengths });
                }
                self.codec.encode_payload_prefix(id, kind, payload.as_ref(), &mut self.output);
                return Some(payload);
            }
            Reply::NoHeaders(id) => {
                self.codec.encode_payload_prefix(id, PayloadKind::Headers, &[], &mut self.output);
            }
            Reply::Message(message @ Message::Skeleton { .. }) => {
                let start = self.output.len();
                self.encode(&message);
                self.context.uplink.record_skeleton(self.output.len() - start);
            }
            Reply::Message(message) => self.encode(&message),
        }
        self.waste.finish_request(None);
        None
    }

    /// Records that `length` bytes of a payload were sent.
    pub fn record_upload(&mut self, now: Duration, length: usize) {
        // On a slow link a ping waits behind the payload, but its progress shows a live peer.
        self.record_activity();
        self.context.uplink.record_sent(now, length);
    }

    /// Records that the payload from [`Connection::poll_upload`], of `length` bytes, is sent.
    pub fn finish_upload(&mut self, now: Duration, length: usize) {
        self.waste.finish_request(Some(length));
        self.server.finish_reply(now, Some(length));
    }

    /// Restarts the silence timeout. The driver calls this when bytes arrive.
    pub fn record_activity(&mut self) {
        if self.is_ready() {
            self.silent_seconds = 0;
        }
    }

    /// Reserves the memory of the unsent output, and fails if that exceeds its limit.
    pub fn check_backlog(&mut self) -> ConnectionResult {
        if self.output.is_empty() {
            self.output.shrink_to(OWN_OUTPUT_BYTES / 2);
        }
        let skeleton_bytes = match self.server.peek_reply() {
            Some(Reply::Message(Message::Skeleton { hashes, .. })) => size_of_val(&hashes[..]),
            _ => 0,
        };
        let bytes = (self.output.capacity() + skeleton_bytes)
            .saturating_sub(OWN_OUTPUT_BYTES + self.transactions.count_encoded_bytes());
        let (uplink, reservation) = (&self.context.uplink, &mut self.output_reservation);
        let is_reserved =
            uplink.output_budget.try_resize(reservation, bytes, uplink.get_queue_headroom());
        self.unreserved_seconds = (!is_reserved).then(|| self.unreserved_seconds.unwrap_or(0));
        match self.output.len().saturating_sub(self.transactions.count_encoded_bytes()) {
            ..=MAX_CONTROL_BACKLOG => Ok(()),
            _ => Err(DisconnectCause::closed("the peer does not read its input")),
        }
    }

    /// Counts one [`TICK_INTERVAL`]: sends a ping or times out.
    pub fn handle_tick(&mut self) -> ConnectionResult {
        if self.codec.needs_new_handshake(*self.context.fleet_keys.lock()) {
            return Err(DisconnectCause::closed(NEW_FLEET_KEY_REASON));
        }
        if self.codec.has_new_services() {
            return Err(DisconnectCause::closed("closed to advertise more service bits"));
        }
        self.unreserved_seconds = self.unreserved_seconds.map(|seconds| seconds + 1);
        if self.unreserved_seconds >= Some(MAX_UNRESERVED_SECONDS) {
            return Err(DisconnectCause::closed("the memory budget has no room for unsent output"));
        }
        if self.is_input_paused() && self.is_ready() {
            return Ok(());
        }
        self.silent_seconds += 1;
        let reason = match (self.is_ready(), self.silent_seconds) {
            (false, HANDSHAKE_TIMEOUT_SECONDS..) => {
                format!("no handshake within {HANDSHAKE_TIMEOUT_SECONDS} s")
            }
            (true, SILENCE_TIMEOUT_SECONDS..) => {
                format!("no input for {SILENCE_TIMEOUT_SECONDS} s")
            }
            (is_ready, seconds) => {
                if is_ready && self.is_outbound && seconds > PING_INTERVAL_SECONDS {
                    self.events.push_back((Event::Unresponsive { peer: self.peer }, None));
                }
                if is_ready && seconds.is_multiple_of(PING_INTERVAL_SECONDS) {
                    self.codec.encode_ping(&mut self.output);
                }
                return Ok(());
            }
        };
        Err(DisconnectCause::Closed(reason))
    }

    /// Asks the peer for any input.
    pub fn send_ping(&mut self) {
        self.codec.encode_ping(&mut self.output);
    }

    /// Whether the peer owes a skeleton or headers, or the rest of those.
    pub fn awaits_headers(&self) -> bool {
        let target = self.incoming.as_ref().and_then(|incoming| incoming.target.as_ref());
        target.is_some_and(|it| matches!(it.request, Request::Headers(_)))
            || self.requests.has_header_request()
    }

    /// Returns the number of requests that are neither cancelled nor being answered.
    pub fn count_active_requests(&self) -> usize {
        self.requests.count_active()
    }

    /// Returns the most payload bytes that the peer may still send for the requests so far.
    pub fn count_expected_bytes(&self) -> usize {
        self.requests.count_expected_bytes()
            + self.incoming.as_ref().map_or(0, Incoming::count_remaining)
    }

    /// Sums the reservations for the replies that the peer owes.
    pub fn count_reserved_bytes(&self) -> usize {
        let targets = self.incoming.iter().chain(&self.paused_run).flat_map(|it| &it.target);
        self.requests.count_reserved_bytes()
            + targets.map(|target| target.request.count_reserved_bytes()).sum::<usize>()
    }
}
