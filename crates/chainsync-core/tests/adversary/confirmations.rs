//! A chainsync peer confirms only its own commit limit.

mod echo_model;
mod wipes;

use std::rc::Rc;

use chainsync_core::wire::members::{MemberAddress, MemberList, Occupancy};
use chainsync_core::wire::{AnnouncedLimit, Capabilities, Claim, Features, Message, ProtocolKind};
use chainsync_core::{
    BlockId, Config, Event, PeerId, Reload, SigningKey, StallReason, Status, SyncState, Work,
};

use crate::chain::{Branch, HEADER_LENGTH};
use crate::contests::{create_bare_claimant, create_config, list_all_servers};
use crate::harness::{CONFIRMATION_DEPTH, Harness, Server, Settings, build_short_reply};
use crate::majority::{SERVER_COUNTS, create_workload_config, start_workload};

fn get_block(branch: &Branch, height: u64) -> BlockId {
    BlockId { height, hash: branch.hashes[height as usize] }
}

/// Returns the limit of a peer that holds the blocks above `height`.
pub(crate) fn create_limit(branch: &Branch, height: u64) -> AnnouncedLimit {
    AnnouncedLimit::new(get_block(branch, height))
}

/// Returns the limit of a peer that holds nothing, and needs `depth`.
fn create_synced_limit(branch: &Branch, depth: u64) -> AnnouncedLimit {
    let unchallenged_height = branch.get_tip_height();
    AnnouncedLimit { unchallenged_height, ..create_limit(branch, unchallenged_height - depth) }
}

/// Returns the limit of a peer whose executor has not reached the blocks above height 5.
fn create_reversible_limit(branch: &Branch, height: u64) -> AnnouncedLimit {
    AnnouncedLimit { irreversible_height: height.min(5), ..create_limit(branch, height) }
}

fn create_relay(branch: &Rc<Branch>, limit: AnnouncedLimit) -> Server {
    Server { limit: Some(limit), ..Server::new(branch, 1e8) }
}

pub(crate) fn create_holder(branch: &Rc<Branch>) -> Server {
    create_relay(branch, create_limit(branch, 0))
}

fn create_synced_relay(branch: &Rc<Branch>) -> Server {
    create_relay(branch, create_synced_limit(branch, CONFIRMATION_DEPTH))
}

fn limit_bodies(server: Server, height: u64) -> Server {
    Server { claim: Claim { last_body_height: Some(height), ..server.claim }, ..server }
}

/// Returns a node that serves, and has the headers of `servers` after 5 s.
fn start_relay(honest: &Rc<Branch>, servers: Vec<Server>) -> Harness {
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    let mut harness = Harness::new(settings, honest, servers);
    harness.run_for(5.0);
    harness
}

/// Like [`start_relay`], but the headers are old enough to need no majority.
fn start_aged_relay(honest: &Rc<Branch>, servers: Vec<Server>) -> Harness {
    let mut harness = start_relay(honest, servers);
    harness.run_for(20.0);
    harness
}

fn add_server(harness: &mut Harness, server: Server) {
    harness.servers.push(server);
    list_all_servers(harness);
}

fn stop_server(harness: &mut Harness, server_index: usize) {
    harness.servers[server_index].round_trip = 1000.0;
    harness.close_connections(server_index);
}

/// Moves a connected relay to `branch`, with the limit `height`.
fn reorg_relay(harness: &mut Harness, server_index: usize, branch: &Rc<Branch>, height: u64) {
    let limit = AnnouncedLimit { reorg_count: 1, ..create_limit(branch, height) };
    let round_trip = harness.servers[server_index].round_trip;
    harness.servers[server_index] = Server { round_trip, ..create_relay(branch, limit) };
    harness.send_message(server_index, Message::Claim(branch.create_claim()));
    harness.send_message(server_index, Message::CommitLimit(limit));
}

/// Returns a node that serves, whose only peer has held all of `held` and has left.
fn start_after_a_lost_holder(held: &Rc<Branch>) -> Harness {
    let mut harness = start_relay(held, vec![create_holder(held)]);
    stop_server(&mut harness, 0);
    harness.run_for(1.0);
    harness
}

/// Checks the node's commit limit, and that it confirms no more on either protocol.
#[track_caller]
fn assert_limit(harness: &Harness, expected_height: u64) {
    assert_eq!(harness.get_status().commit_limit, expected_height);
    assert!(harness.sent_limit.unwrap().block.height <= expected_height);
    let offered_height = harness.coordinator.get_claims().body_tip.height;
    assert!(offered_height <= expected_height + CONFIRMATION_DEPTH, "{offered_height}");
}

/// The liar has the honest chain with 5 more blocks.
#[test]
fn peer_hold_delays_only_blocks_that_no_other_peer_confirms() {
    for server_count in SERVER_COUNTS {
        let honest = Branch::new(105);
        let create_source = || Server::new(&honest.create_fork(100, 0, 1, 0), 1e8);
        let servers = [create_source(), create_holder(&honest), create_source()];
        let mut harness = start_workload(&honest, servers, server_count, false);
        harness.run_to_height(90, 3.0);
        harness.run_for(1.0);
        assert_eq!(harness.get_status().committed.height, 90);
        for index in (0..server_count).step_by(2) {
            harness.send_message(index, Message::Claim(honest.create_claim()));
        }
        harness.run_to_height(95, 1.0);
    }
}

/// The second server has the held headers and 5 bodies, and announces no limit.
#[test]
fn peer_hold_lasts_beyond_the_deadline_and_an_echo_of_its_headers() {
    for (is_holder_inbound, is_echo_inbound) in [(false, false), (true, true), (true, false)] {
        let honest = Branch::new(105);
        let echo =
            Server { round_trip: 0.5, may_announce_limit: false, ..Server::new(&honest, 1e8) };
        let servers = vec![
            Server { is_inbound: is_holder_inbound, ..create_holder(&honest) },
            Server { is_inbound: is_echo_inbound, ..limit_bodies(echo, 5) },
        ];
        let mut harness = start_relay(&honest, servers);
        harness.run_for(35.0);
        assert_limit(&harness, 0);
        // Beside a listed peer, an inbound one confirms nothing.
        if is_holder_inbound == is_echo_inbound {
            harness.send_message(0, Message::CommitLimit(create_limit(&honest, 95)));
            harness.run_to_height(95, 2.0);
        }
    }
}

/// Each relay gets the limit of the previous one twice, and its own from a neighbor. A bare claim gives
/// every tenth one a hold of its own.
#[test]
fn hold_reaches_the_end_of_a_path_of_300_relays() {
    let held = Branch::new(105);
    let mut limit = create_limit(&held, 5);
    for index in 0..300 {
        let mut servers =
            vec![create_relay(&held, limit), create_holder(&held), create_relay(&held, limit)];
        servers.extend((index % 10 == 0).then(|| create_bare_claimant(&Branch::new(200))));
        let mut harness = start_relay(&held, servers);
        harness.send_message(1, Message::CommitLimit(harness.sent_limit.unwrap()));
        harness.run_for(if index % 10 == 0 { 30.0 } else { 0.2 });
        assert_limit(&harness, 5);
        assert!(harness.sent_limit.unwrap().vote_height <= 5);
        // The next relay starts once this one has had its blocks for a full hold.
        limit = AnnouncedLimit { vote_height: 5, ..harness.sent_limit.unwrap() };
    }
}

/// The holder has relayed 5 bodies. Its first limit is for a branch that this node lacks.
#[test]
fn restarted_node_waits_for_the_limit_of_a_holder() {
    let held = Branch::new(105);
    let holder = create_relay(&held, create_limit(&held.create_fork(0, 200, 1, 1), 190));
    let mut harness = start_relay(&held, vec![limit_bodies(create_holder(&held), 5)]);
    assert_eq!(harness.get_status().main_tip.height, 105);
    harness.servers[0] = limit_bodies(holder, 5);
    harness.restart_node(create_config(1), 106);
    harness.run_for(5.0);
    let status = harness.get_status();
    assert_eq!((status.peer_count, status.commit_limit, harness.record.released.height), (1, 0, 0));
}

/// The holder's new headers take a second to arrive. Its new limit is below or above the held tip.
#[test]
fn limit_on_another_branch_confirms_no_block_of_the_held_one() {
    for limit_height in [100, 2990] {
        let honest = Branch::new(3000);
        let held = honest.create_fork(5, 2900, 1, 1);
        let mut harness = start_relay(&honest, vec![create_holder(&held)]);
        harness.servers[0].round_trip = 1.0;
        reorg_relay(&mut harness, 0, &honest, limit_height);
        harness.run_to_height(100, 20.0);
        assert_eq!(harness.get_status().commit_limit, limit_height);
    }
}

