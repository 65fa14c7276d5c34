//! Liars try to end an honest peer's hold on commits, or to prolong their own.

use std::rc::Rc;

use chainsync_core::wire::{Claim, Message};
use chainsync_core::{BlockHash, SyncState, Work};

use crate::chain::{Branch, HEADER_LENGTH};
use crate::harness::{
    CONFIRMATION_DEPTH, Harness, Reply, Server, Settings, build_reply, build_short_reply,
    build_short_skeleton,
};
use crate::majority::{SERVER_COUNTS, start_workload};

/// Returns a server that sends the headers of `branch` at once, and bodies at `body_rate`.
fn create_slow_body_server(branch: &Rc<Branch>, body_rate: f64) -> Server {
    let served = branch.clone();
    Server::new(branch, 50e6).with_script(move |_, request| {
        let rate = if matches!(request, Message::GetBodies { .. }) { body_rate } else { 50e6 };
        vec![(0.0, Reply::SetRate(rate)), (0.0, build_reply(&served, request))]
    })
}

#[test]
fn slow_link_mode_keeps_the_connection_of_an_honest_proof() {
    let honest = Branch::new(20_000);
    let fork = honest.create_fork(0, 19_000, 1, 1);
    let servers = vec![Server::new(&honest, 300e3), create_slow_body_server(&fork, 75e3)];
    Harness::new(Settings::default(), &honest, servers).run_to_height(1, 30.0);
}

#[test]
fn fork_with_more_work_per_header_does_not_throttle_an_honest_proof() {
    let honest = Branch::new(100_000);
    let fork = honest.create_fork(0, 900, 100, 1);
    let servers = vec![Server::new(&honest, 3e6), Server::new(&fork, 50e6)];
    Harness::new(Settings::default(), &honest, servers).run_to_height(1, 30.0);
}

/// The honest proof takes 12 s, and nine tenths of its headers have a hundredth of its work.
#[test]
fn rising_difficulty_does_not_end_the_hold() {
    for is_native in [true, false] {
        let honest = Branch::new(36_000).create_fork(36_000, 40_000, 1000, 0);
        let fork = honest.create_fork(0, 39_000, 100, 1);
        let rate = (40_000 * HEADER_LENGTH) as f64 / 12.0;
        let servers = vec![Server::new(&honest, rate), Server::new(&fork, 50e6)];
        let settings = Settings { is_native, ..Settings::default() };
        Harness::new(settings, &honest, servers).run_to_height(1, 30.0);
    }
}

/// Two more liars have sparse branches, while the dense fork takes 18 s to reach the anchor.
#[test]
fn dense_fork_below_the_anchor_does_not_halve_an_honest_proof() {
    let honest = Branch::new(36_000).create_fork(36_000, 40_000, 1000, 0);
    let fork = honest.create_fork(0, 39_000, 100, 1);
    let compute_rate = |seconds: f64| (40_000 * HEADER_LENGTH) as f64 / seconds;
    let mut servers =
        vec![Server::new(&honest, compute_rate(17.0)), Server::new(&fork, compute_rate(18.0))];
    for salt in [2, 3] {
        let branch = honest.create_fork(0, 40_000, 1, salt);
        let claim = Claim { work: Some(Work::MAX), ..branch.create_claim() };
        servers.push(Server { claim, ..Server::new(&branch, compute_rate(40.0)) });
    }
    let mut settings = Settings::default();
    settings.config.anchor.min_chain_work = Work::from(3_800_000);
    Harness::new(settings, &honest, servers).run_to_height(1, 30.0);
}

