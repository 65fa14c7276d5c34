//! A driver with an instant disk and executor, and one ordered reply queue for each connection.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::wire::{AnnouncedLimit, Capabilities, Claim, Features, Message};
use chainsync_core::{
    Action, Anchor, BlockId, Budget, Chain, CommitState, Config, ConnectionInfo, Coordinator,
    DisconnectCause, Event, HeaderBatch, HeaderRecord, HeaderRecords, LogId, Now, PeerId,
    Recovered, RequestId, Reservation, Run, Status, Storage, Work, serve,
};

use crate::chain::{BODY_LENGTH, Branch, CHAIN, HEADER_LENGTH};
use crate::storage::HeaderLogs;

const STEP: Duration = Duration::from_millis(10);
pub(crate) const CONFIRMATION_DEPTH: u64 = 10;

/// Returns the seeds `START..END` in the environment variable `name`, or else `default`.
pub(crate) fn read_seeds(name: &str, default: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var(name) else { return default };
    let (start, end) = text.split_once("..").unwrap_or_else(|| panic!("{name} must be START..END"));
    start.parse().unwrap()..end.parse().unwrap()
}

/// One step of a server's response.
#[derive(Debug)]
pub(crate) enum Reply {
    Message(Message),
    Headers(RequestId, Vec<u8>),
    /// Headers that do not match their checksum.
    AlteredHeaders(RequestId, Vec<u8>),
    Bodies(RequestId, Run),
    /// Changes the bytes per second of later payloads on this connection.
    SetRate(f64),
    Close,
}

/// Returns the reply of an honest server that has `branch`.
pub(crate) fn build_reply(branch: &Branch, request: &Message) -> Reply {
    let source = &branch.hashes[..];
    match *request {
        Message::GetSkeleton { id, ref locator, stride } => {
            Reply::Message(serve::resolve_skeleton(source, id, locator, stride))
        }
        Message::GetHeaders { id, ref locator, stop, max_count } => {
            let heights = serve::resolve_headers(source, locator, stop, max_count);
            Reply::Headers(id, branch.encode_headers(heights))
        }
        Message::GetBodies { id, last, count } => serve::resolve_bodies(source, last, count)
            .map_or(Reply::Message(Message::NotFound(id)), |heights| {
                let last = BlockId { height: *heights.end(), hash: last.hash };
                Reply::Bodies(id, Run { first_height: *heights.start(), last })
            }),
        _ => panic!("{request:?} is not a request"),
    }
}

/// Like [`build_reply`], but with at most `limit` headers.
pub(crate) fn build_short_reply(branch: &Branch, request: &Message, limit: u32) -> Reply {
    let mut request = request.clone();
    if let Message::GetHeaders { max_count, .. } = &mut request {
        *max_count = limit.min(*max_count);
    }
    build_reply(branch, &request)
}

/// Returns a skeleton of one hash, which leaves no segment for a lookahead request.
pub(crate) fn build_short_skeleton(branch: &Branch, id: RequestId) -> Reply {
    Reply::Message(Message::Skeleton { id, base_height: 0, hashes: vec![branch.hashes[1024]] })
}

/// Maps the time in seconds and a request to replies, each with its extra delay in seconds.
type Script = Box<dyn FnMut(f64, &Message) -> Vec<(f64, Reply)>>;

pub(crate) struct Server {
    pub claim: Claim,
    pub bytes_per_second: f64,
    /// A reply with bodies stops after this many bytes.
    pub max_sent_length: usize,
    pub round_trip: f64,
    pub is_inbound: bool,
    /// See [`Coordinator::set_downstream`], which follows each handshake.
    pub is_downstream: bool,
    /// See [`Coordinator::mark_own_full_node`], likewise.
    pub is_own_full_node: bool,
    /// Each restart changes its node id.
    pub restart_count: u64,
    pub script: Script,
    /// What follows its handshake. Without one, a server that lacks bodies announces its tip, and any
    /// other lacks [`Features::COMMIT_LIMIT`].
    pub limit: Option<AnnouncedLimit>,
    /// If not, it lacks that feature in any case.
    pub may_announce_limit: bool,
    /// If not, it has that feature but sends no limit after its handshake.
    pub sends_first_limit: bool,
}

impl Server {
    /// Returns an outbound peer that serves `branch` correctly.
    pub(crate) fn new(branch: &Rc<Branch>, bytes_per_second: f64) -> Self {
        let (claim, branch) = (branch.create_claim(), branch.clone());
        let script = Box::new(move |_, request: &_| vec![(0.0, build_reply(&branch, request))]);
        Self {
            claim,
            bytes_per_second,
            max_sent_length: usize::MAX,
            round_trip: 0.02,
            is_inbound: false,
            is_downstream: false,
            is_own_full_node: false,
            restart_count: 0,
            script,
            limit: None,
            may_announce_limit: true,
            sends_first_limit: true,
        }
    }

