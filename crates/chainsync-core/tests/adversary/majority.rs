//! Whose confirmations release a block before the deadline. The harness fails on a forged commit.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::rc::Rc;

use chainsync_core::wire::{AnnouncedLimit, Claim, Message};
use chainsync_core::{BlockId, Config, Event, StallReason, SyncState};

use crate::chain::Branch;
use crate::confirmations::{create_holder, create_limit};
use crate::contests::{create_bare_claimant, create_config};
use crate::harness::{Harness, Server, Settings, build_reply};

/// The workloads of a test with one liar: one honest server, or two so that they are a majority.
pub(crate) const SERVER_COUNTS: [usize; 2] = [2, 3];

/// Returns the config for one of [`SERVER_COUNTS`]. With one honest server, it assumes the majority.
pub(crate) fn create_workload_config(server_count: usize) -> Config {
    let mut config = create_config(server_count);
    config.assumes_majority |= server_count == 2;
    config
}

/// Returns a node that lists the first `server_count` of `servers`, of which the last is honest.
pub(crate) fn start_workload(
    honest: &Rc<Branch>,
    servers: [Server; 3],
    server_count: usize,
    is_serving: bool,
) -> Harness {
    let config =
        Config { addresses: Vec::new(), is_serving, ..create_workload_config(server_count) };
    let servers = servers.into_iter().take(server_count).collect();
    Harness::new(Settings { config, ..Settings::default() }, honest, servers)
}

fn create_absent(server: Server) -> Server {
    Server { round_trip: 1000.0, ..server }
}

#[test]
fn status_gives_the_votes_until_the_deadline_releases_the_blocks() {
    let honest = Branch::new(100);
    let servers = vec![Server::new(&honest, 1e8), create_holder(&honest)];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    harness.run_for(20.0);
    let expected = StallReason::NoMajority { height: 1, confirming_count: 1, source_count: 2 };
    let status = harness.get_status();
    assert_eq!((status.state, status.hold_reason), (SyncState::Syncing, Some(expected)));
    harness.run_to_height(90, 5.0);
    assert_eq!(harness.get_status().hold_reason, None);
}

/// Runs for `seconds`, and refuses each dial to the absent servers at `indexes`.
fn run_with_refusals(harness: &mut Harness, indexes: &[usize], seconds: u32) {
    for _ in 0..10 * seconds {
        harness.run_for(0.1);
        indexes.iter().for_each(|index| harness.close_connections(*index));
    }
}

/// Server 0 has a lighter fork, and the others are absent for `seconds`. The harness fails if the fork is
/// released before they return with `honest`.
fn run_fork_during_outage(harness: &mut Harness, honest: &Rc<Branch>, seconds: u32) {
    let indexes = Vec::from_iter(1..harness.servers.len());
    run_with_refusals(harness, &indexes, seconds);
    let status = harness.get_status();
    assert!(matches!(status.hold_reason, Some(StallReason::NoMajority { .. })), "{status:?}");
    for index in indexes {
        harness.servers[index] = Server::new(honest, 1e8);
        harness.close_connections(index);
    }
    harness.run_to_height(101, 30.0);
}

/// Bug 7001. The liar has claimed a false tip or the fork itself, and has sent none of its headers.
#[test]
fn open_claim_does_not_shorten_the_wait_of_a_synced_node() {
    for (claimed_height, claim_seconds) in [(500, 28.0), (128, 18.0), (128, 60.0)] {
        let honest = Branch::new(130);
        let [prefix, fork, claimed] =
            [100, 128, claimed_height].map(|height| honest.create_fork(100, height, 1, 1));
        let servers = (0..3).map(|_| Server::new(&prefix, 1e8)).collect();
        let mut harness = Harness::new(Settings::default(), &honest, servers);
        harness.unix_seconds = 100;
        harness.run_for(30.0);
        assert_eq!(harness.get_status().state, SyncState::Synced);
        harness.servers[0] = Server::new(&claimed, 1e8)
            .with_script(|_, request| vec![(0.0, build_reply(&Branch::new(100), request))]);
        harness.send_message(0, Message::Claim(claimed.create_claim()));
        harness.run_for(claim_seconds);
        for index in [1, 2] {
            harness.servers[index] = create_absent(Server::new(&honest, 1e8));
            harness.close_connections(index);
        }
        (harness.servers[0], harness.unix_seconds) = (Server::new(&fork, 1e8), 130);
        harness.send_message(0, Message::Claim(fork.create_claim()));
        run_fork_during_outage(&mut harness, &honest, 17);
    }
}

