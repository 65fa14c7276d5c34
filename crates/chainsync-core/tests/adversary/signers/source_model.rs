//! Compares a signer with a model of its sources, over random sequences of outages, reorgs, reloads
//! and restarts. `SOURCE_MODEL_SEEDS=100..5000` runs other seeds.

use std::cell::RefCell;

use chainsync_core::{LogId, Reload, Storage};

use super::*;
use crate::harness::{CONFIRMATION_DEPTH, read_seeds};

const SOURCE_COUNT: usize = 4;
const STEP_COUNT: usize = 30;
/// All chains share the blocks up to this height. No peer has a body, so every fork stays possible,
/// and the commit limit shows what the signer would commit.
const SHARED_HEIGHT: u64 = 60;
/// Exceeds the longest backoff of a dial, and a hold.
const CONVERGENCE_TIME: f64 = 100.0;

#[derive(Clone, Copy, Debug)]
enum Operation {
    ToggleOutage,
    Extend,
    Reorg,
    ToggleByReload,
    ToggleByRestart,
    Restart,
    /// A restart that loses the last headers of the main log.
    LoseHeaders,
}

struct Source {
    branch: Rc<RefCell<Rc<Branch>>>,
    is_up: bool,
    is_listed: bool,
    /// The heaviest of its chains that the signer has had as its own since the source was listed.
    confirmed: Option<Rc<Branch>>,
    /// Every chain that it has offered since then.
    offered: Vec<Rc<Branch>>,
    /// Until the first restart it is also in `peers`, and a listing adopts what that connection has verified.
    peer_branches: Option<Vec<Rc<Branch>>>,
}

struct Model {
    harness: Harness,
    sources: Vec<Source>,
    rng: SmallRng,
    /// The seed and the operations so far.
    trace: Vec<String>,
}

fn has_block(branch: &Branch, block: BlockId) -> bool {
    branch.hashes.get(block.height as usize) == Some(&block.hash)
}

impl Model {
    fn new(seed: u64) -> Self {
        let shared = Branch::new(SHARED_HEIGHT);
        let sources = Vec::from_iter((0..SOURCE_COUNT).map(|index| Source {
            branch: Rc::new(RefCell::new(shared.clone())),
            is_up: true,
            is_listed: index == 0,
            confirmed: None,
            offered: Vec::new(),
            peer_branches: Some(Vec::new()),
        }));
        let servers = sources.iter().map(|source| {
            let branch = source.branch.clone();
            Server::new(&shared, 1e8).with_script(move |_, request| match *request {
                Message::GetBodies { id, .. } => vec![(0.0, Reply::Message(Message::NotFound(id)))],
                _ => vec![(0.0, build_reply(&branch.borrow(), request))],
            })
        });
        let settings = Settings { is_native: seed.is_multiple_of(2), ..create_signer_settings() };
        let harness = start_with_servers(&shared, servers.collect(), settings);
        let (rng, trace) = (SmallRng::seed_from_u64(seed), vec![format!("seed {seed}")]);
        let mut model = Self { harness, sources, rng, trace };
        model.record_offers();
        model
    }

    fn list_source_items(&self) -> Vec<String> {
        let indexes = (0..SOURCE_COUNT).filter(|index| self.sources[*index].is_listed);
        indexes.map(|index| format!("192.0.2.255:{index}")).collect()
    }

    fn restart_node(&mut self, lost_count: u64) {
        let (anchor, sources) =
            (self.harness.coordinator.anchor().clone(), self.list_source_items());
        let height = self.harness.get_status().main_tip.height.saturating_sub(lost_count);
        let config = Config { anchor, sources, ..create_signer_settings().config };
        self.harness.restart_node(config, height + 1);
        self.sources.iter_mut().for_each(|source| source.peer_branches = None);
    }

    /// Lists or removes the source at `index`. The last one is replaced by the next.
    fn toggle_listing(&mut self, index: usize) {
        let source = &mut self.sources[index];
        (source.is_listed, source.confirmed, source.offered) =
            (!source.is_listed, None, Vec::new());
        if source.is_listed {
            source.offered = source.peer_branches.clone().unwrap_or_default();
        }
        if self.list_source_items().is_empty() {
            self.toggle_listing((index + 1) % SOURCE_COUNT);
        }
    }

    fn set_branch(&mut self, index: usize, branch: Rc<Branch>) {
        let claim = branch.create_claim();
        self.sources[index].peer_branches.iter_mut().for_each(|it| it.push(branch.clone()));
        self.sources[index].branch.replace(branch);
        self.harness.servers[index].claim = claim;
        self.harness.send_message(index, Message::Claim(claim));
    }

