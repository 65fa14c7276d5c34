//! Liars send arbitrary well-formed messages with extreme values, beside one honest peer. Test
//! builds check arithmetic overflow, and the harness checks invariants and commits.

use std::rc::Rc;

use chainsync_core::wire::{Claim, MAX_SKELETON_LENGTH, Message};
use chainsync_core::{BlockHash, Work};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::chain::Branch;
use crate::harness::{Harness, Reply, Server, Settings, build_reply};
use crate::storage::RECORD_LENGTH;

const TIP_HEIGHT: u64 = 6000;

struct Liar {
    rng: SmallRng,
    branches: Rc<[Rc<Branch>]>,
    branch: Rc<Branch>,
    /// Probability that a request gets an arbitrary reply.
    lie_probability: f64,
}

impl Liar {
    fn draw_height(&mut self) -> u64 {
        let edges = [0, 1024, 2048, TIP_HEIGHT, 1 << 32, 1 << 63, u64::MAX - 1024, u64::MAX];
        let edge = *edges.choose(&mut self.rng).unwrap();
        let heights = [
            edge,
            edge.wrapping_add(1),
            edge.wrapping_sub(1),
            self.rng.random_range(0..TIP_HEIGHT),
        ];
        *heights.choose(&mut self.rng).unwrap()
    }

    fn draw_hash(&mut self, height: u64) -> BlockHash {
        let hashes = &self.branches.choose(&mut self.rng).unwrap().hashes;
        match self.rng.random_range(0..8) {
            0 => BlockHash(self.rng.random()),
            1 => *hashes.choose(&mut self.rng).unwrap(),
            _ => *hashes.get(height as usize).unwrap_or(&hashes[0]),
        }
    }

    fn draw_claim(&mut self) -> Claim {
        let (claim, height) = (self.branch.create_claim(), self.draw_height());
        let works = [claim.work, None, Some(Work::ZERO), Some(Work::MAX), Some(Work::MAX)];
        let claim = Claim { work: *works.choose(&mut self.rng).unwrap(), ..claim };
        match self.rng.random_range(0..5) {
            0 => Claim { height, hash: Some(self.draw_hash(height)), ..claim },
            1 => Claim { height, hash: None, ..claim },
            2 => Claim {
                first_body_height: height,
                last_body_height: Some(self.draw_height()),
                ..claim
            },
            _ => claim,
        }
    }

    /// Returns a well-formed reply to `request` that ignores most of what it asks for.
    fn draw_reply(&mut self, request: &Message) -> Reply {
        match *request {
            Message::GetSkeleton { id, ref locator, .. } => {
                let entry = locator.choose(&mut self.rng).and_then(|entry| entry.height);
                let base_height = entry.filter(|_| self.rng.random_bool(0.9));
                let base_height = base_height.unwrap_or_else(|| self.draw_height());
                let count = *[0, 1, 3, MAX_SKELETON_LENGTH].choose(&mut self.rng).unwrap();
                let heights = (base_height / 1024 + 1..).map(|index| index.wrapping_mul(1024));
                let hashes = heights.take(count as usize).map(|it| self.draw_hash(it)).collect();
                Reply::Message(Message::Skeleton { id, base_height, hashes })
            }
            Message::GetHeaders { id, ref locator, max_count, .. } => {
                let locator = locator.choose(&mut self.rng).into_iter().copied().collect();
                let max_count = [max_count, self.rng.random_range(0..=max_count), 1];
                let max_count = *max_count.choose(&mut self.rng).unwrap();
                let request = Message::GetHeaders { id, locator, stop: None, max_count };
                build_reply(self.branches.choose(&mut self.rng).unwrap(), &request)
            }
            _ => build_reply(self.branches.choose(&mut self.rng).unwrap(), request),
        }
    }