    fn get_first_limit(&self) -> Option<AnnouncedLimit> {
        let Claim { height, hash, last_body_height, .. } = self.claim;
        let lacks_bodies = last_body_height.is_some_and(|it| it < height);
        let tip = hash.filter(|_| lacks_bodies).map(|hash| BlockId { height, hash });
        let default = tip.map(AnnouncedLimit::new);
        self.limit.or(default).filter(|_| self.may_announce_limit)
    }

    pub(crate) fn with_script(
        self,
        script: impl FnMut(f64, &Message) -> Vec<(f64, Reply)> + 'static,
    ) -> Self {
        Self { script: Box::new(script), ..self }
    }
}

struct Connection {
    server_index: usize,
    /// `None` once the handshake is complete.
    ready_at: Option<f64>,
    bytes_per_second: f64,
    replies: VecDeque<(f64, Reply)>,
    /// Bytes received of the first of `replies`.
    received: usize,
    reservations: BTreeMap<RequestId, Reservation>,
}

/// The node under test.
pub(crate) struct Settings {
    pub config: Config,
    pub memory_budget: usize,
    /// `false` gives the capabilities of the Bitcoin protocol.
    pub is_native: bool,
}

impl Default for Settings {
    fn default() -> Self {
        let anchor = Anchor { min_chain_work: Work::from(50), ..Anchor::default() };
        let config = Config {
            confirmation_depth: CONFIRMATION_DEPTH,
            nonce_secret: [0; 32],
            assumes_majority: std::env::var_os("ASSUME_MAJORITY").is_some(),
            ..Config::new(anchor, Vec::new())
        };
        Self { config, memory_budget: 256 << 20, is_native: true }
    }
}

/// Checks after every step that only blocks of the honest branch are released.
pub(crate) struct Harness {
    pub coordinator: Coordinator<HeaderLogs>,
    pub servers: Vec<Server>,
    /// The wall clock, which starts at the timestamp of the honest tip and never runs by itself.
    pub unix_seconds: u64,
    /// The executor pauses at this height.
    pub max_executed_height: u64,
    /// The last commit record.
    pub record: CommitState,
    /// The length of the main log at that commit.
    pub durable_header_count: u64,
    /// The last [`Message::CommitLimit`] that the node has sent.
    pub sent_limit: Option<AnnouncedLimit>,
    /// The last [`Message::InvalidBlocks`] that the node has sent.
    pub sent_invalid_blocks: Vec<BlockId>,
    pub sent_heartbeats: Vec<chainsync_core::wire::Heartbeat>,
    /// The last nonce that the node has sent to server 0.
    pub sent_nonce: Option<chainsync_core::wire::Nonce>,
    /// The last [`Action::SaveHoldCharges`].
    pub saved_hold_charges: Vec<(chainsync_core::Awaited, f64)>,
    /// The names of the lookups that no test has answered yet.
    pub pending_lookups: Vec<String>,
    pub honest: Rc<Branch>,
    pub capabilities: Capabilities,
    connections: BTreeMap<PeerId, Connection>,
    time: Duration,
}

impl Harness {
    pub(crate) fn new(settings: Settings, honest: &Rc<Branch>, servers: Vec<Server>) -> Self {
        let Settings { mut config, memory_budget, is_native } = settings;
        let outbound = (0..servers.len()).filter(|index| !servers[*index].is_inbound);
        config.addresses = outbound.map(|index| format!("192.0.2.255:{index}")).collect();
        let genesis = BlockId { height: 0, hash: honest.hashes[0] };
        let (header, total_work) = (CHAIN.genesis_header(), Work::from(1));
        let mut records = HeaderRecords::with_capacity(HEADER_LENGTH, 1);
        records.push(HeaderRecord { hash: genesis.hash, total_work, header });
        let mut storage = HeaderLogs::default();
        storage.append_headers(LogId::MAIN, &records).unwrap();
        let capabilities = Capabilities {
            header_stride: HEADER_LENGTH,
            skeletons: is_native,
            body_runs: is_native,
            answers_every_request: is_native,
            has_checksums: true,
            retained_body_count: None,
            features: chainsync_core::wire::Features::LEASES,
        };
        let recovered = Recovered { state: CommitState::at_genesis(genesis), header_count: 1 };
        let record = recovered.state.clone();
        let (chain, budget, now) = (Arc::new(CHAIN), Budget::new(memory_budget), Now::default());
        let coordinator = Coordinator::new(config, chain, budget, storage, recovered, now).unwrap();
        let (honest, connections, time) = (honest.clone(), BTreeMap::new(), Duration::ZERO);
        let unix_seconds = honest.get_tip_height();
        let mut harness = Self {
            max_executed_height: u64::MAX,
            coordinator,
            servers,
            unix_seconds,
            record,
            durable_header_count: 1,
            sent_limit: None,
            sent_invalid_blocks: Vec::new(),
            sent_heartbeats: Vec::new(),
            sent_nonce: None,
            saved_hold_charges: Vec::new(),
            pending_lookups: Vec::new(),
            honest,
            capabilities,
            connections,
            time,
        };
        harness.emit(Event::ExecutorReady { position: genesis });
        harness
    }

