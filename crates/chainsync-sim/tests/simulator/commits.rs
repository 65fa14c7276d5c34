//! Commits at the edges of the commit limit: ties, reorgs, new anchors and a fast tip.

use std::time::Duration;

use chainsync_core::SyncState;
use chainsync_sim::{Fault, NodeFault};

use crate::fixture::{Fixture, MAJORITY_MODES, PROTOCOLS, describe_chain};

const HONEST: &str = "behavior = 'honest'";

/// The node has committed height 80 of an honest prefix when a branch of 100 blocks forks below that.
#[test]
fn honest_chain_of_equal_work_ends_a_deep_fork() {
    for protocol in PROTOCOLS {
        let groups = [
            "behavior = 'honest', last_height = 90, count = 3",
            "behavior = 'invalid-block', fork_height = 50, fork_blocks = 50, start_at = '5s'",
            "behavior = 'honest', start_at = '100s'",
        ];
        let mut fixture =
            Fixture::new(&describe_chain(protocol, 100, "1kB"), "anchor_height = 20", &groups);
        fixture.run_for(100.0);
        assert_eq!(fixture.get_stall_code(), Some("deep_fork"));
        fixture.run_to_tip();
    }
}

#[test]
fn run_that_a_reorg_splits_still_counts_against_the_staging_quota() {
    let chain = "blocks = 300, body_size = { distribution = 'lognormal', mean = '20kB' }";
    let reorg = "{ at = '0s', action = 'reorg', target = 'group0', depth = 93 }";
    let mut fixture =
        Fixture::with_events(chain, "config.staging_quota = '1MB'", &[HONEST], reorg, |_| {});
    fixture.run_to_height(200);
    fixture.apply_node_fault(NodeFault::SetExecutionRate(0.0));
    fixture.run_for(3.0);
    assert!((220..290).contains(&fixture.status().downloaded_height), "{:?}", fixture.status());
    fixture.apply_fault(0, Fault::SetReorgCount(1));
    fixture.run_for(10.0);
    assert_eq!(fixture.status().main_tip, fixture.tree.honest_branches()[1].get_id(301));
    assert!((220..290).contains(&fixture.status().downloaded_height), "{:?}", fixture.status());
}

/// A heavier branch had confirmed the executor's block, and is gone when the store is wiped.
#[test]
fn executor_above_the_commit_limit_is_reported_and_a_checkpoint_attaches_it() {
    let groups = [HONEST, "behavior = 'invalid-block', fork_height = 100, fork_blocks = 5"];
    let mut fixture = Fixture::new(&describe_chain("native", 100, "1kB"), "", &groups);
    fixture.run_to_height(95);
    fixture.run_for(1.0);
    fixture.world.nodes_mut()[0].set_due_height(0);
    fixture.apply_fault(1, Fault::SetDown(true));
    fixture.apply_node_fault(NodeFault::Wipe { keeps_executor: true });
    fixture.run_for(25.0);
    assert_eq!(fixture.get_stall_code(), Some("executor"));
    fixture
        .apply_node_fault(NodeFault::AddCheckpoint(fixture.tree.honest_branches()[0].get_id(95)));
    fixture.run_to_height(95);
}

#[test]
fn released_block_that_a_new_checkpoint_excludes_is_replaced_after_it_fails() {
    let groups = [HONEST, "behavior = 'invalid-block', fork_height = 50, fork_blocks = 60"];
    let mut fixture =
        Fixture::new(&describe_chain("native", 100, "1kB"), "execution_rate = '0B/s'", &groups);
    // Without a majority, the invalid branch is released at the deadline.
    fixture.run_for(25.0);
    let checkpoint = fixture.tree.honest_branches()[0].get_id(60);
    assert_eq!((fixture.status().commit_limit, fixture.status().downloaded_height), (100, 110));
    fixture.apply_node_fault(NodeFault::AddCheckpoint(checkpoint));
    fixture.run_for(5.0);
    fixture.apply_node_fault(NodeFault::SetExecutionRate(1e6));
    fixture.run_to_tip();
}

/// New blocks arrive faster than one round trip, so the peer always has an unproven claim.
#[test]
fn peer_at_a_fast_growing_tip_is_asked_for_bodies() {
    for protocol in PROTOCOLS {
        let chain = describe_chain(protocol, 3000, "1kB");
        let chain = format!("{chain}, block_interval = '200ms', growth_duration = '60s'");
        let mut fixture = Fixture::with_setup(&chain, "", &[HONEST], |setup| {
            setup.peers[0].1.round_trip = Duration::from_millis(300);
        });
        assert!(fixture.run_to_height(2000) < 40.0);
        assert!(
            fixture.status().header_height
                < fixture.tree.compute_tip_height(0, fixture.world.now())
        );
    }
}

#[test]
fn overlapping_bare_claims_do_not_keep_a_node_from_being_synced() {
    for (set_mode, honest_count) in MAJORITY_MODES.into_iter().zip([1, 31]) {
        for protocol in PROTOCOLS {
            let describe_liar =
                |index| format!("behavior = 'fake-tip', start_at = '{}ms'", 700 * index);
            let liars: Vec<_> = (0..30).map(describe_liar).collect();
            let honest = format!("{HONEST}, count = {honest_count}");
            let groups: Vec<_> = liars.iter().chain([&honest]).map(String::as_str).collect();
            let mut fixture =
                Fixture::with_setup(&describe_chain(protocol, 100, "1kB"), "", &groups, set_mode);
            fixture.run_for(10.0);
            for _ in 0..50 {
                fixture.run_for(1.0);
                assert_eq!(fixture.status().state, SyncState::Synced);
            }
            let peers = fixture.world.get_peers(0);
            assert!(peers.iter().filter(|peer| peer.claimed_height >= 200).count() >= 10);
        }
    }
}

/// The cheap headers arrive at a byte rate at which honest ones would overtake the best chain.
#[test]
fn cheap_headers_do_not_hold_the_first_commit_beyond_the_promise() {
    let liars = "count = 4, behavior = 'low-work', fork_blocks = 9000, inflate_claim = true, bandwidth = '40kB/s'";
    let groups = ["behavior = 'honest', bandwidth = '17kB/s'", liars];
    let mut fixture = Fixture::new(&describe_chain("native", 1000, "200B"), "", &groups);
    assert!(fixture.run_to_height(1) > 10.0);
    let peers = fixture.world.get_peers(0);
    let is_unfinished = |peer: &chainsync_core::PeerStatus| {
        peer.claimed_height > 9000 && (500..9000).contains(&peer.verified_height)
    };
    assert!(peers.iter().any(is_unfinished), "{peers:?}");
}

/// The budget allows only a few attempts at once, and the liars keep reconnecting.
#[test]
fn head_block_reaches_the_honest_peer_with_the_minimum_budget() {
    for protocol in PROTOCOLS {
        let groups = [
            "behavior = 'honest', bandwidth = '1MB/s'",
            "count = 45, behavior = 'truncate', probability = 1, bandwidth = '300kB/s'",
        ];
        let mut fixture =
            Fixture::with_setup(&describe_chain(protocol, 30, "1MB"), "", &groups, |setup| {
                let settings = &mut setup.nodes[0].0;
                settings.memory_budget =
                    settings.compute_minimum_budget(&*setup.tree.rules().chain);
            });
        fixture.run_to_height(20);
        assert!(fixture.world.get_peers(0).iter().any(|peer| peer.last_error.is_some()));
    }
}
