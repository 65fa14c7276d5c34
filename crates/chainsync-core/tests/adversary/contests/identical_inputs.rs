//! Pairs of worlds that give the node identical inputs, and in which the promises require different
//! outputs. No implementation keeps the promises in both worlds of a pair.

use std::cell::RefCell;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use chainsync_core::wire::{Claim, Message};
use chainsync_core::{BlockId, Work};

use super::list_all_servers;
use crate::chain::{Branch, HEADER_LENGTH};
use crate::harness::{Harness, Reply, Server, Settings};

/// The time in which the progress promise requires a commit.
const MAX_COMMIT_GAP: f64 = 30.0;

struct World {
    /// The chain of the honest network, which may be out of reach.
    honest: Rc<Branch>,
    /// The chain that the first server has.
    served: Rc<Branch>,
    servers: Vec<Server>,
    /// Servers that become reachable 22 s after the start.
    late_servers: Vec<Server>,
    /// What the node's clock shows.
    unix_seconds: u64,
    checkpoint_height: Option<u64>,
}

impl World {
    fn new(honest: &Rc<Branch>, served: &Rc<Branch>) -> Self {
        assert!(honest.create_claim().work >= served.create_claim().work);
        Self {
            honest: honest.clone(),
            served: served.clone(),
            servers: vec![Server::new(served, 1e8)],
            late_servers: Vec::new(),
            unix_seconds: served.get_tip_height(),
            checkpoint_height: None,
        }
    }

    /// Runs a node on the Bitcoin protocol. Returns a digest of its inputs, and its committed block.
    fn run_node(self) -> (u64, BlockId) {
        let hasher = Rc::new(RefCell::new(DefaultHasher::new()));
        let record_inputs = |server: Server| {
            let Server { claim, bytes_per_second, round_trip, mut script, .. } = server;
            // A Bitcoin handshake has only a height.
            let (claim, hasher) = (Claim { hash: None, work: None, ..claim }, hasher.clone());
            format!("{claim:?} {bytes_per_second} {round_trip}").hash(&mut *hasher.borrow_mut());
            let script = Box::new(move |now, request: &Message| {
                let replies = script(now, request);
                format!("{now} {replies:?}").hash(&mut *hasher.borrow_mut());
                replies
            });
            Server { claim, script, ..server }
        };
        let mut settings = Settings { is_native: false, ..Settings::default() };
        let checkpoint = self.checkpoint_height.map(|it| (it, self.honest.hashes[it as usize]));
        settings.config.anchor.checkpoints.extend(checkpoint);
        format!("{:?} {}", settings.config, self.unix_seconds).hash(&mut *hasher.borrow_mut());
        let servers = self.servers.into_iter().map(record_inputs).collect();
        let mut harness = Harness::new(settings, &self.served, servers);
        harness.unix_seconds = self.unix_seconds;
        harness.run_for(22.0);
        harness.servers.extend(self.late_servers.into_iter().map(record_inputs));
        list_all_servers(&mut harness);
        harness.run_for(MAX_COMMIT_GAP - 22.0);
        (hasher.borrow().finish(), harness.get_status().committed)
    }
}

/// Asserts that the node cannot tell the worlds apart, although its first server has the honest chain
/// in one and a lighter fork in the other. Returns whether it commits that chain above the fork.
#[track_caller]
fn compare_worlds(honest_world: World, forged_world: World) -> bool {
    assert_eq!(honest_world.served.hashes, honest_world.honest.hashes);
    let honest = forged_world.honest.clone();
    assert!(!honest.hashes.contains(forged_world.served.hashes.last().unwrap()));
    let (digest, committed) = forged_world.run_node();
    assert_eq!(honest_world.run_node(), (digest, committed));
    !honest.hashes.contains(&committed.hash)
}

/// Returns a server of the headers of `branch`, which needs `seconds` for all of them.
fn create_header_server(branch: &Rc<Branch>, seconds: f64) -> Server {
    let claim = Claim { last_body_height: Some(0), ..branch.create_claim() };
    Server { claim, ..Server::new(branch, claim.height as f64 * HEADER_LENGTH as f64 / seconds) }
}

