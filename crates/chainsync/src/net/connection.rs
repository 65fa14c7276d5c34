//! The event loop that runs the core's [`Connection`] on a socket.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chainsync_core::connection::{
    CONNECTION_BYTES, Command, Connection, ConnectionResult, NativeOffer, TICK_INTERVAL,
};
use chainsync_core::serve::Reply;
use chainsync_core::wire::{Hello, Message, SubflowMessage};
use chainsync_core::{Budget, DisconnectCause, Event, MemoryClass, PeerId, Reservation};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use super::context::{NetworkContext, Service};
use super::outbox::Outbox;
use super::path_sampler::PathSampler;
use super::request_delay::RequestDelay;
use super::routing::is_client_command;
use super::silence_probe::{ProbeStep, SilenceProbe};
use super::socket_options::{count_queued_bytes, read_path_statistics, replace_bbr};
use super::socket_reader::SocketReader;
use super::subflows::{SubflowReceiver, SubflowSender};
use super::unsent_limit::UnsentLimit;
use crate::coalescing::{COALESCING_INTERVAL, find_next_tick};
use crate::input::InputSender;
use crate::serving::{Client, HashSearch, Loaded};
use crate::snapshot::ServedSnapshot;
use crate::verifier::PayloadBuffer;

/// The task yields after this much work, in bytes moved, so that no peer monopolizes a thread.
const YIELD_BYTES: usize = 2 << 20;
const ITERATION_COST_BYTES: usize = 32 * 1024;
/// A dialed connection is replaced once a reply has blocked its requests for this long, while the
/// node got no further block. Only a close ends a reply that has started.
const MAX_BLOCKED_SECONDS: u32 = 4;

/// The wait of the node's own requests behind a payload, in the outbox or in the kernel.
#[derive(Debug)]
struct BlockedRequests {
    /// The stream offset at which that payload ends; `None` until it is written.
    payload_end: Option<u64>,
    /// The node's last contiguous body, and the ticks since that changed.
    body_height: Option<u64>,
    seconds: u32,
}

#[derive(Debug)]
pub(super) struct ConnectionTask {
    pub(super) context: Arc<NetworkContext>,
    pub(super) inputs: InputSender,
    pub(super) stream: TcpStream,
    pub(super) connection: Connection<PayloadBuffer, Bytes>,
    pub(super) input: SocketReader,
    pub(super) is_outbound: bool,
    remote_address: SocketAddr,
    pub(super) subflow_receiver: SubflowReceiver,
    pub(super) subflow_sender: SubflowSender,
    /// Counts the events that the coordinator has yet to handle.
    pub(super) inbox: Budget,
    /// Reading and decoding are paused until then, because `inbox` is full.
    pub(super) inbox_retry_at: Option<Duration>,
    pub(super) report_at: Option<Duration>,
    pub(super) silence_probe: SilenceProbe,
    /// See [`Service::snapshot`].
    pub(super) snapshot: Option<Arc<ServedSnapshot>>,
    outbox: Outbox,
    blocked_requests: Option<BlockedRequests>,
    request_delay: RequestDelay,
    path_sampler: PathSampler,
    /// Loads finish on other threads, also while the task moves between two calls of `run`.
    load_sender: UnboundedSender<Loaded>,
    load_receiver: UnboundedReceiver<Loaded>,
    unsent_limit: UnsentLimit,
    /// Whether new bodies were announced since the last tick, as between the relays of a fleet.
    has_announced: bool,
    peer: PeerId,
    is_on_sidecar_listener: bool,
    hash_search: Arc<parking_lot::Mutex<HashSearch>>,
    failed_sequence: Option<u64>,
    _reservation: Reservation,
}

