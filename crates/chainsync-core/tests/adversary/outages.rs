//! Ordinary faults of the one honest peer do not release a lighter fork, although most listed peers
//! confirm it. The harness fails on a forged commit.

use std::net::SocketAddr;
use std::rc::Rc;

use chainsync_core::wire::Message;
use chainsync_core::{Config, Event};

use crate::chain::{Branch, HEADER_LENGTH};
use crate::harness::{Harness, Server, Settings};

/// Returns an honest chain, a lighter fork above height 100, and their common prefix.
fn create_branches() -> [Rc<Branch>; 3] {
    let honest = Branch::new(4000);
    [honest.clone(), honest.create_fork(100, 3900, 1, 1), honest.create_fork(100, 0, 1, 0)]
}

fn create_servers(first: Server, liars_branch: &Rc<Branch>) -> Vec<Server> {
    vec![first, Server::new(liars_branch, 50e6), Server::new(liars_branch, 50e6)]
}

/// Lists server 0 by a name.
fn create_named_config() -> Config {
    let addresses = ["honest.example:0", "192.0.2.255:1", "192.0.2.255:2"].map(String::from).into();
    Config { addresses, ..Settings::default().config }
}

fn answer_lookups(harness: &mut Harness, result: &Result<Vec<SocketAddr>, String>) {
    for name in std::mem::take(&mut harness.pending_lookups) {
        harness.emit(Event::Resolved { name, result: result.clone() });
    }
}

#[test]
fn blocks_wait_for_the_first_address_of_a_listed_name() {
    let [honest, fork, _] = create_branches();
    for (seconds, is_answered) in [(1, true), (5, false), (15, true), (15, false)] {
        let servers = create_servers(Server::new(&honest, 50e6), &fork);
        let mut harness = Harness::new(Settings::default(), &honest, servers);
        harness.restart_node(create_named_config(), 1);
        for _ in 0..10 * seconds {
            harness.run_for(0.1);
            if is_answered {
                answer_lookups(&mut harness, &Err("SERVFAIL".into()));
            }
        }
        harness.run_for(0.5);
        answer_lookups(&mut harness, &Ok(vec![SocketAddr::from(([192, 0, 2, 255], 0))]));
        harness.run_for(1.0);
        assert_eq!(harness.get_status().main_tip.hash, honest.hashes[4000]);
        harness.run_to_height(101, 25.0 - f64::from(seconds));
    }
}

#[test]
fn name_without_an_address_holds_blocks_once_even_across_restarts() {
    let honest = Branch::new(4000);
    let servers = create_servers(Server::new(&honest, 50e6), &honest);
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    for _ in 0..9 {
        let saved_hold_charges = harness.saved_hold_charges.clone();
        let header_count = harness.get_status().main_tip.height + 1;
        harness.restart_node(Config { saved_hold_charges, ..create_named_config() }, header_count);
        for _ in 0..30 {
            harness.run_for(0.1);
            answer_lookups(&mut harness, &Err("NXDOMAIN".into()));
        }
    }
    assert!(harness.get_status().committed.height > 0);
}

/// The peer may also close again while it starts.
#[test]
fn lighter_claim_of_a_restarted_peer_does_not_end_its_hold() {
    let [honest, fork, prefix] = create_branches();
    let rate = (4000 * HEADER_LENGTH) as f64 / 10.0;
    for (is_native, close_count) in [(true, 1), (true, 2), (false, 1), (false, 2)] {
        let servers = create_servers(Server::new(&honest, rate), &fork);
        let mut harness =
            Harness::new(Settings { is_native, ..Settings::default() }, &honest, servers);
        harness.run_for(2.0);
        harness.servers[0] = Server::new(&prefix, 50e6);
        for _ in 0..close_count {
            harness.close_connections(0);
            harness.run_for(1.2);
            assert!(harness.find_peer(0).is_some());
        }
        harness.servers[0] = Server::new(&honest, 50e6);
        harness.send_message(0, Message::Claim(honest.create_claim()));
        harness.run_to_height(101, 25.0);
    }
}

#[test]
fn peer_that_announces_nothing_is_polled_before_a_release() {
    let [honest, fork, prefix] = create_branches();
    for seconds in [1.0, 11.0] {
        let servers = create_servers(Server::new(&prefix, 50e6), &prefix);
        let mut harness =
            Harness::new(Settings { is_native: false, ..Settings::default() }, &honest, servers);
        harness.run_for(seconds);
        harness.servers = create_servers(Server::new(&honest, 1e6), &fork);
        for index in 1..3 {
            harness.send_message(index, Message::Claim(get_announcement(&fork)));
        }
        harness.run_to_height(101, 25.0);
    }
}

fn get_announcement(branch: &Branch) -> chainsync_core::wire::Claim {
    chainsync_core::wire::Claim { work: None, ..branch.create_claim() }
}

#[test]
fn unanswered_poll_holds_blocks_only_until_a_silence() {
    let [honest, _, prefix] = create_branches();
    let servers = create_servers(Server::new(&prefix, 50e6), &prefix);
    let mut harness =
        Harness::new(Settings { is_native: false, ..Settings::default() }, &honest, servers);
    harness.run_for(5.0);
    let silent = Server::new(&prefix, 50e6).with_script(|_, _| Vec::new());
    harness.servers = create_servers(silent, &honest);
    for index in 1..3 {
        harness.send_message(index, Message::Claim(get_announcement(&honest)));
    }
    harness.run_to_height(101, 4.0);
}