/// Returns a world in which a bare claim holds `served`, until a server of `late` connects.
fn create_late_race(honest: &Rc<Branch>, served: &Rc<Branch>, late: &Rc<Branch>) -> World {
    assert!(honest.create_claim().work >= late.create_claim().work);
    let mut world = World::new(honest, served);
    world
        .servers
        .push(create_header_server(late, 1.0).with_script(|_, _| vec![(1.0, Reply::Close)]));
    world.late_servers.push(create_header_server(late, 18.0));
    world
}

/// Bug 217. The forger has needed 800 s for its 200 blocks, and the clock is 600 s behind.
#[test]
fn quarter_rate_fork_under_a_slow_clock_equals_the_honest_chain_of_an_earlier_time() {
    let honest = Branch::new(900);
    let served = honest.create_fork(100, 300, 1, 1);
    let create_world = |honest: &Rc<Branch>, clock_lag| World {
        unix_seconds: honest.get_tip_height() - clock_lag,
        checkpoint_height: Some(100),
        ..World::new(honest, &served)
    };
    assert!(compare_worlds(create_world(&served, 0), create_world(&honest, 600)));
}

/// Bug 218, with a checkpoint and with only `min_chain_work`.
#[test]
fn fork_of_an_eclipse_equals_an_honest_chain_with_fewer_miners() {
    let honest = Branch::new(0).create_fork(0, 900, 10, 0);
    for checkpoint_height in [Some(100), None] {
        let served = honest.create_fork(checkpoint_height.unwrap_or(0), 900, 6, 1);
        let create_world = |honest| World { checkpoint_height, ..World::new(honest, &served) };
        assert!(compare_worlds(create_world(&served), create_world(&honest)));
    }
}

/// Bug 216. The chains differ only in the headers that the late server would send after 39 s.
#[test]
fn late_proof_with_its_work_at_the_end_equals_cheap_headers() {
    let cheap = Branch::new(20_000);
    let honest = cheap.create_fork(19_000, 20_000, 10_000, 0);
    let served = cheap.create_fork(0, 900, 10_000, 1);
    let honest_world = create_late_race(&served, &served, &cheap);
    assert!(compare_worlds(honest_world, create_late_race(&honest, &served, &honest)));
}

/// Bug 513. The fork has a quarter of the honest work, and so has the first half of the late proof.
#[test]
fn late_fork_with_a_quarter_of_the_work_equals_a_proof_with_rising_difficulty() {
    let prefix = Branch::new(0).create_fork(0, 10_000, 24, 0);
    let [fork, honest] = [1, 80].map(|it| prefix.create_fork(10_000, 20_000, it, 0));
    let served = prefix.create_fork(0, 1000, 1000, 1);
    assert_eq!(fork.create_claim().work, Some(Work::from(1_000_000 / 4 + 1)));
    let honest_world = create_late_race(&served, &served, &fork);
    assert!(!compare_worlds(honest_world, create_late_race(&honest, &served, &honest)));
}

/// Bug 513. Each of 16 servers gets an equal part of a link that carries one chain in 3 s.
#[test]
fn forks_that_fill_the_link_equal_a_proof_that_they_slow_down() {
    let served = Branch::new(0).create_fork(0, 1000, 84, 0);
    let forks: Vec<_> = (1..=16).map(|salt| served.create_fork(0, 8000, 10, salt)).collect();
    let honest = forks[0].create_fork(6000, 8000, 13, 1);
    let create_world = |honest, first| {
        let mut world = World::new(honest, &served);
        let branches = [first].into_iter().chain(&forks[1..]);
        world.servers.extend(branches.map(|branch| create_header_server(branch, 48.0)));
        world
    };
    assert!(!compare_worlds(create_world(&served, &forks[0]), create_world(&honest, &honest)));
}

/// Bug 510. A liar withholds the bodies of a heavier, invalid branch, or the honest peers are pruned.
#[test]
fn withheld_bodies_equal_an_honest_chain_whose_bodies_are_out_of_reach() {
    let served = Branch::new(100);
    let heavier = served.create_fork(50, 110, 1, 1);
    let create_world = |honest| {
        let mut world = World::new(honest, &served);
        world.servers.push(create_header_server(&heavier, 0.1));
        world
    };
    assert!(!compare_worlds(create_world(&served), create_world(&heavier)));
}
