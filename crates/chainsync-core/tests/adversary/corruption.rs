//! The path to an honest peer corrupts its replies, and a liar looks the same.

use std::rc::Rc;

use chainsync_core::Config;

use crate::chain::{Branch, HEADER_LENGTH};
use crate::contests::create_config;
use crate::harness::{Harness, Reply, Server, Settings, build_reply};
use crate::majority::{SERVER_COUNTS, create_workload_config, start_workload};

/// The harness fails if a block of the lighter fork is released.
#[test]
fn corrupt_headers_of_an_honest_proof_do_not_end_the_hold() {
    let cases = [0.0, 1.0, 5.0].into_iter().flat_map(|it| [(it, true), (it, false)]);
    for (faulty_seconds, has_checksums) in cases {
        let honest = Branch::new(20_000);
        let (fork, mut is_pending) = (honest.create_fork(0, 19_000, 1, 1), true);
        let rate = (20_000 * HEADER_LENGTH) as f64 / 10.0;
        let server = create_altering_server(&honest, (rate, has_checksums), move |now, _| {
            now >= faulty_seconds && std::mem::take(&mut is_pending)
        });
        let servers = vec![server, Server::new(&fork, 50e6)];
        let mut harness = Harness::new(Settings::default(), &honest, servers);
        harness.capabilities.has_checksums = has_checksums;
        harness.run_to_height(1, 30.0);
        let peers = harness.coordinator.get_peers(harness.read_clocks());
        assert!(peers[0].last_error.is_some(), "{peers:?}");
    }
}

/// Returns a server that alters the header replies with more than 2 headers for which `is_altered` holds.
fn create_altering_server(
    branch: &Rc<Branch>,
    (rate, has_checksums): (f64, bool),
    mut is_altered: impl FnMut(f64, &[u8]) -> bool + 'static,
) -> Server {
    let served = branch.clone();
    Server::new(branch, rate).with_script(move |now, request| {
        let mut reply = build_reply(&served, request);
        if let Reply::Headers(id, bytes) = &mut reply
            && bytes.len() > 2 * HEADER_LENGTH
            && is_altered(now, bytes)
        {
            bytes[HEADER_LENGTH] ^= 1;
            if has_checksums {
                reply = Reply::AlteredHeaders(*id, std::mem::take(bytes));
            }
        }
        vec![(0.0, reply)]
    })
}

fn restart_with_charges(harness: &mut Harness, config: Config) {
    let saved_hold_charges = harness.saved_hold_charges.clone();
    let header_count = harness.get_status().main_tip.height + 1;
    harness.restart_node(Config { saved_hold_charges, ..config }, header_count);
}

/// No checksum proves the lie, so the liar is not banned, and sends its reply on each new connection.
/// With a shared prefix, its first replies to each process are valid.
#[test]
fn invalid_headers_do_not_repay_a_hold_across_restarts() {
    for server_count in SERVER_COUNTS {
        for case @ (has_checksums, fork_height) in
            [(true, 0), (false, 0), (true, 300), (false, 300)]
        {
            let honest = Branch::new(500);
            let fork = honest.create_fork(fork_height, 600, 1, 1);
            let rate = (600 * HEADER_LENGTH) as f64 / 0.2;
            let first_header = fork.encode_headers(fork_height + 1..fork_height + 2);
            let liar = create_altering_server(&fork, (rate, has_checksums), move |_, bytes| {
                bytes.chunks(HEADER_LENGTH).any(|header| header == first_header)
            });
            let servers = [Server::new(&honest, 50e6), liar, Server::new(&honest, 50e6)];
            let mut harness = start_workload(&honest, servers, server_count, false);
            harness.capabilities.has_checksums = has_checksums;
            for index in 0..9 {
                harness.run_for(2.5);
                let is_held = harness.get_status().commit_limit <= fork_height;
                assert!(is_held || index >= 5, "{case:?}: the liar holds no block");
                restart_with_charges(&mut harness, create_workload_config(server_count));
            }
            assert!(harness.record.committed.height > fork_height, "{case:?}");
        }
    }
}

/// The honest peer's path corrupts every reply for 2.5 s. A liar does so without end.
#[test]
fn invalid_headers_hold_commits_only_as_long_as_an_outage() {
    for (has_checksums, assumes_majority) in
        [(true, true), (false, true), (true, false), (false, false)]
    {
        let honest = Branch::new(3000);
        let rate = (3000 * HEADER_LENGTH) as f64 / 4.0;
        let lighter = honest.create_fork(0, 2900, 1, 1);
        let server = create_altering_server(&honest, (rate, has_checksums), |now, _| now < 2.5);
        let heavier = honest.create_fork(0, 4000, 1, 2);
        let liar = create_altering_server(&heavier, (50e6, has_checksums), |_, _| true);
        let servers = vec![server, Server::new(&lighter, 50e6), liar];
        let mut settings = Settings::default();
        settings.config.assumes_majority |= assumes_majority;
        let mut harness = Harness::new(settings, &honest, servers);
        harness.capabilities.has_checksums = has_checksums;
        harness.run_for(12.0);
        assert!(!assumes_majority || harness.get_status().commit_limit == 2990);
        harness.run_to_height(1, 18.0);
        assert_eq!(harness.get_status().commit_limit, 2990);
    }
}

/// The proof takes 15 s. Two restarts interrupt it after 12 s, and one reply of each attempt is corrupt.
#[test]
fn corrupt_replies_and_restarts_do_not_end_the_hold_of_an_honest_proof() {
    for has_checksums in [true, false] {
        let honest = Branch::new(20_000);
        let (rate, mut altered_at) = ((20_000 * HEADER_LENGTH) as f64 / 15.0, 10.0);
        let server = create_altering_server(&honest, (rate, has_checksums), move |now, _| {
            let is_altered = now >= altered_at;
            altered_at += if is_altered { 12.0 } else { 0.0 };
            is_altered
        });
        let servers = vec![server, Server::new(&honest.create_fork(0, 19_000, 1, 1), 50e6)];
        let mut harness = Harness::new(Settings::default(), &honest, servers);
        harness.capabilities.has_checksums = has_checksums;
        for _ in 0..2 {
            harness.run_for(12.0);
            restart_with_charges(&mut harness, create_config(2));
        }
        harness.run_to_height(1, 30.0);
    }
}
