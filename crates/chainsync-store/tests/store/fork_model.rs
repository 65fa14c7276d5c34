//! A coordinator on a real store, under seeded sequences of forks, invalid chains, lost peers, power
//! cuts and rewinds. `CHAINSYNC_FORK_SEEDS` sets the number of seeds.

mod conversion;
mod evidence;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::test_chain::{BODY_LENGTH, GENESIS, HEADER_LENGTH, TestChain, encode_header};
use chainsync_core::wire::{Capabilities, Claim, Message};
use chainsync_core::{
    Action, Anchor, BlockHash, BlockId, Budget, Chain, CommitState, Config, ConnectionInfo,
    Coordinator, DisconnectCause, Event, HeaderBatch, Now, PeerId, SigningKey, Work, serve,
};
use chainsync_store::fs::memory::{MemoryFileSystem, Tail};
use chainsync_store::{Genesis, Options, Store};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const CHAIN: TestChain = TestChain::HeightTimestamps;
const DEPTH: u64 = 10;
const HONEST_HEIGHT: u64 = 100;
const STEP: Duration = Duration::from_millis(100);
/// A header that has arrived this many steps before a power cut must survive it.
const DURABLE_STEP_COUNT: u32 = 10;
/// A rewind below a checkpoint lowers the fork of a rival or of a source's tip. In the last, a deep
/// fork keeps a sidecar's honest headers out of the main log.
const REGRESSION_SEEDS: [u64; 4] = [1117, 1211, 1763, 2376];

/// A chain with one unit of work in each block, and the peer that serves it.
#[derive(Clone)]
struct Branch {
    headers: Vec<[u8; HEADER_LENGTH]>,
    hashes: Vec<BlockHash>,
    invalid_height: Option<u64>,
    is_up: bool,
    serves_bodies: bool,
}

impl Branch {
    fn create_fork(&self, fork_height: u64, tip_height: u64, salt: u64) -> Self {
        let mut fork = self.clone();
        fork.headers.truncate(fork_height as usize + 1);
        fork.hashes.truncate(fork_height as usize + 1);
        fork.invalid_height.take_if(|height| *height > fork_height);
        for height in fork_height + 1..=tip_height {
            let header = encode_header(fork.hashes[height as usize - 1], 1, height, salt);
            fork.hashes.push(CHAIN.hash_header(&header));
            fork.headers.push(header);
        }
        fork
    }

    fn get_tip_height(&self) -> u64 {
        self.hashes.len() as u64 - 1
    }

    fn get_block(&self, height: u64) -> BlockId {
        BlockId { height, hash: self.hashes[height as usize] }
    }

    fn create_claim(&self) -> Claim {
        let (height, hash) = (self.get_tip_height(), self.hashes.last().copied());
        let work = Some(Work::from(height + 1));
        Claim { height, hash, work, first_body_height: 1, last_body_height: None }
    }

    fn has_block(&self, block: BlockId) -> bool {
        self.hashes.get(block.height as usize) == Some(&block.hash)
    }

    fn get_invalid_block(&self) -> Option<BlockId> {
        self.invalid_height.map(|height| self.get_block(height))
    }
}

