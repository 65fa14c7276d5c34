//! The node's clock is 420 s slow on a chain of 1 s blocks, with honest peers connected.

use chainsync_core::SyncState;
use chainsync_sim::{Fault, NodeFault};

use crate::fixture::{Fixture, MAJORITY_MODES};

const CHAIN: &str = "blocks = 3000, target_interval = '1s', block_interval = '1s', \
    growth_duration = '70s', body_size = { distribution = 'fixed', mean = '300B' }";
const HONEST: &str = "count = 5, behavior = 'honest'";
const NODE: &str = "anchor_height = 1000";

/// Runs for 40 s with the slow clock, and then to the tip with a correct one. Returns the height
/// that was committed before. The simulator fails on a forged commit.
fn run_with_slow_clock(groups: &[&str]) -> u64 {
    let mut fixture =
        Fixture::with_setup(CHAIN, NODE, groups, |setup| setup.nodes[0].0.clock_offset = -420);
    for _ in 0..400 {
        fixture.run_for(0.1);
        assert_ne!(fixture.status().state, SyncState::Synced, "{:?}", fixture.status());
    }
    assert_eq!(fixture.get_stall_code(), Some("clock_behind"));
    let committed_height = fixture.status().committed.height;
    fixture.apply_node_fault(NodeFault::SetClockOffset(0));
    fixture.run_to_tip();
    committed_height
}

/// The fork has a third of the honest work above their common block. Up to the clock it is no
/// lighter, and it arrives first.
#[test]
fn headers_ahead_of_the_clock_count_against_a_lighter_fork() {
    let liar = "behavior = 'fork', fork_height = 2450, fork_blocks = 190, bandwidth = '100MB/s'";
    let honest = format!("{HONEST}, total_bandwidth = '1MB/s'");
    assert_eq!(run_with_slow_clock(&[&honest, liar]), 2450);
}

#[test]
fn blocks_are_committed_as_the_clock_reaches_their_confirmations() {
    let height = run_with_slow_clock(&[HONEST]);
    assert!((2500..2540).contains(&height), "{height}");
}

/// The clock is right, and the liar's chain is heavier only with its headers from the future.
#[test]
fn checkpoint_above_the_fork_ends_the_stall_of_a_heavier_future_chain() {
    let liar = "behavior = 'fork', fork_height = 2450, work_rate = 3.0, strategy = 'future'";
    let mut fixture = Fixture::new(CHAIN, NODE, &[HONEST, liar]);
    fixture.run_for(30.0);
    assert_eq!(fixture.get_stall_code(), Some("clock_behind"), "{:?}", fixture.status());
    assert_eq!(fixture.status().committed.height, 2450);
    let checkpoint = fixture.tree.honest_branches()[0].get_id(2451);
    fixture.apply_node_fault(NodeFault::AddCheckpoint(checkpoint));
    fixture.run_to_tip();
}

/// The honest peer is down by then, so only the node's own memory can stop the fork.
#[test]
fn heavier_future_chain_outlives_a_new_anchor_and_a_restart() {
    // With the wait, the honest blocks that the slow clock admits are still without a majority.
    let stall_codes = ["clock_behind", "header_unavailable"];
    for (set_mode, stall_code) in MAJORITY_MODES.into_iter().zip(stall_codes) {
        let groups = [
            "behavior = 'honest'",
            "behavior = 'fork', fork_height = 2450, fork_blocks = 190, bandwidth = '100MB/s'",
        ];
        for is_restart in [false, true] {
            let groups = [&format!("{}, bandwidth = '1MB/s'", groups[0]), groups[1]];
            let mut fixture = Fixture::with_setup(CHAIN, NODE, &groups, |setup| {
                set_mode(setup);
                setup.nodes[0].0.clock_offset = -420;
            });
            fixture.run_for(10.0);
            fixture.apply_fault(0, Fault::SetDown(true));
            if is_restart {
                fixture.apply_fault(fixture.node_host, Fault::SetDown(true));
                fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
            } else {
                let checkpoint = fixture.tree.honest_branches()[0].get_id(2000);
                fixture.apply_node_fault(NodeFault::AddCheckpoint(checkpoint));
            }
            fixture.run_for(35.0);
            assert_eq!(fixture.status().committed.height, 2450);
            fixture.apply_fault(0, Fault::SetDown(false));
            fixture.run_for(15.0);
            assert_eq!(fixture.get_stall_code(), Some(stall_code));
            fixture.apply_node_fault(NodeFault::SetClockOffset(0));
            fixture.run_to_tip();
        }
    }
}