/// Bug 9001. The fork's headers are much longer than a largest body.
#[test]
fn many_headers_do_not_shorten_the_wait_of_a_synced_node() {
    let honest = Branch::new(10_100);
    let mut harness = start_synced_node(&honest, 3);
    harness.servers[0] = create_bare_claimant(&Branch::new(20_000));
    harness.close_connections(0);
    harness.run_for(28.0);
    for index in [1, 2] {
        harness.servers[index] = create_absent(Server::new(&honest, 1e8));
        harness.close_connections(index);
    }
    harness.unix_seconds = 10_100;
    announce_branch(&mut harness, 0, &honest.create_fork(100, 10_098, 1, 1));
    run_fork_during_outage(&mut harness, &honest, 17);
}

/// Bug 7001. The liar's slow proof holds block 91. Its fork then extends or replaces that block.
#[test]
fn fork_does_not_share_the_deadline_of_a_running_hold() {
    for fork_height in [101, 90] {
        let honest = Branch::new(130);
        let [prefix, next] = [100, 101].map(|height| honest.create_fork(height, 0, 1, 0));
        let servers = (0..3).map(|_| Server::new(&prefix, 1e8)).collect();
        let mut harness = Harness::new(Settings::default(), &honest, servers);
        harness.unix_seconds = 101;
        harness.run_for(30.0);
        harness.servers[0] = create_bare_claimant(&Branch::new(500));
        harness.close_connections(0);
        harness.run_for(0.5);
        for index in [1, 2] {
            harness.servers[index] = Server::new(&next, 1e8);
            harness.send_message(index, Message::Claim(next.create_claim()));
        }
        harness.run_for(17.0);
        assert_eq!(harness.get_status().commit_limit, 90);
        for index in [1, 2] {
            harness.servers[index] = create_absent(Server::new(&honest, 1e8));
        }
        let fork = honest.create_fork(fork_height, 128, 1, 1);
        (harness.servers[0], harness.unix_seconds) = (Server::new(&fork, 1e8), 130);
        (0..3).for_each(|index| harness.close_connections(index));
        run_fork_during_outage(&mut harness, &honest, 17);
    }
}

/// Bug 7001. The deadline has released the honest blocks, which the executor has not taken.
#[test]
fn fork_waits_for_a_majority_long_after_a_deadline_without_a_commit() {
    let honest = Branch::new(130);
    let prefix = honest.create_fork(100, 0, 1, 0);
    let servers = vec![create_holder(&prefix), Server::new(&prefix, 1e8)];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    (harness.unix_seconds, harness.max_executed_height) = (100, 0);
    harness.run_for(60.0);
    let fork = Server::new(&honest.create_fork(100, 128, 1, 1), 1e8);
    harness.servers = vec![fork, create_absent(Server::new(&honest, 1e8))];
    harness.unix_seconds = 130;
    (0..2).for_each(|index| harness.close_connections(index));
    run_with_refusals(&mut harness, &[1], 17);
    assert_eq!(harness.get_status().commit_limit, 100);
}

/// Bug 7001. The liar has withheld the invalid body of a heavier branch until the honest peers are absent.
#[test]
fn rejection_does_not_shorten_the_wait_of_a_synced_node() {
    let honest = Branch::new(130);
    let [prefix, invalid] = [100, 115].map(|height| honest.create_fork(100, height, 1, 2));
    let servers = (0..3).map(|_| Server::new(&prefix, 1e8)).collect();
    let mut harness = Harness::new(Settings::default(), &invalid, servers);
    (harness.unix_seconds, harness.max_executed_height) = (100, 100);
    harness.run_for(30.0);
    (harness.servers[0], harness.unix_seconds) = (Server::new(&invalid, 1e8), 115);
    harness.send_message(0, Message::Claim(invalid.create_claim()));
    harness.run_for(30.0);
    assert_eq!(harness.get_status().committed.height, 100);
    (harness.honest, harness.max_executed_height) = (honest.clone(), u64::MAX);
    harness.servers = vec![Server::new(&honest.create_fork(100, 128, 1, 1), 1e8)];
    harness.servers.extend([1e8; 2].map(|rate| create_absent(Server::new(&honest, rate))));
    harness.unix_seconds = 130;
    (0..3).for_each(|index| harness.close_connections(index));
    let block = BlockId { height: 101, hash: invalid.hashes[101] };
    harness.emit(Event::ExecutionRejected { block, reason: "invalid".into() });
    run_fork_during_outage(&mut harness, &honest, 17);
}

/// Returns a synced node whose `server_count` peers have the first 100 blocks of `honest`.
fn start_synced_node(honest: &Rc<Branch>, server_count: usize) -> Harness {
    let prefix = honest.create_fork(100, 0, 1, 0);
    let servers = (0..server_count).map(|_| Server::new(&prefix, 1e8)).collect();
    let mut harness = Harness::new(Settings::default(), honest, servers);
    harness.unix_seconds = 100;
    harness.run_for(30.0);
    harness
}

fn announce_branch(harness: &mut Harness, server_index: usize, branch: &Rc<Branch>) {
    harness.servers[server_index] = Server::new(branch, 1e8);
    harness.send_message(server_index, Message::Claim(branch.create_claim()));
}

