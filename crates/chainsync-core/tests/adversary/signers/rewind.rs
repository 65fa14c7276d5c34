//! A node that has the order of a fleet's rewind, against a liar that replays the abandoned chain.

use super::*;
use chainsync_core::Reload;

const FORK_HEIGHT: u64 = 40;
/// The highest block of the abandoned chain that the honest keys have signed.
const SIGNED_HEIGHT: u64 = 90;

/// The parts of the order that the node gets.
#[derive(Clone, Copy)]
struct Order {
    has_checkpoint: bool,
    revoked_height: u64,
}

const WHOLE_ORDER: Order = Order { has_checkpoint: true, revoked_height: SIGNED_HEIGHT };

/// Server 0 has the right chain, and is a signer's source. Server 1 has the abandoned one, which may
/// be heavier, its signatures, and key 1. The order arrives by a start or a reload, and is repeated.
/// The harness fails the test on a commit of the abandoned chain.
fn run_after_rewind(seed: u64, is_signer: bool, order: Order) -> chainsync_core::Status {
    let mut rng = SmallRng::seed_from_u64(seed);
    let honest = Branch::new(120);
    let abandoned = honest.create_fork(FORK_HEIGHT, rng.random_range(100..=125), 1, 1);
    let settings = if is_signer { create_signer_settings() } else { Settings::default() };
    // The order alone must protect the node.
    let settings = skip_heartbeat_wait(settings);
    let mut config = settings.config.clone();
    let silent = Server { round_trip: f64::INFINITY, ..Server::new(&honest, 1e8) };
    let mut harness =
        start_with_servers(&honest, vec![silent, Server::new(&abandoned, 1e8)], settings);
    harness.unix_seconds = 125;
    config.anchor = harness.coordinator.anchor().clone();
    config.addresses = harness.coordinator.get_config().addresses.clone();
    config.anchor.revoked_height = order.revoked_height;
    let height = rng.random_range(FORK_HEIGHT + 1..=FORK_HEIGHT + 20);
    config
        .anchor
        .checkpoints
        .extend(order.has_checkpoint.then(|| (height, honest.hashes[height as usize])));
    let honest_second = rng.random_range(2..10);
    for second in 0..45 {
        if second == 0 || (second < 20 && rng.random_ratio(1, 8)) {
            if rng.random() {
                harness.restart_node(config.clone(), harness.get_status().main_tip.height + 1);
            } else {
                let event =
                    Event::from(Reload::new(config.addresses.clone(), config.anchor.clone()));
                harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
            }
            harness.run_for(1.0);
        }
        if second == honest_second {
            harness.servers[0] = Server::new(&honest, 1e8);
            harness.close_connections(0);
        }
        let height =
            if second % 2 == 0 { SIGNED_HEIGHT } else { rng.random_range(1..=SIGNED_HEIGHT) };
        let mut signatures = [0, 1, 2].map(|key| sign_block(key, &abandoned, height)).to_vec();
        signatures.push(sign_block(
            1,
            &abandoned,
            rng.random_range(1..=abandoned.get_tip_height()),
        ));
        harness.send_message(1, Message::Signatures(signatures));
        harness.send_message(1, sign_heartbeat(1, &harness, &abandoned, [SIGNED_HEIGHT, 100]));
        // The honest signers commit the right chain gradually, and so pass the abandoned heights.
        let height = (FORK_HEIGHT + 10 * u64::saturating_sub(second, honest_second)).min(110);
        for key in
            [0, 2].into_iter().filter(|key| second > honest_second && (*key == 0 || !is_signer))
        {
            harness.send_message(0, Message::Signatures(vec![sign_block(key, &honest, height)]));
            harness.send_message(0, sign_heartbeat(key, &harness, &honest, [height, 120]));
        }
        harness.run_for(1.0);
    }
    harness.get_status()
}

#[test]
fn replays_neither_deceive_nor_stall_a_node_with_the_order() {
    for (seed, is_signer) in (0..100).flat_map(|seed| [(seed, false), (seed, true)]) {
        let status = run_after_rewind(seed, is_signer, WHOLE_ORDER);
        assert_eq!(
            (status.committed.height, status.signers.signed_height, status.counters.bans),
            (110, Some(110), 0),
            "seed {seed}, is_signer: {is_signer}, {:?}",
            status.stall_reason
        );
    }
}

