//! A scheduler with scripted peers, for the unit tests of its policies.

use std::ops::Range;
use std::sync::Arc;

use super::{Bodies, Context, MainLog, Reconnect, pass};
use crate::meter::Seconds;
use crate::peers::link::Link;
use crate::peers::{Peer, PeerTable, Remote};
use crate::test_chain::{BODY_LENGTH, TestChain};
use crate::tree::Result;
use crate::wire::{Capabilities, Claim, Features, PayloadKind};
use crate::{
    Action, Anchor, BlockHash, BodyRequest, Budget, Chain, Config, Counters, HeaderRecord,
    HeaderRecords, Memory, PeerId, RequestId, Work,
};

pub(super) const CHAIN: TestChain = TestChain::AnyTimestamps;
const ROUND_TRIP: Seconds = 0.02;
const STEP: Seconds = 0.02;

/// Repeats the genesis header.
pub(super) struct GenesisLog;

impl MainLog for GenesisLog {
    fn get_main_height(&self) -> u64 {
        u64::MAX
    }

    fn read_headers(&mut self, _: u64, count: usize) -> Result<HeaderRecords> {
        let (hash, header) = (BlockHash::default(), CHAIN.genesis_header());
        let mut records = HeaderRecords::with_capacity(header.len(), count);
        (0..count)
            .for_each(|_| records.push(HeaderRecord { hash, total_work: Work::from(1), header }));
        Ok(records)
    }

    fn find_bodies(&mut self, _: u64, records: &HeaderRecords) -> Result<Vec<Option<u32>>> {
        Ok(vec![None; records.len()])
    }
}

/// A peer that answers in order.
#[derive(Debug, Default)]
pub(super) struct Server {
    pub(super) bytes_per_second: f64,
    /// The first height of each request that it has had.
    pub(super) heights: Vec<u64>,
    /// Open requests, with the time of the first byte and the bytes sent.
    queue: Vec<(RequestId, BodyRequest, Seconds, usize)>,
}

/// Bodies are written and consumed as soon as they can be.
pub(super) struct Fixture {
    pub(super) now: Seconds,
    pub(super) bodies: Bodies,
    pub(super) peers: PeerTable,
    /// Indexed by peer id.
    pub(super) servers: Vec<Server>,
    pub(super) counters: Counters,
    pub(super) reconnects: Vec<(PeerId, Reconnect)>,
    pub(super) memory: Memory,
}

impl Fixture {
    pub(super) fn new(block_count: usize, budget: usize) -> Self {
        let memory = Memory::new(Budget::new(budget), &CHAIN);
        let config = Config::new(Anchor::default(), Vec::new());
        let mut bodies = Bodies::new(0.0, &config, Arc::new(CHAIN), &memory, 0);
        let blocks = pass::read_blocks(&mut GenesisLog, &CHAIN, 1, block_count).unwrap();
        bodies.transfers.window.append(&blocks);
        let (peers, counters) = Default::default();
        Self {
            now: 1.0,
            bodies,
            peers,
            servers: Vec::new(),
            counters,
            reconnects: Vec::new(),
            memory,
        }
    }

    /// Adds a peer that holds every body and was measured at `measured_rate`. Returns its index.
    pub(super) fn add_peer(&mut self, measured_rate: f64, bytes_per_second: f64) -> usize {
        self.add_peer_with_features(measured_rate, bytes_per_second, Features::empty())
    }

    /// Adds a silent peer that announces only the first piece of the bodies at `heights`.
    pub(super) fn add_partial_holder(&mut self, measured_rate: f64, heights: Range<u64>) -> PeerId {
        let id = PeerId(self.add_peer_with_features(measured_rate, 0.0, Features::PIECES) as u64);
        let peer = self.peers.get_mut(&id).unwrap();
        peer.replace_claim(Claim { last_body_height: Some(0), ..Claim::default() });
        peer.add_pieces(heights.map(|height| (height, 1)).collect(), 0);
        id
    }

    pub(super) fn add_mirror(&mut self, bytes_per_second: f64) -> usize {
        let address = crate::compute_mirror_address("file:///mirror");
        self.add_server(address, (bytes_per_second, bytes_per_second), Features::empty())
    }

    pub(super) fn add_peer_with_features(
        &mut self,
        measured_rate: f64,
        bytes_per_second: f64,
        features: Features,
    ) -> usize {
        let address = ([192, 0, 2, 1], self.servers.len() as u16).into();
        self.add_server(address, (measured_rate, bytes_per_second), features)
    }