/// Bug 8201. Honest blocks have waited for 17 s when the fork replaces them.
#[test]
fn fork_inherits_no_running_wait_across_a_restart() {
    let honest = Branch::new(130);
    let mut harness = start_synced_node(&honest, 2);
    harness.unix_seconds = 114;
    announce_branch(&mut harness, 1, &honest.create_fork(114, 0, 1, 0));
    harness.run_for(17.0);
    (harness.servers[1], harness.unix_seconds) = (create_absent(Server::new(&honest, 1e8)), 122);
    announce_branch(&mut harness, 0, &honest.create_fork(100, 122, 1, 1));
    run_with_refusals(&mut harness, &[1], 2);
    let saved_hold_charges = harness.saved_hold_charges.clone();
    harness.restart_node(Config { saved_hold_charges, ..create_config(2) }, 123);
    run_with_refusals(&mut harness, &[1], 17);
    assert!(harness.get_status().commit_limit <= 100);
}

/// Bug 8205. The liar keeps the tip fresh. The honest peer returns after 12 s, with a varying backoff.
#[test]
fn absent_voter_is_dialed_urgently_while_a_block_lacks_a_majority() {
    for earlier_seconds in (0..40).step_by(3) {
        let honest = Branch::new(118);
        let mut harness = start_synced_node(&honest, 2);
        harness.servers[1] = create_absent(Server::new(&honest, 1e8));
        run_with_refusals(&mut harness, &[1], earlier_seconds);
        for second in 0..15 {
            harness.unix_seconds = 101 + second;
            announce_branch(&mut harness, 0, &honest.create_fork(91, 102 + second, 1, 1));
            if second == 12 {
                harness.servers[1] = Server::new(&honest, 1e8);
            }
            run_with_refusals(&mut harness, if second < 12 { &[1] } else { &[] }, 1);
        }
        assert_eq!(harness.get_status().peer_count, 2, "{earlier_seconds} s");
    }
}

/// Bug 8207. A block comes every second, and the only live peer is absent for 8 s. In the later
/// outages, blocks already wait for a majority, so the node has no moment without held blocks.
#[test]
fn node_without_a_majority_returns_to_synced_on_a_growing_chain() {
    for outage in [101..=108, 116..=123, 131..=138] {
        let honest = Branch::new(200);
        let mut harness = start_synced_node(&honest, 2);
        harness.servers[1] = create_absent(Server::new(&honest, 1e8));
        for height in 101..=200 {
            harness.unix_seconds = height;
            if outage.contains(&height) {
                harness.servers[0] = create_absent(Server::new(&honest, 1e8));
                run_with_refusals(&mut harness, &[0, 1], 1);
            } else {
                announce_branch(&mut harness, 0, &honest.create_fork(height, 0, 1, 0));
                run_with_refusals(&mut harness, &[1], 1);
            }
            let is_synced = harness.get_status().state == SyncState::Synced;
            assert!(height != *outage.end() || !is_synced, "outage {outage:?} ends `synced`");
            assert!(height < outage.end() + 32 || is_synced, "outage {outage:?}, height {height}");
        }
    }
}

/// Bug 7002. The first process has waited for 22 s with the honest blocks up to height 90.
#[test]
fn saved_wait_counts_only_for_the_blocks_that_have_waited() {
    let honest = Branch::new(130);
    let prefix = honest.create_fork(100, 0, 1, 0);
    let servers = vec![create_holder(&prefix), Server::new(&prefix, 1e8)];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    harness.unix_seconds = 100;
    harness.run_for(22.0);
    assert_eq!(harness.get_status().commit_limit, 0);
    let fork = Server::new(&honest.create_fork(100, 128, 1, 1), 1e8);
    harness.servers = vec![fork, create_absent(Server::new(&honest, 1e8))];
    harness.unix_seconds = 130;
    let saved_hold_charges = harness.saved_hold_charges.clone();
    harness.restart_node(Config { saved_hold_charges, ..create_config(2) }, 101);
    run_with_refusals(&mut harness, &[1], 6);
    assert!((1..=90).contains(&harness.get_status().committed.height));
    run_fork_during_outage(&mut harness, &honest, 14);
}

/// Lists one name for each of `items`, which resolves to the servers with those indexes.
fn restart_with_names(harness: &mut Harness, items: &[&[u16]]) {
    let addresses: Vec<_> = (0..items.len()).map(|it| format!("peer-{it}.example:1")).collect();
    harness.restart_node(Config { addresses: addresses.clone(), ..create_config(0) }, 1);
    for (name, ports) in addresses.into_iter().zip(items) {
        let answer = ports.iter().map(|port| SocketAddr::from(([192, 0, 2, 255], *port)));
        harness.emit(Event::Resolved { name, result: Ok(answer.collect()) });
    }
}

