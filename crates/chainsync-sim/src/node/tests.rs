//! Makes the rules fire that need a running node: each test breaks a node that was correct.

use std::time::Duration;

use chainsync_core::{BlockHash, BlockId, Event, Now};
use chainsync_testbed::scenario::Plan;

use super::{NodeFault, State};
use crate::chaos::catch_panic;
use crate::check::Verdict;
use crate::scenario::create_setup;
use crate::{Fault, Rule, Setup, World};

const SCENARIO: &str = "
    peers = [{ behavior = 'honest' }]
    [chain]
    blocks = 40
    confirmation_depth = 10
    body_size = { distribution = 'fixed', mean = '1kB' }
";
const NODE_HOST: usize = 1;
const STEP: Duration = Duration::from_millis(1);
const SYNC_DURATION: Duration = Duration::from_secs(5);

fn build_setup() -> Setup {
    let plan = Plan::new(toml::from_str(SCENARIO).unwrap()).unwrap();
    create_setup(&plan, STEP).unwrap()
}

/// Returns a world whose node has just reported its last commit.
fn build_synced_world() -> World {
    let mut world = World::new(Setup { checks_every_step: true, ..build_setup() });
    while world.nodes()[0].get_committed().height < 30 {
        assert!(world.now() < SYNC_DURATION, "{:?}", world.nodes()[0].status());
        world.run_until(world.now() + STEP).unwrap();
    }
    world
}

/// Sends a rejection of a block above the main tip.
fn reject_unknown_block(world: &mut World) {
    let now = Now { monotonic: world.now(), unix_seconds: 0 };
    let State::Running(process) = &mut world.nodes_mut()[0].state else { panic!("not running") };
    let block = BlockId { height: 1000, hash: BlockHash::default() };
    let event = Event::ExecutionRejected { block, reason: "injected verdict".into() };
    process.coordinator.handle_event(now, event).unwrap();
}

#[track_caller]
fn assert_fires(verdict: Verdict, expected_rule: Rule, expected_evidence: &str) {
    let violation = verdict.unwrap_err();
    assert_eq!(violation.rule, expected_rule, "{violation}");
    assert!(violation.evidence.contains(expected_evidence), "{violation}");
}

#[test]
fn rejection_of_an_unknown_block_breaks_no_invariant() {
    let mut world = build_synced_world();
    reject_unknown_block(&mut world);
    world.run_until(2 * SYNC_DURATION).unwrap();
    assert_eq!(world.nodes()[0].status().unwrap().invalid_blocks, []);
}

#[test]
fn irreversible_height_below_the_committed_one_breaks_an_invariant() {
    let mut world = build_synced_world();
    let State::Running(process) = &mut world.nodes_mut()[0].state else { panic!("not running") };
    process.coordinator.corrupt_irreversible_height(29);
    assert_fires(world.run_until(2 * SYNC_DURATION), Rule::Invariant, "out of order");
}

#[test]
fn refusal_to_start_breaks_the_contract() {
    let mut setup = build_setup();
    let settings = &mut setup.nodes[0].0;
    settings.memory_budget = settings.compute_minimum_budget(&*setup.tree.rules().chain) / 2;
    assert_fires(World::new(setup).run_until(SYNC_DURATION), Rule::Contract, "budget");
}

#[test]
fn executor_stall_without_an_invalid_branch_breaks_the_contract() {
    let mut world = build_synced_world();
    world.apply_fault(NODE_HOST, Fault::Node(NodeFault::Wipe { keeps_executor: true })).unwrap();
    world.nodes_mut()[0].machine.position.durable.hash = BlockHash::default();
    assert_fires(world.run_until(2 * SYNC_DURATION), Rule::Contract, "the node stalls");
}

/// The first release is interrupted. The only peer is up or down at the restart.
#[test]
fn restart_on_a_release_without_bodies_fetches_them_again() {
    for is_peer_down in [false, true] {
        let mut setup = Setup { checks_every_step: true, ..build_setup() };
        setup.nodes[0].0.commit_latency = 10 * STEP;
        let mut world = World::new(setup);
        let released_height = loop {
            assert!(world.now() < SYNC_DURATION, "no block is released");
            world.run_until(world.now() + STEP).unwrap();
            if let Some(height) = world.nodes_mut()[0].store_mut().commit_release_without_bodies() {
                break height;
            }
        };
        world.apply_fault(NODE_HOST, Fault::CutPower).unwrap();
        world.apply_fault(0, Fault::SetDown(is_peer_down)).unwrap();
        world.apply_fault(NODE_HOST, Fault::SetDown(false)).unwrap();
        let state = world.nodes_mut()[0].store_mut().commit_state();
        assert_eq!((state.committed.height, state.released.height), (0, released_height));
        world.run_until(2 * SYNC_DURATION).unwrap();
        assert_eq!(world.nodes()[0].get_committed().height, if is_peer_down { 0 } else { 30 });
        world.apply_fault(0, Fault::SetDown(false)).unwrap();
        world.run_until(6 * SYNC_DURATION).unwrap();
        assert_eq!(world.nodes()[0].get_committed().height, 30);
    }
}

#[test]
fn panic_is_a_violation_with_its_message() {
    let mut world = build_synced_world();
    catch_panic(|| world.run_until(2 * SYNC_DURATION)).unwrap();
    assert_fires(catch_panic(|| panic!("static message")), Rule::Panic, "static message");
    let verdict = catch_panic(|| world.apply_fault(NODE_HOST + 1, Fault::CutPower));
    assert_fires(verdict, Rule::Panic, "index out of bounds");
}