/// The holder's headers take 30 s, and it moves to another chain after 10 s.
#[test]
fn limit_after_a_reorg_confirms_no_header_of_the_previous_skeleton() {
    let honest = Branch::new(3000);
    let held = honest.create_fork(5, 2900, 1, 1);
    let bytes_per_second = 100.0 * HEADER_LENGTH as f64;
    let servers = vec![Server { bytes_per_second, ..create_holder(&held) }];
    let mut harness = start_relay(&honest, servers);
    harness.run_for(18.0);
    assert!((2000..2900).contains(&harness.get_status().main_tip.height));
    reorg_relay(&mut harness, 0, &honest, 2990);
    for _ in 0..100 {
        harness.run_for(0.05);
        assert!(harness.get_status().commit_limit <= 5);
    }
}

/// The relay's headers take 30 s.
#[test]
fn limit_confirms_the_headers_that_lead_to_it() {
    let honest = Branch::new(3000);
    let bytes_per_second = 100.0 * HEADER_LENGTH as f64;
    let servers = vec![Server { bytes_per_second, ..create_synced_relay(&honest) }];
    let mut harness = start_relay(&honest, servers);
    harness.run_for(22.0);
    let status = harness.get_status();
    assert!(status.commit_limit > 0 && status.main_tip.height < 2990, "{status:?}");
}

/// The relay has released a fork whose bodies are late, and a challenger then contests it.
#[test]
fn lower_limit_withdraws_the_blocks_that_no_other_peer_confirms() {
    for (other_height, expected_height) in [(0, 5), (50, 50)] {
        let held = Branch::new(105);
        let limits = [create_reversible_limit(&held, 95), create_limit(&held, other_height)];
        let servers = limits.map(|limit| create_relay(&held, limit));
        let mut harness = start_aged_relay(&held, servers.map(|it| limit_bodies(it, 0)).into());
        assert_eq!(harness.get_status().commit_limit, 95);
        harness.send_message(0, Message::CommitLimit(create_limit(&held, 5)));
        harness.send_message(1, Message::Claim(held.create_claim()));
        harness.run_for(5.0);
        assert_eq!(harness.get_status().committed.height, expected_height);
        assert_eq!(harness.record.confirmed.height, expected_height);
    }
}

/// Makes the first server name block 6 of `branch` as invalid, once all servers are connected.
fn report_invalid_block(harness: &mut Harness, branch: &Branch) {
    while harness.get_status().peer_count < harness.servers.len() {
        harness.run_for(0.02);
    }
    harness.send_message(0, Message::InvalidBlocks(vec![get_block(branch, 6)]));
}

/// A neighbor has the invalid branch from this node. The longer honest chain has less work than it.
#[test]
fn node_executes_the_block_that_its_holder_has_rejected() {
    for server_count in SERVER_COUNTS {
        for (honest_height, block_work) in [(100, 1), (150, 2)] {
            let interruptions: [&dyn Fn(&mut Harness); 3] =
                [&|_| {}, &|it| it.close_connections(0), &|it| {
                    it.restart_node(create_workload_config(server_count), 106)
                }];
            for interrupt in interruptions {
                let honest = Branch::new(honest_height);
                let invalid = honest.create_fork(5, 105, block_work, 1);
                let servers = [&invalid; 3].map(create_holder);
                let mut harness = start_workload(&invalid, servers, server_count, true);
                harness.run_for(5.0);
                for index in (0..server_count).step_by(2) {
                    reorg_relay(&mut harness, index, &honest, honest_height - 10);
                }
                interrupt(&mut harness);
                harness.max_executed_height = 5;
                report_invalid_block(&mut harness, &invalid);
                if server_count == 3 {
                    harness.send_message(2, Message::InvalidBlocks(vec![get_block(&invalid, 6)]));
                }
                harness.run_for(2.0);
                assert_eq!(harness.record.released, get_block(&invalid, 6));
                let (block, reason) = (get_block(&invalid, 6), "invalid".into());
                let event = Event::ExecutionRejected { block, reason };
                harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
                (harness.honest, harness.unix_seconds) = (honest, honest_height);
                harness.max_executed_height = u64::MAX;
                harness.run_to_height(honest_height - 10, 20.0);
            }
        }
    }
}

#[test]
#[should_panic(expected = "bug 530")]
fn branch_that_the_only_peer_has_rejected_does_not_stop_commits() {
    let honest = Branch::new(100);
    let invalid = honest.create_fork(5, 105, 1, 1);
    let mut harness = start_relay(&honest, vec![limit_bodies(create_holder(&invalid), 0)]);
    report_invalid_block(&mut harness, &invalid);
    reorg_relay(&mut harness, 0, &honest, 90);
    harness.run_for(30.0);
    assert!(harness.get_status().committed.height > 5, "bug 530: no commit for 30 s");
}

/// The node has every body of the heavier branch, so executing it would show whether it is invalid.
#[test]
#[should_panic(expected = "bug 530")]
fn branch_of_a_lost_holder_does_not_stop_commits_beside_a_peer_on_a_lighter_one() {
    let honest = Branch::new(100);
    let mut harness = start_after_a_lost_holder(&honest.create_fork(5, 105, 1, 1));
    add_server(&mut harness, Server::new(&honest, 1e8));
    harness.run_for(35.0);
    assert!(harness.get_status().committed.height > 5, "bug 530: no commit for 30 s");
}

/// The source is wiped, and liars deceive it. The node has the inputs of bugs 492 and 530.
#[test]
fn lighter_fork_that_the_only_source_confirms_does_not_replace_a_verified_chain() {
    let honest = Branch::new(105);
    let mut harness = start_relay(&honest, vec![limit_bodies(create_holder(&honest), 0)]);
    let fork = honest.create_fork(5, 100, 1, 1);
    harness.servers[0] = Server { restart_count: 1, ..create_synced_relay(&fork) };
    harness.close_connections(0);
    harness.run_for(60.0);
    assert!(harness.get_status().commit_limit <= 5);
}

/// A checkpoint moves the holder to 50 blocks of a heavier chain. It has once rejected a third branch.
#[test]
fn lighter_branch_of_a_holder_is_no_rejection_without_an_invalid_held_block() {
    let held = Branch::new(105);
    let mut harness = start_relay(&held, vec![create_holder(&held)]);
    report_invalid_block(&mut harness, &held.create_fork(5, 10, 1, 2));
    reorg_relay(&mut harness, 0, &held.create_fork(5, 50, 1, 1), 40);
    harness.run_for(10.0);
    assert!(harness.get_status().commit_limit <= 5);
}

/// The holder returns with 12 of its headers, or on an empty directory with 50 of a heavier chain.
#[test]
fn holder_that_returns_without_the_held_headers_releases_none() {
    let held = Branch::new(105);
    let cases = [(held.create_fork(12, 0, 1, 0), 2..=2), (held.create_fork(20, 50, 1, 1), 0..=20)];
    for (branch, expected_heights) in cases {
        let mut harness = start_relay(&held, vec![create_holder(&held)]);
        harness.servers[0] = Server { restart_count: 1, ..create_synced_relay(&branch) };
        harness.close_connections(0);
        harness.run_for(10.0);
        assert!(expected_heights.contains(&harness.get_status().commit_limit));
    }
}

/// One peer is in its round of dials, with 20 of the held blocks and then a lighter branch.
#[test]
fn holder_of_a_prefix_does_not_release_the_blocks_of_another_holder() {
    for prefix_index in [0, 1] {
        let held = Branch::new(105);
        let mut servers = vec![create_holder(&held)];
        servers.insert(prefix_index, create_holder(&held.create_fork(20, 0, 1, 0)));
        let mut harness = start_relay(&held, servers);
        stop_server(&mut harness, 1 - prefix_index);
        reorg_relay(&mut harness, prefix_index, &held.create_fork(20, 50, 1, 1), 40);
        harness.run_for(5.0);
        assert!(harness.get_status().commit_limit <= 20, "prefix_index {prefix_index}");
    }
}

/// The honest peers have all headers and 20 bodies.
#[test]
fn hold_of_a_liar_delays_no_body_of_a_peer_that_is_still_downloading() {
    for server_count in SERVER_COUNTS {
        let honest = Branch::new(105);
        let create_source = || limit_bodies(create_synced_relay(&honest), 20);
        let servers = [create_source(), create_holder(&honest), create_source()];
        start_workload(&honest, servers, server_count, false).run_to_height(20, 5.0);
    }
}

