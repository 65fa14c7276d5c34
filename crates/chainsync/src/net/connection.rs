//! The event loop of one connection: commands, writes and timeouts.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chainsync_core::wire::{Codec, Hello, Message, PayloadKind};
use chainsync_core::{Budget, DisconnectCause, PeerId, Reservation};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::mpsc::{self, UnboundedReceiver};

use super::limiter::Limiter;
use super::outbox::Outbox;
use super::payload::Payload;
use super::requests::{Pending, Requests};
use super::socket_reader::SocketReader;
use super::{Command, describe_close};
use crate::driver::InputSender;
use crate::node::CONNECTION_BYTES;
use crate::serving::{Loaded, Reply, ServeQueue};
use crate::shared::{Shared, add_to_total};

/// Timeouts count wakeups of this interval instead of elapsed time, so that a pause of this
/// process counts as one second however long it lasts.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT_SECONDS: u32 = 8;
const PING_INTERVAL_SECONDS: u32 = 4;
const SILENCE_TIMEOUT_SECONDS: u32 = 15;
/// Unsent bytes that the kernel may hold, which a request or a `Cancel` cannot overtake.
const MAX_UNSENT_KERNEL_BYTES: u32 = 128 * 1024;
/// With more control bytes unsent, `Have` messages are dropped; a later claim covers them.
const HAVE_BACKLOG_LIMIT: usize = 16 * 1024;
/// An honest peer never leaves this many control bytes unread.
const MAX_CONTROL_BACKLOG: usize = 128 * 1024;
/// The task yields after this much work, in bytes moved, so that no peer monopolizes a thread.
const YIELD_BYTES: usize = 2 << 20;
const ITERATION_COST_BYTES: usize = 32 * 1024;

pub(super) type ConnectionResult<T = ()> = Result<T, DisconnectCause>;

#[derive(Debug)]
pub(super) struct Connection {
    pub(super) shared: Arc<Shared>,
    pub(super) inputs: InputSender,
    pub(super) peer: PeerId,
    pub(super) stream: TcpStream,
    pub(super) codec: Box<dyn Codec>,
    pub(super) started_at: Instant,
    pub(super) is_ready: bool,
    pub(super) input: SocketReader,
    pub(super) payload: Option<Payload>,
    pub(super) requests: Requests,
    pub(super) outbox: Outbox,
    pub(super) server: ServeQueue,
    pub(super) limiter: Limiter,
    /// Counts the events that the coordinator has yet to handle.
    pub(super) inbox: Budget,
    /// Reading and decoding are paused until then.
    pub(super) resume_at: Option<Instant>,
    pub(super) report_at: Option<Instant>,
    pub(super) silent_seconds: u32,
    loaded_replies: UnboundedReceiver<Loaded>,
    _reservation: Reservation,
}

impl Connection {
    pub(super) fn new(
        shared: Arc<Shared>,
        inputs: InputSender,
        peer: PeerId,
        stream: TcpStream,
        is_outbound: bool,
    ) -> ConnectionResult<Self> {
        let reservation = (shared.connection_budget.try_reserve(CONNECTION_BYTES, 0))
            .or_else(|| shared.budget.try_reserve(CONNECTION_BYTES, shared.headroom))
            .ok_or_else(|| describe_close("the memory budget has no room for a connection"))?;
        stream.set_nodelay(true).map_err(describe_close)?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_notsent_lowat(MAX_UNSENT_KERNEL_BYTES).map_err(describe_close)?;
        let (nonce, claim) = (shared.nonce, *shared.claim.lock());
        let unix_seconds = shared.read_clocks().unix_seconds;
        let mut outbox = Outbox::default();
        let hello = Hello { nonce, is_outbound, unix_seconds, claim };
        let codec = shared.protocol.create_codec(hello, &mut outbox.control);
        let (results, loaded_replies) = mpsc::unbounded_channel();
        let now = Instant::now();
        Ok(Self {
            server: ServeQueue::new(shared.clone(), peer, is_outbound, results),
            shared,
            inputs,
            peer,
            stream,
            codec,
            started_at: now,
            is_ready: false,
            input: SocketReader::default(),
            payload: None,
            requests: Requests::default(),
            outbox,
            limiter: Limiter::new(now),
            inbox: Budget::new(usize::MAX),
            resume_at: None,
            report_at: None,
            silent_seconds: 0,
            loaded_replies,
            _reservation: reservation,
        })
    }