#[test]
fn checkpoint_alone_leaves_a_conflict() {
    let order = Order { revoked_height: 0, ..WHOLE_ORDER };
    let reasons = (0..20).map(|seed| run_after_rewind(seed, false, order).stall_reason);
    assert!(reasons.flatten().filter(|reason| reason.code() == "signer_conflict").count() > 0);
}

/// Shows that the liar is strong enough.
#[test]
fn replays_deceive_a_node_without_the_order() {
    let order = Order { has_checkpoint: false, revoked_height: 0 };
    let panic = std::panic::catch_unwind(|| run_after_rewind(0, false, order)).unwrap_err();
    assert!(
        panic.downcast_ref::<String>().unwrap().contains("forged block"),
        "{:?}",
        panic.downcast_ref::<String>()
    );
}

#[test]
fn revocation_ends_a_stored_conflict_and_explains_the_wait() {
    let honest = Branch::new(120);
    let abandoned = honest.create_fork(FORK_HEIGHT, 100, 1, 1);
    for is_restart in [false, true] {
        let mut harness = start_with_settings(&[&honest], skip_heartbeat_wait(Settings::default()));
        send_signatures(&mut harness, 0, &honest, [60, 60]);
        harness.run_to_height(60, 10.0);
        send_signatures(&mut harness, 0, &abandoned, [60, 60]);
        harness.run_for(2.0);
        assert!(harness.record.signer_conflict.is_some());
        let mut config = skip_heartbeat_wait(Settings::default()).config;
        config.addresses = harness.coordinator.get_config().addresses.clone();
        config.anchor =
            chainsync_core::Anchor { revoked_height: 110, ..harness.coordinator.anchor().clone() };
        if is_restart {
            harness.restart_node(config, 61);
        } else {
            let event = Event::from(Reload::new(config.addresses.clone(), config.anchor));
            harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        }
        harness.run_for(1.0);
        run_with_clock(&mut harness, 12, Some(&honest));
        let expected = StallReason::SignaturesRevoked { revoked_height: 110 };
        assert_eq!(
            (harness.get_status().committed.height, harness.get_status().stall_reason),
            (60, Some(expected))
        );
        send_signatures(&mut harness, 0, &honest, [111, 111]);
        harness.run_to_height(111, 10.0);
        assert_eq!(harness.record.signer_conflict, None);
    }
}

/// Returns an emptied node without the order. Server 0 has the right chain, and server 1 has
/// replayed the signatures of the abandoned one.
fn start_emptied_node(honest: &Rc<Branch>, abandoned: &Rc<Branch>, settings: Settings) -> Harness {
    let mut harness = start_with_settings(&[honest, abandoned], settings);
    // The wait starts with the signatures, and not with the process.
    run_with_clock(&mut harness, 30, None);
    send_signatures(&mut harness, 1, abandoned, [SIGNED_HEIGHT; 2]);
    harness
}

/// The harness fails the test on a commit of the abandoned chain.
#[test]
fn emptied_follower_does_not_commit_a_chain_that_live_signers_have_abandoned() {
    let honest = Branch::new(95);
    let abandoned = honest.create_fork(FORK_HEIGHT, 100, 1, 1);
    // The keys on the right chain, and whether key 2 has missed the order.
    for (keys, has_stale_signer) in [(0..3, false), (0..2, true), (0..1, false), (0..1, true)] {
        for delay_seconds in [0, 15] {
            let mut harness = start_emptied_node(&honest, &abandoned, Settings::default());
            run_with_clock(&mut harness, delay_seconds, None);
            for _ in 0..60 {
                if has_stale_signer {
                    harness.send_message(1, sign_heartbeat(2, &harness, &abandoned, [90, 100]));
                }
                for key in keys.clone() {
                    harness.send_message(0, sign_heartbeat(key, &harness, &honest, [85, 95]));
                }
                run_with_clock(&mut harness, 1, None);
            }
            let status = harness.get_status();
            assert!(status.committed.height <= FORK_HEIGHT, "{keys:?}: {status:?}");
            let height = status.committed.height + 1;
            assert_eq!(status.stall_reason, Some(StallReason::SignedBlockUnsupported { height }));
            // An outage of the signers releases nothing.
            run_with_clock(&mut harness, 90, None);
        }
    }
}