    fn add_server(
        &mut self,
        address: std::net::SocketAddr,
        (measured_rate, bytes_per_second): (f64, f64),
        features: Features,
    ) -> usize {
        let id = PeerId(self.servers.len() as u64);
        let remote = Remote { address, is_inbound: false, is_discovered: false };
        let capabilities = Capabilities {
            body_runs: true,
            answers_every_request: true,
            features,
            ..Capabilities::default()
        };
        let mut link = Link::new(0.0, ROUND_TRIP);
        let length = measured_rate as usize;
        let request = link.push(-ROUND_TRIP, Some(PayloadKind::Headers), length);
        link.handle_progress(1.0, request, length, length);
        let mut peer = Peer::new(0.0, remote, capabilities, link, Claim::default());
        peer.set_common_height(self.bodies.window().end_height());
        self.bodies.add_peer(id, &peer, id.0, None);
        self.peers.insert(id, peer);
        self.servers.push(Server { bytes_per_second, ..Server::default() });
        self.servers.len() - 1
    }

    /// Adds a silent peer that has just connected, and has sent no byte of any reply.
    pub(super) fn add_new_peer(&mut self) -> PeerId {
        let id = PeerId(self.add_peer(1e6, 0.0) as u64);
        *self.peers.get_mut(&id).unwrap().link_mut() = Link::new(self.now, 0.5);
        id
    }

    pub(super) fn get_written_height(&self) -> u64 {
        self.bodies.window().get_written_height(self.bodies.window().consumed_height())
    }

    pub(super) fn run_for(&mut self, seconds: Seconds) {
        (0..(seconds / STEP).round() as u64).for_each(|_| self.run_step());
    }

    /// Returns the seconds until `height` is written.
    pub(super) fn run_to_height(&mut self, height: u64) -> Seconds {
        let start = self.now;
        while self.get_written_height() < height {
            assert!(self.now < start + 100.0, "stuck at height {}", self.get_written_height());
            self.run_step();
        }
        self.now - start
    }

    fn with_context<T>(&mut self, run: impl FnOnce(&mut Bodies, Context) -> T) -> T {
        let Self { now, bodies, peers, counters, memory, .. } = self;
        let (now, log) = (*now, &mut GenesisLog);
        run(
            bodies,
            Context {
                now,
                peers,
                log,
                memory,
                counters,
                commit_limit: u64::MAX,
                is_withholding: false,
                is_relaying_headers: false,
                prefetch_window: None,
            },
        )
    }

    /// Runs one scheduling pass, and then lets each peer send for one step.
    pub(super) fn run_step(&mut self) {
        self.bodies.set_consumed_height(self.now, self.get_written_height());
        self.bodies.transfers.window.update_limit(u64::MAX);
        let reconnects = self.with_context(Bodies::schedule_requests).unwrap();
        self.reconnects.extend(reconnects);
        self.bodies.check_invariants(u64::MAX).unwrap();
        while let Some(action) = self.peers.poll_action() {
            match action {
                Action::RequestBodies { peer, id, request } => {
                    let server = &mut self.servers[peer.0 as usize];
                    server.heights.push(request.run.first_height);
                    server.queue.push((id, request, self.now + ROUND_TRIP, 0));
                }
                Action::Cancel { peer, id } => {
                    self.servers[peer.0 as usize].queue.retain(|it| it.0 != id);
                    self.peers.get_mut(&peer).unwrap().link_mut().remove(id);
                }
                _ => {}
            }
        }
        self.now += STEP;
        (0..self.servers.len()).for_each(|index| self.send_bytes(index));
    }

    fn send_bytes(&mut self, index: usize) {
        let (id, now, server) = (PeerId(index as u64), self.now, &mut self.servers[index]);
        let is_sending = server.bytes_per_second > 0.0;
        let Some((request, body, _, sent)) =
            server.queue.first_mut().filter(|it| is_sending && it.2 < now)
        else {
            return;
        };
        *sent = BODY_LENGTH.min(*sent + (server.bytes_per_second * STEP) as usize);
        let (request, run, sent) = (*request, body.run, *sent);
        let link = self.peers.get_mut(&id).unwrap().link_mut();
        self.bodies.handle_progress(
            now,
            id,
            &link.handle_progress(now, request, sent, BODY_LENGTH),
        );
        if sent == BODY_LENGTH {
            server.queue.remove(0);
            self.with_context(|bodies, context| {
                bodies.handle_verified(context, (id, request), run)
            })
            .unwrap();
            self.bodies.handle_written(now, &mut self.peers, run, BODY_LENGTH);
        }
    }
}