/// The liar never stops sending, and never proves its claim. Each new block would wait for it.
#[test]
fn liar_that_has_used_up_a_hold_gets_no_other_after_a_reconnect() {
    let honest = Branch::new(3002);
    let (prefix, served) = (honest.create_fork(3000, 0, 1, 0), honest.clone());
    let source = Server::new(&prefix, 500e6).with_script(move |now, request| {
        vec![(0.0, build_reply(if now < 40.0 { &prefix } else { &served }, request))]
    });
    let servers = vec![source, create_reconnecting_liar(&honest, 0.02, 1.0)];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    harness.run_for(20.0);
    assert_eq!(harness.get_status().commit_limit, 0);
    harness.run_for(20.0);
    harness.run_to_height(3000 - CONFIRMATION_DEPTH, 10.0);
    harness.run_for(5.0);
    harness.send_message(0, Message::Claim(honest.create_claim()));
    harness.run_to_height(3002 - CONFIRMATION_DEPTH, 2.0);
}

/// The liar makes its claim once the node is synced, and then holds a new block until the deadline.
#[test]
fn hold_does_not_end_the_synced_state() {
    for server_count in SERVER_COUNTS {
        let honest = Branch::new(302);
        let create_source = || {
            let (prefix, served) = (honest.create_fork(300, 0, 1, 0), honest.clone());
            Server::new(&prefix, 500e6).with_script(move |now, request| {
                vec![(0.0, build_reply(if now < 10.0 { &prefix } else { &served }, request))]
            })
        };
        let claim = honest.create_fork(0, 0, 1, 0).create_claim();
        let liar = Server { claim, ..Server::new(&honest, 1e6) };
        let servers = [create_source(), liar.with_script(|_, _| Vec::new()), create_source()];
        let mut harness = start_workload(&honest, servers, server_count, false);
        harness.run_for(10.0);
        let liar = create_reconnecting_liar(&honest, 0.02, 1.0);
        let claim = liar.claim;
        harness.servers[1] = liar;
        harness.send_message(1, Message::Claim(claim));
        harness.run_for(2.0);
        for index in (0..server_count).step_by(2) {
            harness.send_message(index, Message::Claim(honest.create_claim()));
        }
        for _ in 0..15 {
            harness.run_for(1.0);
            let status = harness.get_status();
            assert_eq!((status.state, status.commit_limit), (SyncState::Synced, 290), "{status:?}");
        }
        harness.run_to_height(292, 15.0);
    }
}

/// A second liar of the same kind has the heavier claim whenever the first does not.
#[test]
fn withdrawing_a_claim_does_not_end_a_silence() {
    let honest = Branch::new(3000);
    let heavier = create_reconnecting_liar(&honest, 0.02, 0.0).claim;
    let claims = [heavier, Claim { height: 5000, work: Some(Work::ZERO), ..heavier }];
    let create_liar =
        |claim| Server { claim, ..Server::new(&honest, 1e6) }.with_script(|_, _| Vec::new());
    let servers =
        claims.map(create_liar).into_iter().chain([5e6; 3].map(|rate| Server::new(&honest, rate)));
    let mut harness = Harness::new(Settings::default(), &honest, servers.collect());
    for step in 1..=10 {
        harness.run_for(0.5);
        for index in 0..2 {
            harness.send_message(index, Message::Claim(claims[(index + step) % 2]));
        }
    }
    assert!(harness.get_status().commit_limit > 0);
}

/// The first reply starts just after its request has timed out, and delays the second by 6 s.
#[test]
fn withdrawn_reply_ahead_of_a_proof_is_no_silence() {
    cov_mark::check!(earlier_reply_delays_a_proof);
    let honest = Branch::new(4000);
    let fork = honest.create_fork(1500, 3900, 1, 1);
    let rate = (2000 * HEADER_LENGTH) as f64 / 6.0;
    let (served, mut is_first) = (honest.clone(), true);
    let server = Server::new(&honest, rate).with_script(move |_, request| {
        let delay = if std::mem::take(&mut is_first) { 3.05 } else { 0.0 };
        vec![(delay, build_reply(&served, request))]
    });
    let settings = Settings { is_native: false, ..Settings::default() };
    let servers = vec![server, Server::new(&fork, 50e6)];
    Harness::new(settings, &honest, servers).run_to_height(1501, 60.0);
}