/// Server 0 holds every block, and the others confirm them.
#[test]
fn name_has_one_vote_and_an_address_votes_once() {
    let cases: [(&[&[u16]], bool); 5] = [
        (&[&[0], &[1], &[2]], true),
        (&[&[0], &[1, 2]], false),
        (&[&[0], &[1], &[1]], false),
        (&[&[0, 1]], false),
        (&[&[0, 1, 2]], true),
    ];
    for (items, is_released) in cases {
        let honest = Branch::new(100);
        let servers =
            vec![create_holder(&honest), Server::new(&honest, 1e8), Server::new(&honest, 1e8)];
        let mut harness = Harness::new(Settings::default(), &honest, servers);
        restart_with_names(&mut harness, items);
        harness.run_for(10.0);
        assert_eq!(harness.get_status().commit_limit > 0, is_released, "{items:?}");
    }
}

/// Server 0 has a lighter fork, and the two honest ones are absent for 15 s.
#[test]
fn name_does_not_hide_absent_addresses() {
    let cases: [&[&[u16]]; 4] = [
        &[&[0, 1, 2]],
        &[&[1], &[2], &[0, 1, 2]],
        &[&[0, 1, 2], &[1], &[2]],
        &[&[0], &[0, 1], &[0, 2]],
    ];
    for items in cases {
        println!("{items:?}");
        let honest = Branch::new(400);
        let mut servers = vec![Server::new(&honest.create_fork(100, 390, 1, 1), 1e8)];
        servers.extend([1e8; 2].map(|rate| create_absent(Server::new(&honest, rate))));
        let mut harness = Harness::new(Settings::default(), &honest, servers);
        restart_with_names(&mut harness, items);
        run_with_refusals(&mut harness, &[1, 2], 15);
        let status = harness.get_status();
        assert!(matches!(status.hold_reason, Some(StallReason::NoMajority { .. })), "{status:?}");
        for index in [1, 2] {
            harness.servers[index] = Server::new(&honest, 1e8);
            harness.close_connections(index);
        }
        harness.run_to_height(101, 30.0);
    }
}

/// Answers the lookup of the name with `item_index` with the server at `port`.
fn resolve_name(harness: &mut Harness, item_index: usize, port: u16) {
    let (name, address) = (format!("peer-{item_index}.example:1"), ([192, 0, 2, 255], port));
    harness.emit(Event::Resolved { name, result: Ok(vec![SocketAddr::from(address)]) });
}

/// Servers 0 and 1 have a lighter fork. The two honest ones are absent while they swap addresses.
#[test]
fn names_that_swap_addresses_keep_their_votes() {
    let honest = Branch::new(400);
    let fork = honest.create_fork(100, 390, 1, 1);
    let mut servers = Vec::from([1e8; 2].map(|rate| Server::new(&fork, rate)));
    servers.extend([1e8; 2].map(|rate| create_absent(Server::new(&honest, rate))));
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    restart_with_names(&mut harness, &[&[0], &[1], &[2], &[3]]);
    resolve_name(&mut harness, 2, 3);
    resolve_name(&mut harness, 3, 2);
    run_with_refusals(&mut harness, &[2, 3], 15);
    let expected = StallReason::NoMajority { height: 1, confirming_count: 2, source_count: 4 };
    assert_eq!(harness.get_status().hold_reason, Some(expected));
}

/// Returns a node at height 90 whose only name has moved to server 1, while server 0 refuses its dials.
fn create_node_with_moved_name(honest: &Rc<Branch>) -> Harness {
    let prefix = honest.create_fork(100, 100, 1, 0);
    let servers = vec![Server::new(&prefix, 1e8), Server::new(&prefix, 1e8)];
    let mut harness = Harness::new(Settings::default(), honest, servers);
    harness.unix_seconds = 100;
    restart_with_names(&mut harness, &[&[0]]);
    harness.run_to_height(90, 5.0);
    harness.servers[0] = create_absent(Server::new(&prefix, 1e8));
    resolve_name(&mut harness, 0, 1);
    run_with_refusals(&mut harness, &[0], 1);
    harness
}

/// Lets server 1 announce `branch` of 190 to 200 blocks, and runs for 10 s without server 0.
fn announce_at_new_address(harness: &mut Harness, branch: &Rc<Branch>) {
    (harness.servers[1], harness.unix_seconds) = (Server::new(branch, 1e8), 200);
    harness.send_message(1, Message::Claim(branch.create_claim()));
    run_with_refusals(harness, &[0], 10);
}

/// Server 0 is honest and down. The name server rotates both addresses, or omits the one that is down.
#[test]
fn outage_of_an_address_does_not_give_a_liar_the_vote_of_its_name() {
    for is_rotating in [true, false] {
        let honest = Branch::new(200);
        let mut harness = create_node_with_moved_name(&honest);
        for port in [if is_rotating { 0 } else { 1 }, 1].repeat(3) {
            resolve_name(&mut harness, 0, port);
            run_with_refusals(&mut harness, &[0], 10);
        }
        announce_at_new_address(&mut harness, &honest.create_fork(100, 195, 1, 1));
        assert!(harness.get_status().commit_limit <= 100, "is_rotating: {is_rotating}");
        harness.servers[0] = Server::new(&honest, 1e8);
        harness.close_connections(0);
        harness.run_to_height(190, 30.0);
    }
}