/// Returns the honest chain, and then lighter valid and heavier invalid forks of any earlier chain.
fn draw_branches(rng: &mut StdRng) -> Vec<Branch> {
    let (headers, hashes) = (vec![GENESIS], vec![CHAIN.hash_header(&GENESIS)]);
    let genesis =
        Branch { headers, hashes, invalid_height: None, is_up: false, serves_bodies: true };
    let mut branches = vec![genesis.create_fork(0, HONEST_HEIGHT, 0)];
    for salt in 1..rng.random_range(3..8) {
        let (parent, is_invalid) = (&branches[rng.random_range(0..branches.len())], salt % 2 == 0);
        let fork_height = [20, 40, rng.random_range(1..70)][rng.random_range(0..3)];
        let distance = rng.random_range(1..20);
        let tip_height =
            if is_invalid { HONEST_HEIGHT + distance } else { HONEST_HEIGHT - distance };
        let mut fork = parent.create_fork(fork_height, tip_height, salt);
        let invalid_height = fork_height + [1, 1, rng.random_range(1..20)][rng.random_range(0..3)];
        fork.invalid_height = fork.invalid_height.or(is_invalid.then_some(invalid_height));
        branches.push(fork);
    }
    branches
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum NodeKind {
    Plain,
    /// Liars replace their tips up to 50 times, and power cuts fall between a pass and its commit.
    WithSubforks,
    /// Its spools discard all but a few headers.
    SmallQuota,
    /// Every peer is its source, and no quorum signs.
    Signer,
    /// Its executor validates each downloaded block.
    Sidecar,
}

struct Model {
    chain: TestChain,
    kind: NodeKind,
    branches: Vec<Branch>,
    file_system: MemoryFileSystem,
    anchor: Anchor,
    step_count: u32,
    connections: BTreeMap<PeerId, usize>,
    executed_height: u64,
    rejected_epoch: Option<u64>,
    /// The step at which the tip of each valid branch first arrived.
    verified_at: BTreeMap<usize, u32>,
    /// The branches whose invalid block has arrived, and was not rejected since.
    unrejected: BTreeSet<usize>,
    violation: Option<String>,
}

impl Model {
    fn new(seed: u64, kind: NodeKind, branches: Vec<Branch>) -> Self {
        Self {
            chain: CHAIN,
            kind,
            branches,
            file_system: MemoryFileSystem::new(seed, true),
            anchor: Anchor { min_chain_work: Work::from(2), ..Anchor::default() },
            step_count: 0,
            connections: BTreeMap::new(),
            executed_height: 0,
            rejected_epoch: None,
            verified_at: BTreeMap::new(),
            unrejected: BTreeSet::new(),
            violation: None,
        }
    }

    fn read_clocks(&self) -> Now {
        Now { monotonic: STEP * self.step_count, unix_seconds: HONEST_HEIGHT }
    }

    fn open_store(&self) -> (Store, chainsync_core::Recovered) {
        self.try_open_store().unwrap()
    }

    fn try_open_store(
        &self,
    ) -> Result<(Store, chainsync_core::Recovered), chainsync_store::OpenError> {
        let file_system = Arc::new(self.file_system.clone());
        let options = Options { file_system, background_maintenance: false, ..Options::default() };
        Store::open(Path::new("/data"), &Genesis::from_chain(&CHAIN), &options)
    }

    fn start_node(&mut self) -> Coordinator<Store> {
        let addresses = (0..self.branches.len()).map(|index| format!("192.0.{index}.1:{index}"));
        let config = Config::new(self.anchor.clone(), addresses.collect());
        let mut config = Config { confirmation_depth: DEPTH, ..config };
        if self.kind == NodeKind::Signer {
            let keys = [1, 2].map(|byte| SigningKey::from_secret(&[byte; 32]));
            config.anchor.signers = keys.iter().map(SigningKey::public_key).collect();
            config.sources = std::mem::take(&mut config.addresses);
            config.signing_key = keys.into_iter().next();
        } else if self.kind == NodeKind::SmallQuota {
            config.header_spool_quota = 20 * HEADER_LENGTH as u64;
        }
        let ((store, recovered), now) = (self.open_store(), self.read_clocks());
        let (position, budget) = (recovered.state.committed, Budget::new(256 << 20));
        (self.executed_height, self.rejected_epoch) = (position.height, None);
        self.connections.clear();
        let mut node =
            Coordinator::new(config, Arc::new(self.chain), budget, store, recovered, now).unwrap();
        if self.kind == NodeKind::Sidecar {
            node.require_validation();
        }
        node.handle_event(now, Event::ExecutorReady { position }).unwrap();
        node
    }

    /// Cuts the power of `node`, rewinds it if `max_height` is given, and starts it again.
    fn restart_node(
        &mut self,
        node: Coordinator<Store>,
        max_height: Option<u64>,
    ) -> Coordinator<Store> {
        drop(node);
        self.file_system.cut_power(Tail::Lost);
        self.verified_at.retain(|_, step| *step + DURABLE_STEP_COUNT <= self.step_count);
        if let Some(height) = max_height {
            let (store, recovered) = self.open_store();
            store
                .rewind_with_checkpoints(
                    height.min(recovered.state.committed.height),
                    &self.anchor.checkpoints,
                )
                .unwrap();
        }
        self.start_node()
    }

    fn run_steps(&mut self, node: &mut Coordinator<Store>, count: u32) {
        for _ in 0..count {
            self.step_count += 1;
            let now = self.read_clocks();
            for (peer, _) in self.connections.extract_if(.., |_, it| !self.branches[*it].is_up) {
                node.handle_event(now, create_disconnect(peer)).unwrap();
            }
            if self.kind == NodeKind::Sidecar {
                node.handle_event(now, self.validate_blocks(node)).unwrap();
            }
            node.handle_tick(now).unwrap();
            while let Some(action) = node.poll_action() {
                if let Some(event) = self.run_action(node, action) {
                    node.handle_event(now, event).unwrap();
                }
            }
            if self.step_count.is_multiple_of(DURABLE_STEP_COUNT / 2) {
                node.storage().flush().unwrap();
            }
        }
    }

    fn run_action(&mut self, node: &mut Coordinator<Store>, action: Action) -> Option<Event> {
        match action {
            Action::Dial { peer, address, .. } => {
                Some(self.connect_peer(peer, address.port().into()))
            }
            Action::Disconnect { peer } => self.connections.remove(&peer).and(None),
            Action::Send { peer, message: Message::GetSkeleton { id, locator, stride } } => {
                let hashes = &self.branches[*self.connections.get(&peer)?].hashes[..];
                Some(Event::Message {
                    peer,
                    message: serve::resolve_skeleton(hashes, id, &locator, stride),
                })
            }
            Action::RequestHeaders { peer, id, message, request } => {
                let Message::GetHeaders { locator, stop, max_count, .. } = message else {
                    return None;
                };
                let index = *self.connections.get(&peer)?;
                let branch = &self.branches[index];
                let heights = serve::resolve_headers(&branch.hashes[..], &locator, stop, max_count);
                match branch.get_invalid_block() {
                    None if heights.contains(&branch.get_tip_height()) => {
                        self.verified_at.entry(index).or_insert(self.step_count);
                    }
                    Some(block)
                        if !node.get_status(self.read_clocks()).invalid_blocks.contains(&block) =>
                    {
                        self.unrejected.insert(index);
                    }
                    _ => {}
                }
                let bytes = branch.headers[heights.start as usize..heights.end as usize].concat();
                let result = HeaderBatch::verify(&CHAIN, bytes, HEADER_LENGTH, request.reservation);
                Some(Event::HeadersVerified { peer, request: id, result })
            }
            Action::RequestBodies { peer, id, request } => {
                let (branch, run) = (&self.branches[*self.connections.get(&peer)?], request.run);
                if !branch.serves_bodies || !branch.has_block(run.last) {
                    return Some(Event::Message { peer, message: Message::Busy(id) });
                }
                let event = Event::BodiesVerified { peer, request: id, run, result: Ok(()) };
                node.handle_event(self.read_clocks(), event).unwrap();
                node.handle_bodies_written(
                    self.read_clocks(),
                    run,
                    run.block_count() * BODY_LENGTH,
                );
                None
            }
            Action::Commit(state) => {
                if state.committed != node.storage().get_commit_state().committed {
                    self.check_commit(&state);
                }
                node.storage().commit(&state).unwrap();
                let is_rejected =
                    |it: &Branch| state.invalid_blocks.iter().any(|id| it.has_block(*id));
                self.unrejected.retain(|index| !is_rejected(&self.branches[*index]));
                Some(Event::Committed)
            }
            Action::Execute { height, epoch, .. } if Some(epoch) > self.rejected_epoch => {
                self.execute_blocks(node, height, epoch)
            }
            Action::RestartExecutor => {
                Some(Event::ExecutorReady { position: read_block(node, self.executed_height) })
            }
            Action::CheckBodies { heights } => Some(Event::BodiesChecked { heights }),
            Action::Abort { reason } => panic!("{reason}"),
            _ => None,
        }
    }

    /// Executes up to `height`, and returns the rejection of an invalid block.
    fn execute_blocks(
        &mut self,
        node: &mut Coordinator<Store>,
        height: u64,
        epoch: u64,
    ) -> Option<Event> {
        let invalid = self.find_invalid_block(read_block(node, height));
        let height = invalid.map_or(height, |block| block.height - 1);
        self.executed_height = height;
        node.handle_event(self.read_clocks(), Event::Executed { height, durable_height: height })
            .unwrap();
        let block = invalid?;
        self.rejected_epoch = Some(epoch);
        Some(Event::ExecutionRejected { block, reason: "invalid".into() })
    }

    /// Returns the invalid block among `last` and its ancestors.
    fn find_invalid_block(&self, last: BlockId) -> Option<BlockId> {
        let branch = self.branches.iter().find(|branch| branch.has_block(last))?;
        branch.get_invalid_block().filter(|block| block.height <= last.height)
    }

    fn validate_blocks(&self, node: &Coordinator<Store>) -> Event {
        let status = node.get_status(self.read_clocks());
        let block = read_block(node, status.downloaded_height.min(status.main_tip.height));
        match self.find_invalid_block(block) {
            Some(block) => Event::ExecutionRejected { block, reason: "invalid".into() },
            None => {
                Event::Validated { block, work: Work::from(block.height + 1), awaited_height: 0 }
            }
        }
    }

    fn connect_peer(&mut self, peer: PeerId, index: usize) -> Event {
        let Some(branch) = self.branches.get(index).filter(|branch| branch.is_up) else {
            return create_disconnect(peer);
        };
        self.connections.insert(peer, index);
        let claim = branch.create_claim();
        let capabilities = Capabilities {
            header_stride: HEADER_LENGTH,
            skeletons: true,
            body_runs: true,
            answers_every_request: true,
            has_checksums: false,
            retained_body_count: None,
            features: Default::default(),
        };
        let info = ConnectionInfo { capabilities, node_id: index as u64 };
        Event::Connected { peer, claim, round_trip: STEP, info }
    }

    /// A verified, valid chain may lack the committed block only if a chain with that block has as much
    /// work below its rejected block, if it has one.
    fn check_commit(&mut self, state: &CommitState) {
        let branches = self.branches.iter().filter(|branch| branch.has_block(state.committed));
        let heights = branches.map(|branch| {
            let rejected =
                branch.get_invalid_block().filter(|it| state.invalid_blocks.contains(it));
            rejected.map_or(branch.get_tip_height(), |block| block.height - 1)
        });
        let height = heights.max().unwrap();
        if let Some(index) =
            self.verified_at.keys().find(|it| self.branches[**it].get_tip_height() > height)
        {
            let committed_height = state.committed.height;
            self.violation.get_or_insert(format!(
                "wrong commit at height {committed_height}: branch {index} is heavier and valid"
            ));
        }
    }

    /// Makes the peer of an invalid branch replace its last block by two, `count` times.
    fn replace_tips(&mut self, node: &mut Coordinator<Store>, index: usize, count: u32) {
        for _ in 0..count {
            let (previous, salt) = (self.branches[index].clone(), 100 + u64::from(self.step_count));
            let height = previous.get_tip_height();
            self.branches[index] = previous.create_fork(height - 1, height + 1, salt);
            for (&peer, _) in self.connections.iter().filter(|(_, it)| **it == index) {
                let message = Message::Claim(self.branches[index].create_claim());
                node.handle_event(self.read_clocks(), Event::Message { peer, message }).unwrap();
            }
            self.run_steps(node, 3);
        }
    }

    /// Runs up to `count` steps, but ends after the pass that applies a rejection, before its commit.
    fn run_until_rejection(&mut self, node: &mut Coordinator<Store>, count: u32) {
        let epoch = self.rejected_epoch;
        for _ in 0..count {
            self.run_steps(node, 1);
            if self.rejected_epoch != epoch {
                let block = read_block(node, self.executed_height + 1);
                self.unrejected.retain(|index| !self.branches[*index].has_block(block));
                self.step_count += 1;
                return node.handle_tick(self.read_clocks()).unwrap();
            }
        }
    }

    fn has_honest_tip(&mut self, node: &mut Coordinator<Store>) -> bool {
        let expected = self.branches[0].get_block(HONEST_HEIGHT - DEPTH);
        (0..120).any(|_| {
            self.run_steps(node, 10);
            node.storage().get_commit_state().committed == expected
        })
    }
}

fn create_disconnect(peer: PeerId) -> Event {
    Event::Disconnected { peer, cause: DisconnectCause::Closed("down".into()) }
}

fn read_block(node: &Coordinator<Store>, height: u64) -> BlockId {
    let records = node.storage().read_main_headers(height, 1).unwrap().unwrap();
    BlockId { height, hash: records.get(0).hash }
}

/// Returns the first violation of `seed`. With `avoids_bug_519`, the operator adds a checkpoint if two
/// branches share an invalid block.
fn run_seed(seed: u64, kind: NodeKind, avoids_bug_519: bool) -> Option<String> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut model = Model::new(seed, kind, draw_branches(&mut rng));
    if !seed.is_multiple_of(2) {
        let mut blocks = (0..HONEST_HEIGHT).map(|height| model.branches[0].get_block(height));
        let shared = blocks.rfind(|block| model.branches.iter().all(|it| it.has_block(*block)));
        model.anchor.checkpoints.extend(shared.map(|block| (block.height, block.hash)));
    }
    let mut node = model.start_node();
    for _ in 0..rng.random_range(3..12) {
        for branch in &mut model.branches {
            (branch.is_up, branch.serves_bodies) = (rng.random_bool(0.35), rng.random_bool(0.8));
        }
        let step_count = [rng.random_range(1..20), 100, 400][rng.random_range(0..3)];
        if kind == NodeKind::WithSubforks && rng.random_bool(0.3) {
            // The branch at index 2 is always invalid.
            (model.branches[2].is_up, model.branches[2].serves_bodies) = (true, false);
            model.run_steps(&mut node, 100);
            model.replace_tips(&mut node, 2, rng.random_range(1..50));
            model.branches[2].serves_bodies = true;
            model.run_until_rejection(&mut node, 400);
            node = model.restart_node(node, None);
            model.branches[2].is_up = false;
        }
        model.run_steps(&mut node, step_count);
        if rng.random_bool(0.7) {
            let height = [20, 40, rng.random_range(0..90)][rng.random_range(0..3)];
            node = model.restart_node(node, rng.random_bool(0.6).then_some(height));
        }
    }
    // Only the honest peer remains, and the operator undoes the commits of other chains.
    for (index, branch) in model.branches.iter_mut().enumerate() {
        (branch.is_up, branch.serves_bodies) = (index == 0, true);
    }
    let mut heights = 0..=node.storage().get_commit_state().released.height;
    let wrong_height = heights.find(|it| !model.branches[0].has_block(read_block(&node, *it)));
    node = model.restart_node(node, wrong_height.map(|height| height - 1));
    // A heavier chain that was never shown invalid needs a checkpoint (bug 510).
    // So may a rival or a source's tip that only shares the rejected block (bug 519).
    let invalid_blocks =
        Vec::from_iter(model.branches.iter().filter_map(Branch::get_invalid_block));
    let has_shared_block = BTreeSet::from_iter(&invalid_blocks).len() < invalid_blocks.len();
    if (has_shared_block && avoids_bug_519)
        || model.unrejected.iter().any(|it| model.branches[*it].get_tip_height() > HONEST_HEIGHT)
    {
        let block = model.branches[0].get_block(HONEST_HEIGHT - DEPTH);
        model.anchor.checkpoints.insert(block.height, block.hash);
        node = model.restart_node(node, None);
    }
    let is_stalled = !model.has_honest_tip(&mut node);
    let reason = node.get_status(model.read_clocks()).stall_reason;
    model
        .violation
        .or(is_stalled.then(|| format!("no progress beside the honest peer: {reason:?}")))
}