    /// Starts a new coordinator on `record` and the first `header_count` headers of the main log.
    pub(crate) fn restart_node(&mut self, config: Config, header_count: u64) {
        let records =
            self.coordinator.storage().read_headers(LogId::MAIN, 0, header_count as usize);
        let mut storage = HeaderLogs::default();
        storage.append_headers(LogId::MAIN, &records.unwrap()).unwrap();
        let recovered = Recovered { state: self.record.clone(), header_count };
        let (chain, budget, now) = (Arc::new(CHAIN), Budget::new(256 << 20), self.read_clocks());
        self.coordinator =
            Coordinator::new(config, chain, budget, storage, recovered, now).unwrap();
        self.connections.clear();
        self.emit(Event::ExecutorReady { position: self.record.committed });
    }

    pub(crate) fn read_clocks(&self) -> Now {
        Now { monotonic: self.time, unix_seconds: self.unix_seconds }
    }

    pub(crate) fn get_status(&self) -> Status {
        self.coordinator.get_status(self.read_clocks())
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.coordinator.handle_event(self.read_clocks(), event).unwrap();
    }

    /// Returns the connection of the server at `server_index`.
    pub(crate) fn find_peer(&self, server_index: usize) -> Option<PeerId> {
        let mut ready = self.connections.iter().filter(|(_, it)| it.ready_at.is_none());
        ready.find(|(_, it)| it.server_index == server_index).map(|(peer, _)| *peer)
    }

    /// Sends `message` on that connection, if it exists.
    pub(crate) fn send_message(&mut self, server_index: usize, message: Message) {
        if let Some(peer) = self.find_peer(server_index) {
            self.emit(Event::Message { peer, message });
        }
    }

    /// Closes the connections of the server at `server_index`.
    pub(crate) fn close_connections(&mut self, server_index: usize) {
        let closed = self.connections.extract_if(.., |_, it| it.server_index == server_index);
        for peer in closed.map(|(peer, _)| peer).collect::<Vec<_>>() {
            self.emit(Event::Disconnected {
                peer,
                cause: DisconnectCause::Closed("closed".into()),
            });
        }
    }

    pub(crate) fn run_for(&mut self, seconds: f64) {
        for _ in 0..(seconds / STEP.as_secs_f64()) as u64 {
            self.run_step();
        }
    }

    /// Runs until `height` is committed, and fails if that takes more than `timeout` seconds.
    #[track_caller]
    pub(crate) fn run_to_height(&mut self, height: u64, timeout: f64) {
        let deadline = self.time + Duration::from_secs_f64(timeout);
        while self.get_status().committed.height < height {
            assert!(self.time < deadline, "expected height {height}: {:?}", self.get_status());
            self.run_step();
        }
    }

    pub(crate) fn run_step(&mut self) {
        self.connect_inbound_servers();
        for peer in self.connections.keys().copied().collect::<Vec<_>>() {
            self.deliver_replies(peer);
        }
        self.coordinator.handle_tick(self.read_clocks()).unwrap();
        while let Some(action) = self.coordinator.poll_action() {
            self.run_action(action);
        }
        self.coordinator.check_invariants().unwrap();
        self.time += STEP;
    }

    fn connect_inbound_servers(&mut self) {
        for index in 0..self.servers.len() {
            let address = SocketAddr::from(([192, 0, 2, index as u8], 1));
            if self.servers[index].is_inbound
                && self.connections.values().all(|it| it.server_index != index)
                && let Some(peer) =
                    self.coordinator.handle_inbound(self.read_clocks(), address, false)
            {
                self.open_connection(peer, index);
            }
        }
    }