#[test]
#[should_panic(expected = "bug 5801")]
fn moved_host_has_the_vote_of_its_name() {
    let honest = Branch::new(200);
    let mut harness = create_node_with_moved_name(&honest);
    run_with_refusals(&mut harness, &[0], 45);
    announce_at_new_address(&mut harness, &honest);
    assert_eq!(harness.get_status().commit_limit, 190, "bug 5801: the old address still votes");
}

/// Returns the limits that a node which lists only a server of `branch` announces after 5 s and 30 s.
fn record_limits_of_neighbor(branch: &Rc<Branch>) -> [AnnouncedLimit; 2] {
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    let server = Server { limit: Some(create_limit(branch, 390)), ..Server::new(branch, 1e8) };
    let mut harness = Harness::new(settings, branch, vec![server]);
    [5.0, 25.0].map(|seconds| {
        harness.run_for(seconds);
        harness.sent_limit.unwrap()
    })
}

/// Server 1 is a neighbor that has just committed the fork of server 0, its only source.
#[test]
fn deceived_neighbor_does_not_give_one_liar_the_majority() {
    let honest = Branch::new(400);
    let fork = honest.create_fork(100, 390, 1, 1);
    let [limit, _] = record_limits_of_neighbor(&fork);
    assert_eq!(limit.irreversible_height, 380);
    let neighbor = Server { limit: Some(limit), ..Server::new(&fork, 1e8) };
    let servers = vec![Server::new(&fork, 1e8), neighbor, create_absent(Server::new(&honest, 1e8))];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    run_with_refusals(&mut harness, &[2], 20);
    harness.servers[2] = Server::new(&honest, 1e8);
    harness.close_connections(2);
    harness.run_to_height(101, 30.0);
}

#[test]
fn neighbor_releases_blocks_if_it_has_had_them_for_a_full_hold_or_no_voter_is_absent() {
    let honest = Branch::new(390);
    let [new_limit, aged_limit] = record_limits_of_neighbor(&honest);
    for (limit, server_count) in [(aged_limit, 3), (new_limit, 2)] {
        let neighbor = Server { limit: Some(limit), ..Server::new(&honest, 1e8) };
        let mut servers = vec![Server::new(&honest, 1e8), neighbor, create_holder(&honest)];
        servers.truncate(server_count);
        Harness::new(Settings::default(), &honest, servers).run_to_height(380, 5.0);
    }
}

#[test]
fn stranger_does_not_win_by_dialing_first_into_a_node_that_lists_nothing() {
    let honest = Branch::new(4000);
    let fork = honest.create_fork(100, 3900, 1, 1);
    let stranger = Server { is_inbound: true, ..Server::new(&fork, 1e8) };
    let mut harness = Harness::new(Settings::default(), &honest, vec![stranger]);
    harness.run_for(20.0);
    harness.servers.push(Server { is_inbound: true, ..Server::new(&honest, 1e8) });
    harness.run_to_height(1, 10.0);
    harness.run_to_height(101, 30.0);
}

/// The source is a sidecar whose full node has rejected block 41, and two archives check nothing.
#[test]
fn only_sources_confirm_if_the_config_has_any() {
    let (valid, invalid) = (Branch::new(40), Branch::new(100));
    let create_source = |height| Server {
        limit: Some(create_limit(&invalid, height)),
        ..Server::new(&invalid, 1e8)
    };
    let servers = vec![create_source(30), create_source(90), create_source(90)];
    let mut harness = Harness::new(Settings::default(), &valid, servers);
    let mut config = create_config(3);
    config.sources = vec![config.addresses.remove(0)];
    harness.unix_seconds = 100;
    harness.restart_node(config, 1);
    harness.run_to_height(30, 2.0);
    harness.send_message(0, Message::CommitLimit(create_limit(&invalid, 35)));
    harness.run_to_height(35, 1.0);
    harness.servers[0] = create_absent(create_source(35));
    harness.close_connections(0);
    harness.run_for(60.0);
    assert_eq!(harness.get_status().commit_limit, 35);
}

#[test]
fn stall_names_the_sources_if_only_other_peers_have_the_block() {
    let honest = Branch::new(100);
    let servers = vec![create_absent(create_holder(&honest)), Server::new(&honest, 1e8)];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    let mut config = create_config(2);
    config.sources = vec![config.addresses.remove(0)];
    harness.restart_node(config, 1);
    for connected_count in [0, 1] {
        harness.run_for(40.0);
        let expected = StallReason::BlockUnconfirmedBySources { height: 1, connected_count };
        assert_eq!(harness.get_status().stall_reason, Some(expected));
        harness.servers[0] = create_holder(&honest);
        harness.close_connections(0);
    }
}