#[test]
fn honest_proof_counts_headers_that_a_liar_sent_first() {
    let honest = Branch::new(40_000);
    let (fork, prefix) = (honest.create_fork(0, 36_000, 1, 1), honest.create_fork(35_000, 0, 1, 0));
    let servers =
        vec![Server::new(&honest, 1e6), Server::new(&fork, 50e6), Server::new(&prefix, 50e6)];
    let settings = Settings { is_native: false, ..Settings::default() };
    Harness::new(settings, &honest, servers).run_to_height(1, 30.0);
}

/// Returns a liar that earns a high rate estimate, and then holds the memory of each request.
fn create_header_memory_liar(salt: u64, is_native: bool) -> Server {
    let branch = Branch::new(0).create_fork(0, 4096, 1, salt);
    let claim = Claim { work: Some(Work::MAX), ..branch.create_claim() };
    let server = Server { claim, ..Server::new(&branch, 50e6) };
    server.with_script(move |now, request| match *request {
        Message::GetHeaders { id, .. } if now > 0.6 => {
            vec![(1.5, Reply::Message(Message::Busy(id)))]
        }
        _ if is_native => vec![(0.0, build_short_reply(&branch, request, 200))],
        _ => vec![(0.0, build_reply(&branch, request))],
    })
}

#[test]
fn inbound_peers_cannot_take_the_header_memory_of_an_honest_proof() {
    for is_native in [true, false] {
        let honest = Branch::new(40_000);
        let fork = honest.create_fork(0, 20_000, 1, 1);
        let mut servers = vec![Server::new(&honest, 1e6), Server::new(&fork, 50e6)];
        let liars = (2..102).map(|salt| create_header_memory_liar(salt, is_native));
        servers.extend(liars.map(|liar| Server { is_inbound: true, ..liar }));
        let settings = Settings { memory_budget: 32 << 20, is_native, ..Settings::default() };
        Harness::new(settings, &honest, servers).run_to_height(1, 30.0);
    }
}

#[test]
fn outbound_liars_cannot_take_the_header_memory_before_the_anchor() {
    let honest = Branch::new(40_000);
    let mut servers = vec![Server::new(&honest, 1e6)];
    servers.extend((1..50).map(|salt| create_header_memory_liar(salt, true)));
    let mut settings = Settings { memory_budget: 20 << 20, ..Settings::default() };
    settings.config.anchor.min_chain_work = Work::from(30_000);
    Harness::new(settings, &honest, servers).run_to_height(1, 30.0);
}

#[test]
fn liar_that_trickles_a_fork_holds_only_until_the_deadline() {
    let honest = Branch::new(20_000);
    let fork = honest.create_fork(0, 19_000, 1, 1);
    let claim = Claim { work: Some(Work::MAX), ..fork.create_claim() };
    let mut request_count = 0;
    let liar = Server { claim, round_trip: 0.095, ..Server::new(&fork, 50e6) };
    let liar = liar.with_script(move |_, request| {
        if let Message::GetSkeleton { id, .. } = request {
            return vec![(0.0, build_short_skeleton(&fork, *id))];
        }
        request_count += 1;
        vec![(0.0, build_short_reply(&fork, request, if request_count < 3 { 600 } else { 1 }))]
    });
    let servers = vec![Server::new(&honest, 50e6), liar];
    Harness::new(Settings::default(), &honest, servers).run_to_height(1, 30.0);
}

/// Each liar's skeleton starts at the tip, which restarts its clock, and then at genesis, which
/// holds every block. At any time one of them is at genesis.
#[test]
fn liars_cannot_renew_a_hold_by_alternating_between_tip_and_genesis() {
    let honest = Branch::new(3000);
    let mut servers = vec![Server::new(&honest, 5e6)];
    for index in 0..3 {
        let claim = Claim { height: 9000, work: Some(Work::MAX), ..honest.create_claim() };
        let server = Server { claim, ..Server::new(&honest, 5e6) };
        servers.push(server.with_script(move |now, request| {
            let messages = match *request {
                Message::GetSkeleton { id, ref locator, .. } => {
                    let is_at_tip = (now * 2.0) as u64 % 3 == index;
                    let base_height = if is_at_tip { locator[0].height.unwrap() } else { 0 };
                    vec![Message::Skeleton { id, base_height, hashes: vec![BlockHash([1; 32])] }]
                }
                // Withdrawing and repeating the claim earns a new skeleton request.
                Message::GetHeaders { id, .. } => {
                    let withdrawn = Claim { height: 1, work: Some(Work::ZERO), ..claim };
                    vec![Message::Claim(withdrawn), Message::Claim(claim), Message::Busy(id)]
                }
                _ => Vec::new(),
            };
            messages.into_iter().map(|message| (0.0, Reply::Message(message))).collect()
        }));
    }
    Harness::new(Settings::default(), &honest, servers).run_to_height(1, 10.0);
}

