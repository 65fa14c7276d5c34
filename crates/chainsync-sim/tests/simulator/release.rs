//! Forks, checkpoints and restarts while the executor is far behind the download.

use chainsync_sim::{Fault, NodeFault};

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