    pub(super) async fn run(
        mut self,
        mut commands: UnboundedReceiver<Command>,
    ) -> ConnectionResult<Infallible> {
        let mut tick_at = Instant::now() + TICK_INTERVAL;
        let mut timer = std::pin::pin!(tokio::time::sleep_until(tick_at.into()));
        let mut work_bytes = 0;
        loop {
            let now = Instant::now();
            if now >= tick_at {
                tick_at = now + TICK_INTERVAL;
                self.count_second(now)?;
            }
            if self.resume_at.take_if(|resume_at| *resume_at <= now).is_some() {
                self.decode_input()?;
            }
            let report_at = self.report_progress(now)?;
            self.advance_server(now)?;
            let write_at = self.outbox.schedule_write(&self.shared.uplink, now);
            let can_write = write_at.is_some_and(|write_at| write_at <= now);
            let write_at = write_at.filter(|_| !can_write);
            let deadlines = [
                self.resume_at,
                report_at,
                write_at,
                self.server.retry_at(),
                self.outbox.release_at(),
            ];
            let deadline = deadlines.into_iter().flatten().fold(tick_at, Instant::min).into();
            if deadline < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                command = commands.recv() => {
                    self.handle_command(command.ok_or_else(|| describe_close("closed locally"))?);
                    while let Ok(command) = commands.try_recv() {
                        self.handle_command(command);
                    }
                }
                Some(loaded) = self.loaded_replies.recv() => self.server.handle_loaded(loaded, now),
                _ = self.stream.writable(), if can_write => work_bytes += self.write()?,
                _ = self.stream.readable(), if self.resume_at.is_none() => {
                    work_bytes += self.read(false)?;
                }
                () = &mut timer => {}
            }
            work_bytes += ITERATION_COST_BYTES;
            if work_bytes >= YIELD_BYTES {
                work_bytes = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    pub(super) fn encode(&mut self, message: &Message) {
        self.codec.encode(message, &mut self.outbox.control);
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Send(Message::Have(_)) if self.outbox.control.len() > HAVE_BACKLOG_LIMIT => {}
            Command::Send(message) => {
                if let Message::GetSkeleton { id, .. } = message {
                    self.requests.insert(id, Pending::Skeleton);
                }
                self.encode(&message);
            }
            Command::RequestHeaders { id, message, request } => {
                self.requests.insert(id, Pending::Headers(request));
                self.encode(&message);
            }
            Command::RequestBodies { id, request } => {
                let (last, count) = (request.run.last.into(), request.run.block_count() as u32);
                let capacity =
                    request.reservation.bytes().saturating_sub(request.headers.as_bytes().len());
                let _unallocated = self.shared.unallocated.try_reserve(capacity, 0);
                self.requests.insert(id, Pending::Bodies { request, _unallocated });
                self.encode(&Message::GetBodies { id, last, count });
            }
            Command::Cancel(id) => {
                if self.requests.cancel(id) {
                    self.encode(&Message::Cancel(id));
                } else if let Some(payload) = self.payload.as_mut().filter(|it| it.id == Some(id)) {
                    payload.cancel();
                }
            }
        }
    }

    /// Sends `reply`. Only an empty payload may be passed while another one is in transfer.
    pub(super) fn send_reply(&mut self, reply: Reply, now: Instant) {
        match reply {
            Reply::Message(message) => {
                self.limiter.charge(0);
                self.encode(&message);
            }
            Reply::Payload { id, kind, bytes } => {
                self.codec.encode_payload_prefix(id, kind, &bytes, &mut self.outbox.control);
                if kind == PayloadKind::Headers && bytes.is_empty() {
                    self.limiter.charge(0);
                } else {
                    self.outbox.start_transfer(kind, bytes, now);
                }
            }
        }
    }

    fn advance_server(&mut self, now: Instant) -> ConnectionResult {
        while !self.outbox.has_loaded_payload()
            && let Some(reply) = self.server.pop_reply()
        {
            if !self.outbox.has_released_payload() {
                self.send_reply(reply, now);
            } else if !matches!(&reply, Reply::Payload { bytes, .. } if self.outbox.restore_payload(bytes.clone(), now))
            {
                return Err(describe_close("the reply in transfer is no longer stored"));
            }
        }
        if self.outbox.try_release_payload(&self.shared.uplink, now) {
            self.server.release_replies();
        }
        let is_suspended = self.outbox.has_released_payload() && self.outbox.release_at().is_some();
        if !is_suspended {
            self.server.start_loads(now);
        }
        if self.outbox.control.len() > MAX_CONTROL_BACKLOG {
            return Err(describe_close("the peer does not read its input"));
        }
        Ok(())
    }

    /// Returns the number of payload bytes written.
    fn write(&mut self) -> ConnectionResult<usize> {
        let written = self.outbox.write(&self.stream).map_err(describe_close)?;
        let length = written.payload_length;
        if length > 0 {
            // On a slow link a ping waits behind the payload, but its progress shows a live peer.
            self.silent_seconds = 0;
            add_to_total(&self.shared.totals.served_bytes, length);
            self.shared.uplink.scheduler.lock().record_sent(self.shared.get_uptime(), length);
        }
        if let Some((kind, length)) = written.completed {
            self.limiter.credit_transfer();
            if kind == PayloadKind::Bodies {
                self.server.finish_upload(Some(length));
            }
        }
        Ok(length)
    }

    fn count_second(&mut self, now: Instant) -> ConnectionResult {
        if self.outbox.count_second(now) {
            return Err(describe_close("the peer reads too slowly"));
        }
        if self.resume_at.is_some() && self.is_ready {
            return Ok(());
        }
        self.silent_seconds += 1;
        match (self.is_ready, self.silent_seconds) {
            (false, HANDSHAKE_TIMEOUT_SECONDS..) => {
                Err(describe_close(format!("no handshake within {HANDSHAKE_TIMEOUT_SECONDS} s")))
            }
            (true, SILENCE_TIMEOUT_SECONDS..) => {
                Err(describe_close(format!("no input for {SILENCE_TIMEOUT_SECONDS} s")))
            }
            (true, seconds) if seconds.is_multiple_of(PING_INTERVAL_SECONDS) => {
                self.codec.encode_ping(&mut self.outbox.control);
                Ok(())
            }
            _ => Ok(()),
        }
    }
}