    fn apply_operation(&mut self, operation: Operation, index: usize) {
        match operation {
            Operation::ToggleOutage => {
                self.sources[index].is_up ^= true;
                self.harness.servers[index].round_trip = match self.sources[index].is_up {
                    true => self.rng.random_range(0.02..0.5),
                    false => f64::INFINITY,
                };
                self.harness.close_connections(index);
            }
            Operation::Extend | Operation::Reorg => {
                let base =
                    self.sources[self.rng.random_range(0..SOURCE_COUNT)].branch.borrow().clone();
                let fork_height = match operation {
                    Operation::Extend => base.get_tip_height(),
                    _ => self.rng.random_range(SHARED_HEIGHT..=base.get_tip_height()),
                };
                let tip_height = fork_height + self.rng.random_range(0..25);
                self.set_branch(
                    index,
                    base.create_fork(fork_height, tip_height, 1, self.trace.len() as u64),
                );
            }
            Operation::ToggleByReload => {
                self.toggle_listing(index);
                let event = Event::from(Reload::from_sources(self.list_source_items()));
                self.harness.coordinator.handle_event(self.harness.read_clocks(), event).unwrap();
                // A source that is listed again before the next commit record was never removed.
                self.harness.run_for(0.05);
            }
            Operation::ToggleByRestart => {
                self.toggle_listing(index);
                self.restart_node(0);
                self.harness.run_for(0.05);
            }
            Operation::Restart => self.restart_node(0),
            Operation::LoseHeaders => {
                let lost_count = self.rng.random_range(1..20);
                self.restart_node(lost_count);
            }
        }
        self.record_offers();
    }

    fn record_offers(&mut self) {
        for source in self.sources.iter_mut().filter(|it| it.is_up && it.is_listed) {
            source.offered.push(source.branch.borrow().clone());
        }
    }

    fn read_main_block(&self, height: u64) -> BlockId {
        let records = self.harness.coordinator.storage().read_headers(LogId::MAIN, height, 1);
        BlockId { height, hash: records.unwrap().get(0).hash }
    }

    #[track_caller]
    fn assert_invariant(&self, is_met: bool, violation: &str) {
        let Self { harness, trace, .. } = self;
        assert!(is_met, "{violation}: {trace:#?} {:?} {:?}", harness.get_status(), harness.record);
    }

    /// Every header has the same work, so heights stand for work.
    fn check_safety(&self) {
        let status = self.harness.get_status();
        let offered = || self.sources.iter().flat_map(|source| &source.offered);
        let is_offered = |block: BlockId| {
            block.height <= SHARED_HEIGHT || offered().any(|branch| has_block(branch, block))
        };
        self.assert_invariant(is_offered(status.offered_tip), "no listed source has had the tip");
        if status.commit_limit <= SHARED_HEIGHT {
            return;
        }
        let limit = self.read_main_block(status.commit_limit);
        let confirmed = self.sources.iter().filter_map(|source| source.confirmed.as_ref());
        let min_height = confirmed
            .filter(|branch| !has_block(branch, limit))
            .map(|branch| branch.get_tip_height())
            .fold(limit.height + CONFIRMATION_DEPTH, u64::max);
        self.assert_invariant(
            offered().any(|it| has_block(it, limit) && it.get_tip_height() >= min_height),
            "the commit limit lacks depth, or is on a lighter chain than that of a listed source",
        );
    }

    /// The signer has the heaviest chain of a connected source, unless a listed one had a heavier one.
    fn check_convergence(&mut self) {
        let status = self.harness.get_status();
        let connected = self.sources.iter().filter(|it| it.is_up && it.is_listed);
        let expected_height = connected.map(|it| it.branch.borrow().get_tip_height()).max();
        let offered = self.sources.iter().flat_map(|source| &source.offered);
        let max_height = offered.map(|branch| branch.get_tip_height()).max();
        if let Some(height) = expected_height.filter(|_| expected_height == max_height) {
            self.assert_invariant(
                (status.offered_tip.height, status.commit_limit)
                    == (height, height - CONFIRMATION_DEPTH),
                "the signer does not follow its heaviest source",
            );
            let is_tip = |it: &Source| {
                it.is_up && it.is_listed && has_block(&it.branch.borrow(), status.offered_tip)
            };
            self.assert_invariant(
                status.main_tip == status.offered_tip || !self.sources.iter().any(is_tip),
                "the main log keeps the headers of a removed source",
            );
        }
        for source in self.sources.iter_mut().filter(|it| it.is_up && it.is_listed) {
            let branch = source.branch.borrow().clone();
            let confirmed_height = source.confirmed.as_ref().map(|it| it.get_tip_height());
            if branch.hashes.last() == Some(&status.main_tip.hash)
                && Some(status.main_tip.height) > confirmed_height
            {
                source.confirmed = Some(branch);
            }
        }
    }

    fn run_step(&mut self) {
        use Operation::*;
        let operations = [
            ToggleOutage,
            ToggleOutage,
            Extend,
            Extend,
            Reorg,
            Reorg,
            ToggleByReload,
            ToggleByReload,
            ToggleByRestart,
            Restart,
            LoseHeaders,
        ];
        let operation = operations[self.rng.random_range(0..operations.len())];
        let index = self.rng.random_range(0..SOURCE_COUNT);
        let duration = match self.rng.random_bool(0.5) {
            true => CONVERGENCE_TIME,
            false => self.rng.random_range(0.0..1.0),
        };
        self.apply_operation(operation, index);
        let states = self
            .sources
            .iter()
            .map(|it| (it.is_listed, it.is_up, it.branch.borrow().get_tip_height()));
        self.trace
            .push(format!("{operation:?} {index}, {duration:.2} s: {:?}", Vec::from_iter(states)));
        for _ in 0..(duration / 0.05) as usize {
            self.harness.run_for(0.05);
            self.check_safety();
        }
        if duration == CONVERGENCE_TIME {
            self.check_convergence();
        }
    }
}

#[test]
fn signer_agrees_with_the_model_of_its_sources() {
    for seed in read_seeds("SOURCE_MODEL_SEEDS", 0..12) {
        let mut model = Model::new(seed);
        (0..STEP_COUNT).for_each(|_| model.run_step());
    }
}
