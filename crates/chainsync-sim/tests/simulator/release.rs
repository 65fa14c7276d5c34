//! Forks, checkpoints and restarts while the executor is far behind the download.

use std::time::Duration;

use chainsync_sim::{Fault, NodeFault};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{Fixture, PROTOCOLS, describe_chain};

const HONEST: &str = "behavior = 'honest'";

/// Returns a node that has staged 300 blocks and executes 10 a second. The planned reorg replaces
/// those above height 200.
fn start_lagging_node(protocol: &str) -> Fixture {
    let reorg = "{ at = '0s', action = 'reorg', target = 'group0', depth = 100 }";
    let (chain, node) = (describe_chain(protocol, 300, "1kB"), "execution_rate = '10kB/s'");
    let mut fixture = Fixture::with_events(&chain, node, &[HONEST], reorg, |_| {});
    fixture.run_to_height(30);
    assert_eq!((fixture.status().commit_limit, fixture.status().downloaded_height), (290, 300));
    fixture
}

#[track_caller]
fn assert_commits_new_branch(fixture: &mut Fixture) {
    fixture.run_to_height(290);
    assert_eq!(fixture.status().main_tip, fixture.tree.honest_branches()[1].get_id(301));
    fixture.run_to_height(291);
}

#[test]
fn heavier_chain_replaces_the_blocks_that_a_slow_executor_has_not_reached() {
    for protocol in PROTOCOLS {
        let mut fixture = start_lagging_node(protocol);
        fixture.apply_fault(0, Fault::SetReorgCount(1));
        for _ in 0..200 {
            fixture.run_for(0.01);
            assert_eq!(fixture.get_stall_code(), None);
        }
        assert_commits_new_branch(&mut fixture);
    }
}

#[test]
fn heavier_chain_replaces_released_blocks_that_the_executor_has_not_persisted() {
    for (stop, resume) in [
        (NodeFault::SetExecutionRate(0.0), NodeFault::SetExecutionRate(1e6)),
        (NodeFault::SetExecutorDown(true), NodeFault::SetExecutorDown(false)),
    ] {
        let mut fixture = start_lagging_node("native");
        fixture.run_to_height(196);
        fixture.apply_node_fault(stop);
        fixture.apply_fault(0, Fault::SetReorgCount(1));
        fixture.run_for(5.0);
        fixture.apply_node_fault(resume);
        assert_commits_new_branch(&mut fixture);
    }
}

#[test]
fn checkpoint_above_the_committed_height_replaces_staged_and_released_blocks() {
    for (executed_height, checkpoint_height) in [(30, 250), (196, 250), (196, 202)] {
        let mut fixture = start_lagging_node("native");
        fixture.run_to_height(executed_height);
        let checkpoint = fixture.tree.honest_branches()[1].get_id(checkpoint_height);
        fixture.apply_node_fault(NodeFault::AddCheckpoint(checkpoint));
        fixture.run_for(25.0);
        assert!(fixture.status().committed.height <= 200, "{:?}", fixture.status());
        fixture.apply_fault(0, Fault::SetReorgCount(1));
        assert_commits_new_branch(&mut fixture);
    }
}

/// Returns whether the node switched to the heavier chain, which arrives near the executor's position.
fn run_lagging_seed(seed: u64) -> bool {
    let mut rng = SmallRng::seed_from_u64(seed);
    let reorg = "{ at = '0s', action = 'reorg', target = 'group0', depth = 100 }";
    let chain = describe_chain(PROTOCOLS[seed as usize % 2], 300, "1kB");
    let commit_latency = rng.random_range(0.001..0.3);
    let mut fixture = Fixture::with_events(&chain, "", &[HONEST], reorg, |setup| {
        let settings = &mut setup.nodes[0].0;
        settings.execution_rate = rng.random_range(1e4..5e4);
        settings.persist_interval = Duration::from_secs_f64(rng.random_range(0.001..2.0));
        settings.commit_latency = Duration::from_secs_f64(commit_latency);
        settings.config.retain_blocks = rng.random_bool(0.5).then_some(10);
    });
    fixture.run_to_height(rng.random_range(170..200));
    fixture.world.nodes_mut()[0].set_due_height(0);
    fixture.apply_fault(0, Fault::SetReorgCount(1));
    while fixture.status().header_height < 301 {
        assert!(fixture.world.now() < Duration::from_secs(100), "seed {seed}");
        fixture.run_for(0.01);
    }
    // The record that is being written cannot be recalled.
    fixture.run_for(commit_latency + 0.03);
    let max_height = fixture.status().committed.height.max(200);
    for _ in 0..20 {
        let (host, fault_index) = (fixture.node_host, rng.random_range(0..8));
        let faults = match fault_index {
            0 => vec![Fault::CutPower, Fault::SetDown(false)],
            1 => vec![Fault::SetDown(true), Fault::SetDown(false)],
            2 => [true, false].map(|it| Fault::Node(NodeFault::SetExecutorDown(it))).into(),
            _ => Vec::new(),
        };
        faults.into_iter().for_each(|fault| fixture.apply_fault(host, fault));
        fixture.run_for(rng.random_range(0.01..0.5));
    }
    fixture.run_for(45.0);
    let committed = fixture.status().committed;
    let has_switched = committed == fixture.tree.honest_branches()[1].get_id(291);
    let has_stopped =
        committed.height <= max_height && fixture.get_stall_code() == Some("deep_fork");
    assert!(has_switched || has_stopped, "seed {seed}: {:?}", fixture.status());
    has_switched
}

#[test]
fn lagging_executor_under_random_faults_commits_no_block_of_a_known_lighter_chain() {
    let switch_count = (0..100).filter(|seed| run_lagging_seed(*seed)).count();
    assert!((30..100).contains(&switch_count), "{switch_count} seeds switched");
}