impl ConnectionTask {
    pub(super) fn new(
        context: Arc<NetworkContext>,
        inputs: InputSender,
        (peer, service): (PeerId, &Service),
        stream: TcpStream,
        is_outbound: bool,
    ) -> ConnectionResult<Self> {
        let memory = &context.connections.memory;
        let reservation = (context.connection_budget.try_reserve(CONNECTION_BYTES, 0))
            .or_else(|| memory.try_reserve(MemoryClass::Auxiliary, CONNECTION_BYTES))
            .ok_or_else(|| {
                DisconnectCause::closed("the memory budget has no room for a connection")
            })?;
        stream.set_nodelay(true).map_err(DisconnectCause::closed)?;
        let headroom = memory.get_headroom(MemoryClass::Body);
        let unsent_limit = UnsentLimit::new(&stream, context.unsent_budget.clone(), headroom)
            .map_err(DisconnectCause::closed)?;
        let address = stream.peer_addr().map_err(DisconnectCause::closed)?;
        if !is_outbound {
            context.own_addresses.insert(stream.local_addr().map_err(DisconnectCause::closed)?);
        }
        let remote_ip = address.ip().to_canonical();
        let now = context.clocks.read();
        let (claims, native) = (*context.server.claims.lock(), context.protocols.native.clone());
        let offer =
            NativeOffer { claim: claims.select_claim(native.capabilities()), protocol: native };
        let hello = Hello {
            nonce: context.nonce,
            is_outbound,
            unix_seconds: now.unix_seconds,
            claim: match &service.snapshot {
                Some(snapshot) => snapshot.get_claim(),
                None => claims.select_claim(service.protocol.capabilities()),
            },
            fleet_keys: *context.connections.fleet_keys.lock(),
        };
        let (shared, protocol) = (context.connections.clone(), &*service.protocol);
        let (load_sender, load_receiver) = mpsc::unbounded_channel();
        Ok(Self {
            connection: Connection::new(shared, peer, protocol, hello, Some(offer), now.monotonic)
                .with_dialed_address(is_outbound.then_some(address))
                .with_member_check(service.requires_member),
            subflow_sender: SubflowSender::new(context.subflows.clone(), remote_ip),
            subflow_receiver: SubflowReceiver::default(),
            is_outbound,
            remote_address: address,
            context,
            inputs,
            stream,
            input: SocketReader::default(),
            inbox: Budget::new(usize::MAX),
            inbox_retry_at: None,
            report_at: None,
            silence_probe: SilenceProbe::default(),
            snapshot: service.snapshot.clone(),
            outbox: Outbox::default(),
            blocked_requests: None,
            request_delay: RequestDelay::default(),
            path_sampler: PathSampler::new(now.monotonic),
            load_sender,
            load_receiver,
            unsent_limit,
            has_announced: false,
            peer,
            is_on_sidecar_listener: service.is_sidecar,
            hash_search: Arc::default(),
            failed_sequence: None,
            _reservation: reservation,
        })
    }

    /// Runs the connection until it ends, or until `should_move` holds at one of its ticks.
    pub(super) async fn run(
        &mut self,
        commands: &mut UnboundedReceiver<Command>,
        should_move: impl Fn() -> bool,
    ) -> ConnectionResult {
        let result = self.run_loop(commands, should_move).await;
        if result == Err(DisconnectCause::OwnAddress) {
            // The dialing end needs this end's handshake to reach the same conclusion.
            self.write().ok();
            // A load balancer may lead to an honest peer the next time, so it keeps its vote and its dials.
            if self.is_outbound && !self.context.own_addresses.contains(self.remote_address) {
                return Err(DisconnectCause::closed("a proxy or NAT has led to this node itself"));
            }
        }
        result
    }