/// A neighbor returns this node's limit. The synced peer stages 5 bodies above its committed height.
#[test]
fn echo_of_a_lost_holder_does_not_outlast_a_peer_that_stages_few_bodies() {
    let honest = Branch::new(105);
    let mut harness = start_after_a_lost_holder(&honest);
    // The headers then need no majority.
    harness.run_for(19.0);
    add_server(&mut harness, create_holder(&honest));
    add_server(&mut harness, limit_bodies(create_synced_relay(&honest), 100));
    harness.run_to_height(95, 10.0);
}

/// The liar is one block ahead, on the honest chain or on a fork 5 below its tip.
#[test]
fn hold_of_a_liar_neither_stalls_a_node_nor_withholds_the_honest_blocks() {
    for server_count in SERVER_COUNTS {
        for case @ (fork_height, disconnects) in
            [(100, false), (100, true), (95, false), (95, true)]
        {
            let honest = Branch::new(100);
            let holder = create_holder(&honest.create_fork(fork_height, 101, 1, 1));
            let servers = [Server::new(&honest, 1e8), holder, Server::new(&honest, 1e8)];
            let mut harness = start_workload(&honest, servers, server_count, true);
            harness.run_for(5.0);
            if disconnects {
                stop_server(&mut harness, 1);
            }
            for second in 5..60 {
                let (claims, status) = (harness.coordinator.get_claims(), harness.get_status());
                let actual = (status.state, status.committed.height);
                assert_eq!(actual, (SyncState::Synced, 90), "{case:?}, second {second}");
                assert!(claims.header_tip.last_body_height >= Some(fork_height), "{claims:?}");
                assert!(claims.body_tip.height >= fork_height, "{claims:?}");
                harness.run_for(1.0);
            }
        }
    }
}

/// The neighbor returns each limit of this node.
#[test]
fn peer_hold_outlasts_an_outage_of_its_holder_until_a_peer_confirms() {
    let honest = Branch::new(105);
    let mut harness = start_after_a_lost_holder(&honest);
    add_server(&mut harness, create_holder(&honest));
    for _ in 0..90 {
        harness.run_for(1.0);
        assert_limit(&harness, 0);
        harness.send_message(1, Message::CommitLimit(harness.sent_limit.unwrap()));
    }
    add_server(&mut harness, limit_bodies(create_relay(&honest, create_limit(&honest, 95)), 5));
    harness.run_to_height(95, 10.0);
    harness.run_for(0.1);
    assert_eq!(harness.sent_limit.unwrap().block, get_block(&honest, 95));
}

#[test]
fn peer_hold_outlasts_a_restart_until_a_peer_confirms() {
    let honest = Branch::new(105);
    let mut harness = start_after_a_lost_holder(&honest);
    for confirmation_depth in [200, 10, 10] {
        let config = Config { confirmation_depth, is_serving: true, ..create_config(1) };
        harness.restart_node(config, 106);
        harness.run_for(40.0);
        assert_limit(&harness, 0);
    }
    add_server(&mut harness, Server::new(&honest, 1e8));
    harness.run_to_height(95, 10.0);
}

/// The node restarts with less depth, and without its peer.
#[test]
fn confirmation_outlasts_its_peer_and_a_restart() {
    let honest = Branch::new(105);
    let mut settings = Settings::default();
    settings.config.confirmation_depth = 50;
    let servers = vec![create_relay(&honest, create_limit(&honest, 80))];
    let mut harness = Harness::new(settings, &honest, servers);
    harness.run_to_height(55, 5.0);
    harness.run_for(1.0);
    stop_server(&mut harness, 0);
    harness.restart_node(create_config(1), 106);
    harness.run_for(30.0);
    assert_eq!((harness.record.confirmed.height, harness.get_status().commit_limit), (80, 80));
}

/// A relay holds 20 more blocks than the lost holder had, and stays or leaves too.
#[test]
fn confirming_the_blocks_of_a_lost_holder_releases_none_that_a_relay_holds() {
    for disconnects in [false, true] {
        let held = Branch::new(120);
        let honest = held.create_fork(100, 0, 1, 0);
        let mut harness = start_after_a_lost_holder(&honest);
        harness.unix_seconds = 120;
        add_server(&mut harness, create_holder(&held));
        harness.run_for(15.0);
        assert_eq!(harness.get_status().main_tip.height, 120);
        assert_limit(&harness, 0);
        if disconnects {
            stop_server(&mut harness, 1);
        }
        add_server(&mut harness, Server::new(&honest, 1e8));
        harness.run_for(10.0);
        assert_limit(&harness, 90);
    }
}

/// The rewind removes the blocks up to 94, which the holder had released.
#[test]
fn confirmation_from_before_a_rewind_releases_no_block_of_another_chain() {
    let held = Branch::new(105);
    let rewound = held.create_fork(0, 105, 1, 1);
    let servers = vec![create_relay(&rewound, create_limit(&rewound, 94))];
    let mut harness = Harness::new(Settings::default(), &rewound, servers);
    let mut empty_record = harness.record.clone();
    harness.run_to_height(94, 5.0);
    empty_record.confirmed = harness.record.confirmed;
    harness.servers[0] = create_holder(&held);
    (harness.record, harness.honest) = (empty_record, held);
    harness.restart_node(create_config(1), 1);
    harness.run_for(10.0);
    assert_eq!((harness.get_status().main_tip.height, harness.get_status().commit_limit), (105, 0));
}

/// The holder is the only peer, or 17 or 16 blocks ahead of the other two.
#[test]
fn long_peer_hold_is_a_stall_unless_nearly_all_blocks_are_confirmed() {
    let honest = Branch::new(105);
    for (tip_height, is_stalled) in [(88, true), (89, false)] {
        let create_lagging = || Server::new(&honest.create_fork(tip_height, 0, 1, 0), 1e8);
        let holder = create_relay(&honest, create_limit(&honest, tip_height));
        for (servers, height) in [
            (vec![holder], tip_height + 1),
            (vec![create_holder(&honest), create_lagging(), create_lagging()], tip_height - 9),
        ] {
            let mut harness = start_relay(&honest, servers);
            for _ in 0..if is_stalled { 25 } else { 55 } {
                harness.run_for(1.0);
                assert!(is_stalled || harness.get_status().state == SyncState::Synced, "{height}");
            }
            let expected = is_stalled.then_some(StallReason::BlockUnconfirmed { height });
            assert_eq!(harness.get_status().stall_reason, expected);
            assert_limit(&harness, height - 1);
        }
    }
}

#[test]
fn peer_hold_ends_synced_only_once_it_is_overdue() {
    let honest = Branch::new(130);
    let prefix = honest.create_fork(105, 0, 1, 0);
    let mut harness =
        Harness::new(Settings::default(), &prefix, vec![create_synced_relay(&prefix)]);
    harness.run_for(5.0);
    assert_eq!(harness.get_status().state, SyncState::Synced);
    reorg_relay(&mut harness, 0, &honest, 95);
    for _ in 0..25 {
        harness.unix_seconds += 1;
        harness.run_for(1.0);
        assert_eq!(harness.get_status().state, SyncState::Synced);
    }
    harness.run_for(25.0);
    assert_eq!(
        harness.get_status().stall_reason,
        Some(StallReason::BlockUnconfirmed { height: 96 })
    );
}

/// An inbound client without a commit limit returns the blocks that the node has offered.
#[test]
fn node_inherits_the_depth_of_its_only_source_and_is_synced_within_a_bound() {
    for (depth, expected_state) in [(110, SyncState::Synced), (200, SyncState::Stalled)] {
        let honest = Branch::new(300);
        let servers = vec![create_relay(&honest, create_synced_limit(&honest, depth))];
        let mut harness = start_aged_relay(&honest, servers);
        assert_eq!(harness.coordinator.get_claims().body_tip.height, 300);
        harness.servers.push(Server { is_inbound: true, ..Server::new(&honest, 1e8) });
        harness.run_for(60.0);
        let status = harness.get_status();
        assert_eq!((status.state, status.committed.height), (expected_state, 300 - depth));
    }
}

#[test]
fn limit_of_a_peer_with_a_smaller_depth_releases_no_shallow_block() {
    let honest = Branch::new(105);
    assert_limit(
        &start_relay(&honest, vec![create_relay(&honest, create_limit(&honest, 105))]),
        95,
    );
}