/// No commit may be lighter than a verified, valid chain, and the honest peer must restore progress.
fn check_seeds(kind: NodeKind) {
    let seed_count = std::env::var("CHAINSYNC_FORK_SEEDS").map_or(300, |it| it.parse().unwrap());
    let seeds = (0..seed_count).chain(REGRESSION_SEEDS);
    let avoids_bug_519 = matches!(kind, NodeKind::Signer | NodeKind::Sidecar);
    let violations = Vec::from_iter(
        seeds.filter_map(|it| Some(format!("seed {it}: {}", run_seed(it, kind, avoids_bug_519)?))),
    );
    assert!(violations.is_empty(), "{} of {seed_count} seeds: {violations:#?}", violations.len());
}

#[test]
fn plain_node_forgets_no_verified_chain() {
    check_seeds(NodeKind::Plain);
}

#[test]
fn node_with_a_small_spool_quota_forgets_no_verified_chain() {
    check_seeds(NodeKind::SmallQuota);
}

#[test]
fn signer_forgets_no_verified_chain() {
    check_seeds(NodeKind::Signer);
}

#[test]
fn sidecar_forgets_no_verified_chain() {
    check_seeds(NodeKind::Sidecar);
}

#[test]
fn node_among_subforks_forgets_no_verified_chain() {
    check_seeds(NodeKind::WithSubforks);
}

#[test]
fn rejection_ends_the_tip_of_a_source_that_shares_the_invalid_block() {
    assert_eq!(run_seed(1066, NodeKind::Signer, false), None);
}