    async fn run_loop(
        &mut self,
        commands: &mut UnboundedReceiver<Command>,
        should_move: impl Fn() -> bool,
    ) -> ConnectionResult {
        let (clocks, uplink) = (self.context.clocks, self.context.connections.uplink.clone());
        let mut tick_at = clocks.get_uptime() + TICK_INTERVAL;
        let mut timer = std::pin::pin!(tokio::time::sleep(TICK_INTERVAL));
        let mut work_bytes = 0;
        loop {
            let now = clocks.get_uptime();
            if now >= tick_at {
                tick_at = find_next_tick(now + TICK_INTERVAL, COALESCING_INTERVAL);
                self.handle_tick(now)?;
                if should_move() {
                    return Ok(());
                }
            }
            self.advance_upload(now)?;
            if self.is_input_paused() {
                self.decode_input()?;
            }
            self.report_progress(now)?;
            self.report_blocked_request(now)?;
            self.probe_silence(now);
            self.start_loads(now);
            self.connection.check_backlog()?;
            let write_at = self.outbox.schedule_write(&uplink, self.connection.output_mut(), now);
            let can_write = write_at.is_some_and(|write_at| write_at <= now);
            let can_read = !self.is_input_paused() && !self.subflow_receiver.has_mapping();
            let deadlines = [
                self.inbox_retry_at,
                self.report_at,
                self.request_delay.check_at(),
                self.silence_probe.check_at(),
                write_at.filter(|_| !can_write),
                self.connection.serve_queue_mut().retry_at().filter(|retry_at| *retry_at > now),
                self.outbox.release_at(),
            ];
            let deadline = deadlines.into_iter().flatten().fold(tick_at, Duration::min);
            let deadline = (clocks.started_at + deadline).into();
            if deadline < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                command = commands.recv() => {
                    let command = command.ok_or_else(|| DisconnectCause::closed("closed locally"))?;
                    self.handle_command(command)?;
                    while let Ok(command) = commands.try_recv() {
                        self.handle_command(command)?;
                    }
                }
                Some(loaded) = self.load_receiver.recv() => self.finish_load(loaded)?,
                () = self.outbox.wait_until_writable(&self.stream, &self.subflow_sender), if can_write => {
                    work_bytes += self.write()?;
                }
                _ = self.stream.readable(), if can_read => work_bytes += self.read(false)?,
                Some(id) = self.subflow_receiver.wait_for_join() => {
                    self.send_subflow_message(SubflowMessage::Confirm(id));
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

    fn handle_command(&mut self, mut command: Command) -> ConnectionResult {
        if self.snapshot.is_some() && !is_client_command(&command) {
            return Ok(());
        }
        if let Command::Send(Message::Claim(claim)) = &mut command
            && self.gets_pruned_bodies()
            && claim.first_body_height != u64::MAX
        {
            claim.first_body_height = 1;
        }
        if let Command::VerifyHeaderPart(id, part) = command {
            self.submit_header_part(id, part);
            return Ok(());
        }
        if let (Command::AbortUpload, Some(address)) = (&command, self.connection.dialed_address())
        {
            let now = self.context.clocks.get_uptime();
            self.context.connections.uplink.record_blocked_proof(address, now);
            // The unsent bytes would compete with the next connection for the uplink.
            self.stream.set_zero_linger().map_err(DisconnectCause::closed)?;
            return Err(DisconnectCause::closed("closed because slow replies delayed its proof"));
        }
        if let Command::RequestHeaders { .. }
        | Command::Send(Message::GetSkeleton { stride: 2.., .. }) = command
            && self.is_outbound
        {
            let (is_between_payloads, now) =
                (self.outbox.is_between_payloads(), self.context.clocks.get_uptime());
            self.silence_probe.record_request(now);
            let result = self.request_delay.record_request(&self.stream, is_between_payloads, now);
            result.map_err(DisconnectCause::closed)?;
        }
        if let Command::RequestBodies { .. } = command
            && let Some(compressor) = &self.context.server.compressor
        {
            self.connection.accept_compression(compressor.can_accept_frames());
        }
        if let Command::Send(Message::Subflow(SubflowMessage::Request(count))) = command {
            self.subflow_receiver.set_requested_count(count.into());
        }
        if let Some(address) = self.connection.dialed_address()
            && let Command::RequestBodies { .. }
            | Command::RequestHeaders { .. }
            | Command::Send(Message::GetSkeleton { .. }) = command
        {
            // Behind a paced payload, the request would time out as if the peer were silent.
            let now = self.context.clocks.get_uptime();
            self.context.connections.uplink.borrow_bytes(address, self.outbox.end_pacing(now), now);
            // A skeleton with a stride of 1 only measures the round trip.
            if !matches!(command, Command::Send(Message::GetSkeleton { stride: 1, .. })) {
                self.record_request()?;
            }
        }
        self.has_announced |= matches!(command, Command::Send(Message::Have(_)));
        self.connection.handle_command(command);
        Ok(())
    }

    /// While a payload arrives, the peer is not silent, and loses no time.
    fn report_blocked_request(&mut self, now: Duration) -> ConnectionResult {
        if self.request_delay.poll_report(&self.stream, now).map_err(DisconnectCause::closed)?
            && self.connection.incoming_mut().is_none()
        {
            self.inputs.send(Event::RequestBlocked { peer: self.peer });
        }
        Ok(())
    }

    fn probe_silence(&mut self, now: Duration) {
        match self.silence_probe.poll_step(now, || self.connection.awaits_headers()) {
            Some(ProbeStep::Ping) => self.connection.send_ping(),
            Some(ProbeStep::Report) => self.inputs.send(Event::Unresponsive { peer: self.peer }),
            None => {}
        }
    }

    /// Starts to count the wait of a new request, unless an earlier one is still blocked.
    fn record_request(&mut self) -> ConnectionResult {
        let payload_end =
            self.outbox.is_between_payloads().then_some(self.request_delay.payload_end());
        self.update_blocked_requests()?;
        if self.blocked_requests.is_none() && payload_end != Some(0) {
            let body_height = self.get_body_height();
            self.blocked_requests = Some(BlockedRequests { payload_end, body_height, seconds: 0 });
        }
        Ok(())
    }

    /// Forgets the blocked requests once the payload ahead of them has left.
    fn update_blocked_requests(&mut self) -> ConnectionResult {
        if let Some(BlockedRequests { payload_end: Some(offset), .. }) = self.blocked_requests
            && !self
                .request_delay
                .is_queued(&self.stream, offset)
                .map_err(DisconnectCause::closed)?
        {
            self.blocked_requests = None;
        }
        Ok(())
    }

    fn get_body_height(&self) -> Option<u64> {
        self.context.server.claims.lock().header_tip.last_body_height
    }

    /// Counts one tick, and fails after [`MAX_BLOCKED_SECONDS`] unless a payload is arriving.
    fn check_blocked_requests(&mut self, now: Duration) -> ConnectionResult {
        self.update_blocked_requests()?;
        let (Some(blocked), Some(address)) =
            (self.blocked_requests.take(), self.connection.dialed_address())
        else {
            return Ok(());
        };
        let body_height = self.get_body_height();
        let seconds = if body_height == blocked.body_height { blocked.seconds + 1 } else { 0 };
        if seconds >= MAX_BLOCKED_SECONDS && self.connection.incoming_mut().is_none() {
            self.context.connections.uplink.record_blocked_request(address, now);
            return Err(DisconnectCause::closed("closed because a slow reply blocked a request"));
        }
        let is_waiting = seconds > 0 || self.connection.count_active_requests() > 0;
        self.blocked_requests =
            is_waiting.then_some(BlockedRequests { body_height, seconds, ..blocked });
        Ok(())
    }

    fn send_subflow_message(&mut self, message: SubflowMessage) {
        self.connection.handle_command(Command::Send(Message::Subflow(message)));
    }

    /// Starts, restores or releases the payload in transfer.
    fn advance_upload(&mut self, now: Duration) -> ConnectionResult {
        while self.outbox.is_between_payloads()
            && let Some(message) = self.subflow_sender.poll_message()
        {
            self.send_subflow_message(message);
        }
        if !self.outbox.has_loaded_payload()
            && let Some(payload) = self.connection.poll_upload(now)?
        {
            if !self.outbox.has_released_payload() {
                let prefix_length = self.connection.output_mut().len();
                self.outbox.start_transfer(prefix_length, payload, now);
            } else if !self.outbox.restore_payload(payload, now) {
                return Err(DisconnectCause::closed("the reply in transfer has changed"));
            }
        }
        if self.outbox.try_release_payload(&self.context.connections.uplink, now) {
            self.connection.serve_queue_mut().release_replies();
        }
        Ok(())
    }

    /// Whether the peer may be this node's full node, which never switches to the native protocol.
    fn is_sidecar_client(&self) -> bool {
        self.is_on_sidecar_listener && !self.connection.capabilities().answers_every_request
    }

    /// Whether a sidecar fetches pruned bodies again for the peer. Members find an archive instead.
    fn gets_pruned_bodies(&self) -> bool {
        self.is_on_sidecar_listener && !self.connection.capabilities().is_member()
    }

    fn start_loads(&mut self, now: Duration) {
        if self.outbox.has_released_payload() && self.outbox.release_at().is_some() {
            return;
        }
        while let Some(load) = self.connection.serve_queue_mut().poll_load(now) {
            let Self { peer, failed_sequence, .. } = *self;
            let is_sidecar_client = self.is_sidecar_client();
            let capabilities = self.connection.capabilities();
            let gets_pruned_bodies = self.gets_pruned_bodies();
            let client = Client {
                peer,
                capabilities,
                is_sidecar_client,
                gets_pruned_bodies,
                failed_sequence,
            };
            self.outbox.is_unlimited = is_sidecar_client && self.context.server.is_full_node(peer);
            self.context.server.submit_load(
                load,
                client,
                self.snapshot.clone(),
                self.hash_search.clone(),
                self.load_sender.clone(),
            );
        }
    }

    fn finish_load(&mut self, loaded: Loaded) -> ConnectionResult {
        let Loaded { sequence, reply, failed_sequence } = loaded;
        // A full node ignores `notfound`: only a new connection frees that request slot.
        if self.is_sidecar_client() && matches!(reply, Some(Reply::Message(Message::NotFound(_)))) {
            return Err(DisconnectCause::closed("a requested block is pruned or was replaced"));
        }
        self.failed_sequence = failed_sequence.or(self.failed_sequence);
        let now = self.context.clocks.get_uptime();
        self.connection.serve_queue_mut().finish_load(now, sequence, reply);
        Ok(())
    }

    /// Returns the number of payload bytes written.
    fn write(&mut self) -> ConnectionResult<usize> {
        let written = self.outbox.write(
            &self.stream,
            &mut self.unsent_limit,
            &mut self.subflow_sender,
            self.connection.output_mut(),
        );
        let (written, now) =
            (written.map_err(DisconnectCause::closed)?, self.context.clocks.get_uptime());
        self.request_delay.record_write(written.stream_length, written.completed_length.is_some());
        if written.payload_length > 0 {
            self.path_sampler.record_write(written.payload_length);
            self.connection.record_upload(now, written.payload_length);
        }
        if let Some(length) = written.completed_length {
            self.connection.finish_upload(now, length);
            if let Some(blocked) = &mut self.blocked_requests {
                blocked.payload_end.get_or_insert(self.request_delay.payload_end());
            }
        }
        Ok(written.payload_length)
    }

    fn report_path(&mut self, now: Duration) -> std::io::Result<()> {
        let path = read_path_statistics(&self.stream)?;
        let queued_bytes =
            count_queued_bytes(&self.stream)? + self.subflow_sender.count_queued_bytes()?;
        let awaits_reply = self.connection.count_active_requests() > 0
            || self.connection.incoming_mut().is_some_and(|it| it.target.is_some());
        let sample = self.path_sampler.take_sample(now, path, queued_bytes, awaits_reply);
        self.context.connections.uplink.record_path(now, self.peer, sample);
        Ok(())
    }

    fn handle_tick(&mut self, now: Duration) -> ConnectionResult {
        if self.snapshot.as_ref().is_some_and(|snapshot| snapshot.is_removed()) {
            return Err(DisconnectCause::closed("its snapshot was removed"));
        }
        if !self.outbox.is_unlimited {
            self.report_path(now).map_err(DisconnectCause::closed)?;
        }
        let result = self.subflow_receiver.handle_tick(self.connection.count_expected_bytes());
        result.map_err(DisconnectCause::closed)?;
        let backlogged_rate = self.outbox.release_at().map(|_| self.unsent_limit.sent_bytes());
        self.subflow_sender.measure_path(&self.stream);
        self.subflow_sender.handle_tick(backlogged_rate).map_err(DisconnectCause::closed)?;
        self.unsent_limit.handle_tick(&self.stream).map_err(DisconnectCause::closed)?;
        if std::mem::take(&mut self.has_announced)
            && self.connection.capabilities().is_member()
            && let Err(error) = replace_bbr(&self.stream)
        {
            tracing::debug!(%error, "cannot set the congestion control of a connection");
        }
        // A full node neither reads nor answers pings while it flushes its state, for minutes.
        if self.is_sidecar_client() && self.connection.is_ready() {
            return Ok(());
        }
        if let Some(reason) = self.outbox.count_second(self.connection.output_mut(), now) {
            return Err(DisconnectCause::closed(reason));
        }
        self.check_blocked_requests(now)?;
        self.connection.handle_tick()?;
        self.forward_events();
        Ok(())
    }
}