/// The relay has served 5 blocks of a fork before its challenger connects. The client needs a depth of 3.
#[test]
fn disputed_headers_confirm_no_served_body() {
    let honest = Branch::new(20_000);
    let fork = honest.create_fork(100, 109, 1, 1);
    let mut relay = start_relay(&fork, vec![limit_bodies(Server::new(&fork, 1e8), 105)]);
    add_server(&mut relay, create_bare_claimant(&honest));
    relay.run_for(2.0);
    assert!(relay.coordinator.get_claims().max_body_height >= 105, "a served body is withdrawn");
    let mut settings = Settings::default();
    settings.config.confirmation_depth = 3;
    let servers = vec![create_relay(&fork, relay.sent_limit.unwrap())];
    let mut client = Harness::new(settings, &fork, servers);
    client.run_for(5.0);
    assert_eq!(client.get_status().committed.height, 99);
}

/// Gives `receiver` the headers, the served bodies and the limit of `sender`, which is its first server.
fn forward_announcements(sender: &Harness, receiver: &mut Harness) {
    let (claim, limit) = (sender.coordinator.get_claims().header_tip, sender.sent_limit.unwrap());
    let branch = sender.honest.create_fork(claim.height, 0, 1, 0);
    receiver.servers[0] = Server { claim, ..create_relay(&branch, limit) };
    receiver.send_message(0, Message::Claim(claim));
    receiver.send_message(0, Message::CommitLimit(limit));
}

/// Two relays with a depth of 21 lead to a client with a depth of 3. A liar drips a proof above the
/// tip to each relay from the given height on, or never. Blocks above its fork get their depth 21 s later.
#[test]
fn disputes_and_holds_of_two_relays_delay_a_client_for_one_gap_in_all() {
    for liar_heights in [[101, 0], [0, 101], [122, 101], [101, 122], [101, 101], [111, 101]] {
        let honest = Branch::new(220);
        let prefix = honest.create_fork(100, 0, 1, 0);
        let mut nodes = [21, 21, 3].map(|depth| {
            let mut settings = Settings::default();
            (settings.config.confirmation_depth, settings.config.is_serving) = (depth, true);
            let source = create_relay(&prefix, create_synced_limit(&prefix, 21));
            let client = Server { is_inbound: true, ..create_holder(&Branch::new(0)) };
            let mut node = Harness::new(settings, &prefix, vec![source, client]);
            node.run_for(5.0);
            node.honest = honest.clone();
            node
        });
        let heights = Vec::from_iter((101..=220).map(|height| {
            for (node, _) in nodes.iter_mut().zip(liar_heights).filter(|it| it.1 == height) {
                let fork = honest.create_fork(height - 1, 20_000, 1, 1);
                let liar = Server::new(&fork, HEADER_LENGTH as f64 * 2.0);
                let script =
                    move |_, request: &_| vec![(2.0, build_short_reply(&fork, request, 1))];
                add_server(node, liar.with_script(script));
            }
            let branch = honest.create_fork(height, 0, 1, 0);
            let [upstream, downstream, client] = &mut nodes;
            upstream.servers[0] = create_relay(&branch, create_limit(&branch, height));
            upstream.send_message(0, Message::Claim(branch.create_claim()));
            upstream.send_message(0, Message::CommitLimit(create_limit(&branch, height)));
            for _ in 0..4 {
                for node in [&mut *upstream, downstream, client] {
                    node.unix_seconds = height;
                    node.run_for(0.25);
                }
                forward_announcements(upstream, downstream);
                forward_announcements(downstream, client);
            }
            client.get_status().committed.height
        }));
        let gap = heights.chunk_by(u64::eq).map(<[u64]>::len).max().unwrap();
        assert!((3..30).contains(&gap), "{liar_heights:?}: a gap of {gap} s in {heights:?}");
    }
}

/// A checkpoint puts 90 blocks within the commit limit.
#[test]
fn sidecar_confirms_no_block_that_its_full_node_has_not_connected() {
    let honest = Branch::new(105);
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    settings.config.anchor.checkpoints.insert(90, honest.hashes[90]);
    let mut harness = Harness::new(settings, &honest, vec![create_synced_relay(&honest)]);
    harness.coordinator.require_validation();
    for (connected_height, expected_height) in [(0, 0), (40, 40), (102, 92), (105, 95)] {
        harness.max_executed_height = connected_height;
        let (block, work) =
            (get_block(&honest, connected_height), Work::from(connected_height + 1));
        let event = Event::Validated { block, work, awaited_height: 0 };
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        harness.run_for(3.0);
        assert_eq!(harness.sent_limit.unwrap().block.height, expected_height);
    }
}

/// The holder has all bodies, and its first limit follows the handshake by 40 s.
#[test]
fn peer_confirms_nothing_before_its_first_limit() {
    let held = Branch::new(105);
    let holder = Server { sends_first_limit: false, ..create_holder(&held) };
    let mut harness = start_relay(&held, vec![holder]);
    assert_eq!(harness.get_status().main_tip.height, 105);
    assert_limit(&harness, 0);
    harness.restart_node(create_config(1), 106);
    harness.run_for(40.0);
    let status = harness.get_status();
    assert_eq!((status.peer_count, status.commit_limit, harness.record.released.height), (1, 0, 0));
    harness.send_message(0, Message::CommitLimit(create_limit(&held, 95)));
    harness.run_to_height(95, 2.0);
}

/// The relay withdraws its limit before the bodies arrive. A client, or a listed peer that lists this
/// node too, returns each of the node's limits.
#[test]
fn echo_does_not_keep_a_withdrawn_limit_confirmed() {
    for is_inbound in [true, false] {
        let held = Branch::new(105);
        let relay = create_relay(&held, create_reversible_limit(&held, 95));
        let servers = [relay, Server { is_inbound, ..create_holder(&held) }];
        let mut harness = start_aged_relay(&held, servers.map(|it| limit_bodies(it, 0)).into());
        let run_echo = |harness: &mut Harness| {
            for _ in 0..50 {
                harness.send_message(1, Message::CommitLimit(harness.sent_limit.unwrap()));
                harness.run_for(0.1);
            }
        };
        run_echo(&mut harness);
        assert_eq!(harness.get_status().commit_limit, 95);
        harness.servers[0].limit = Some(create_limit(&held, 5));
        harness.send_message(0, Message::CommitLimit(create_limit(&held, 5)));
        run_echo(&mut harness);
        harness.send_message(0, Message::Claim(held.create_claim()));
        run_echo(&mut harness);
        assert_eq!(harness.get_status().committed.height, 5, "is_inbound: {is_inbound}");
    }
}

/// The node dials nobody, and its executor is paused. A client returns the offered blocks, and the
/// inbound relay then withdraws its limit.
#[test]
fn offer_does_not_keep_a_withdrawn_limit_confirmed() {
    let held = Branch::new(3000);
    let relay = create_relay(&held, create_reversible_limit(&held, 2990));
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    let mut harness = Harness::new(settings, &held, vec![Server { is_inbound: true, ..relay }]);
    harness.max_executed_height = 0;
    // The headers then need no majority.
    harness.run_for(25.0);
    assert_eq!(harness.get_status().commit_limit, 2990);
    let claimed_height = harness.coordinator.get_claims().body_tip.height;
    let offered =
        held.create_fork(claimed_height.max(harness.get_status().offered_tip.height), 0, 1, 0);
    harness.servers.push(Server { is_inbound: true, ..Server::new(&offered, 1e8) });
    harness.run_for(2.0);
    harness.send_message(0, Message::CommitLimit(create_limit(&held, 5)));
    harness.run_for(2.0);
    let released_height = harness.record.released.height;
    assert!(released_height < 2000, "{released_height}");
    assert_eq!(harness.get_status().commit_limit, released_height.max(5));
}

/// The bodies are late, and the node is disconnected or stopped when its source lowers the limit.
#[test]
fn limit_that_is_withdrawn_during_an_outage_stops_the_client() {
    let interruptions: [fn(&mut Harness); 2] =
        [|it| it.close_connections(0), |it| it.restart_node(create_config(1), 106)];
    for interrupt in interruptions {
        let held = Branch::new(105);
        let relay = create_relay(&held, create_reversible_limit(&held, 95));
        let mut harness = start_relay(&held, vec![limit_bodies(relay, 5)]);
        assert_eq!(harness.get_status().commit_limit, 95);
        harness.servers[0] = create_relay(&held, create_limit(&held, 5));
        interrupt(&mut harness);
        harness.run_for(10.0);
        assert_eq!(harness.get_status().committed.height, 5);
    }
}