#[test]
fn honest_proof_survives_a_connection_reset() {
    for is_native in [true, false] {
        let honest = Branch::new(40_000);
        let fork = honest.create_fork(100, 36_000, 1, 1);
        let (served, mut has_closed) = (honest.clone(), false);
        let server = Server::new(&honest, 1e6).with_script(move |now, request| {
            let is_reset = now > 4.0 && !std::mem::replace(&mut has_closed, true);
            vec![(0.0, if is_reset { Reply::Close } else { build_reply(&served, request) })]
        });
        let settings = Settings { is_native, ..Settings::default() };
        let servers = vec![server, Server::new(&fork, 200e6)];
        Harness::new(settings, &honest, servers).run_to_height(101, 90.0);
    }
}

/// Returns a liar that claims the most work, and closes the connection `delay` after each request.
fn create_reconnecting_liar(honest: &Rc<Branch>, round_trip: f64, delay: f64) -> Server {
    let claim =
        Claim { hash: Some(BlockHash([1; 32])), work: Some(Work::MAX), ..honest.create_claim() };
    let server = Server { claim, round_trip, ..Server::new(honest, 1e6) };
    server.with_script(move |_, _| vec![(delay, Reply::Close)])
}

#[test]
fn reconnecting_bare_claims_share_one_deadline() {
    for is_native in [true, false] {
        let honest = Branch::new(3000);
        let mut servers = vec![Server::new(&honest, 5e6)];
        for (round_trip, delay) in [(0.02, 0.0), (0.02, 0.5), (0.02, 1.9), (0.3, 0.0), (0.3, 1.9)] {
            servers.push(create_reconnecting_liar(&honest, round_trip, delay));
        }
        let settings = Settings { is_native, ..Settings::default() };
        Harness::new(settings, &honest, servers).run_to_height(1, 30.0);
    }
}

/// The honest peer needs 19 s to reach the anchor. Just before that, a liar starts a reply of known
/// headers that takes as long again.
#[test]
fn liar_without_work_cannot_add_a_whole_proof_to_a_slow_header_sync() {
    let honest = Branch::new(10_000);
    let rate = (10_000 * HEADER_LENGTH) as f64 / 19.0;
    let claim = Claim { height: 20_000, hash: None, work: None, ..honest.create_claim() };
    let served = honest.clone();
    let liar =
        Server { claim, ..Server::new(&honest, rate / 5.0) }.with_script(move |now, request| {
            let Message::GetHeaders { id, .. } = *request else { return Vec::new() };
            if now > 17.0 {
                return vec![(0.0, Reply::Headers(id, served.encode_headers(1..2001)))];
            }
            // An empty reply resolves the claim, and the next claim has a new clock.
            let claim = Claim { height: claim.height + id.0, ..claim };
            vec![
                (0.0, Reply::Headers(id, Vec::new())),
                (0.5, Reply::Message(Message::Claim(claim))),
            ]
        });
    let mut settings = Settings { is_native: false, ..Settings::default() };
    settings.config.anchor.min_chain_work = Work::from(9900);
    Harness::new(settings, &honest, vec![Server::new(&honest, rate), liar]).run_to_height(1, 30.0);
}