/// Returns the committed height after 15 s with a block each second, which servers 1 and 2 get 2 s after server 0.
fn run_with_late_majority(is_native: bool) -> u64 {
    let honest = Branch::new(115);
    let create_prefix = |height: u64| honest.create_fork(height.max(100), 0, 1, 0);
    let servers = (0..3).map(|_| Server::new(&create_prefix(100), 1e8)).collect();
    let mut settings = Settings { is_native, ..Settings::default() };
    settings.config.assumes_majority = false;
    let mut harness = Harness::new(settings, &honest, servers);
    harness.unix_seconds = 100;
    harness.run_to_height(90, 5.0);
    harness.run_for(1.0);
    for height in 101..=115 {
        harness.unix_seconds = height;
        for (index, lag) in [0, 2, 2].into_iter().enumerate() {
            let prefix = create_prefix(height - lag);
            let claim = prefix.create_claim();
            // An announcement of the Bitcoin protocol has the height of the handshake.
            let claim = if is_native { claim } else { Claim { height: 100, work: None, ..claim } };
            harness.servers[index] = Server::new(&prefix, 1e8);
            harness.send_message(index, Message::Claim(claim));
            harness.run_for(0.1);
        }
        harness.run_for(0.7);
    }
    harness.get_status().committed.height
}

/// Bug 8405.
#[test]
fn bitcoin_peers_that_announce_blocks_below_the_tip_vote_for_them() {
    assert!(run_with_late_majority(true) >= 100, "late native peers do not vote");
    let height = run_with_late_majority(false);
    assert!(height >= 100, "commits stop at height {height}");
}

/// Returns a node that serves the Bitcoin protocol, 2 s after server 0 of three has announced `fork`.
/// The 100 blocks that all servers share need no majority by then.
fn start_node_beside_a_fork(honest: &Rc<Branch>, fork: &Rc<Branch>) -> Harness {
    let prefix = honest.create_fork(100, 0, 1, 0);
    let servers = (0..3).map(|_| Server::new(&prefix, 1e8)).collect();
    let mut settings = Settings { is_native: false, ..Settings::default() };
    settings.config.is_serving = true;
    let mut harness = Harness::new(settings, honest, servers);
    harness.unix_seconds = 100;
    harness.run_to_height(90, 5.0);
    // A step of 10 s would count as a pause, after which the node withholds new blocks.
    for unix_seconds in [107, 114, 120] {
        harness.unix_seconds = unix_seconds;
        harness.run_for(9.0);
    }
    announce_branch(&mut harness, 0, fork);
    harness.run_for(2.0);
    assert_eq!(harness.get_status().downloaded_height, fork.get_tip_height());
    harness
}

/// Bug 9003. Servers 1 and 2 are honest, and announce what the node offers of the lighter fork of server 0.
#[test]
fn echo_of_an_offered_fork_is_no_vote() {
    let honest = Branch::new(120);
    let fork = honest.create_fork(100, 115, 1, 1);
    let mut harness = start_node_beside_a_fork(&honest, &fork);
    let offered_height = harness.coordinator.get_claims().body_tip.height;
    assert!(offered_height > 100);
    let echo = fork.create_fork(offered_height, 0, 1, 0);
    (1..3).for_each(|index| announce_branch(&mut harness, index, &echo));
    harness.run_for(14.0);
    assert!(harness.get_status().commit_limit <= 100);
    (1..3).for_each(|index| announce_branch(&mut harness, index, &honest));
    harness.run_to_height(110, 3.0);
}

/// Bug 9704. A full node with block 111 would vote for block 101 at every node that lists it.
#[test]
fn offer_confirms_no_block_that_lacks_a_majority() {
    let honest = Branch::new(120);
    let mut harness = start_node_beside_a_fork(&honest, &honest.create_fork(100, 115, 1, 1));
    harness.run_for(14.0);
    assert_eq!(harness.coordinator.get_claims().body_tip.height, 110);
    (1..3).for_each(|index| announce_branch(&mut harness, index, &honest));
    harness.run_for(2.0);
    assert_eq!(harness.coordinator.get_claims().body_tip.height, 120);
}

/// Returns the offered height 2 s after one peer of three has supplied block 101, `uptime` after the first commits.
fn offer_block_of_one_peer(uptime: f64) -> u64 {
    let honest = Branch::new(101);
    let prefix = honest.create_fork(100, 0, 1, 0);
    let servers = (0..3).map(|_| Server::new(&prefix, 1e8)).collect();
    let mut settings = Settings { is_native: false, ..Settings::default() };
    settings.config.is_serving = true;
    let mut harness = Harness::new(settings, &honest, servers);
    harness.unix_seconds = 101;
    harness.run_to_height(90, 5.0);
    harness.run_for(uptime);
    announce_branch(&mut harness, 0, &honest);
    harness.run_for(2.0);
    harness.coordinator.get_claims().body_tip.height
}