    fn build_replies(&mut self, request: &Message) -> Vec<(f64, Reply)> {
        let (Message::GetSkeleton { id, .. }
        | Message::GetHeaders { id, .. }
        | Message::GetBodies { id, .. }) = *request
        else {
            return Vec::new();
        };
        if !self.rng.random_bool(self.lie_probability) {
            return vec![(0.0, build_reply(&self.branch, request))];
        }
        let prelude = match self.rng.random_range(0..4) {
            0 => Reply::Message(Message::Have(vec![self.draw_height()..=self.draw_height()])),
            1 => Reply::SetRate(*[1e3, 1e5, 1e7, 1e10].choose(&mut self.rng).unwrap()),
            _ => {
                self.branch = self.branches.choose(&mut self.rng).unwrap().clone();
                Reply::Message(Message::Claim(self.draw_claim()))
            }
        };
        let reply = match self.rng.random_range(0..16) {
            0 => return vec![(0.0, prelude)],
            1 => Reply::Close,
            2 => Reply::Message(Message::NotFound(id)),
            3..6 => Reply::Message(Message::Busy(id)),
            _ => self.draw_reply(request),
        };
        vec![(0.0, prelude), (*[0.0, 0.0, 0.0, 0.2, 1.9].choose(&mut self.rng).unwrap(), reply)]
    }
}

fn run_seed(seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let honest = Branch::new(TIP_HEIGHT);
    let mut branches = vec![honest.clone()];
    for salt in 1..8 {
        let parent = branches.choose(&mut rng).unwrap();
        let fork_height = rng.random_range(0..=parent.get_tip_height().min(TIP_HEIGHT - 1));
        let fork_height = if rng.random() { fork_height % 20 } else { fork_height };
        let tip_height = rng.random_range(fork_height..TIP_HEIGHT);
        branches.push(parent.create_fork(fork_height, tip_height, 1, salt));
    }
    let branches: Rc<[_]> = branches.into();
    let mut servers = vec![Server::new(&honest, *[300e3, 5e6].choose(&mut rng).unwrap())];
    for _ in 0..rng.random_range(1..16) {
        let branch = branches.choose(&mut rng).unwrap().clone();
        let server = Server::new(&branch, 20e6);
        let lie_probability = rng.random_range(0.05..1.0);
        let (branches, liar_rng) = (branches.clone(), SmallRng::from_rng(&mut rng));
        let mut liar = Liar { rng: liar_rng, branches, branch, lie_probability };
        let round_trip = *[0.0, 0.02, 0.3, 5.0].choose(&mut rng).unwrap();
        let (claim, is_inbound) = (liar.draw_claim(), rng.random_bool(0.3));
        let server = Server { claim, round_trip, is_inbound, ..server };
        servers.push(server.with_script(move |_, request| liar.build_replies(request)));
    }
    let mut settings = Settings { is_native: rng.random_bool(0.7), ..Settings::default() };
    settings.memory_budget = *[16 << 20, 256 << 20].choose(&mut rng).unwrap();
    (settings.config.seed, settings.config.is_serving) = (seed, rng.random());
    settings.config.anchor.min_chain_work = Work::from(rng.random_range(2..TIP_HEIGHT));
    if rng.random_bool(0.2) {
        settings.config.header_spool_quota = 3 * TIP_HEIGHT * RECORD_LENGTH as u64;
    }
    let mut harness = Harness::new(settings, &honest, servers);
    for _ in 0..25 {
        harness.run_to_height(harness.get_status().committed.height + 1, 30.0);
    }
    let peers = harness.coordinator.get_peers(Default::default());
    let honest_peer = peers.iter().find(|peer| peer.address == "192.0.2.255:0").unwrap();
    assert_ne!(honest_peer.state, chainsync_core::PeerState::Banned, "{honest_peer:?}");
}

/// `FUZZ_SEED_COUNT` raises the number of seeds.
#[test]
fn arbitrary_replies_break_no_promise() {
    let seed_count = std::env::var("FUZZ_SEED_COUNT").map_or(40, |it| it.parse().unwrap());
    let has_failed = |seed: &u64| std::panic::catch_unwind(|| run_seed(*seed)).is_err();
    let failed_seeds: Vec<_> = (0..seed_count).filter(has_failed).collect();
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
}