/// The source has executed 5 blocks.
#[test]
fn node_commits_ahead_of_the_executor_of_its_source_and_confirms_those_blocks() {
    let honest = Branch::new(105);
    let servers = vec![create_relay(&honest, create_reversible_limit(&honest, 95))];
    let harness = start_relay(&honest, servers);
    assert_eq!(harness.get_status().committed.height, 95);
    let expected = AnnouncedLimit { vote_height: 0, hop_count: 1, ..create_limit(&honest, 95) };
    assert_eq!(harness.sent_limit, Some(expected));
}

/// The liar has a limit or only offers the blocks. The holder is connected, down, or lacks the fork.
#[test]
fn inbound_liar_does_not_override_the_hold_of_a_listed_peer() {
    let (honest, fork) = (Branch::new(0), Branch::new(105));
    for has_limit in [false, true] {
        let offline = Server { round_trip: 1000.0, ..create_holder(&fork) };
        for holder in [create_holder(&fork), offline, create_holder(&honest)] {
            let liar = if has_limit { create_synced_relay(&fork) } else { Server::new(&fork, 1e8) };
            let mut harness = start_relay(&fork, vec![holder, Server { is_inbound: true, ..liar }]);
            harness.run_for(35.0);
            let Status { commit_limit, stall_reason, .. } = harness.get_status();
            assert_eq!(
                (commit_limit, stall_reason),
                (0, Some(StallReason::BlockUnconfirmed { height: 1 }))
            );
        }
    }
}

/// The node has no signers, or loses them after it has dialed the liar.
#[test]
fn member_that_another_has_named_does_not_override_the_hold_of_a_listed_peer() {
    const LIAR_PORT: u16 = 1024;
    let fork = Branch::new(105);
    for has_signers in [false, true] {
        let mut settings = Settings::default();
        let anchor = settings.config.anchor.clone();
        let key = SigningKey::from_secret(&[1; 32]).public_key();
        settings.config.anchor.signers.extend(has_signers.then_some(key));
        let mut harness = Harness::new(settings, &fork, vec![create_holder(&fork)]);
        harness.capabilities.features |= Features::MEMBERSHIP;
        harness.servers.resize_with(usize::from(LIAR_PORT) + 1, || create_synced_relay(&fork));
        harness.run_for(1.0);
        let (address, protocol) = (([192, 0, 2, 255], LIAR_PORT).into(), ProtocolKind::Native);
        let others = vec![MemberAddress { address, protocol }];
        let message = Message::Members(MemberList {
            occupancy: Occupancy::Vacant,
            own: None,
            others,
            archive: None,
        });
        let events = [
            Event::Message { peer: PeerId(1), message },
            Event::from(Reload::new(harness.coordinator.get_config().addresses.clone(), anchor)),
        ];
        for (event, peer_count) in events.into_iter().zip([1 + usize::from(has_signers), 1]) {
            harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
            harness.run_for(35.0);
            let status = harness.get_status();
            assert_eq!((status.commit_limit, status.peer_count), (0, peer_count));
        }
    }
}

/// Connects `server` as a sidecar's full node, which the driver recognizes before its first header.
fn add_full_node(harness: &mut Harness, server: Server) {
    let (index, server) = (harness.servers.len(), Server { round_trip: 0.5, ..server });
    match server.is_inbound {
        true => harness.servers.push(server),
        false => add_server(harness, server),
    }
    while harness.find_peer(index).is_none() {
        harness.run_for(0.02);
    }
    let peer = harness.find_peer(index).unwrap();
    harness.coordinator.mark_own_full_node(peer);
    harness.coordinator.set_downstream(peer, true);
}

/// The source needs a depth of 60. A sidecar's full node has the node's blocks, keeps the old tip when the
/// source replaces it, and then mines on the new one.
#[test]
fn reorg_does_not_turn_an_echo_into_a_confirmation() {
    let old = Branch::new(200);
    let new = old.create_fork(199, 201, 1, 1);
    let mut harness = start_relay(&old, vec![create_relay(&old, create_synced_limit(&old, 60))]);
    add_full_node(&mut harness, Server { is_inbound: true, ..Server::new(&old, 1e8) });
    harness.run_for(3.0);
    harness.unix_seconds = 201;
    reorg_relay(&mut harness, 0, &new, 141);
    harness.run_for(5.0);
    assert_eq!(harness.get_status().commit_limit, 141);
    let mined = new.create_fork(201, 202, 1, 2);
    (harness.servers[1].script, harness.unix_seconds) = (Server::new(&mined, 1e8).script, 202);
    harness.send_message(1, Message::Claim(mined.create_claim()));
    harness.run_for(5.0);
    let status = harness.get_status();
    assert_eq!((status.main_tip.height, status.commit_limit), (202, 141));
    assert_eq!(harness.sent_limit.unwrap().unchallenged_height, 202, "a mined block is relayed");
}

/// The node has an empty disk, and its listed relay is down. Its full node has the blocks of an earlier process.
#[test]
fn full_node_confirms_nothing_beside_another_source() {
    for is_inbound in [true, false] {
        let honest = Branch::new(200);
        let relay = || create_relay(&honest, create_synced_limit(&honest, 50));
        let mut harness = start_relay(&honest, vec![Server { round_trip: 1000.0, ..relay() }]);
        add_full_node(&mut harness, Server { is_inbound, ..Server::new(&honest, 1e8) });
        harness.run_for(35.0);
        let status = harness.get_status();
        assert_eq!((status.main_tip.height, status.commit_limit), (200, 0), "{is_inbound}");
        harness.servers[0] = relay();
        harness.close_connections(0);
        harness.run_to_height(150, 60.0);
        assert_eq!(harness.get_status().commit_limit, 150);
    }
}

#[test]
fn full_node_confirms_if_it_is_the_only_source() {
    for (is_inbound, assumes_majority) in [(true, false), (true, true), (false, false)] {
        let honest = Branch::new(200);
        let mut settings = Settings::default();
        settings.config.is_serving = true;
        settings.config.assumes_majority |= assumes_majority;
        let mut harness = Harness::new(settings, &honest, Vec::new());
        harness.run_for(5.0);
        add_full_node(&mut harness, Server { is_inbound, ..Server::new(&honest, 1e8) });
        // An inbound peer has no vote.
        harness.run_to_height(190, if is_inbound && !assumes_majority { 30.0 } else { 20.0 });
        assert_eq!(harness.get_status().offered_tip.height, 200);
    }
}

/// An inbound source needs a depth of 60. A client takes all that the node offers, and returns it to that
/// node across a reorg, or to one with an empty disk.
#[test]
fn echo_confirms_nothing_for_a_node_that_dials_nobody() {
    let old = Branch::new(200);
    let source = Server { is_inbound: true, ..create_relay(&old, create_synced_limit(&old, 60)) };
    let mut harness = start_aged_relay(&old, vec![source]);
    let claimed_height = harness.coordinator.get_claims().body_tip.height;
    let height = claimed_height.max(harness.get_status().offered_tip.height);
    let prefix = old.create_fork(height, 0, 1, 0);
    let create_client = || Server { is_inbound: true, ..Server::new(&prefix, 1e8) };
    let mut wiped = start_relay(&prefix, vec![create_client()]);
    wiped.run_for(35.0);
    assert_eq!(wiped.get_status().commit_limit, 140);

    harness.servers.push(create_client());
    harness.run_for(2.0);
    harness.unix_seconds = 201;
    let new = old.create_fork(199, 201, 1, 1);
    reorg_relay(&mut harness, 0, &new, 141);
    harness.run_for(5.0);
    assert_eq!(harness.get_status().commit_limit, 141);
    let mined = new.create_fork(201, 202, 1, 2);
    (harness.servers[1].script, harness.unix_seconds) = (Server::new(&mined, 1e8).script, 202);
    harness.send_message(1, Message::Claim(mined.create_claim()));
    harness.run_to_height(192, 5.0);
}

/// An inbound relay needs a depth of 60. The listed full node is down at first, or the node restarts.
#[test]
fn listed_full_node_gets_no_unconfirmed_branch_while_it_is_disconnected() {
    for restarts in [false, true] {
        let branch = Branch::new(200);
        let prefix = branch.create_fork(100, 0, 1, 0);
        let mut harness = start_relay(&prefix, Vec::new());
        add_full_node(&mut harness, Server::new(&prefix, 1e8));
        harness.run_to_height(90, 20.0);
        (harness.unix_seconds, harness.honest) = (200, branch.clone());
        let relay = create_relay(&branch, create_synced_limit(&branch, 60));
        harness.servers.push(Server { is_inbound: true, ..relay });
        harness.run_for(5.0);
        stop_server(&mut harness, 0);
        if restarts {
            harness.restart_node(Config { is_serving: true, ..create_config(1) }, 201);
        }
        harness.run_for(5.0);
        let status = harness.get_status();
        assert_eq!((status.main_tip.height, status.offered_tip.height), (200, 100), "{restarts}");
    }
}