/// After a reset, the honest peer's skeleton starts below the fork that it had already passed.
#[test]
fn honest_pin_that_moves_back_keeps_the_hold() {
    let honest = Branch::new(40_000);
    let fork = honest.create_fork(1500, 36_000, 1, 1);
    let (served, mut has_closed) = (honest.clone(), false);
    let server = Server::new(&honest, 1e6).with_script(move |now, request| {
        let mut request = request.clone();
        if let Message::GetSkeleton { locator, .. } = &mut request {
            locator.retain(|entry| entry.height == Some(0));
        }
        let is_reset = now > 4.0 && !std::mem::replace(&mut has_closed, true);
        vec![(0.0, if is_reset { Reply::Close } else { build_reply(&served, &request) })]
    });
    let servers = vec![server, Server::new(&fork, 200e6)];
    Harness::new(Settings::default(), &honest, servers).run_to_height(1501, 90.0);
}

/// The liar supplies the long common prefix, so the honest peer needs only its last headers.
#[test]
fn slow_proof_of_a_shallow_fork_on_a_long_chain_keeps_its_hold() {
    for is_native in [true, false] {
        for seconds_per_reply in [1.0, 3.0, 8.0] {
            let honest = Branch::new(100_000);
            let fork = honest.create_fork(99_000, 99_900, 1, 1);
            let rate = (2000 * HEADER_LENGTH) as f64 / seconds_per_reply;
            let servers = vec![Server::new(&honest, rate), Server::new(&fork, 1e9)];
            let mut settings = Settings { is_native, ..Settings::default() };
            settings.config.anchor.min_chain_work = Work::from(98_000);
            let mut harness = Harness::new(settings, &honest, servers);
            for _ in 0..200 {
                harness.run_for(0.1);
                let status = harness.get_status();
                let is_honest =
                    honest.hashes[status.main_tip.height as usize] == status.main_tip.hash;
                assert!(
                    is_honest || status.commit_limit <= 99_000,
                    "{is_native} {seconds_per_reply}: {status:?}"
                );
            }
            assert_eq!(harness.get_status().main_tip.height, 100_000);
        }
    }
}

/// Each liar sends a lighter fork, and then the segments above a gap that it never closes.
#[test]
fn liars_cannot_keep_the_lookahead_memory_from_a_distant_proof() {
    const GAP_HEIGHT: u64 = 140 * 1024;
    let honest = Branch::new(160_000);
    let served = honest.clone();
    let server = Server { round_trip: 0.3, ..Server::new(&honest, 6e6) };
    let mut servers = vec![server.with_script(move |now, request| {
        vec![((2.0 - now).max(0.0), build_reply(&served, request))]
    })];
    for salt in [1, 2] {
        let fork = honest.create_fork(10, 300_000, 1, salt);
        let liar = Server { round_trip: 0.002, ..Server::new(&fork, 1e9) };
        servers.push(liar.with_script(move |_, request| match request {
            Message::GetHeaders { stop, .. }
                if *stop == Some(fork.hashes[GAP_HEIGHT as usize + 1024]) =>
            {
                vec![(0.1, build_short_reply(&fork, request, 1))]
            }
            _ => vec![(0.0, build_reply(&fork, request))],
        }));
    }
    let settings = Settings { memory_budget: 64 << 20, ..Settings::default() };
    Harness::new(settings, &honest, servers).run_to_height(11, 30.0);
}

/// The liars name the honest segments, and answer each request at once with one header.
#[test]
fn liars_that_trickle_the_honest_segments_do_not_displace_the_honest_peer() {
    let honest = Branch::new(20_000);
    let fork = honest.create_fork(0, 19_000, 1, 1);
    let rate = (20_000 * HEADER_LENGTH) as f64 / 10.0;
    let mut servers = vec![Server::new(&honest, rate), Server::new(&fork, 50e6)];
    for _ in 0..16 {
        let served = honest.clone();
        let script = move |_, request: &_| vec![(0.0, build_short_reply(&served, request, 1))];
        servers.push(Server::new(&honest, 50e6).with_script(script));
    }
    Harness::new(Settings::default(), &honest, servers).run_to_height(1, 20.0);
}