    fn open_connection(&mut self, peer: PeerId, server_index: usize) {
        let server = &self.servers[server_index];
        let connection = Connection {
            server_index,
            ready_at: Some(self.time.as_secs_f64() + server.round_trip),
            bytes_per_second: server.bytes_per_second,
            replies: VecDeque::new(),
            received: 0,
            reservations: BTreeMap::new(),
        };
        self.connections.insert(peer, connection);
    }

    fn record_message(&mut self, peer: PeerId, message: Message) {
        match message {
            Message::CommitLimit(limit) => self.sent_limit = Some(limit),
            Message::InvalidBlocks(blocks) => self.sent_invalid_blocks = blocks,
            Message::LeaseRequest { nonce, .. }
                if self.connections.get(&peer).is_some_and(|it| it.server_index == 0) =>
            {
                self.sent_nonce = Some(nonce)
            }
            Message::Heartbeats(heartbeats) => self.sent_heartbeats.extend(heartbeats),
            _ => {}
        }
    }

    fn run_action(&mut self, action: Action) {
        match action {
            Action::Dial { peer, address, .. } => self.open_connection(peer, address.port().into()),
            Action::Disconnect { peer } => drop(self.connections.remove(&peer)),
            Action::Send { peer, message: message @ Message::GetSkeleton { .. } } => {
                self.send_request(peer, &message, None);
            }
            Action::Send { peer, message } => self.record_message(peer, message),
            Action::RequestHeaders { peer, id, message, request } => {
                self.send_request(peer, &message, Some((id, request.reservation)));
            }
            Action::RequestBodies { peer, id, request } => {
                let (last, count) = (request.run.last.into(), request.run.block_count() as u32);
                let message = Message::GetBodies { id, last, count };
                self.send_request(peer, &message, Some((id, request.reservation)));
            }
            Action::ReleaseBuffer { peer, id } => {
                let Some(connection) = self.connections.get_mut(&peer) else { return };
                connection.reservations.entry(id).and_modify(|it| it.shrink_to(0));
            }
            Action::VerifyHeaderPart { peer, id, part } => {
                let Some(connection) = self.connections.get(&peer) else { return };
                if let Some((_, Reply::Headers(request, bytes))) = connection.replies.front()
                    && *request == id
                    && let bytes = bytes[..connection.received][part.range].to_vec()
                    && let Ok(batch) =
                        HeaderBatch::verify(&CHAIN, bytes, HEADER_LENGTH, part.reservation)
                {
                    self.emit(Event::HeaderPartVerified { peer, request: id, batch });
                }
            }
            Action::Cancel { peer, id } => {
                let Some(connection) = self.connections.get_mut(&peer) else { return };
                connection.reservations.remove(&id);
                let is_match = |(_, reply): &(f64, Reply)| matches!(reply, Reply::Headers(it, _) | Reply::Bodies(it, _) if *it == id);
                let index = connection.replies.iter().position(is_match);
                let index = index.filter(|index| *index > 0 || connection.received == 0);
                if let Some(index) = index.filter(|_| self.capabilities.skeletons) {
                    connection.replies.remove(index);
                }
            }
            Action::Commit(record) => {
                let released = record.released;
                self.record = record;
                self.durable_header_count = self.get_status().main_tip.height + 1;
                let expected = self.honest.hashes.get(released.height as usize);
                assert_eq!(Some(&released.hash), expected, "forged block at {:?}", self.time);
                self.emit(Event::Committed);
            }
            Action::Execute { height, .. } => {
                let height = height.min(self.max_executed_height);
                self.emit(Event::Executed { height, durable_height: height });
            }
            Action::RestartExecutor => {
                let height = self.get_status().executed_height;
                let position = BlockId { height, hash: self.honest.hashes[height as usize] };
                self.emit(Event::ExecutorReady { position });
            }
            Action::CheckBodies { heights } => self.emit(Event::BodiesChecked { heights }),
            Action::SaveHoldCharges(charges) => self.saved_hold_charges = charges,
            Action::Abort { reason } => panic!("{reason}"),
            Action::Resolve { name } => self.pending_lookups.push(name),
            Action::SaveAddresses(_)
            | Action::PauseServing { .. }
            | Action::AbortUpload { .. }
            | Action::Reorg { .. } => {}
        }
    }

    fn send_request(
        &mut self,
        peer: PeerId,
        request: &Message,
        reservation: Option<(RequestId, Reservation)>,
    ) {
        let Some(connection) = self.connections.get_mut(&peer) else { return };
        let (server, now) = (&mut self.servers[connection.server_index], self.time.as_secs_f64());
        connection.reservations.extend(reservation);
        for (delay, reply) in (server.script)(now, request) {
            connection.replies.push_back((now + server.round_trip + delay, reply));
        }
    }