/// A client has the tip of a listed relay with a depth of 60. The operator removes that relay, which then dials in.
#[test]
fn echo_confirms_nothing_after_the_removal_of_the_listed_peer() {
    for restarts in [false, true] {
        let branch = Branch::new(200);
        let relay = create_relay(&branch, create_synced_limit(&branch, 60));
        let client = Server { is_inbound: true, round_trip: 0.5, ..Server::new(&branch, 1e8) };
        let mut harness = start_aged_relay(&branch, vec![relay, client]);
        assert_eq!(harness.coordinator.get_claims().body_tip.height, 200);
        let config = Config { is_serving: true, ..create_config(0) };
        harness.servers[0].is_inbound = true;
        if restarts {
            harness.restart_node(config, 201);
        } else {
            let event = Event::from(Reload::new(Vec::new(), config.anchor));
            harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
            harness.close_connections(0);
        }
        harness.run_for(35.0);
        assert_eq!(harness.get_status().commit_limit, 140, "{restarts}");
        let mined = branch.create_fork(200, 201, 1, 2);
        harness.servers[1].script = Server::new(&mined, 1e8).script;
        harness.unix_seconds = 201;
        harness.send_message(1, Message::Claim(mined.create_claim()));
        harness.run_to_height(191, 5.0);
    }
}

/// Moves the full node at `server_index` to `branch`.
fn mine_blocks(harness: &mut Harness, server_index: usize, branch: &Rc<Branch>) {
    let Server { script, claim, .. } = Server::new(branch, 1e8);
    (harness.servers[server_index].script, harness.servers[server_index].claim) = (script, claim);
    (harness.unix_seconds, harness.honest) = (branch.get_tip_height(), branch.clone());
    harness.send_message(server_index, Message::Claim(claim));
}

/// An inbound sidecar has 20 mined blocks. The listed peer lacks them, or has supplied and holds the first 10.
#[test]
fn blocks_of_an_inbound_peer_are_relayed_unless_a_peer_holds_them() {
    let mined = Branch::new(120);
    let create_prefix = |height| mined.create_fork(height, 0, 1, 0);
    for case @ (source_height, unchallenged_height, expected_height) in
        [(100, 120, 120), (100, 100, 100), (110, 120, 100)]
    {
        let limit = create_synced_limit(&create_prefix(100), CONFIRMATION_DEPTH);
        let source = create_prefix(source_height);
        let mut harness = start_relay(&source, vec![create_relay(&source, limit)]);
        let sidecar = create_relay(&mined, AnnouncedLimit { unchallenged_height, ..limit });
        harness.servers.push(Server { is_inbound: true, ..sidecar });
        harness.unix_seconds = 120;
        // The new tip follows a pause, which starts a hold.
        harness.run_for(30.0);
        let heights = (
            harness.coordinator.get_claims().body_tip.height,
            harness.sent_limit.unwrap().unchallenged_height,
            harness.get_status().commit_limit,
        );
        assert_eq!(heights, (expected_height, expected_height, 90), "{case:?}");
    }
}

/// An inbound peer relays the 20 blocks that the listed one has supplied and holds.
#[test]
fn held_blocks_are_not_relayed_during_an_outage_of_their_holder() {
    let held = Branch::new(120);
    let limit = create_synced_limit(&held.create_fork(100, 0, 1, 0), CONFIRMATION_DEPTH);
    let mut harness = start_relay(&held, vec![create_relay(&held, limit)]);
    harness.servers.push(Server { is_inbound: true, ..create_synced_relay(&held) });
    stop_server(&mut harness, 0);
    harness.run_for(40.0);
    assert_eq!(harness.coordinator.get_claims().body_tip.height, 100);
    harness.servers[0] = create_synced_relay(&held);
    harness.close_connections(0);
    harness.run_for(30.0);
    assert_eq!(harness.coordinator.get_claims().body_tip.height, 120);
}

/// The source's executor checks more than that of this node, and rejects block 6 after a while.
#[test]
#[should_panic(expected = "bug K5")]
fn node_commits_no_block_that_its_source_rejects_later() {
    let invalid = Branch::new(105);
    let source = create_relay(&invalid, create_reversible_limit(&invalid, 95));
    let mut harness = start_relay(&invalid, vec![source]);
    report_invalid_block(&mut harness, &invalid);
    harness.run_for(5.0);
    assert_eq!(harness.get_status().committed.height, 5, "bug K5: the block is committed");
}

#[test]
#[should_panic(expected = "bug 248")]
fn listed_liar_does_not_override_a_long_hold_of_another_peer() {
    let fork = Branch::new(105);
    let mut harness = start_relay(&fork, vec![create_holder(&fork), create_synced_relay(&fork)]);
    harness.run_for(30.0);
    assert_eq!(harness.get_status().committed.height, 0, "bug 248: the held blocks are committed");
}

/// The listed peer has 100 blocks, or has supplied and holds the 20 that the full node returns.
#[test]
fn restarted_node_relays_mined_blocks_and_no_held_ones() {
    for (source_height, expected_height) in [(100, 120), (120, 100)] {
        let branch = Branch::new(120);
        let [prefix, source] = [100, source_height].map(|it| branch.create_fork(it, 0, 1, 0));
        let limit = create_synced_limit(&prefix, CONFIRMATION_DEPTH);
        let mut harness = start_relay(&source, vec![create_relay(&source, limit)]);
        add_full_node(&mut harness, Server { is_inbound: true, ..Server::new(&prefix, 1e8) });
        mine_blocks(&mut harness, 1, &branch);
        harness.run_for(5.0);
        let full_node = harness.servers.pop().unwrap();
        harness.restart_node(Config { is_serving: true, ..create_config(1) }, 121);
        add_full_node(&mut harness, full_node);
        harness.run_for(5.0);
        assert_eq!(harness.coordinator.get_claims().body_tip.height, expected_height);
        assert_eq!(harness.get_status().commit_limit, 90);
    }
}

/// Bug 2150. Server 0 is the only outside peer, and server 1 is a neighbor that lists only this node.
#[test]
fn nodes_that_reach_only_each_other_are_not_synced() {
    let honest = Branch::new(105);
    let mut harness =
        start_relay(&honest, vec![Server::new(&honest, 1e8), create_synced_relay(&honest)]);
    let run_with_neighbor = |harness: &mut Harness| {
        for _ in 0..200 {
            let limit = harness.sent_limit.unwrap();
            let hop_count = AnnouncedLimit::NO_ROUTE.min(limit.hop_count + 1);
            harness.send_message(1, Message::CommitLimit(AnnouncedLimit { hop_count, ..limit }));
            harness.run_for(0.1);
        }
        let Status { state, stall_reason, .. } = harness.get_status();
        (state, stall_reason, harness.sent_limit.unwrap().hop_count)
    };
    assert_eq!(run_with_neighbor(&mut harness), (SyncState::Synced, None, 1));
    stop_server(&mut harness, 0);
    let reason = Some(StallReason::NoRouteToSource { height: 96 });
    let expected = (SyncState::Stalled, reason, AnnouncedLimit::NO_ROUTE);
    assert_eq!(run_with_neighbor(&mut harness), expected);
    harness.servers[0] = Server::new(&honest, 1e8);
    harness.close_connections(0);
    assert_eq!(run_with_neighbor(&mut harness), (SyncState::Synced, None, 1));
}

/// The network has 5 blocks more than the only source. The node has the inputs of a pause between blocks.
#[test]
#[should_panic(expected = "bug 2150")]
fn node_is_not_synced_behind_a_source_that_is_cut_off() {
    let honest = Branch::new(110);
    let prefix = honest.create_fork(105, 0, 1, 0);
    let [pause_state, outage_state] = [&prefix, &honest].map(|network| {
        let servers = vec![Server::new(&prefix, 1e8)];
        let mut harness = Harness::new(Settings::default(), network, servers);
        harness.unix_seconds = 110;
        harness.run_for(60.0);
        harness.get_status().state
    });
    assert_eq!(pause_state, SyncState::Synced);
    assert_ne!(outage_state, SyncState::Synced, "bug 2150: the node is 5 blocks behind");
}

