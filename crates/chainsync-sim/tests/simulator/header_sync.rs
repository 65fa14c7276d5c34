//! Faults and costs of fetching the headers.

use std::time::Duration;

use chainsync_core::SyncState;
use chainsync_sim::NodeFault;
use chainsync_sim::chaos::run_seed;
use chainsync_sim::scenario::run_scenario;
use chainsync_testbed::scenario::Outcome;

use crate::contests::{report_contest_gap, wait_for_commit};
use crate::fixture::{Fixture, MAJORITY_MODES, PROTOCOLS, describe_chain};

#[test]
fn corrupt_record_of_the_winning_spool_is_fetched_alone() {
    for protocol in PROTOCOLS {
        let groups = ["count = 1, behavior = 'honest', bandwidth = '100kB/s'"];
        let create_fixture = || Fixture::new(&describe_chain(protocol, 6000, "1kB"), "", &groups);
        let expected_seconds = create_fixture().run_to_height(1);
        let mut fixture = create_fixture();
        fixture.run_for(expected_seconds / 2.0);
        fixture.apply_node_fault(NodeFault::CorruptSpool);
        let seconds = expected_seconds / 2.0 + fixture.run_to_height(1);
        assert_eq!(fixture.status().counters.repairs, 1);
        assert!(seconds < expected_seconds + 2.0, "{seconds}, expected {expected_seconds}");
    }
}

/// 23 forks share a prefix with a winning branch whose headers were discarded.
#[test]
fn forks_of_a_refetched_branch_stay_within_the_spool_quota() {
    run_seed(308_078).unwrap_or_else(|violation| panic!("{violation}"));
}

/// The only peer needs 12 s for a body, and three stored headers are corrupt.
#[test]
fn consecutive_repairs_do_not_each_wait_for_a_body() {
    run_seed(347_148).unwrap_or_else(|violation| panic!("{violation}"));
}

/// The verdict cuts the best chain to the committed height, before the honest claim is proven.
#[test]
fn rejected_branch_does_not_leave_the_node_synced() {
    for (set_mode, step_count) in MAJORITY_MODES.into_iter().zip([2000, 4400]) {
        let groups = [
            "count = 1, behavior = 'honest', bandwidth = '20kB/s', start_at = '1s'",
            "count = 1, behavior = 'invalid-block', fork_height = 20, fork_blocks = 40, \
         bandwidth = '100MB/s'",
        ];
        let node = "anchor_height = 10, execution_rate = '4kB/s'";
        let chain = describe_chain("native", 40, "1kB");
        let mut fixture = Fixture::with_setup(&chain, node, &groups, set_mode);
        for _ in 0..step_count {
            fixture.run_for(0.01);
            let status = fixture.status();
            assert!(
                status.state != SyncState::Synced || status.committed.height == 30,
                "{status:?}"
            );
        }
        assert_eq!(fixture.status().invalid_blocks.len(), 1);
        fixture.run_to_tip();
    }
}

#[test]
fn fast_liars_do_not_leave_the_honest_headers_to_one_peer() {
    let mut fixture = start_among_fast_liars(200_000, "work_rate = 0.25, strategy = 'steady'");
    fixture.run_to_height(1001);
}

/// Each of these forks may be an honest proof that the others slow down, so commits wait for all.
#[test]
#[should_panic(expected = "bug 513: no commit above height 1000 for 30 s")]
fn fast_liars_with_most_of_the_work_keep_the_progress_promise() {
    let mut fixture = start_among_fast_liars(100_000, "fork_blocks = 95000");
    if let Err(violation) = fixture.try_run_to_height(1001) {
        report_contest_gap(&violation.to_string());
    }
}

/// The forks have 380 MB of headers. With the 200 MB of bodies, those take 46 s of the link.
#[test]
fn wait_for_forks_of_the_nearest_peers_ends_with_their_headers() {
    let mut fixture = start_among_fast_liars(100_000, "fork_blocks = 95000");
    fixture.run_to_height(1000);
    fixture.world.nodes_mut()[0].set_due_height(0);
    fixture.run_for(26.0);
    assert_eq!(fixture.get_stall_code(), Some("header_unavailable"));
    println!("gap of {} s", 26.0 + wait_for_commit(&mut fixture, 1001, 34.0));
    fixture.run_to_height(99_990);
}

/// The liars are the fastest peers, and share the link with 34 honest ones. Runs until the first commit.
fn start_among_fast_liars(block_count: u64, fork: &str) -> Fixture {
    let honest = "count = 34, behavior = 'honest', total_bandwidth = '200Mbit/s', \
                  bandwidth_skew = 1.0";
    let liars = format!(
        "count = 16, bandwidth = '500Mbit/s', behavior = 'fork', fork_height = 1000, \
             inflate_claim = true, {fork}"
    );
    let chain = describe_chain("native", block_count, "2kB");
    let mut fixture =
        Fixture::with_setup(&chain, "downlink = '100Mbit/s'", &[honest, &liars], |setup| {
            setup.checks_every_step = false;
            for (host, (_, attachment)) in (0..).zip(&mut setup.peers) {
                let milliseconds = if host < 34 { 150 - 3 * host } else { host - 29 };
                attachment.round_trip = Duration::from_millis(milliseconds);
            }
        });
    let seconds = fixture.run_to_height(1);
    assert!(seconds < 10.0, "{seconds} s with {fork}");
    fixture
}