/// Returns the heartbeat of [`sign_heartbeat`] without an answer to the node's nonce.
fn record_heartbeat(key: u8, harness: &Harness, branch: &Branch) -> Message {
    match sign_heartbeat(key, harness, branch, [90, 100]) {
        Message::LeaseAnswer(answer) => Message::Heartbeats(vec![answer.heartbeat]),
        message => message,
    }
}

/// Server 1 has the heartbeats from just before the rewind, and is faster than the path to the signers.
#[test]
fn emptied_follower_does_not_commit_by_heartbeats_from_before_the_rewind() {
    let honest = Branch::new(95);
    let abandoned = honest.create_fork(FORK_HEIGHT, 100, 1, 1);
    for reachable_key_count in [1, 3] {
        let mut harness = start_emptied_node(&honest, &abandoned, Settings::default());
        for key in 0..3 {
            harness.send_message(1, record_heartbeat(key, &harness, &abandoned));
        }
        run_with_clock(&mut harness, 10, None);
        for _ in 0..40 {
            for key in 0..reachable_key_count {
                harness.send_message(0, sign_heartbeat(key, &harness, &honest, [85, 95]));
            }
            run_with_clock(&mut harness, 1, None);
        }
        assert_eq!(harness.get_status().signers.signed_height, Some(SIGNED_HEIGHT));
        assert!(harness.get_status().committed.height <= FORK_HEIGHT);
    }
}

/// A relay of release 0.4.0 passes on no answer.
#[test]
fn signatures_with_heartbeats_but_no_answers_wait_only_once() {
    let honest = Branch::new(100);
    let mut harness = start_harness(&[&honest]);
    for (height, timeout) in [(80, 22), (85, 2), (90, 2)] {
        send_signatures(&mut harness, 0, &honest, [height; 2]);
        for _ in 0..timeout {
            for key in 0..3 {
                harness.send_message(0, record_heartbeat(key, &harness, &honest));
            }
            run_with_clock(&mut harness, 1, None);
        }
        assert_eq!(harness.get_status().committed.height, height);
    }
}

/// Bug K28. These inputs equal those of a right chain and one stolen key.
#[test]
#[should_panic(expected = "forged block")]
fn emptied_signer_forms_no_quorum_with_one_that_has_missed_the_rewind() {
    let honest = Branch::new(95);
    let abandoned = honest.create_fork(FORK_HEIGHT, 100, 1, 1);
    let prefix = honest.create_fork(FORK_HEIGHT, 0, 1, 0);
    let mut harness = start_emptied_node(&prefix, &abandoned, create_signer_settings());
    for _ in 0..30 {
        harness.send_message(0, sign_heartbeat(0, &harness, &honest, [85, 95]));
        harness.send_message(1, sign_heartbeat(1, &harness, &abandoned, [90, 100]));
        run_with_clock(&mut harness, 1, None);
    }
}

#[test]
fn emptied_follower_commits_at_once_with_a_live_quorum_and_within_25_seconds_without_one() {
    let honest = Branch::new(100);
    for (key_count, timeout) in [(2, 2), (1, 25), (0, 25)] {
        let mut harness = start_emptied_node(&honest, &honest, Settings::default());
        for _ in 0..timeout {
            for key in 0..key_count {
                harness.send_message(0, sign_heartbeat(key, &harness, &honest, [90, 100]));
            }
            run_with_clock(&mut harness, 1, None);
        }
        assert_eq!(harness.get_status().committed.height, SIGNED_HEIGHT, "{key_count} keys");
    }
}

/// Returns an emptied follower that has the old signatures, but whose peers lack their headers.
fn start_without_signed_header(honest: &Rc<Branch>, abandoned: &Rc<Branch>) -> Harness {
    let mut harness = start_with_settings(&[honest, honest], Settings::default());
    send_signatures(&mut harness, 1, abandoned, [SIGNED_HEIGHT; 2]);
    run_with_clock(&mut harness, 1, None);
    harness
}

fn replace_server(harness: &mut Harness, index: usize, server: Server) {
    harness.servers[index] = server;
    harness.close_connections(index);
}