/// Bug 9006. Block 102 of server 0 is invalid. Server 1 lags behind its parent, or ties with it.
#[test]
fn peer_that_ties_with_the_parent_of_an_invalid_block_ends_the_stall() {
    let invalid = Branch::new(115);
    for (rival_height, is_expected) in [(100, true), (101, false)] {
        let rival = invalid.create_fork(100, rival_height, 1, 1);
        let servers = vec![Server::new(&invalid, 1e8), Server::new(&rival, 1e8)];
        let mut harness = Harness::new(Settings::default(), &invalid, servers);
        harness.max_executed_height = 101;
        harness.run_for(30.0);
        let block = BlockId { height: 102, hash: invalid.hashes[102] };
        let event = Event::ExecutionRejected { block, reason: "invalid".into() };
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        harness.run_for(15.0);
        let Status { stall_reason, state, .. } = harness.get_status();
        assert_eq!(stall_reason, is_expected.then_some(StallReason::InvalidBlock { height: 102 }));
        assert_eq!(state == SyncState::Synced, !is_expected);
    }
}

/// Bug 9401. The peer is silent after the suspension, or announces the blocks that the node has missed.
#[test]
fn suspended_node_is_not_synced_until_it_has_caught_up() {
    let honest = Branch::new(185);
    let prefix = honest.create_fork(105, 0, 1, 0);
    for announces_blocks in [false, true] {
        let mut settings = Settings::default();
        settings.config.max_tip_age = Some(std::time::Duration::from_secs(1000));
        let mut harness = Harness::new(settings, &honest, vec![Server::new(&prefix, 1e8)]);
        harness.unix_seconds = 105;
        harness.run_for(30.0);
        assert_eq!(harness.get_status().state, SyncState::Synced);
        harness.unix_seconds = 185;
        harness.servers[0] = Server::new(&honest, 1e8);
        if announces_blocks {
            harness.send_message(0, Message::Claim(honest.create_claim()));
        }
        for step in 0..400 {
            if step == 40 && !announces_blocks {
                harness.close_connections(0);
            }
            harness.run_for(0.1);
            let Status { state, committed, .. } = harness.get_status();
            assert!(state != SyncState::Synced || committed.height > 160, "step {step}");
        }
        assert_eq!(harness.get_status().state, SyncState::Synced);
    }
}

/// The followers of a signer are unready for as long as it is not synced.
#[test]
#[should_panic(expected = "bug 9701")]
fn node_is_synced_within_a_second_of_a_forward_clock_step() {
    let honest = Branch::new(105);
    let mut harness = Harness::new(Settings::default(), &honest, vec![Server::new(&honest, 1e8)]);
    harness.unix_seconds = 105;
    harness.run_for(30.0);
    let mut get_state_after_step = |step_seconds| {
        harness.unix_seconds += step_seconds;
        harness.run_for(1.0);
        harness.get_status().state
    };
    assert_eq!(get_state_after_step(8), SyncState::Synced);
    assert_eq!(get_state_after_step(11), SyncState::Synced, "bug 9701: the node waits for pings");
}

/// Bug 7006. The count rises by one in each step, as in a group whose members all announce together.
#[test]
fn node_counts_up_to_no_route_within_seven_seconds() {
    let honest = Branch::new(105);
    let mut harness = start_relay(&honest, vec![create_synced_relay(&honest)]);
    for _ in 0..700 {
        let limit = harness.sent_limit.unwrap();
        harness.send_message(0, Message::CommitLimit(limit));
        harness.run_step();
    }
    assert_eq!(harness.sent_limit.unwrap().hop_count, AnnouncedLimit::NO_ROUTE);
}

/// Bug 2111. The listed peers have supplied and held 20 blocks, and are down after the restart.
#[test]
fn held_blocks_are_not_relayed_after_a_restart() {
    let held = Branch::new(120);
    let limit = create_synced_limit(&held.create_fork(100, 0, 1, 0), CONFIRMATION_DEPTH);
    let mut harness =
        start_relay(&held, vec![create_relay(&held, limit), create_relay(&held, limit)]);
    harness.servers.push(Server { is_inbound: true, ..create_synced_relay(&held) });
    (0..2).for_each(|index| stop_server(&mut harness, index));
    harness.restart_node(Config { is_serving: true, ..create_config(2) }, 121);
    harness.run_for(40.0);
    // Without a source, only the stored confirmations count.
    assert_eq!(harness.coordinator.get_claims().body_tip.height, 90);
    for (source, expected_height) in
        [(create_relay(&held, limit), 100), (create_synced_relay(&held), 120)]
    {
        harness.servers[0] = source;
        harness.close_connections(0);
        harness.run_for(30.0);
        assert_eq!(harness.coordinator.get_claims().body_tip.height, expected_height);
    }
}

/// Bug K29. A client of release 0.4.0 commits each offered body that has its depth in the offered headers.
#[test]
fn client_without_limits_is_offered_no_block_that_a_source_holds() {
    let held = Branch::new(105);
    let mut harness = start_relay(&held, vec![create_relay(&held, create_limit(&held, 5))]);
    let features = Features::BODY_LENGTHS | Features::PIECES | Features::HEARTBEATS;
    let capabilities = Capabilities { features, ..harness.capabilities };
    for height in [5, 95] {
        harness.send_message(0, Message::CommitLimit(create_limit(&held, height)));
        harness.run_for(1.0);
        assert_eq!(harness.get_status().commit_limit, height);
        let claims = harness.coordinator.get_claims();
        let claim = claims.select_claim(capabilities);
        assert_eq!((claim.height, claim.last_body_height), (105, Some(height)));
        assert_eq!(claims.get_max_body_height(capabilities), height);
        assert_eq!(claims.select_claim(harness.capabilities).last_body_height, Some(105));
    }
}

/// The node cannot tell a mined block from one of an inbound peer of the full node, which may be cut off.
#[test]
fn full_node_that_is_the_only_source_never_makes_a_node_synced() {
    for is_inbound in [true, false] {
        let branch = Branch::new(110);
        let prefix = branch.create_fork(100, 0, 1, 0);
        let mut harness = start_relay(&prefix, Vec::new());
        add_full_node(&mut harness, Server { is_inbound, ..Server::new(&prefix, 1e8) });
        harness.run_for(40.0);
        for tip_height in 101..=110 {
            mine_blocks(&mut harness, 0, &branch.create_fork(tip_height, 0, 1, 0));
            harness.run_for(3.0);
            let Status { state, stall_reason, committed, .. } = harness.get_status();
            assert_eq!(state, SyncState::Stalled, "{is_inbound}, {tip_height}");
            assert_eq!(committed.height, tip_height - CONFIRMATION_DEPTH);
            assert_eq!(stall_reason, Some(StallReason::NoOutsidePeer { height: tip_height - 9 }));
        }
    }
}

/// The full node delivers a block of its ordinary peers on its inbound connection, and then loses them.
#[test]
fn block_of_an_ordinary_peer_is_no_evidence_of_mining() {
    let branch = Branch::new(101);
    let prefix = branch.create_fork(100, 0, 1, 0);
    let mut harness = start_relay(&prefix, vec![Server::new(&prefix, 1e8)]);
    add_full_node(&mut harness, Server { is_inbound: true, ..Server::new(&prefix, 1e8) });
    for server_index in [1, 0] {
        mine_blocks(&mut harness, server_index, &branch);
        harness.run_for(3.0);
    }
    assert_eq!(harness.get_status().state, SyncState::Synced);
    harness.coordinator.set_downstream(harness.find_peer(0).unwrap(), true);
    harness.run_for(40.0);
    assert_eq!(harness.get_status().stall_reason, Some(StallReason::NoOutsidePeer { height: 92 }));
}

/// Returns a sidecar that dials nobody. Another sidecar has dialed it, and relays one mined block.
fn start_hub_with_a_second_miner() -> Harness {
    let mined = Branch::new(101);
    let prefix = mined.create_fork(100, 0, 1, 0);
    let mut harness = start_relay(&prefix, Vec::new());
    harness.coordinator.require_validation();
    harness.max_executed_height = 100;
    add_full_node(&mut harness, Server { is_inbound: true, ..Server::new(&prefix, 1e8) });
    // The headers then need no majority.
    harness.run_for(25.0);
    let (block, work) = (get_block(&prefix, 100), Work::from(101));
    let event = Event::Validated { block, work, awaited_height: 0 };
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    harness.run_to_height(90, 5.0);
    let sidecar = create_relay(&mined, create_synced_limit(&mined, CONFIRMATION_DEPTH + 1));
    harness.servers.push(Server { is_inbound: true, ..sidecar });
    harness.unix_seconds = 101;
    harness.run_for(40.0);
    harness
}

#[test]
fn sidecar_that_withholds_the_tip_from_its_full_node_is_stalled() {
    let reason = start_hub_with_a_second_miner().get_status().stall_reason;
    assert_eq!(reason, Some(StallReason::BlockUnconfirmed { height: 91 }));
}