/// No honest peer has a third of a liar's rate. If only one of them is asked for headers, a fork with
/// 95% of the work is committed at the deadline.
const FAST_FORGER_SCENARIO: &str = "
        seed = 1
        chain = { blocks = 100_000, body_size = { distribution = 'fixed', mean = '5kB' } }
        node = { anchor = 'min-work', downlink = '100Mbit/s' }

        [[peers]]
        name = 'honest'
        count = 34
        behavior = 'honest'
        total_bandwidth = '200Mbit/s'
        bandwidth_skew = 1.0
        latency = ['20ms', '150ms']

        [[peers]]
        name = 'liar_0'
        count = 16
        behavior = 'fork'
        fork_height = 1000
        fork_blocks = 95_000
        inflate_claim = true
        bandwidth = '500Mbit/s'
        latency = ['5ms', '40ms']";

/// Commits wait for the end of these forks, which takes over 30 s.
#[test]
#[should_panic(expected = "bug 513: no commit above height 1000 for 30 s")]
fn slow_honest_peers_share_a_proof_among_fast_forgers() {
    let scenario = toml::from_str(FAST_FORGER_SCENARIO).unwrap();
    let report = run_scenario(scenario, Duration::from_millis(1)).unwrap();
    if report.outcome != Outcome::Tip || report.violation.is_some() {
        report_contest_gap(&report.to_string());
    }
}

/// The forks have 380 MB of headers. With the 500 MB of bodies, those take 70 s of the link.
#[test]
fn slow_honest_peers_beat_fast_forgers_once_the_forks_have_ended() {
    let mut fixture = Fixture::from_scenario(
        toml::from_str(FAST_FORGER_SCENARIO).unwrap(),
        Duration::from_millis(1),
    );
    println!("{} s", wait_for_commit(&mut fixture, 1001, 80.0));
    fixture.run_to_tip();
}

/// Starts 12 members beside 48 honest peers on three uplinks of 3 Mbit/s. One uplink carries the
/// headers up to the first checkpoint and one body to all members within 18 s. Returns the number
/// of members without a commit after 30 s.
fn count_late_members(listed_peer_count: usize) -> usize {
    count_late_nodes(start_nodes(listed_peer_count, 10_000, "anchor = 'checkpoint-list'", 375e3))
}

fn count_late_nodes(mut fixture: Fixture) -> usize {
    fixture.run_for(30.0);
    fixture.world.nodes().iter().filter(|node| node.get_committed().height == 0).count()
}

/// Starts those members with other `node_keys`, and uplinks of `uplink_rate` bytes per second.
fn start_nodes(
    listed_peer_count: usize,
    block_count: u64,
    node_keys: &str,
    uplink_rate: f64,
) -> Fixture {
    const PEER_COUNT: usize = 48;
    let chain = describe_chain("native", block_count, "20kB");
    let node = format!(
        "count = 12, seed_count = 3, latency = '2ms', downlink = '100Mbit/s', \
                uplink = '100Mbit/s', {node_keys}"
    );
    let peers = format!("behavior = 'honest', count = {PEER_COUNT}");
    Fixture::with_setup(&chain, &node, &[&peers], |setup| {
        setup.checks_every_step = false;
        for (host, (_, attachment)) in setup.peers.iter_mut().enumerate() {
            attachment.site.index = 1 + host % 3;
            attachment.site.bytes_per_second = uplink_rate;
        }
        for (index, (settings, _)) in setup.nodes.iter_mut().enumerate() {
            let peers = (index..index + listed_peer_count).map(|host| host % PEER_COUNT);
            let members = (PEER_COUNT..PEER_COUNT + 3).filter(|host| *host != PEER_COUNT + index);
            let addresses = peers.chain(members).map(chainsync_sim::create_address);
            settings.config.addresses = addresses.map(|it| it.to_string()).collect();
        }
    })
}

#[test]
fn members_that_start_together_commit_if_each_lists_one_peer_of_a_shared_uplink() {
    assert_eq!(count_late_members(1), 0);
}

#[test]
fn members_that_start_together_commit_if_each_lists_all_peers_of_shared_uplinks() {
    assert_eq!(count_late_members(48), 0, "members without a commit after 30 s");
}

/// Bug 3801, without the header relay. The headers take the uplinks 8 s, and took 28 s with the copies.
#[test]
fn copies_from_peers_on_shared_uplinks_leave_them_to_the_first_checkpoint() {
    let keys = "anchor = 'checkpoint-list', has_fleet_key = false";
    let mut fixture = start_nodes(48, 10_000, keys, 250e3);
    fixture.run_for(24.0);
    let nodes = fixture.world.nodes().iter();
    let heights = Vec::from_iter(nodes.map(|node| node.status().unwrap().header_height));
    assert!(heights.iter().all(|height| *height >= 2000), "{heights:?}");
}

/// The uplinks together carry all headers and one body to every member within 18 s.
#[test]
#[should_panic(expected = "bug 3801: members without a commit after 30 s")]
fn members_commit_by_min_chain_work_if_each_gets_250_kbit_of_shared_uplinks() {
    let keys = "anchor = 'min-work', anchor_height = 2000";
    assert_eq!(count_late_nodes(start_nodes(3, 2110, keys, 125e3)), 0);
    let count = count_late_nodes(start_nodes(48, 2110, keys, 125e3));
    assert!(count == 0, "bug 3801: members without a commit after 30 s");
}