/// Bug 5002. No rival is known before the restart.
#[test]
fn chain_ahead_of_the_clock_outlasts_a_restart() {
    let liar = "behavior = 'fork', fork_height = 2450, fork_blocks = 400";
    let mut fixture = Fixture::with_setup(CHAIN, NODE, &["behavior = 'honest'", liar], |setup| {
        setup.nodes[0].0.clock_offset = -540;
    });
    fixture.apply_fault(1, Fault::SetDown(true));
    fixture.run_for(10.0);
    fixture.apply_fault(0, Fault::SetDown(true));
    fixture.apply_fault(fixture.node_host, Fault::SetDown(true));
    fixture.apply_node_fault(NodeFault::SetClockOffset(0));
    fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
    fixture.apply_fault(1, Fault::SetDown(false));
    fixture.run_for(40.0);
    assert!(fixture.status().committed.height <= 2450, "{:?}", fixture.status());
    assert_eq!(fixture.get_stall_code(), Some("header_unavailable"));
    fixture.apply_fault(0, Fault::SetDown(false));
    fixture.run_to_tip();
}

/// Here an offset of -60 s is the right time, at which only the first peer has the last headers.
#[test]
fn headers_that_a_fast_clock_accepted_stall_nothing_after_its_correction() {
    for (set_mode, seconds) in MAJORITY_MODES.into_iter().zip([15.0, 24.0]) {
        let chain = "blocks = 3000, target_interval = '1s', \
        body_size = { distribution = 'fixed', mean = '300B' }";
        let groups = ["behavior = 'honest'", "behavior = 'honest', last_height = 2940"];
        let mut fixture = Fixture::with_setup(chain, NODE, &groups, |setup| {
            set_mode(setup);
            setup.nodes[0].0.clock_offset = -60;
        });
        for offset in [0, -60] {
            fixture.run_for(3.0);
            fixture.apply_node_fault(NodeFault::SetClockOffset(offset));
        }
        assert_eq!(fixture.status().main_tip.height, 3000);
        fixture.apply_fault(0, Fault::SetDown(true));
        fixture.run_for(seconds);
        assert_eq!(fixture.status().state, SyncState::Synced, "{:?}", fixture.status());
    }
}

/// The node cannot tell this from a slow clock of its own, so it stalls.
#[test]
#[should_panic(expected = "bug 510")]
fn heavier_future_chain_of_a_liar_does_not_stop_commits() {
    let liar = "behavior = 'fork', fork_height = 2450, work_rate = 3.0, strategy = 'future'";
    let mut fixture = Fixture::new(CHAIN, NODE, &[HONEST, liar]);
    fixture.run_to_height(2450);
    fixture.run_for(30.0);
    assert!(fixture.status().committed.height > 2450, "bug 510: no commit for 30 s");
}

/// At the restart, too little of the fork is in the present for the limit to reach it.
#[test]
fn heavier_future_chain_that_forks_above_the_limit_outlives_a_restart() {
    let groups = [
        "behavior = 'honest', bandwidth = '1MB/s'",
        "behavior = 'fork', fork_height = 2550, fork_blocks = 130",
    ];
    let mut fixture =
        Fixture::with_setup(CHAIN, NODE, &groups, |setup| setup.nodes[0].0.clock_offset = -420);
    fixture.run_for(10.0);
    assert!(fixture.status().commit_limit < 2550);
    fixture.apply_fault(0, Fault::SetDown(true));
    fixture.apply_fault(fixture.node_host, Fault::SetDown(true));
    fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
    fixture.run_for(120.0);
    assert_eq!(fixture.get_stall_code(), Some("header_unavailable"));
}

#[test]
fn stored_future_chain_does_not_stop_the_commits_below_its_fork() {
    let groups =
        ["behavior = 'fork', fork_height = 2450, work_rate = 3.0, strategy = 'future'", HONEST];
    let mut fixture =
        Fixture::new(CHAIN, "anchor_height = 1000, execution_rate = '30kB/s'", &groups);
    fixture.run_to_height(800);
    fixture.apply_fault(0, Fault::SetDown(true));
    fixture.apply_fault(fixture.node_host, Fault::SetDown(true));
    fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
    fixture.run_to_height(2450);
    fixture.run_for(10.0);
    assert_eq!(fixture.status().committed.height, 2450);
}