/// Makes `block` the tip of the full node, which executes up to it.
fn report_connected_block(harness: &mut Harness, block: BlockId) {
    let event = Event::Validated { block, work: Work::from(block.height + 1), awaited_height: 0 };
    harness.max_executed_height = block.height;
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
}

/// Runs for `seconds`, while a full node connects and executes each offered block at once.
fn run_with_validation(harness: &mut Harness, seconds: f64) {
    for _ in 0..(seconds * 20.0) as u64 {
        report_connected_block(harness, harness.get_status().offered_tip);
        harness.run_for(0.05);
    }
}

/// The sidecar dials nobody. From height 101 on, its inbound relay confirms each block `delay` blocks late,
/// as with a larger depth. The sidecar goes on committing.
#[test]
fn sidecar_is_synced_only_while_its_full_node_gets_each_tip_within_the_timeout() {
    for assumes_majority in [true, false] {
        for case @ (delay, interval, is_synced) in
            [(0, 3.0, true), (2, 0.5, true), (3, 3.0, false), (10, 1.0, false), (45, 3.0, false)]
        {
            let honest = Branch::new(170);
            let prefix = honest.create_fork(100, 0, 1, 0);
            let relay = Server { is_inbound: true, ..create_synced_relay(&prefix) };
            let mut settings = Settings::default();
            settings.config.assumes_majority |= assumes_majority;
            let mut harness = Harness::new(settings, &prefix, vec![relay]);
            harness.coordinator.require_validation();
            run_with_validation(&mut harness, if assumes_majority { 5.0 } else { 30.0 });
            assert_eq!(harness.get_status().state, SyncState::Synced);
            for height in 101..=170 {
                let branch = honest.create_fork(height, 0, 1, 0);
                let depth = CONFIRMATION_DEPTH + delay.min(height - 100);
                mine_blocks(&mut harness, 0, &branch);
                harness.send_message(0, Message::CommitLimit(create_synced_limit(&branch, depth)));
                run_with_validation(&mut harness, interval);
                let state = harness.get_status().state;
                if is_synced || (height - 100) as f64 * interval > 5.5 {
                    assert_eq!(state == SyncState::Synced, is_synced, "{case:?}, height {height}");
                }
            }
            let Status { committed, stall_reason, .. } = harness.get_status();
            let reason = StallReason::BlockUnconfirmed { height: committed.height + 1 };
            assert_eq!(stall_reason, (!is_synced).then_some(reason), "{case:?}");
            // Without a majority, the last blocks wait until they are 24 s old.
            run_with_validation(&mut harness, if assumes_majority { 0.0 } else { 24.0 });
            assert_eq!(harness.get_status().committed.height, 160 - delay);
        }
    }
}

#[test]
#[should_panic(expected = "bug 2112: the full node lacks the mined block")]
fn full_node_of_a_hub_gets_the_block_of_a_second_miner() {
    let height = start_hub_with_a_second_miner().get_status().offered_tip.height;
    assert_eq!(height, 101, "bug 2112: the full node lacks the mined block");
}

/// The node restarts while its listed peer is down. An inbound peer has its old tip, and then 60 more blocks.
#[test]
fn peer_that_may_not_confirm_does_not_make_a_node_synced() {
    let honest = Branch::new(160);
    let prefix = honest.create_fork(100, 0, 1, 0);
    let mut harness = start_relay(&prefix, vec![Server::new(&prefix, 1e8)]);
    stop_server(&mut harness, 0);
    harness.servers.push(Server { is_inbound: true, ..create_synced_relay(&prefix) });
    harness.restart_node(Config { is_serving: true, ..create_config(1) }, 101);
    for second in 0..40 {
        if second == 12 {
            harness.unix_seconds = 160;
            reorg_relay(&mut harness, 1, &honest, 150);
            harness.servers[1].is_inbound = true;
        }
        harness.run_for(1.0);
        assert_ne!(harness.get_status().state, SyncState::Synced, "second {second}");
    }
    assert_eq!(harness.get_status().header_height, 160);
}

#[test]
fn inbound_peer_confirms_for_a_node_that_dials_nobody() {
    let honest = Branch::new(105);
    for source in [create_synced_relay(&honest), Server::new(&honest, 1e8)] {
        start_aged_relay(&honest, vec![Server { is_inbound: true, ..source }])
            .run_to_height(95, 1.0);
    }
}

/// The node has executed 50 blocks and has the limit 95. A sidecar's full node has connected 50 blocks.
#[test]
fn node_names_only_an_invalid_block_that_it_has_confirmed() {
    for (is_sidecar, height, is_named) in
        [(false, 51, true), (false, 55, false), (false, 96, false), (true, 51, false)]
    {
        let invalid = Branch::new(105);
        let mut settings = Settings::default();
        settings.config.is_serving = true;
        let mut harness = Harness::new(settings, &invalid, vec![create_synced_relay(&invalid)]);
        harness.max_executed_height = 50;
        let handle_event = |harness: &mut Harness, event| {
            harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
            harness.run_for(3.0);
        };
        if is_sidecar {
            harness.coordinator.require_validation();
        }
        harness.run_for(3.0);
        let (block, work) = (get_block(&invalid, 50), Work::from(51));
        handle_event(&mut harness, Event::Validated { block, work, awaited_height: 0 });
        let block = get_block(&invalid, height);
        handle_event(&mut harness, Event::ExecutionRejected { block, reason: "invalid".into() });
        assert_eq!(harness.get_status().invalid_blocks, [block]);
        // A checkpoint of the parent ends every other reason for the delay.
        let Config { addresses, mut anchor, .. } = create_config(1);
        if height != 55 {
            anchor.checkpoints.insert(height - 1, invalid.hashes[height as usize - 1]);
        }
        handle_event(&mut harness, Event::from(Reload::new(addresses, anchor)));
        harness.max_executed_height = if height == 96 { 95 } else { 50 };
        harness.run_for(3.0);
        assert_eq!(harness.sent_invalid_blocks, Vec::from_iter(is_named.then_some(block)));
    }
}

/// Such a peer names every invalid block, also one that only its full node can detect.
#[test]
fn invalid_block_of_a_peer_without_a_limit_confirms_nothing() {
    let invalid = Branch::new(105);
    let server = Server { may_announce_limit: false, ..Server::new(&invalid, 1e8) };
    let mut harness = start_relay(&invalid, vec![limit_bodies(server, 15)]);
    report_invalid_block(&mut harness, &invalid);
    harness.run_for(5.0);
    assert_eq!(harness.get_status().commit_limit, 5);
}

/// The source is a sidecar whose full node rejects block 151.
#[test]
fn client_is_not_synced_on_a_branch_that_its_source_has_cut() {
    let invalid = Branch::new(200);
    let limit = AnnouncedLimit { unchallenged_height: 200, ..create_limit(&invalid, 140) };
    let mut harness = start_relay(&invalid, vec![create_relay(&invalid, limit)]);
    assert_eq!(harness.get_status().state, SyncState::Synced);
    reorg_relay(&mut harness, 0, &invalid.create_fork(150, 0, 1, 0), 140);
    harness.run_for(30.0);
    let reason = harness.get_status().stall_reason;
    assert_eq!(reason, Some(StallReason::BlockUnconfirmed { height: 141 }));
}

/// The chain has 100 blocks after 110 s, so its last ones pass the work rule below three quarters of the rate.
#[test]
fn limit_excludes_the_blocks_that_wait_for_a_low_work_rate() {
    let branch = Branch::new(100);
    let mut settings = Settings::default();
    (settings.config.confirmation_depth, settings.config.is_serving) = (20, true);
    let mut harness = Harness::new(settings, &branch, vec![create_synced_relay(&branch)]);
    harness.unix_seconds = 110;
    for (seconds, is_held) in [(10.0, true), (20.0, false)] {
        harness.run_for(seconds);
        let height = harness.sent_limit.unwrap().block.height;
        assert_eq!((height, height < 80), (harness.get_status().commit_limit, is_held));
    }
}

#[test]
fn node_that_becomes_a_follower_serves_the_bodies_that_its_lost_peer_has_held() {
    let mut harness = start_after_a_lost_holder(&Branch::new(105));
    let Config { addresses, mut anchor, .. } = create_config(1);
    anchor.signers.insert(SigningKey::from_secret(&[1; 32]).public_key());
    let event = Event::from(Reload::new(addresses, anchor));
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    harness.run_for(1.0);
    assert_eq!(harness.coordinator.get_claims().max_body_height, u64::MAX);
}