    fn complete_handshake(&mut self, peer: PeerId, server_index: usize) {
        let Server { claim, round_trip, .. } = self.servers[server_index];
        let claim = Claim { work: claim.work.filter(|_| self.capabilities.skeletons), ..claim };
        let round_trip = Duration::from_secs_f64(round_trip);
        let mut capabilities = self.capabilities;
        let limit = self.servers[server_index].get_first_limit();
        let limit = limit.filter(|_| capabilities.skeletons);
        capabilities.features.set(Features::COMMIT_LIMIT, limit.is_some());
        let info = ConnectionInfo {
            capabilities,
            node_id: server_index as u64 + (self.servers[server_index].restart_count << 32),
        };
        self.emit(Event::Connected { peer, claim, round_trip, info });
        self.coordinator.set_downstream(peer, self.servers[server_index].is_downstream);
        if self.servers[server_index].is_own_full_node {
            self.coordinator.mark_own_full_node(peer);
        }
        if let Some(limit) = limit
            && self.servers[server_index].sends_first_limit
        {
            self.emit(Event::Message { peer, message: Message::CommitLimit(limit) });
        }
    }

    fn deliver_replies(&mut self, peer: PeerId) {
        let now = self.time.as_secs_f64();
        let mut connection = self.connections.remove(&peer).unwrap();
        if connection.ready_at.take_if(|ready_at| *ready_at <= now).is_some() {
            self.complete_handshake(peer, connection.server_index);
        }
        let mut allowance = (connection.bytes_per_second * STEP.as_secs_f64()) as usize;
        while let Some((_, reply)) = connection.replies.front().filter(|(at, _)| *at <= now) {
            let payload = match reply {
                Reply::Headers(id, bytes) | Reply::AlteredHeaders(id, bytes) => {
                    Some((*id, bytes.len()))
                }
                Reply::Bodies(id, run) => Some((*id, run.block_count() * BODY_LENGTH)),
                _ => None,
            };
            if let Some((request, length)) = payload {
                let released =
                    connection.reservations.get_mut(&request).filter(|it| it.bytes() == 0);
                if released.is_some_and(|it| !it.try_grow_to(length, 0)) {
                    connection.reservations.remove(&request);
                    self.emit(Event::Message { peer, message: Message::Busy(request) });
                }
                let mut received = length.min(connection.received + allowance);
                if matches!(reply, Reply::Bodies(..)) {
                    received = received.min(self.servers[connection.server_index].max_sent_length);
                }
                allowance -= received - connection.received;
                self.emit(Event::Progress { peer, request, received, length });
                connection.received = if received < length { received } else { 0 };
                if received < length {
                    break;
                }
            }
            match connection.replies.pop_front().unwrap().1 {
                Reply::Close => {
                    let cause = DisconnectCause::Closed("closed by the peer".into());
                    return self.emit(Event::Disconnected { peer, cause });
                }
                Reply::AlteredHeaders(..) => {
                    let cause = DisconnectCause::Corrupt("wrong checksum".into());
                    return self.emit(Event::Disconnected { peer, cause });
                }
                Reply::SetRate(rate) => {
                    connection.bytes_per_second = rate;
                    allowance = allowance.min((rate * STEP.as_secs_f64()) as usize);
                }
                reply => self.finish_reply(peer, &mut connection.reservations, reply),
            }
        }
        self.connections.insert(peer, connection);
    }

    fn finish_reply(
        &mut self,
        peer: PeerId,
        reservations: &mut BTreeMap<RequestId, Reservation>,
        reply: Reply,
    ) {
        match reply {
            Reply::Message(message) => {
                if let Message::Busy(id) | Message::NotFound(id) = message {
                    reservations.remove(&id);
                }
                self.emit(Event::Message { peer, message });
            }
            Reply::Headers(request, bytes) => {
                let Some(reservation) = reservations.remove(&request) else { return };
                let result = HeaderBatch::verify(&CHAIN, bytes, HEADER_LENGTH, reservation);
                self.emit(Event::HeadersVerified { peer, request, result });
            }
            Reply::Bodies(request, run) if reservations.remove(&request).is_some() => {
                self.emit(Event::BodiesVerified { peer, request, run, result: Ok(()) });
                let length = run.block_count() * BODY_LENGTH;
                self.coordinator.handle_bodies_written(self.read_clocks(), run, length);
            }
            _ => {}
        }
    }
}