#[test]
#[should_panic(expected = "bug 9991")]
fn block_of_one_peer_is_offered_soon_after_a_start() {
    assert_eq!(offer_block_of_one_peer(30.0), 101);
    assert_eq!(offer_block_of_one_peer(6.0), 101, "bug 9991");
}

/// Returns how many connections a synced node with 8 slots opens in 60 s, while a block comes every second.
fn count_dials_on_a_growing_chain(server_count: usize) -> usize {
    let honest = Branch::new(180);
    let prefix = honest.create_fork(100, 0, 1, 0);
    let servers = (0..server_count).map(|_| Server::new(&prefix, 1e8)).collect();
    let mut settings = Settings::default();
    settings.config.max_peers = 8;
    let mut harness = Harness::new(settings, &honest, servers);
    harness.unix_seconds = 100;
    harness.run_for(40.0);
    assert_eq!(harness.get_status().state, SyncState::Synced);
    let (mut peers, mut initial_count) = (BTreeSet::new(), 0);
    for height in 101..=180 {
        harness.unix_seconds = height;
        let branch = honest.create_fork(height, 0, 1, 0);
        (0..server_count).for_each(|index| announce_branch(&mut harness, index, &branch));
        for _ in 0..10 {
            harness.run_for(0.1);
            peers.extend((0..server_count).filter_map(|index| harness.find_peer(index)));
        }
        if height == 120 {
            initial_count = peers.len();
        }
    }
    peers.len() - initial_count
}

/// Bug 8702.
#[test]
fn node_with_a_long_healthy_list_keeps_its_connections_on_a_growing_chain() {
    assert_eq!(count_dials_on_a_growing_chain(12), 0, "the slots are a majority");
    let dial_count = count_dials_on_a_growing_chain(40);
    assert!(dial_count < 40, "{dial_count} new connections in 60 s");
}

/// Returns the committed height 30 s after server 1 has announced 14 blocks that server 0 ignores.
/// With `rejected_seconds`, server 0 shows a heavier branch during that range, whose first block then fails.
fn run_with_rejected_branch(rejected_seconds: Option<std::ops::Range<f64>>) -> u64 {
    let honest = Branch::new(114);
    let invalid = honest.create_fork(100, 116, 1, 1);
    let mut harness = start_synced_node(&honest, 2);
    harness.unix_seconds = 116;
    announce_branch(&mut harness, 1, &honest);
    let mut remaining_seconds = 30.0;
    if let Some(seconds) = rejected_seconds {
        harness.run_for(seconds.start);
        announce_branch(&mut harness, 0, &invalid);
        harness.run_for(seconds.end - seconds.start);
        assert_eq!(harness.get_status().header_height, 116);
        let block = BlockId { height: 101, hash: invalid.hashes[101] };
        harness.emit(Event::ExecutionRejected { block, reason: "invalid".into() });
        remaining_seconds -= seconds.end;
    }
    harness.run_for(remaining_seconds);
    let status = harness.get_status();
    assert_eq!(status.header_height, 114, "{status:?}");
    status.committed.height
}

/// Bug 8703.
#[test]
fn honest_blocks_keep_their_age_across_a_rejected_branch() {
    assert_eq!(run_with_rejected_branch(None), 104);
    let height = run_with_rejected_branch(Some(16.0..17.0));
    assert!(height > 100, "no commit above height {height} for 30 s");
}

/// Server 0 has a lighter fork for 16 s, and then an invalid branch for 5 s, below which the node would
/// not fetch the honest chain. The absent server 1 has that.
#[test]
fn fork_does_not_keep_its_age_across_a_branch_that_is_rejected_late() {
    let honest = Branch::new(115);
    let [fork, invalid] =
        [(114, 1), (116, 2)].map(|(tip, salt)| honest.create_fork(100, tip, 1, salt));
    let mut harness = start_synced_node(&honest, 2);
    (harness.servers[1], harness.unix_seconds) = (create_absent(Server::new(&honest, 1e8)), 116);
    for (branch, seconds) in [(&fork, 16), (&invalid, 5)] {
        announce_branch(&mut harness, 0, branch);
        run_with_refusals(&mut harness, &[1], seconds);
    }
    let block = BlockId { height: 101, hash: invalid.hashes[101] };
    harness.emit(Event::ExecutionRejected { block, reason: "invalid".into() });
    announce_branch(&mut harness, 0, &fork);
    run_with_refusals(&mut harness, &[1], 17);
    let status = harness.get_status();
    assert!(status.header_height == 114 && status.commit_limit <= 100, "{status:?}");
}

#[test]
#[should_panic(expected = "bug 8703")]
fn honest_blocks_age_while_an_invalid_branch_is_the_best_chain() {
    let height = run_with_rejected_branch(Some(0.5..17.0));
    assert!(height > 100, "bug 8703: no commit above height {height} for 30 s");
}