/// The harness fails the test on a commit of the abandoned chain.
#[test]
fn signers_that_were_heard_before_the_header_of_an_old_signature_still_oppose_it() {
    let honest = Branch::new(95);
    let abandoned = honest.create_fork(FORK_HEIGHT, 100, 1, 1);
    let mut harness = start_without_signed_header(&honest, &abandoned);
    for _ in 0..10 {
        for key in 0..3 {
            harness.send_message(0, sign_heartbeat(key, &harness, &honest, [85, 95]));
        }
        run_with_clock(&mut harness, 1, None);
    }
    run_with_clock(&mut harness, 90, None);
    replace_server(&mut harness, 1, Server::new(&abandoned, 1e8));
    run_with_clock(&mut harness, 60, None);
    assert_eq!(harness.get_status().signers.signed_height, Some(SIGNED_HEIGHT));
}

#[test]
fn outage_before_the_header_of_an_old_signature_does_not_use_up_the_wait() {
    let honest = Branch::new(95);
    let abandoned = honest.create_fork(FORK_HEIGHT, 100, 1, 1);
    let mut harness = start_without_signed_header(&honest, &abandoned);
    for index in 0..2 {
        let server = Server { round_trip: 1000.0, ..Server::new(&honest, 1e8) };
        replace_server(&mut harness, index, server);
    }
    run_with_clock(&mut harness, 30, None);
    replace_server(&mut harness, 1, Server::new(&abandoned, 1e8));
    run_with_clock(&mut harness, 15, None);
    let status = harness.get_status();
    assert_eq!((status.signers.signed_height, status.commit_limit), (Some(SIGNED_HEIGHT), 0));
}

#[test]
fn wait_for_heartbeats_overlaps_a_slow_header_download() {
    let honest = Branch::new(4000);
    let server = Server::new(&honest, 4000.0 * crate::chain::HEADER_LENGTH as f64 / 15.0);
    let mut harness = start_with_servers(&honest, vec![server], Settings::default());
    send_signatures(&mut harness, 0, &honest, [3990; 2]);
    harness.run_for(11.0);
    assert_eq!(harness.get_status().signers.signed_height, Some(0));
    harness.run_for(10.0);
    assert_eq!(harness.get_status().commit_limit, 3990);
}

#[test]
fn emptied_follower_with_a_wrong_clock_commits_by_the_answers_of_the_signers() {
    let honest = Branch::new(100);
    for is_abandoned in [false, true] {
        let signed =
            if is_abandoned { honest.create_fork(FORK_HEIGHT, 100, 1, 1) } else { honest.clone() };
        let mut harness = start_emptied_node(&honest, &signed, Settings::default());
        for _ in 0..if is_abandoned { 40 } else { 2 } {
            harness.unix_seconds += 3600;
            let answers = [0, 1].map(|key| sign_heartbeat(key, &harness, &honest, [90, 100]));
            harness.unix_seconds -= 3600;
            answers.into_iter().for_each(|answer| harness.send_message(0, answer));
            run_with_clock(&mut harness, 1, None);
        }
        assert_eq!(harness.get_status().committed.height == SIGNED_HEIGHT, !is_abandoned);
    }
}

/// Its source lags, so it has no commit of the right chain that the signatures could contradict.
#[test]
fn emptied_signer_does_not_commit_a_chain_that_the_others_have_abandoned() {
    let honest = Branch::new(95);
    let abandoned = honest.create_fork(FORK_HEIGHT, 100, 1, 1);
    let prefix = honest.create_fork(FORK_HEIGHT, 0, 1, 0);
    let mut harness = start_emptied_node(&prefix, &abandoned, create_signer_settings());
    for _ in 0..60 {
        for key in 0..2 {
            harness.send_message(0, sign_heartbeat(key, &harness, &honest, [85, 95]));
        }
        run_with_clock(&mut harness, 1, None);
    }
    assert_eq!(harness.get_status().signers.signed_height, Some(SIGNED_HEIGHT));
    assert!(harness.get_status().committed.height <= FORK_HEIGHT);
}

#[test]
#[should_panic(expected = "forged block")]
fn emptied_follower_that_hears_no_signer_does_not_commit_the_abandoned_chain() {
    // Bug K28: these inputs equal those of a restore while the signers are down.
    let honest = Branch::new(95);
    let abandoned = honest.create_fork(FORK_HEIGHT, 100, 1, 1);
    run_with_clock(&mut start_emptied_node(&honest, &abandoned, Settings::default()), 30, None);
}