/// Returns a synced node with 8 slots, whose 40 listed peers have the first 100 blocks of `honest`.
fn start_node_with_a_long_list(honest: &Rc<Branch>, mut settings: Settings) -> Harness {
    let prefix = honest.create_fork(100, 0, 1, 0);
    let servers = (0..40).map(|_| Server::new(&prefix, 1e8)).collect();
    settings.config.max_peers = 8;
    let mut harness = Harness::new(settings, honest, servers);
    harness.unix_seconds = 100;
    harness.run_for(30.0);
    harness
}

/// Lets all peers announce the blocks of `branch` at `heights`, 3 s apart, so that the tip is never overdue.
fn grow_common_chain(harness: &mut Harness, branch: &Rc<Branch>, heights: RangeInclusive<u64>) {
    for height in heights {
        harness.unix_seconds = height;
        let prefix = branch.create_fork(height, 0, 1, 0);
        (0..40).for_each(|index| announce_branch(harness, index, &prefix));
        harness.run_for(3.0);
    }
    assert_eq!(harness.get_status().state, SyncState::Synced);
}

/// Lets 8 connected peers announce the blocks of `fork` at `heights` in the same way. The others have
/// the honest chain, which must win.
fn run_fork_of_8_peers(harness: &mut Harness, fork: &Rc<Branch>, heights: RangeInclusive<u64>) {
    let connected = (0..40).filter(|index| harness.find_peer(*index).is_some());
    let (liar_indexes, honest) = (Vec::from_iter(connected.take(8)), harness.honest.clone());
    assert_eq!(liar_indexes.len(), 8);
    for index in (0..40).filter(|index| !liar_indexes.contains(index)) {
        announce_branch(harness, index, &honest);
    }
    for height in heights {
        harness.unix_seconds = height;
        let prefix = fork.create_fork(height, 0, 1, 0);
        liar_indexes.iter().for_each(|index| announce_branch(harness, *index, &prefix));
        harness.run_for(3.0);
    }
    harness.unix_seconds = 150;
    harness.run_to_height(121, 30.0);
}

/// Returns the peer count of each of the last 40 of 120 s, in which only 8 of the 40 voters announce blocks.
fn sample_peer_counts_without_a_majority() -> Vec<usize> {
    let honest = Branch::new(140);
    let mut harness = start_node_with_a_long_list(&honest, Settings::default());
    let indexes = Vec::from_iter((0..40).filter(|it| harness.find_peer(*it).is_some()).take(8));
    let mut peer_counts = Vec::new();
    for height in 101..=140 {
        harness.unix_seconds = height;
        let prefix = honest.create_fork(height, 0, 1, 0);
        indexes.iter().for_each(|index| announce_branch(&mut harness, *index, &prefix));
        for _ in 0..3 {
            harness.run_for(1.0);
            peer_counts.push(harness.get_status().peer_count);
        }
    }
    assert!(harness.get_status().committed.height >= 125, "{:?}", harness.get_status());
    peer_counts.split_off(80)
}

/// Bug 9702.
#[test]
fn searches_that_gain_no_majority_keep_no_slots() {
    let peer_counts = sample_peer_counts_without_a_majority();
    assert!(peer_counts.contains(&8), "{peer_counts:?}");
}

#[test]
#[should_panic(expected = "bug 9702")]
fn node_without_a_majority_stops_redialing_its_list() {
    let peer_counts = sample_peer_counts_without_a_majority();
    let dial_count: usize = peer_counts.windows(2).map(|it| it[1].saturating_sub(it[0])).sum();
    assert!(dial_count < 32, "bug 9702: {dial_count} new connections in 40 s");
}

/// Bugs 8206 and 8704: the fork arrives at once, or a block at a time.
#[test]
fn voters_without_a_slot_are_dialed_before_a_fork_is_released() {
    for heights in [138..=138, 121..=138] {
        let honest = Branch::new(150);
        let mut harness = start_node_with_a_long_list(&honest, Settings::default());
        grow_common_chain(&mut harness, &honest, 101..=120);
        run_fork_of_8_peers(&mut harness, &honest.create_fork(120, 138, 1, 1), heights);
    }
}

/// Bug 8704. The fork starts at a checkpoint, so no earlier block has started a search. The honest
/// peers had the fork's first blocks when the node last dialed them.
#[test]
fn age_releases_no_block_while_voters_have_no_slot() {
    for heights in [117..=117, 138..=138, 110..=138] {
        let honest = Branch::new(150);
        let (fork, mut settings) = (honest.create_fork(100, 138, 1, 1), Settings::default());
        settings.config.anchor.checkpoints.insert(100, honest.hashes[100]);
        let mut harness = start_node_with_a_long_list(&honest, settings);
        grow_common_chain(&mut harness, &fork, 101..=109);
        assert_eq!(harness.get_status().peer_count, 8);
        run_fork_of_8_peers(&mut harness, &fork, heights);
    }
}
